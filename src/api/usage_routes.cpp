// The routes that read service records. See docs/service-records.md.
#include <fmt/format.h>

#include "api/query_reader.hpp"
#include "api/routes.hpp"
#include "api/terminal_stream.hpp"
#include "core/errors.hpp"
#include "history/csv_buffer.hpp"
#include "scenario/utc_time.hpp"
#include "usage/usage_report.hpp"

namespace skylease::api {
namespace {

namespace fs = std::filesystem;
using std::chrono::sys_days;
using usage::TerminalUsage;
using usage::UsageSelection;
using usage::UsageTotals;

constexpr std::size_t date_length = std::string_view("2025-01-31").size();
/// Bounds the time and the memory of one request.
constexpr std::size_t max_terminal_day_count = 4'000'000;
constexpr std::size_t max_csv_bytes = 256 << 20;

std::string format_date(sys_days day) { return format_utc_time(day).substr(0, date_length); }

std::optional<sys_days> read_date(const QueryReader& parameters, const std::string& name) {
  const std::string text = parameters.read_string(name);
  if (text.empty()) return std::nullopt;
  if (const std::optional<UtcTime> time = parse_utc_time(text)) {
    const sys_days day = std::chrono::floor<std::chrono::days>(*time);
    if (format_date(day) == text) return day;
  }
  throw InputError(
      fmt::format("query parameter {} = {}: expected a date such as 2025-01-31", name, text));
}

UsageSelection read_selection(const ClusterView& view, const QueryReader& parameters) {
  UsageSelection selection{.calendar = {view.get_network().start},
                           .current_epoch = get_epoch(view.get_control().get_time())};
  const sys_days today = selection.calendar.get_day(selection.current_epoch);
  const sys_days oldest_day = today - usage::retention + std::chrono::days(1);
  selection.last_day = read_date(parameters, "to").value_or(today);
  const std::chrono::year_month_day last_date(selection.last_day);
  selection.first_day =
      read_date(parameters, "from")
          .value_or(std::max(oldest_day, sys_days(last_date.year() / last_date.month() / 1)));
  if (selection.first_day < oldest_day ||
      selection.first_day > std::min(selection.last_day, today)) {
    throw InputError(fmt::format(
        "query parameters from = {}, to = {}: expected from <= to, and from between {} and {}",
        format_date(selection.first_day), format_date(selection.last_day), format_date(oldest_day),
        format_date(today)));
  }
  selection.last_day = std::min(selection.last_day, today);
  return selection;
}

double to_duration_s(Epoch epoch_count) { return to_seconds(get_epoch_start(epoch_count)); }

void add_totals(const UsageTotals& totals, Json& object) {
  Json causes = Json::object();
  for (std::size_t index = 0; index < totals.lost_epochs.size(); ++index) {
    if (totals.lost_epochs[index] == 0) continue;
    causes[std::string(customer::outage_cause_names[index])] =
        to_duration_s(totals.lost_epochs[index]);
  }
  const std::optional<double> availability = totals.get_availability();
  object["availability"] = availability ? Json(*availability) : Json();
  object["served_s"] = to_duration_s(totals.served_epochs);
  object["outage_s"] = to_duration_s(totals.count_lost_epochs());
  object["unknown_s"] = to_duration_s(totals.unknown_epochs);
  object["outage_s_by_cause"] = std::move(causes);
  object["downlink_bytes"] = totals.downlink_bytes;
  object["uplink_bytes"] = totals.uplink_bytes;
}

void add_days(const UsageSelection& selection, const TerminalUsage& usage, Json& object) {
  object["from"] = format_date(selection.first_day);
  object["to"] = format_date(selection.last_day);
  Json& days = object["days"] = Json::array();
  for (sys_days day = selection.first_day; const UsageTotals& totals : usage.days) {
    add_totals(totals, days.emplace_back(Json{{"date", format_date(day)}}));
    day += std::chrono::days(1);
  }
}

Json describe_totals(const TerminalUsage& usage) {
  Json object = {{"user", to_index(usage.user)},
                 {"name", encode_optional(usage.name)},
                 {"fleet", encode_optional(usage.fleet)}};
  add_totals(usage.sum_days(), object);
  return object;
}

std::string format_epoch(const UsageSelection& selection, Epoch epoch) {
  return format_utc_time(selection.calendar.start + get_epoch_start(epoch));
}

/// The CSV that a request asks for, if any.
class UsageTable {
 public:
  /// A CSV cannot say that it is stale, so the request must allow that.
  UsageTable(const QueryReader& parameters, const UsageSelection& selection, bool is_stale)
      : selection_(selection),
        is_requested_(parameters.read_choice("format", {"json", "csv"}) == "csv"),
        name_(parameters.read_choice("table", {"days", "outages", "terminals"})) {
    if (!is_requested_ && !name_.empty())
      throw InputError("query parameter table: requires format = csv");
    const bool allows_stale = parameters.read_choice("allow_stale", {"false", "true"}) == "true";
    if (is_requested_ && is_stale && !allows_stale) {
      throw runtime::UnavailableError(
          "this machine's service records can be incomplete; ask another machine, or set the "
          "query parameter allow_stale = true");
    }
    if (name_ == "outages") {
      csv_.add_row("user", "name", "fleet", "start", "end", "duration_s", "cause");
    } else {
      csv_.add_row("user", "name", "fleet", "from", "to", "availability", "served_s", "outage_s",
                   "unknown_s", "downlink_bytes", "uplink_bytes");
    }
    for (sys_days day = selection.first_day; day <= selection.last_day; day += std::chrono::days(1))
      dates_.push_back(format_date(day));
  }

