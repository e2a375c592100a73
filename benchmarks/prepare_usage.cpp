// Fills the store of a state directory with service records of the fleet "benchmark", for the days
// before time 0. See docs/service-records.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "core/random.hpp"
#include "customer/outage_causes.hpp"
#include "usage/usage_store.hpp"

int main(int argc, char** argv) try {
  using namespace skylease;
  CLI::App app("Writes service records for a cluster that starts at midnight");
  std::filesystem::path directory;
  std::uint32_t first_user = 0;
  std::uint32_t terminal_count = 1000;
  std::uint32_t other_count = 0;
  int day_count = 396;
  int outage_count = 10;
  app.add_option("state", directory, "State directory")->required();
  app.add_option("--first-user", first_user, "The first customer")->required();
  app.add_option("--terminals", terminal_count, "Of the fleet");
  app.add_option("--others", other_count, "Terminals without a fleet");
  app.add_option("--days", day_count);
  app.add_option("--outages", outage_count, "Per terminal and day")->check(CLI::Range(1, 1000));
  CLI11_PARSE(app, argc, argv);

  constexpr Epoch epochs_per_day = std::chrono::days(1) / epoch_duration;
  usage::UsageStore store(usage::get_store_path(directory));
  Random random(1);
  for (Epoch start = -day_count * epochs_per_day; start < 0; start += epochs_per_day) {
    usage::Records records(terminal_count + other_count);
    for (std::uint32_t index = 0; index < records.size(); ++index) {
      wire::UsageRecord& record = records[index];
      record.set_subject(first_user + index);
      record.set_start_epoch(start);
      record.set_end_epoch(start + epochs_per_day);
      record.set_name(fmt::format("Terminal {}", index));
      if (index < terminal_count) record.set_fleet("benchmark");
      record.set_has_minimum(true);
      record.set_had_minimum_before(true);
      record.set_downlink_rate_sum_bps(epochs_per_day * random.draw_index(2'000'000));
      const Epoch interval = epochs_per_day / outage_count;
      for (int number = 0; number < outage_count; ++number) {
        record.add_outages(number * interval + random.draw_index(interval / 2));
        record.add_outages(1 + random.draw_index(5));
        record.add_outages(random.draw_index(to_index(customer::OutageCause::other)));
      }
    }
    store.add_records(1, std::move(records));
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
