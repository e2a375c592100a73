#include "checker/reports/explanation.hpp"

#include <fmt/format.h>

#include <set>

#include "checker/measures/outages.hpp"
#include "checker/records/host_history.hpp"
#include "checker/records/link_events.hpp"
#include "core/errors.hpp"
#include "history/enum_names.hpp"
#include "scenario/utc_time.hpp"

namespace skylease::checker {
namespace {

using history::get_name;
using Json = nlohmann::ordered_json;

constexpr Duration context_window = 5s;

struct Event {
  TimeSpan times;  ///< `end` equals `start` for an instant.
  std::string_view kind;
  std::string description;
  std::string_view end_reason;  ///< Of a link. A window can end before it is known.

  /// Equal for the same event in the records of two windows.
  auto get_key() const { return std::tie(times.start, kind, description); }
};

/// The rows with which a record file restates the state of a user after a rotation.
struct OpeningRowCounts {
  std::size_t admissions = 0;
  std::size_t demand = 0;
};

TimeSpan to_time_span(EpochSpan epochs) {
  return {get_epoch_start(epochs.start), get_epoch_start(epochs.end)};
}

std::string format_rate(std::int64_t rate_bps) {
  return fmt::format("{:.1f} kbit/s", static_cast<double>(rate_bps) / 1000);
}

std::string format_reason(std::string_view reason) {
  return reason.empty() ? "" : fmt::format(": {}", reason);
}

std::string describe_grant(const RunContext& context, const GrantRecord& grant) {
  const std::string content = grant.units.unit_count == 0
                                  ? "no units"
                                  : fmt::format("units [{}, {}), {}", grant.units.first_unit,
                                                grant.units.first_unit + grant.units.unit_count,
                                                format_rate(grant.rate_bps));
  return fmt::format("{}, beam {}, {}; {}, version {}, region {}, term {}{}",
                     context.describe_access_node(grant.access_node), grant.beam, content,
                     get_name(grant.origin), grant.version, to_index(grant.region), grant.term,
                     grant.adopted ? "" : "; discarded");
}

/// Adds the moves that an application has ordered.
void add_move_events(const UserTimeline& user, std::vector<Event>& events) {
  const World& world = user.context.world;
  if (!world.is_external(user.id)) return;
  for (Epoch epoch = user.context.epochs.start; epoch < user.context.epochs.end; ++epoch) {
    const Vec3 position = world.get_position(user.id, epoch);
    if (position == world.get_position(user.id, epoch - 1)) continue;
    const LatLon angles = to_lat_lon(position);
    events.push_back(
        {to_time_span({epoch, epoch}), "move",
         fmt::format("to {:.4f}, {:.4f}, region {}", angles.lat_deg, angles.lon_deg,
                     to_index(user.context.network.get_tile_region(get_tile(position))))});
  }
}

void add_recorded_events(const UserTimeline& user, OpeningRowCounts skipped,
                         std::vector<Event>& events) {
  add_move_events(user, events);
  for (const AdmissionRecord& row : user.records.admissions.subspan(skipped.admissions)) {
    events.push_back({{row.time, row.time},
                      "admission",
                      fmt::format("{}, sequence {}{}", get_name(row.event), row.sequence,
                                  format_reason(get_name(row.reason)))});
    std::string& description = events.back().description;
    const bool has_terms =
        row.event == AdmissionEvent::request || row.event == AdmissionEvent::admitted;
    if (has_terms && (row.min_rate_bps > 0 || user.has_minimum() || row.priority > 0))
      description +=
          fmt::format(", minimum {}, priority {}", format_rate(row.min_rate_bps), row.priority);
    if (has_terms && row.rates.min_uplink_bps > 0) {
      description += fmt::format(", for {} down and {} up", format_rate(row.rates.min_downlink_bps),
                                 format_rate(row.rates.min_uplink_bps));
    }
    if (row.change_refusal != AdmissionReason::none)
      description += ", change refused" + format_reason(get_name(row.change_refusal));
  }
  for (const DemandRecord& row : user.records.demand.subspan(skipped.demand)) {
    events.push_back({{row.time, row.time}, "demand", format_rate(row.demand_bps)});
    if (row.uplink_demand_bps > 0)
      events.back().description += fmt::format(", and {} up", format_rate(row.uplink_demand_bps));
  }
  for (const LinkRecord& link : user.records.links) {
    events.push_back({{link.start, link.end},
                      "link",
                      user.context.describe_access_node(link.access_node),
                      get_name(link.end_reason)});
  }
  for (const GrantRecord& grant : user.records.grants) {
    events.push_back({to_time_span({grant.start_epoch, grant.end_epoch}), "grant",
                      describe_grant(user.context, grant)});
  }
}

bool concerns_user(const UserTimeline& user, const FaultRecord& fault) {
  const auto is_target = [&](const LinkRecord& link) {
    return fault.node == to_address(link.access_node);
  };
  const auto is_in_region = [&](const PathSegment& segment) {
    const Network& network = user.context.network;
    return fault.region &&
           network.descends_from(network.get_tile_region(segment.tile), *fault.region);
  };
  return std::ranges::any_of(user.records.links, is_target) ||
         std::ranges::any_of(user.channel.get_path().segments, is_in_region);
}

void add_derived_events(const UserTimeline& user, std::vector<Event>& events) {
  for (const FaultRecord& fault : user.context.history.summary.faults) {
    if (!concerns_user(user, fault)) continue;
    events.push_back({{fault.start, fault.end}, "fault", fault.action + " " + fault.node_name});
  }
  for (const LinkDrop& drop : find_link_drops(user)) {
    events.push_back({{drop.time, drop.time},
                      "drop",
                      user.context.describe_access_node(drop.access_node) +
                          (drop.planned ? " set" : " stopped being usable")});
  }
  std::vector<Outage> outages = find_outages(user, get_lost_epochs(user));
  for (const EpochSpan epochs : user.active - user.usable) {
    const bool blocked = user.channel.get_path().get_segment(epochs.start).fade.blocked;
    outages.push_back(
        {epochs, blocked ? OutageCause::blockage : OutageCause::no_usable_access_node});
  }
  for (const Outage& outage : outages) {
    events.push_back({to_time_span(outage.epochs), "outage", describe_outage(user, outage)});
  }
}

std::string describe_service(const UserTimeline& user, Time time) {
  if (!user.admission.admitted_times.contains(time)) return "not admitted";
  const Epoch epoch = get_epoch(time);
  // Service is judged only in epochs that lie wholly between the admission and the release.
  if (!user.admitted.contains(epoch)) return "admitted";
  return user.active.contains(epoch) ? "served" : "idle";
}

Json describe_state(const UserTimeline& user, const std::vector<Event>& events, Time time) {
  const Epoch epoch = get_epoch(time);
  std::string status = describe_service(user, time);
  for (const Event& event : events) {
    if (event.kind == "outage" && event.times.contains(time))
      status = "outage, " + event.description;
  }
  std::int64_t rate_bps = 0;
  for (const GrantRecord* grant : user.get_working_grants(epoch)) rate_bps += grant->rate_bps;
  std::vector<AccessNodeId> usable_nodes = user.channel.find_candidates();
  std::erase_if(usable_nodes, [&](AccessNodeId node) {
    return !user.channel.get_usable_epochs(node).contains(epoch);
  });
  return {{"time_s", to_seconds(time)},
          {"status", status},
          {"working_rate_bps", rate_bps},
          {"usable_access_nodes", usable_nodes}};
}

/// Without `at`, states the first position and the last minimum.
Json describe_user(const UserTimeline& user, std::optional<Time> at) {
  const RunContext& context = user.context;
  const Epoch epoch = at ? get_epoch(*at) : context.epochs.start;
  const Vec3 position = context.world.get_position(user.id, epoch);
  const TileId tile = get_tile(position);
  return {{"user", user.id},
          {"name", context.world.get_user_name(user.id)},
          {"population", context.world.get_populations()[user.profile.population_index].spec.name},
          {"kind", user_kind_names[to_index(user.profile.kind)]},
          {"vehicle", user.profile.vehicle},
          {"min_rate_bps",
           user.admission.acknowledgement
               ? user.get_min_rate_bps(at ? epoch : context.epochs.end + change_delay_epochs)
               : user.profile.terms.min_rate_bps},
          {"lat_deg", to_lat_lon(position).lat_deg},
          {"lon_deg", to_lat_lon(position).lon_deg},
          {"tile", tile},
          {"region", context.network.get_tile_region(tile, epoch)}};
}

Json describe_event(const Event& event) {
  const auto [start, end] = event.times;
  return {{"start_s", to_seconds(start)},
          {"end_s", end == infinite_time ? Json() : Json(to_seconds(end))},
          {"kind", event.kind},
          {"description", event.description + format_reason(event.end_reason)}};
}

std::string render_event(const Json& event) {
  const Json& end_s = event["end_s"];
  std::string end;
  if (end_s != event["start_s"]) {
    end = end_s.is_null() ? "open" : fmt::format("{:.3f}", end_s.get<double>());
  }
  return fmt::format("{:9.3f} {:>9}  {:<9}  {}\n", event["start_s"].get<double>(), end,
                     event["kind"].get<std::string>(), event["description"].get<std::string>());
}

Time parse_run_time(const RunContext& context, std::string_view text) {
  const UtcTime start = context.scenario.run.start;
  const Time run_start = get_epoch_start(context.epochs.start);
  const Time run_end = get_epoch_start(context.epochs.end);
  const std::optional<Time> time = parse_relative_time(text, start);
  if (time && *time >= run_start && *time < run_end) return *time;
  throw InputError(
      fmt::format("--at {}: expected an RFC 3339 time in [{}, {}), or seconds in [{}, {})", text,
                  format_utc_time(start + run_start), format_utc_time(start + run_end),
                  to_seconds(run_start), to_seconds(run_end)));
}

/// Returns zeros unless `file` continues one of an earlier window, which has the original rows.
OpeningRowCounts count_repeated_rows(const RecordFile& file, const HistoryReader& reader, UserId id,
                                     std::span<const history::LinkedSegment> segments) {
  const auto is_continuation = [&](const history::LinkedSegment& segment) {
    return segment.continues_previous &&
           segment.directory.get_root() == file.path.parent_path().parent_path();
  };
  OpeningRowCounts counts;
  if (std::ranges::none_of(segments, is_continuation)) return counts;
  const std::size_t end_block = reader.find_block(history::BlockType::opening_marker);
  reader.visit_rows<AdmissionRecord>(
      0, end_block, [&](const AdmissionRecord& row) { counts.admissions += row.user == id; });
  reader.visit_rows<DemandRecord>(
      0, end_block, [&](const DemandRecord& row) { counts.demand += row.user == id; });
  return counts;
}

/// Returns the description of the user, and fills `events`.
Json explain_window(const RunContext& context, UserId id, std::optional<Time> at,
                    std::span<const history::LinkedSegment> segments, std::vector<Event>& events) {
  const Network& network = context.network;
  const TerminalHostId host_id = network.get_terminal_host(id);
  const std::span<const Tenure> tenures = context.get_tenures(host_id);
  const RecordFile& file =
      tenures.empty() ? *context.host_files[to_index(host_id)] : *tenures.front().file;
  const HostHistory host(context, host_id, {to_index(id), to_index(id) + 1});
  HostCursor cursor(host);
  Visibility visibility(context);
  const UserTimeline user(context, visibility, id, cursor.read_user_records(id));
  add_recorded_events(
      user, count_repeated_rows(file, host.get_instances().front().get_reader(), id, segments),
      events);
  add_derived_events(user, events);

  Json explanation = describe_user(user, at);
  if (!at) return explanation;
  explanation["at"] = describe_state(user, events, *at);
  std::erase_if(events, [&](const Event& event) {
    return event.times.end < *at - context_window || event.times.start > *at + context_window;
  });
  return explanation;
}

/// Ends the open `events` at `time`.
void close_events(Time time, std::vector<Event>& events) {
  for (Event& event : events) {
    if (event.times.end == infinite_time) event.times.end = std::max(event.times.start, time);
  }
}

/// A segment or an event can span windows. The later window then has the event's latest state.
void append_window_events(std::vector<Event> window_events, std::vector<Event>& events) {
  std::set<decltype(events.front().get_key())> keys;
  for (const Event& event : window_events) keys.insert(event.get_key());
  std::erase_if(events, [&](const Event& event) { return keys.contains(event.get_key()); });
  std::ranges::move(window_events, std::back_inserter(events));
}

}  // namespace

Json explain_user(const Recording& recording, UserId id, const std::optional<std::string>& at) {
  if (const std::uint32_t user_count = recording.latest.network.get_end_user();
      to_index(id) >= user_count) {
    throw InputError(
        fmt::format("--user {}: expected a user from 0 to {}", to_index(id), user_count - 1));
  }
  const std::uint32_t host_index = to_index(recording.latest.network.get_terminal_host(id));
  const std::vector<history::LinkedSegment> segments = link_segments(recording.windows);
  Json explanation;
  std::vector<Event> events;
  recording.visit_contexts([&](const RunContext& context) {
    const RunSummary& window = context.history.summary;
    if (context.is_unrecorded(to_id<TerminalHostId>(host_index))) {
      if (!at) return;
      throw InputError(fmt::format("--at {}: terminal host {} of user {} has no history then", *at,
                                   host_index, to_index(id)));
    }
    if (!context.world.has_terminal(id)) return;
    std::vector<Event> window_events;
    if (recording.windows.size() > 1)
      window_events.push_back({{window.start, window.end}, "window", "recorded period"});
    explanation =
        explain_window(context, id, at ? std::optional(parse_run_time(context, *at)) : std::nullopt,
                       segments, window_events);
    if (window.end < recording.latest.history.summary.end) close_events(window.end, window_events);
    append_window_events(std::move(window_events), events);
  });
  if (explanation.is_null() &&
      std::ranges::count(recording.latest.list_unrecorded_hosts(), host_index) > 0) {
    throw InputError(fmt::format("--user {}: its terminal host {} has no history of it; {}",
                                 to_index(id), host_index,
                                 fmt::join(recording.list_missing_history(), "; ")));
  }
  if (explanation.is_null()) {
    throw InputError(
        fmt::format("--user {}: no such terminal existed in the history, which covers {}",
                    to_index(id), recording.describe_coverage()));
  }
  std::ranges::stable_sort(events, {}, [](const Event& event) { return event.times.start; });
  explanation["events"] = Json::array();
  for (const Event& event : events) explanation["events"].push_back(describe_event(event));
  explanation["missing_history"] = recording.list_missing_history();
  explanation["period"] = recording.describe_coverage();
  return explanation;
}

std::string render_explanation(const Json& explanation) {
  const std::int64_t min_rate_bps = explanation["min_rate_bps"];
  const std::string name = explanation["name"];
  std::string text = fmt::format(
      "User {} of population {} ({}, vehicle {}), {}\nPosition {:.4f}, {:.4f}; tile {}, region "
      "{}\n",
      explanation["user"].dump() + (name.empty() ? "" : fmt::format(" ({})", name)),
      explanation["population"].get<std::string>(), explanation["kind"].get<std::string>(),
      explanation["vehicle"].dump(),
      min_rate_bps > 0 ? "minimum " + format_rate(min_rate_bps) : "best effort",
      explanation["lat_deg"].get<double>(), explanation["lon_deg"].get<double>(),
      explanation["tile"].dump(), explanation["region"].dump());
  text += fmt::format("History read: {}\n", explanation["period"].get<std::string>());
  for (const std::string sentence : explanation["missing_history"])
    text += fmt::format("Not read: {}\n", sentence);
  if (explanation.contains("at")) {
    const Json& state = explanation["at"];
    text +=
        fmt::format("At {:.3f} s: {}\nWorking grants carry {}; usable access nodes: {}\n",
                    state["time_s"].get<double>(), state["status"].get<std::string>(),
                    format_rate(state["working_rate_bps"]), state["usable_access_nodes"].dump());
  }
  text += "\n  start_s     end_s\n";
  for (const Json& event : explanation["events"]) text += render_event(event);
  return text;
}

}  // namespace skylease::checker