  bool is_requested() const { return is_requested_; }

  void add_terminal(const TerminalUsage& usage) {
    if (name_ == "outages") {
      for (const auto& [epochs, cause, membership_index] : usage.outages) {
        csv_.add_row(usage.user, usage.name, usage.memberships[membership_index].fleet,
                     format_epoch(selection_, epochs.start), format_epoch(selection_, epochs.end),
                     format_duration(epochs.end - epochs.start),
                     customer::outage_cause_names[to_index(cause)]);
      }
    } else if (selection_.fleet.empty() && !usage.memberships.empty()) {
      for (const usage::Membership& membership : usage.memberships) add_rows(usage, membership);
    } else {
      add_rows(usage, {usage.fleet, 0, usage.days});
    }
    if (csv_.get_text().size() <= max_csv_bytes) return;
    throw InputError(fmt::format("the CSV exceeds {} MiB; select fewer days", max_csv_bytes >> 20));
  }

  HttpResponse make_response() const {
    return {.content_type = "text/csv; charset=utf-8", .body = csv_.get_text()};
  }

 private:
  static std::string format_duration(Epoch epoch_count) {
    return fmt::format("{}", to_duration_s(epoch_count));
  }

  void add_rows(const TerminalUsage& usage, const usage::Membership& membership) {
    const auto dates =
        std::span(dates_).subspan(membership.first_day_index, membership.days.size());
    if (name_ == "terminals") {
      return add_row(usage, membership.fleet, dates.front(), dates.back(),
                     usage::sum_totals(membership.days));
    }
    for (std::size_t index = 0; index < dates.size(); ++index)
      add_row(usage, membership.fleet, dates[index], dates[index], membership.days[index]);
  }

  void add_row(const TerminalUsage& usage, const std::string& fleet, const std::string& first_date,
               const std::string& last_date, const UsageTotals& totals) {
    csv_.add_row(usage.user, usage.name, fleet, first_date, last_date, totals.get_availability(),
                 format_duration(totals.served_epochs), format_duration(totals.count_lost_epochs()),
                 format_duration(totals.unknown_epochs), totals.downlink_bytes,
                 totals.uplink_bytes);
  }

