#include "fault_search/booking_generator.hpp"

#include <toml++/toml.h>

#include "fault_search/scenario_writer.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 80;

class BookingGenerator : ScenarioWriter {
 public:
  explicit BookingGenerator(std::uint64_t seed) : ScenarioWriter(Random(seed, random_stream)) {}

  std::string extend_scenario(std::string_view toml) {
    const toml::table scenario = toml::parse(toml);
    const toml::array& populations = *scenario["populations"].as_array();
    constexpr std::string_view header = "[[populations]]\n";
    for (const toml::node& population : populations) {
      const std::size_t end = toml.find(header) + header.size();
      text_ += toml.substr(0, end);
      toml.remove_prefix(end);
      if (population.at_path("speed_kmh").value_or(0.0) > 0 && random_.draw_bernoulli(0.7))
        add_line("book_route = true");
    }
    // The last population precedes the faults, whose removal by `--minimize` therefore keeps it.
    const std::size_t end = toml.find("\n[");
    text_ += toml.substr(0, end);
    add_convoy(*populations.front().as_table());
    text_ += toml.substr(end);
    return std::move(text_);
  }

 private:
  void add_convoy(const toml::table& residents) {
    add_line("\n\n[[populations]]\nname = \"booked\"\nkind = \"ship\"\nbook_route = true");
    const int count = 1 + residents["count"].value_or(0) / draw_choice({2, 5, 20});
    add_line("count = {}\nvehicles = {}", count, std::min(count, draw_choice({5, 200})));
    const LatLon centre{residents["area"]["lat_deg"].value_or(0.0),
                        residents["area"]["lon_deg"].value_or(0.0)};
    add_area(centre, draw_choice({30, 80, 200}));
    add_number_choice("speed_kmh", {300, 2000, 2000});
    add_line("min_rate_share = 1\nmin_rate_kbps = {}", residents["min_rate_kbps"].value_or(256.0));
    if (random_.draw_bernoulli(0.15)) add_string("protection", "dedicated");
    add_line("arrival_s = [0, {}]", draw_choice({0.5, 2.0, 5.0}));
  }
};

}  // namespace

std::string add_booked_routes(const std::string& toml, std::uint64_t seed) {
  return BookingGenerator(seed).extend_scenario(toml);
}

}  // namespace skylease::fault_search
