#include "forecast/rebuilder.hpp"

#include <cmath>
#include <deque>
#include <numeric>

namespace skylease::forecast {
namespace {

/// The slack of each repair pass, as a fraction of a beam. Without slack, tiles on full beams could
/// not exchange them.
constexpr std::array repair_slack_fractions = {0.3F, 0.09F, 0.027F, 0.0F};
constexpr float nearly_full_fraction = 0.9F;
/// While beams stay overdrawn, further passes lower the slack geometrically between these limits.
constexpr float first_balancing_slack_fraction = 0.1F;
constexpr float last_balancing_slack_fraction = 0.002F;
/// A trial reports its overdraft, so it must come closer to the least possible one.
constexpr int trial_balancing_pass_count = 32;
constexpr int quota_balancing_pass_count = 8;
/// Balancing also moves the tiles whose beams could make room for the overdrawn ones.
constexpr float balanced_fraction = 0.7F;
/// Less is the residue of rounding.
constexpr float negligible_overdraft_units = 0.1F;
/// The work of visiting an account, besides its links.
constexpr std::size_t account_work = 2;
constexpr std::size_t typical_link_count = 20;

double get_load(const TileAccount& account, PackedLoad load) {
  if (load == PackedLoad::quotas) return account.quota.reserved;
  // A tile that has not been surveyed has no efficiency.
  return account.outlook.surviving_capacity > 0 ? account.get_required() : 0;
}

struct Reservation {
  TileLinks links;
  const Efficiency* efficiency = nullptr;
  double load = 0;
  std::size_t offset = 0;  ///< In the amounts of all reservations.
  std::size_t size = 0;
};

/// Returns the work done, in links.
std::size_t reserve_loads(std::span<Reservation> reservations, BeamLedger& ledger,
                          int balancing_pass_count) {
  std::size_t work = 0;
  std::size_t amount_count = 0;
  for (Reservation& each : reservations) {
    work += account_work + each.links.size();
    each.offset = amount_count;
    each.size = BeamLedger::get_reservation_size(each.links);
    amount_count += each.size;
  }
  std::vector<float> amounts(amount_count);
  const auto get_amounts = [&](const Reservation& reservation) {
    return std::span(amounts).subspan(reservation.offset, reservation.size);
  };
  for (const Reservation& each : reservations)
    ledger.reserve_load(each.links, *each.efficiency, each.load, get_amounts(each));
  const auto repeat_placement = [&](const Reservation& each, float slack_units) {
    ledger.release_reservation(each.links, get_amounts(each));
    ledger.reserve_load(each.links, *each.efficiency, each.load, get_amounts(each), slack_units);
    work += each.links.size() / 4;
  };
  // The order of placement can fill or overdraw beams while others have room. Placing their tiles
  // again moves those that have an alternative, which frees capacity for those that have none.
  for (const float slack_fraction : repair_slack_fractions) {
    bool has_full_beam = false;
    work += account_work * reservations.size();
    for (const Reservation& each : reservations) {
      if (!ledger.is_reserved_above(each.links, nearly_full_fraction)) continue;
      has_full_beam = true;
      repeat_placement(each, units_per_beam * slack_fraction);
    }
    if (!has_full_beam) return work;
  }
  // A load that does not fit is spread over all of its beams, which pushes other tiles off them and
  // multiplies the overdraft. With its own overdraft as further slack, each load fits where it is.
  const auto is_overdrawn = [&](const Reservation& each) {
    return ledger.get_overdraft_units(each.links) > negligible_overdraft_units;
  };
  for (int pass = 0; pass < balancing_pass_count && std::ranges::any_of(reservations, is_overdrawn);
       ++pass) {
    const auto slack_fraction =
        static_cast<float>(first_balancing_slack_fraction *
                           std::pow(last_balancing_slack_fraction / first_balancing_slack_fraction,
                                    pass / (balancing_pass_count - 1.0)));
    work += account_work * reservations.size();
    for (const Reservation& each : reservations) {
      if (!ledger.is_reserved_above(each.links, balanced_fraction)) continue;
      repeat_placement(each,
                       ledger.get_overdraft_units(each.links) + units_per_beam * slack_fraction);
    }
  }
  return work;
}

}  // namespace

Packing::Packing(const RegularSample& sample, AccountTable& accounts, PackedLoad load)
    : load_(load), ledger_(sample.ledger.get_constraint()) {
  for (const TileAccount& account : accounts) {
    if (get_load(account, load) <= 0) continue;
    regular_links_.add_list([&](std::vector<TileLink>& links) {
      sample.append_links(account.tile, account.centre, links);
    });
    placements_.push_back({&account});
  }
  for (std::size_t index = 0; index < placements_.size(); ++index)
    placements_[index].links = regular_links_.get_list(index, sample.get_routes());
  place_loads();
}

Packing::Packing(const LocalSample& sample, std::size_t sample_index,
                 std::span<const Member> members, PackedLoad load)
    : load_(load), ledger_(sample.ledger.get_constraint()) {
  placements_.reserve(members.size());
  for (const auto& [account, links] : members)
    placements_.push_back({account, links->get_list(sample_index, sample.get_routes())});
  place_loads();
}

std::vector<Packing::Member> Packing::find_members(LocalArea& area, AccountTable& accounts,
                                                   PackedLoad load, const Workers& workers) {
  std::vector<Member> members;
  std::vector<Member> new_members;
  for (const TileAccount* account : accounts.find_accounts_within(area.centre, area.radius_km)) {
    if (get_load(*account, load) <= 0) continue;
    const auto [entry, inserted] = area.links_by_tile.try_emplace(account->tile);
    members.push_back({account, &entry->second});
    if (inserted) new_members.push_back(members.back());
  }
  workers.run_tasks(new_members.size(),
                    penalty_work_factor * typical_link_count * area.samples.size(),
                    [&](std::size_t index) {
                      const auto [account, links] = new_members[index];
                      area.compute_links(account->centre, account->is_heavy(), *links);
                    });
  return members;
}

void Packing::place_loads() {
  std::vector<Reservation> reservations;
  reservations.reserve(placements_.size());
  for (const auto& [account, links] : placements_)
    reservations.push_back({links, &account->quota.efficiency, get_load(*account, load_)});
  const int pass_count = load_ == PackedLoad::required_minimums ? trial_balancing_pass_count
                         : ledger_.get_constraint() == Constraint::minimums
                             ? quota_balancing_pass_count
                             : 0;
  work_ += reserve_loads(reservations, ledger_, pass_count);
}

void Packing::store_ledgers(Sample& sample) {
  sample.ledger = std::move(ledger_);
  std::vector<Reservation> reservations;
  std::deque<LinkFilter> filters;
  for (const auto& [account, links] : placements_) {
    const RestrictedQuota& quota = account->quota.restricted;
    const Restriction* const restriction = quota.reserved_restriction.get();
    if (quota.reserved <= 0 || restriction == nullptr) continue;
    reservations.push_back(
        {filters.emplace_back().select_links(links, restriction->placement.min_bin),
         &restriction->efficiency, quota.reserved});
  }
  sample.restricted_ledger = BeamLedger(Constraint::minimums);
  work_ += reserve_loads(reservations, sample.restricted_ledger, /*balancing_pass_count=*/0);
}

std::vector<std::pair<const TileAccount*, double>> Packing::list_excess_shares() const {
  std::vector<std::pair<const TileAccount*, double>> shares;
  for (const auto& [account, links] : placements_) {
    const Efficiency& efficiency = account->quota.efficiency;
    const double overdraft = -ledger_.get_free_capacity(links, efficiency);
    if (overdraft <= 0) continue;
    shares.emplace_back(
        account,
        overdraft / (overdraft + get_empty_capacity(links, efficiency, Constraint::minimums)));
  }
  return shares;
}

std::size_t rebuild_area(LocalArea& area, AccountTable& accounts, const Workers& workers) {
  const auto members = Packing::find_members(area, accounts, PackedLoad::quotas, workers);
  std::vector<std::size_t> works(area.samples.size());
  workers.run_tasks(works.size(), typical_link_count * members.size(), [&](std::size_t index) {
    Packing packing(area.samples[index], index, members, PackedLoad::quotas);
    packing.store_ledgers(area.samples[index]);
    works[index] = packing.get_work();
  });
  area.is_changed = false;
  area.awaits_rebuild = false;
  return std::reduce(works.begin(), works.end());
}

}  // namespace skylease::forecast
