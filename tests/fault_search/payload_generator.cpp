#include "fault_search/payload_generator.hpp"

#include <algorithm>
#include <array>
#include <boost/regex.hpp>

#include "core/resources.hpp"
#include "fault_search/backhaul_generator.hpp"
#include "fault_search/scenario_writer.hpp"
#include "fault_search/uplink_generator.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 61;

class PayloadGenerator : ScenarioWriter {
 public:
  explicit PayloadGenerator(std::uint64_t seed) : ScenarioWriter(Random(seed, random_stream)) {}

  std::string extend_scenario(const std::string& toml, std::uint64_t seed,
                              bool has_small_gateways = false) {
    std::array<double, 2> bandwidths_mhz{};
    for (double& bandwidth_mhz : bandwidths_mhz)
      bandwidth_mhz =
          random_.draw_bernoulli(0.8) ? draw_log_uniform(10, 800) : Bandwidth{}.get_mhz();
    if (has_small_gateways) {
      text_ = add_backhaul_limits(toml, seed);
    } else if (random_.draw_bernoulli(0.5)) {
      // Cells have the default bandwidth.
      text_ = add_backhaul_limits(
          toml, seed, std::max(Bandwidth::from_mhz(std::ranges::max(bandwidths_mhz)), Bandwidth{}));
    } else {
      text_ = toml;
      add_to_entries("[[shells]]\n", [&] { add_string("payload", draw_choice({"a", "b"})); });
      insert_before_shells("[[payloads]]\nname = \"a\"\n\n[[payloads]]\nname = \"b\"\n\n");
    }
    std::size_t payload_index = 0;
    add_to_entries("[[payloads]]\n", [&] { add_radio_keys(bandwidths_mhz.at(payload_index++)); });
    if (random_.draw_bernoulli(0.3)) return text_;
    add_to_entries("[[populations]]\n", [&] {
      if (random_.draw_bernoulli(0.7)) add_string("terminal_type", draw_choice({"s", "t"}));
    });
    std::string sections = std::exchange(text_, {});
    for (const std::string_view name : {"s", "t"}) add_terminal_type(name);
    insert_before_shells(std::exchange(text_, std::move(sections)));
    return text_;
  }

  /// Follows `extend_scenario`.
  std::string add_uplink_keys() {
    add_to_entries("[[payloads]]\n", [&] {
      add_line("uplink_bandwidth_mhz = {:.1f}", draw_log_uniform(10, 400));
      add_uniform("uplink_zenith_snr_db", 8, 25);
    });
    for (const std::string_view name_line : {"name = \"s\"\n", "name = \"t\"\n"})
      add_to_entries(name_line, [&] { add_uniform("transmit_gain_db", -10, 8); });
    return text_;
  }

 private:
  /// Minimizing removes the lines after a fault, so new sections precede the shells.
  void insert_before_shells(const std::string& sections) {
    text_.insert(text_.find("[[shells]]\n"), sections);
  }

  void add_radio_keys(double bandwidth_mhz) {
    const int column_count = draw_choice({1, 1, 2, 3, 4, 6, 8, 16});
    const int max_row_count = max_beams_per_node / column_count;
    const int row_count =
        random_.draw_bernoulli(0.3) ? max_row_count : draw_integer(1, max_row_count);
    add_line("beam_columns = {}\nbeam_rows = {}", column_count, row_count);
    add_line("bandwidth_mhz = {:.1f}", bandwidth_mhz);
    if (random_.draw_bernoulli(0.7)) add_uniform("zenith_snr_db", 10, 30);
  }

  void add_terminal_type(std::string_view name) {
    add_line("[[terminal_types]]\nname = \"{}\"", name);
    add_uniform("receive_gain_db", -10, 8);
    add_line("diameter_wavelengths = {:.1f}\n", draw_log_uniform(10, 100));
  }
};

}  // namespace

std::string add_random_payloads(const std::string& toml, std::uint64_t seed, bool has_uplink) {
  PayloadGenerator generator(seed);
  if (!has_uplink) return generator.extend_scenario(toml, seed);
  // That function's terminal type would give a population two.
  static const boost::regex type_line("terminal_type = [^\n]*\n");
  generator.extend_scenario(boost::regex_replace(add_uplink_terms(toml, seed), type_line, ""),
                            seed);
  return generator.add_uplink_keys();
}

std::string add_payloads_with_small_gateways(const std::string& toml, std::uint64_t seed) {
  return PayloadGenerator(seed).extend_scenario(toml, seed, /*has_small_gateways=*/true);
}

}  // namespace skylease::fault_search
