#include "checker/records/recorded_run.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checker/records/booked_ranks.hpp"
#include "checker/records/host_records.hpp"
#include "checker/records/unrecorded_machines.hpp"
#include "core/errors.hpp"
#include "history/history_reader.hpp"
#include "history/output_directory.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::checker {
namespace {

Scenario parse_stored_scenario(const OutputDirectory& directory, std::string_view text) {
  try {
    return deserialize_scenario(text);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", directory.get_scenario_path().string(), error.what()));
  }
}

/// A machine without history in a window counts with the nodes of its newest segment. Those include
/// the terminal hosts that a higher `--customer-hosts` has added since.
void remove_later_hosts(const Network& network, RunHistory& history) {
  std::erase_if(history.unrecorded_hosts, [&](std::uint32_t index) {
    const NodeAddress host{Role::terminal_host, index};
    if (network.contains_node(host)) return false;
    std::erase_if(history.files, [&](const RecordFile& file) { return file.node == host; });
    std::erase_if(history.summary.faults,
                  [&](const FaultRecord& fault) { return fault.node == host; });
    return true;
  });
}

RecordedRun make_recorded_run(Scenario scenario, RunHistory history) {
  World world = make_world(scenario);
  Network network = make_network(scenario, world);
  remove_later_hosts(network, history);
  add_external_users(history, network, world);
  RecordedRun run{std::move(scenario), std::move(world), std::move(network), std::move(history)};
  std::ranges::move(describe_missing_machines(run),
                    std::back_inserter(run.history.summary.invalid_reasons));
  return run;
}

/// A segment can outlast `window`, and then has the nodes and regions of later changes. A scenario
/// keeps its earlier networks, so the newest one describes every segment.
Scenario load_newest_scenario(const history::Window& window) {
  std::optional<Scenario> newest;
  std::string previous_text;
  const auto get_version = [](const Scenario& scenario) {
    return std::pair(scenario.revision, scenario.changes.size());
  };
  for (const std::vector<history::Segment>& segments : window.segments) {
    if (segments.empty()) continue;
    const history::Segment& last = segments.back();
    std::string text = last.read_serialized_scenario();
    if (newest && text == previous_text) continue;
    Scenario scenario = parse_stored_scenario(last.directory, text);
    if (!newest || get_version(scenario) > get_version(*newest)) newest = std::move(scenario);
    previous_text = std::move(text);
  }
  return std::move(newest.value());
}

const history::Window& find_window(std::span<const history::Window> windows, UtcTime start,
                                   const std::string& at) {
  const std::optional<Time> time = parse_relative_time(at, start);
  std::vector<std::string> spans;
  for (const history::Window& window : windows) {
    if (time && window.start <= *time && *time < window.end) return window;
    spans.push_back(
        fmt::format("[{:.1f}, {:.1f})", to_seconds(window.start), to_seconds(window.end)));
  }
  throw InputError(
      fmt::format("--at {}: expected a time in the retained history, which covers {} s from {}", at,
                  fmt::join(spans, ", "), format_utc_time(start)));
}

/// Adds the names of `file`, and its rows that take effect in `epochs`. A position applies no
/// earlier than `min_epoch`.
void add_external_rows(const RecordFile& file, EpochSpan epochs, Epoch min_epoch, World& world) {
  const HistoryReader reader(file);
  reader.visit_rows<ExternalRecord>([&](ExternalRecord row) {
    if (!world.is_external(row.user)) {
      reader.throw_input_error(fmt::format("user {} is not external", to_index(row.user)));
    }
    if (!epochs.contains(row.epoch)) return;
    row.epoch = std::max(row.epoch, min_epoch);
    world.get_external_users().add_record(row);
  });
  reader.visit_rows<BookingRecord>([&](const BookingRecord& row) {
    if (!decode_booking_list(row)) {
      reader.throw_input_error(fmt::format("user {} has an invalid booking", to_index(row.user)));
    }
    if (epochs.contains(row.epoch)) world.get_external_users().add_bookings(row);
  });
  reader.visit_rows<NameRecord>(
      [&](const NameRecord& row) { world.get_external_users().set_name(row); });
}

}  // namespace

void add_external_users(const RunHistory& history, const Network& network, World& world) {
  const EpochSpan all_epochs{get_epoch(-infinite_time), get_epoch(infinite_time)};
  const Tenures tenures = read_tenures(history, network);
  for (const auto& [host, host_tenures] : tenures) {
    Epoch previous_end_epoch = all_epochs.start;
    for (const Tenure& tenure : host_tenures) {
      if (tenure.duty.is_empty()) continue;
      // A successor records all positions in the epoch of its start. After a rotation, a file
      // restates each with its original epoch.
      const Epoch start_epoch =
          tenure.is_takeover ? get_epoch(tenure.duty.start) : all_epochs.start;
      const Epoch end_epoch = get_epoch(tenure.duty.end);
      add_external_rows(*tenure.file, {start_epoch, end_epoch + 1},
                        std::exchange(previous_end_epoch, end_epoch), world);
    }
  }
  for (const RecordFile* const file : list_instance_files(history)) {
    const TerminalHostId host = get_host_id(file->node);
    const auto is_external_on_host = [&](const Population& population) {
      return population.spec.external &&
             population.first_user < network.get_first_user(to_index(host) + 1) &&
             network.get_first_user(to_index(host)) < population.get_end_user();
    };
    if (!tenures.contains(host) &&
        std::ranges::any_of(world.get_populations(), is_external_on_host))
      add_external_rows(*file, all_epochs, all_epochs.start, world);
  }
}

