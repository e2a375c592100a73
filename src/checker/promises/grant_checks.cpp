#include "checker/promises/grant_checks.hpp"

#include <fmt/format.h>

#include <functional>
#include <set>
#include <tuple>

#include "checker/promises/granted_terms.hpp"

namespace skylease::checker {
namespace {

using GrantRows = std::span<const GrantRecord*>;

/// Calls `visit` for each run of consecutive `rows` with equal keys.
template <typename KeyFunction, typename Visitor>
void visit_groups(GrantRows rows, KeyFunction get_key, Visitor&& visit) {
  while (!rows.empty()) {
    const auto key = std::invoke(get_key, rows.front());
    const auto end = std::ranges::find_if(
        rows, [&](const GrantRecord* row) { return std::invoke(get_key, row) != key; });
    visit(GrantRows(rows.begin(), end));
    rows = {end, rows.end()};
  }
}

/// The rows of one version that came with one grant map have the same value.
auto get_delivery(const GrantRecord* row) {
  return std::tuple(row->start_epoch, row->received, row->adopted);
}

auto get_content(const GrantRecord* row) {
  return std::tuple(row->beam, row->units.first_unit, row->units.unit_count, row->rate_bps);
}

bool are_ranges_compatible(const GrantRecord* lower, const GrantRecord* upper) {
  return lower->units.unit_count > 0 && upper->units.unit_count > 0 &&
         (lower->beam != upper->beam ||
          lower->units.first_unit + lower->units.unit_count <= upper->units.first_unit);
}

Violation make_violation(const GrantRecord& grant, std::string explanation) {
  return {grant.received, grant.user, grant.access_node, std::move(explanation)};
}

/// `rows` have one version and are sorted by delivery, then content.
void check_version_content(GrantRows rows, ViolationLog& log) {
  GrantRows first_delivery;
  bool consistent = true;
  visit_groups(rows, get_delivery, [&](GrantRows delivery) {
    if (first_delivery.empty()) first_delivery = delivery;
    consistent =
        consistent && std::ranges::equal(delivery, first_delivery, {}, get_content, get_content) &&
        std::ranges::adjacent_find(delivery, std::not_fn(are_ranges_compatible)) == delivery.end();
  });
  if (consistent) return;
  log.add_violation(ViolationKind::version_regression,
                    make_violation(*rows.back(), fmt::format("version {} has two contents",
                                                             rows.back()->version)));
}

/// `rows` have one version.
void check_version_term(GrantRows rows, const AcceptedTerms& terms, ViolationLog& log) {
  const GrantRecord& grant = *std::ranges::min(rows, {}, &GrantRecord::sent);
  const Term accepted_term = terms.get_highest_term(grant.access_node, grant.region, grant.sent);
  if (grant.term >= accepted_term) return;
  if (!has_term(grant) && !terms.is_fenced(grant.access_node, grant.region, grant.sent)) return;
  log.add_violation(
      ViolationKind::stale_term,
      make_violation(grant, fmt::format("version {} was first sent at {:.3f} s under term {} of "
                                        "region {}, after the node had accepted term {}",
                                        grant.version, to_seconds(grant.sent), grant.term,
                                        to_index(grant.region), accepted_term)));
}

/// The earliest moments at which a link used any of a set of versions.
class FirstUse {
 public:
  void add_row(const GrantRecord& row) {
    sent_ = std::min(sent_, row.sent);
    if (!row.adopted) return;
    received_ = std::min(received_, row.received);
    start_epoch_ = std::min(start_epoch_, row.start_epoch);
  }

  bool precedes_row(const GrantRecord& row) const {
    return sent_ < row.sent ||
           (row.adopted && (received_ < row.received || start_epoch_ < row.start_epoch));
  }