  const UsageSelection& selection_;
  bool is_requested_;
  std::string name_;
  std::vector<std::string> dates_;
  history::CsvBuffer csv_;
};

/// Does nothing before the machine's first record.
void read_store(const fs::path& path, const std::function<void(usage::UsageStore&)>& read) try {
  if (!fs::exists(path)) return;
  usage::UsageStore store(path);
  store.read_snapshot([&] { read(store); });
} catch (const usage::DatabaseError& error) {
  throw runtime::UnavailableError(error.what());
}

HttpResponse get_terminal_usage(ClusterView& view, const fs::path& path,
                                const RouteRequest& request) {
  const auto user = to_id<UserId>(request.get_index("user", view.get_network().get_end_user()));
  const QueryReader parameters(request);
  UsageSelection selection = read_selection(view, parameters);
  selection.fleet = request.permission.fleet;
  const bool is_stale = view.get_control().are_records_stale();
  UsageTable table(parameters, selection, is_stale);
  if (!view.get_deployment().world.is_external(user) && !request.permission.is_fleet()) {
    throw HttpError(HttpStatus::conflict,
                    fmt::format("user {} is not an external terminal, and has no service records",
                                to_index(user)));
  }
  TerminalUsage usage{.user = user, .days = std::vector<UsageTotals>(selection.count_days())};
  read_store(path, [&](usage::UsageStore& store) {
    usage = usage::UsageReader(store, selection)
                .read_terminal(user, view.get_network().get_terminal_host(user));
  });
  if (!usage.has_records) {
    const wire::UserSnapshot snapshot = view.read_user(user);
    reject_missing_terminal(snapshot, request.permission);
    usage.name = snapshot.name();
    usage.fleet = snapshot.fleet();
  }
  if (table.is_requested()) {
    table.add_terminal(usage);
    return table.make_response();
  }
  Json object = describe_totals(usage);
  object["is_stale"] = is_stale;
  add_days(selection, usage, object);
  Json& outages = object["outages"] = Json::array();
  for (const auto& [epochs, cause, membership_index] : usage.outages) {
    outages.push_back({{"start", format_epoch(selection, epochs.start)},
                       {"start_s", to_duration_s(epochs.start)},
                       {"duration_s", to_duration_s(epochs.end - epochs.start)},
                       {"cause", customer::outage_cause_names[to_index(cause)]}});
  }
  return make_json_response(object);
}

HttpResponse get_fleet_usage(ClusterView& view, const fs::path& path, const RouteRequest& request) {
  const QueryReader parameters(request);
  UsageSelection selection = read_selection(view, parameters);
  selection.fleet = request.get_fleet();
  const bool is_stale = view.get_control().are_records_stale();
  UsageTable table(parameters, selection, is_stale);
  TerminalUsage fleet{.days = std::vector<UsageTotals>(selection.count_days())};
  Json terminals = Json::array();
  read_store(path, [&](usage::UsageStore& store) {
    const std::vector<UserId> users = store.list_fleet_users(selection.fleet);
    if (users.size() * selection.count_days() > max_terminal_day_count) {
      throw InputError(fmt::format("the fleet has had {} terminals; select at most {} days",
                                   users.size(), max_terminal_day_count / users.size()));
    }
    usage::UsageReader reader(store, selection);
    for (const UserId user : users) {
      // Another machine can have started with more customer hosts.
      if (to_index(user) >= view.get_network().get_end_user()) break;
      const TerminalUsage usage =
          reader.read_terminal(user, view.get_network().get_terminal_host(user));
      if (usage.sum_days() == UsageTotals{}) continue;
      if (table.is_requested()) {
        table.add_terminal(usage);
        continue;
      }
      terminals.push_back(describe_totals(usage));
      for (std::size_t index = 0; index < fleet.days.size(); ++index)
        fleet.days[index].add_totals(usage.days[index]);
    }
  });
  if (table.is_requested()) return table.make_response();
  Json object = {{"fleet", selection.fleet}, {"is_stale", is_stale}};
  add_totals(fleet.sum_days(), object);
  add_days(selection, fleet, object);
  object["terminals"] = std::move(terminals);
  return make_json_response(object);
}

}  // namespace

void add_usage_routes(Router& router, ClusterView& view, const fs::path& directory) {
  const fs::path path = usage::get_store_path(directory);
  const RouteOptions options{.query_parameters = {"from", "to", "format", "table", "allow_stale"},
                             .permits_fleet_tokens = true,
                             .is_bulk_request = [](const HttpRequest&) { return true; }};
  router.add_route("GET", "/v1/terminals/{user}/usage",
                   std::bind_front(get_terminal_usage, std::ref(view), path), options);
  router.add_route("GET", "/v1/fleets/{fleet}/usage",
                   std::bind_front(get_fleet_usage, std::ref(view), path), options);
}

}  // namespace skylease::api
