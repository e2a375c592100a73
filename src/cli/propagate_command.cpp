#include <fmt/format.h>

#include <cstdio>
#include <memory>

#include "cli/commands.hpp"
#include "cli/time_option.hpp"
#include "history/csv_buffer.hpp"
#include "scenario/element_selection.hpp"

namespace skylease {
namespace {

struct PropagateOptions {
  std::string path;
  UtcTime time;
};

void print_positions(const PropagateOptions& options) {
  std::vector<SkippedRecord> skipped;
  const std::vector<ElementRecord> records = read_element_file(options.path, skipped);
  history::CsvBuffer rows;
  std::size_t stale_count = 0;
  for (const ElementRecord& record : remove_duplicate_sets(records, options.time, skipped)) {
    if (const auto failure = find_propagation_failure(record, options.time)) {
      skipped.push_back(*failure);
      continue;
    }
    const auto [x, y, z] = propagate_sgp4(record.elements, options.time)->position_km;
    rows.add_row(record.elements.catalog_id, record.name, x, y, z);
    stale_count += get_age_days(record.elements, options.time) > default_max_age_days;
  }
  if (rows.get_text().empty()) {
    throw InputError(fmt::format("{}: no element set is usable:\n{}", options.path,
                                 summarize_skipped_records(skipped, 1)));
  }
  fmt::print("catalog_id,name,x_km,y_km,z_km\n{}", rows.get_text());
  std::fflush(stdout);
  if (!skipped.empty()) {
    fmt::print(stderr, "Skipped records: {}\n{}\n", skipped.size(),
               summarize_skipped_records(skipped, skipped.size()));
  }
  if (stale_count > 0) {
    fmt::print(stderr,
               "warning: {} element sets are more than {} days from --at; their positions are "
               "unreliable\n",
               stale_count, default_max_age_days);
  }
}

}  // namespace

void add_propagate_command(CLI::App& app) {
  const auto options = std::make_shared<PropagateOptions>();
  CLI::App* command = app.add_subcommand(
      "propagate", "Print the TEME positions of a TLE or OMM file's satellites as CSV");
  command->add_option("FILE", options->path, "TLE, or OMM as KVN, JSON, CSV or XML")->required();
  add_time_option(*command, "--at", options->time, "RFC 3339 time")->required();
  command->footer("Example: skylease propagate oneweb.tle --at 2024-11-18T12:00:00Z");
  command->callback([options] { print_positions(*options); });
}

}  // namespace skylease