 private:
  Time sent_ = infinite_time;
  Time received_ = infinite_time;
  Epoch start_epoch_ = get_epoch(infinite_time);
};

/// `rows` are those of one link, in descending order of version.
void check_link_versions(GrantRows rows, const AcceptedTerms& terms, ViolationLog& log) {
  FirstUse higher_versions;
  visit_groups(rows, &GrantRecord::version, [&](GrantRows version) {
    check_version_content(version, log);
    check_version_term(version, terms, log);
    const auto late = std::ranges::find_if(
        version, [&](const GrantRecord* row) { return higher_versions.precedes_row(*row); });
    if (late != version.end()) {
      log.add_violation(
          ViolationKind::version_regression,
          make_violation(**late, fmt::format("version {} was sent or adopted after a higher one",
                                             (*late)->version)));
    }
    for (const GrantRecord* row : version) higher_versions.add_row(*row);
  });
}

void check_versions(const UserTimeline& user, const AcceptedTerms& terms, ViolationLog& log) {
  std::vector<const GrantRecord*> rows;
  rows.reserve(user.records.grants.size());
  for (const GrantRecord& grant : user.records.grants) rows.push_back(&grant);
  const auto get_order = [](const GrantRecord* row) {
    return std::tuple(row->access_node, -row->version, get_delivery(row), get_content(row));
  };
  std::ranges::sort(rows, {}, get_order);
  rows.erase(std::ranges::unique(rows, {}, get_order).begin(), rows.end());
  visit_groups(rows, &GrantRecord::access_node,
               [&](GrantRows link) { check_link_versions(link, terms, log); });
}

/// A grant can overtake an acknowledgement, and the recording can end between the two. A
/// `commit_timeout` leaves its request undecided, and so does a release.
bool may_be_admitted(const UserTimeline& user, Time time) {
  if (user.admission.acknowledgement || user.admission.starts_with_release) return true;
  // The previous window has that grant too, and the request that preceded it.
  if (user.context.epochs.start > 0 && time < user.context.history.summary.start) return true;
  std::uint32_t sequence = 0;
  bool is_undecided = !user.records.admissions.empty() &&
                      user.records.admissions.front().reason == AdmissionReason::commit_timeout;
  for (const AdmissionRecord& row : user.records.admissions) {
    if (row.event == AdmissionEvent::request && row.time <= time) {
      sequence = row.sequence;
      is_undecided = true;
    } else if (row.event == AdmissionEvent::released && is_undecided) {
      return true;
    } else if (row.event == AdmissionEvent::refused &&
               row.reason != AdmissionReason::commit_timeout && row.sequence >= sequence) {
      is_undecided = false;
    }
  }
  return is_undecided;
}

void check_entitlement(const UserTimeline& user, const GrantRecord& grant, TimeSpan inherited_times,
                       ViolationLog& log) {
  if (grant.units.unit_count == 0) return;
  const int end_unit = grant.units.first_unit + grant.units.unit_count;
  std::string_view problem;
  if (end_unit > units_per_beam ||
      grant.beam >= user.context.network.get_beam_count(grant.access_node)) {
    problem = "do not all exist";
  } else if (may_be_admitted(user, grant.received)) {
    return;
  } else if (inherited_times.contains(grant.received)) {
    return log.add_exemption(Exemption::inherited_grant);
  } else {
    problem = "were granted to a user who was never admitted";
  }
  log.add_violation(
      ViolationKind::overcommit,
      make_violation(grant, fmt::format("units [{}, {}) of beam {} {}", grant.units.first_unit,
                                        end_unit, grant.beam, problem)));
}

/// A window's first row restates the terms, but not whether a change has just lowered the link
/// limit. Returns the epoch from which that limit certainly applies.
std::optional<Epoch> find_restated_limit_epoch(const UserTimeline& user) {
  const auto rows = user.records.admissions;
  if (user.context.epochs.start == 0 || rows.empty() || rows.front().sequence <= 1)
    return std::nullopt;
  return get_epoch(rows.front().time) + change_delay_epochs;
}

int get_link_limit(const UserTimeline& user, Epoch epoch) {
  if (epoch < find_restated_limit_epoch(user).value_or(epoch)) return max_links_per_user;
  return user.admission.terms.get_link_limit(epoch, user.profile.terms);
}

void check_link_limit(const UserTimeline& user, ViolationLog& log) {
  const auto limits = user.admission.terms.link_limits.get_steps();
  std::set<Epoch> change_epochs;
  for (const auto& [epochs, max_links] : limits.subspan(1)) change_epochs.insert(epochs.start);
  if (const std::optional<Epoch> epoch = find_restated_limit_epoch(user))
    change_epochs.insert(*epoch);
  for (const Epoch epoch : change_epochs) {
    const Time time = get_epoch_start(epoch);
    const int max_links = get_link_limit(user, epoch);
    const auto link_count = std::ranges::count_if(user.records.links, [&](const LinkRecord& link) {
      return link.start < time && time < link.end;
    });
    if (link_count <= max_links || !user.context.epochs.contains(epoch)) continue;
    log.add_violation(
        ViolationKind::link_limit,
        {time, user.id, std::nullopt,
         fmt::format("holds {} links; max_links has changed to {}", link_count, max_links)});
  }
  if (change_epochs.empty() && std::ssize(user.records.links) <= get_link_limit(user, 0)) return;
  std::vector<LinkRecord> links(user.records.links.begin(), user.records.links.end());
  std::ranges::stable_sort(links, {}, &LinkRecord::start);
  std::multiset<Time> end_times;
  for (const LinkRecord& link : links) {
    end_times.insert(link.end);
    end_times.erase(end_times.begin(), end_times.upper_bound(link.start));
    const int max_links = get_link_limit(user, get_epoch(link.start));
    if (std::ssize(end_times) <= max_links) continue;
    log.add_violation(ViolationKind::link_limit, {link.start, user.id, link.access_node,
                                                  fmt::format("holds {} links; max_links is {}",
                                                              end_times.size(), max_links)});
  }
}

/// Finds units that precede or outlast the row of their link, and so evade `check_link_limit`.
void check_link_slot(const UserTimeline& user, const GrantRecord& grant, ViolationLog& log) {
  // A link that is open at the end of the recording can end before the grant does.
  const Epoch end_epoch = std::min(grant.end_epoch, user.context.epochs.end);
  if (!grant.adopted || grant.units.unit_count == 0 || end_epoch <= grant.start_epoch) return;
  for (const Epoch epoch : {grant.start_epoch, end_epoch - 1}) {
    const Time time = get_epoch_start(epoch);
    const auto link_count = std::ranges::count_if(user.records.links, [&](const LinkRecord& link) {
      return link.access_node != grant.access_node && link.start <= time && time < link.end;
    });
    if (link_count < get_link_limit(user, epoch)) continue;
    return log.add_violation(
        ViolationKind::link_limit,
        make_violation(
            grant, fmt::format("has units in epoch {} and holds {} other links; max_links is {}",
                               epoch, link_count, get_link_limit(user, epoch))));
  }
}

/// In `inherited_times`, a grant needs no admission.
void check_tenure(const UserTimeline& user, const AcceptedTerms& terms, TimeSpan inherited_times,
                  ViolationLog& log) {
  check_versions(user, terms, log);
  for (const GrantRecord& grant : user.records.grants) {
    check_entitlement(user, grant, inherited_times, log);
    check_link_slot(user, grant, log);
  }
  check_link_limit(user, log);
}

/// The first maps after a takeover have the grants of the previous instance, and of its requests.
TimeSpan get_inherited_times(const Tenure& tenure) {
  return {tenure.times.start, tenure.times.start + (tenure.is_takeover ? 1s : 0s)};
}

}  // namespace

void check_grants(const UserTimeline& user, Visibility& visibility,
                  std::span<const TenureRecords> records, const AcceptedTerms& terms,
                  ViolationLog& log) {
  const RunContext& context = user.context;
  const auto tenures = context.get_tenures(context.network.get_terminal_host(user.id));
  // The predecessor of the first tenure has no history.
  if (records.size() == 1)
    return check_tenure(user, terms, tenures.empty() ? TimeSpan{} : get_inherited_times(tenures[0]),
                        log);
  bool may_inherit = true;
  bool had_request = false;
  for (std::size_t index = 0; index < records.size(); ++index) {
    const UserTimeline instance(context, visibility, user.id, records[index].records);
    check_tenure(instance, terms, may_inherit ? get_inherited_times(tenures[index]) : TimeSpan{},
                 log);
    had_request |= may_be_admitted(instance, infinite_time);
    // A process that crashes loses its last rows.
    may_inherit = had_request ||
                  (!context.history.summary.simulated && tenures[index].times.end == infinite_time);
  }
}

}  // namespace skylease::checker
