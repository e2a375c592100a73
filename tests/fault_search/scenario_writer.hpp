#pragma once

#include <fmt/format.h>

#include <cmath>
#include <initializer_list>
#include <iterator>
#include <string>
#include <string_view>
#include <utility>

#include "core/random.hpp"
#include "orbit/orbit.hpp"

namespace skylease::fault_search {

/// The base of the generators: draws values and appends them to TOML text. No statement may draw
/// twice, because compilers evaluate function arguments in different orders.
class ScenarioWriter {
 protected:
  explicit ScenarioWriter(Random random) : random_(random) {}

  template <typename... Arguments>
  void add_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Arguments>(arguments)...);
    text_ += '\n';
  }
  void add_uniform(std::string_view key, double low, double high) {
    add_line("{} = {:.3f}", key, random_.draw_uniform(low, high));
  }
  void add_number_choice(std::string_view key, std::initializer_list<double> values) {
    add_line("{} = {}", key, draw_choice(values));
  }
  void add_string(std::string_view key, std::string_view value) {
    add_line("{} = \"{}\"", key, value);
  }
  void add_position(LatLon position) {
    add_line("lat_deg = {:.3f}\nlon_deg = {:.3f}", position.lat_deg, position.lon_deg);
  }
  void add_area(LatLon centre, double radius_km) {
    add_line("area = {{ lat_deg = {:.3f}, lon_deg = {:.3f}, radius_km = {:.0f} }}", centre.lat_deg,
             centre.lon_deg, radius_km);
  }

  /// Calls `add_keys` after each occurrence of `header` in the text.
  void add_to_entries(std::string_view header, const auto& add_keys) {
    const std::string previous = std::exchange(text_, {});
    std::string_view rest = previous;
    for (std::size_t start = 0; (start = rest.find(header)) != std::string_view::npos;) {
      text_ += rest.substr(0, start + header.size());
      rest.remove_prefix(start + header.size());
      add_keys();
    }
    text_ += rest;
  }

  int draw_integer(int low, int high) { return low + random_.draw_index(high - low + 1); }
  double draw_log_uniform(double low, double high) {
    return low * std::pow(high / low, random_.draw_uniform());
  }
  template <typename Value>
  Value draw_choice(std::initializer_list<Value> values) {
    return values.begin()[random_.draw_index(values.size())];
  }
  LatLon draw_position(LatLon centre, double range_deg) {
    centre.lat_deg += random_.draw_uniform(-range_deg, range_deg);
    centre.lon_deg += random_.draw_uniform(-range_deg, range_deg);
    return to_lat_lon(to_direction(centre));
  }

  Random random_;
  std::string text_;
};

}  // namespace skylease::fault_search