RecordedRun load_recorded_run(const std::vector<std::filesystem::path>& directories,
                              const std::optional<std::string>& at) {
  SKYLEASE_ASSERT(!directories.empty());
  const OutputDirectory first(directories.front());
  const std::string scenario_text = first.read_serialized_scenario();
  if (history::is_state_directory(first.get_root())) {
    const std::vector<history::Window> windows = list_recorded_windows(directories);
    const UtcTime start = parse_stored_scenario(first, scenario_text).run.start;
    return load_recorded_window(at ? find_window(windows, start, *at) : windows.back());
  }
  RunHistory history;
  history.summary = first.read_summary();
  history.files = first.list_record_files();
  std::vector<std::filesystem::path> other_paths(directories.begin() + 1, directories.end());
  if (other_paths.empty()) other_paths = first.list_collected_directories();
  for (const std::filesystem::path& path : other_paths) {
    const OutputDirectory other(path);
    if (other.read_serialized_scenario() != scenario_text) {
      throw InputError(fmt::format("{} and {} hold different scenarios or seeds",
                                   first.get_root().string(), path.string()));
    }
    merge_run_summary(other.read_summary(), history.summary);
    std::ranges::move(other.list_record_files(), std::back_inserter(history.files));
  }
  return make_recorded_run(parse_stored_scenario(first, scenario_text), std::move(history));
}

RecordedRun load_recorded_window(const history::Window& window) {
  RunHistory history = history::load_window(window);
  narrow_outages(window.outages, history);
  RecordedRun run = make_recorded_run(load_newest_scenario(window), std::move(history));
  const std::vector<NodeAddress> missing_hosts = list_hosts_of_missing_machines(run);
  for (const NodeAddress host : missing_hosts) history::add_unrecorded_host(host, run.history);
  if (!missing_hosts.empty()) run.history.unobserved_periods.emplace_back(window.start, window.end);
  return run;
}

std::vector<history::Window> list_recorded_windows(
    const std::vector<std::filesystem::path>& directories) {
  std::vector<history::Window> windows = history::list_windows(directories);
  if (windows.empty()) {
    throw InputError(
        fmt::format("{} has no complete history segment with terminal hosts; pass the state "
                    "directories of all machines",
                    directories.front().string()));
  }
  return windows;
}

std::string describe_periods(std::span<const history::Window> windows, UtcTime start) {
  std::vector<TimeSpan> periods;
  for (std::size_t index = 0; index < windows.size(); ++index) {
    const history::Window& window = windows[index];
    if (index == 0 || !window.continues_previous) {
      periods.push_back({window.start, window.end});
    }
    periods.back().end = window.end;
  }
  std::vector<std::string> texts;
  texts.reserve(periods.size());
  for (const TimeSpan period : periods) {
    texts.push_back(
        fmt::format("{:.1f} to {:.1f} s", to_seconds(period.start), to_seconds(period.end)));
  }
  return fmt::format("{} after {}", fmt::join(texts, ", "), format_utc_time(start));
}

std::string describe_gap(const history::RecordingGap& gap) {
  return fmt::format(
      "{} has no history from {:.1f} s{}: {}", gap.state_directory.string(), to_seconds(gap.start),
      gap.end == infinite_time ? " on" : fmt::format(" to {:.1f} s", to_seconds(gap.end)),
      gap.cause);
}

std::vector<std::string> Recording::list_missing_history() const {
  std::vector<std::string> sentences = describe_missing_machines(latest);
  std::ranges::transform(gaps, std::back_inserter(sentences), describe_gap);
  if (const std::vector<std::uint32_t> hosts = latest.list_unrecorded_hosts(); !hosts.empty()) {
    sentences.push_back(
        fmt::format("the users of terminal hosts {} have no history from {:.1f} to {:.1f} s",
                    fmt::join(hosts, ", "), to_seconds(latest.history.summary.start),
                    to_seconds(latest.history.summary.end)));
  }
  return sentences;
}

void Recording::visit_contexts(const std::function<void(const RunContext&)>& visit) const {
  for (std::size_t index = 0; index + 1 < windows.size(); ++index) {
    visit(load_recorded_window(windows[index]).make_context());
  }
  visit(latest.make_context());
}

std::string Recording::describe_coverage() const {
  const history::Window only{latest.history.summary.start, latest.history.summary.end};
  return describe_periods(windows.empty() ? std::span(&only, 1) : std::span(windows),
                          latest.scenario.run.start);
}

Recording load_recording(const std::vector<std::filesystem::path>& directories,
                         const std::optional<std::string>& at) {
  if (at || !history::is_state_directory(directories.front())) {
    return {load_recorded_run(directories, at)};
  }
  std::vector<history::Window> windows = list_recorded_windows(directories);
  RecordedRun latest = load_recorded_window(windows.back());
  std::vector<history::RecordingGap> gaps = history::list_recording_gaps(directories, windows);
  return {std::move(latest), std::move(windows), std::move(gaps)};
}

}  // namespace skylease::checker
