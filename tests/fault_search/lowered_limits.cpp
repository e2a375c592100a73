#include "fault_search/lowered_limits.hpp"

#include <fmt/format.h>

#include <cmath>
#include <concepts>
#include <sstream>

#include "core/errors.hpp"
#include "core/random.hpp"

namespace skylease::fault_search {
namespace {

constexpr std::uint64_t random_stream = 0x11417;
/// A slower token bucket would not serve 300 users between the last fault and the end of a run.
constexpr Duration max_token_interval = 20ms;

std::int64_t get_size(std::integral auto limit) { return static_cast<std::int64_t>(limit); }
std::int64_t get_size(RateLimit limit) { return limit.capacity; }

template <std::integral Limit>
void divide_limit(Limit& limit, std::int64_t divisor) {
  limit = static_cast<Limit>(std::max<std::int64_t>(get_size(limit) / divisor, 1));
}
void divide_limit(RateLimit& limit, std::int64_t divisor) {
  divide_limit(limit.capacity, divisor);
  limit.interval = std::max(limit.interval, std::min(limit.interval * divisor, max_token_interval));
}

}  // namespace

std::string generate_limit_divisors(std::uint64_t seed) {
  Random random(seed, random_stream);
  const double lowered_fraction = random.draw_uniform(0.1, 1);
  std::string lines;
  LoadLimits limits;
  visit_load_limits(limits, [&](std::string_view name, const auto& limit) {
    if (!random.draw_bernoulli(lowered_fraction)) return;
    // Small scenarios reach only limits near 1, so the exponent favours those.
    const double divisor = std::pow(get_size(limit), std::sqrt(random.draw_uniform()));
    lines += fmt::format("{}{} by {}", divisor_prefix, name, std::llround(divisor));
  });
  return lines + "\n";
}

LoadLimits parse_load_limits(const std::string& toml) {
  LoadLimits limits;
  for (std::size_t start = toml.find(divisor_prefix); start != std::string::npos;
       start = toml.find(divisor_prefix, start)) {
    start += divisor_prefix.size();
    const std::string line = toml.substr(start, toml.find('\n', start) - start);
    std::string name;
    std::string keyword;
    int divisor = 0;
    std::istringstream(line) >> name >> keyword >> divisor;
    bool is_valid = false;
    visit_load_limits(limits, [&](std::string_view member_name, auto& limit) {
      if (member_name != name || keyword != "by" || divisor < 1) return;
      divide_limit(limit, divisor);
      is_valid = true;
    });
    if (!is_valid) {
      throw InputError(fmt::format(
          "'# divide {}' must name a member of LoadLimits and a divisor of at least 1", line));
    }
  }
  return limits;
}

}  // namespace skylease::fault_search
