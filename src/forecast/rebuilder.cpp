#include "forecast/rebuilder.hpp"

namespace skylease::forecast {
namespace {

/// The slack of each repair pass, as a fraction of a beam. Without slack, tiles on full beams could
/// not exchange them.
constexpr std::array repair_slack_fractions = {0.3F, 0.09F, 0.027F, 0.0F};
constexpr float nearly_full_fraction = 0.9F;
/// The work of visiting an account, besides its links.
constexpr std::size_t account_work = 2;

}  // namespace

LedgerRebuilder::LedgerRebuilder(Sample& sample, Load load)
    : sample_(sample), load_(load), ledgers_(make_empty_ledgers()) {}

std::size_t LedgerRebuilder::continue_rebuild(const std::deque<TileAccount>& accounts,
                                              std::size_t max_work) {
  std::size_t work = 0;
  while (work < max_work && !is_finished_) {
    if (get_account_count() < accounts.size()) {
      work += account_work + add_account(accounts[get_account_count()]);
    } else if (repair_index_ < accounts.size()) {
      work += account_work + repair_account(accounts[repair_index_], repair_index_);
      ++repair_index_;
    } else if (pass_found_full_beam_ && ++repair_pass_count_ < std::ssize(repair_slack_fractions)) {
      repair_index_ = 0;
      pass_found_full_beam_ = false;
    } else {
      if (load_ == Load::quotas) sample_.ledgers.swap(ledgers_);
      is_finished_ = true;
    }
  }
  return work;
}

void LedgerRebuilder::update_account(const std::deque<TileAccount>& accounts,
                                     std::size_t account_index) {
  if (account_index < get_account_count()) {
    for (const Constraint constraint : all_constraints) {
      place_quota(accounts[account_index], account_index, constraint);
    }
  }
}

double LedgerRebuilder::get_excess_share(const TileAccount& account,
                                         std::size_t account_index) const {
  const TileLinks links = get_links(account_index);
  const Efficiency& efficiency = account.get_quota(Constraint::minimums).efficiency;
  const double overdraft =
      -ledgers_[to_index(Constraint::minimums)].get_free_capacity(links, efficiency);
  if (overdraft <= 0) return 0;
  return overdraft / (overdraft + get_empty_capacity(links, efficiency, Constraint::minimums));
}

double LedgerRebuilder::get_load(const TileAccount& account, Constraint constraint) const {
  if (load_ == Load::quotas) return account.get_quota(constraint).reserved;
  // A tile that has not been surveyed has no efficiency.
  return constraint == Constraint::minimums && account.outlook.surviving_capacity > 0
             ? account.get_required(constraint)
             : 0;
}

std::size_t LedgerRebuilder::add_account(const TileAccount& account) {
  const std::size_t account_index = get_account_count();
  const auto has_quota = [&](Constraint constraint) {
    return sample_.checks_constraint(constraint) && get_load(account, constraint) > 0;
  };
  if (std::ranges::any_of(all_constraints, has_quota)) {
    sample_.append_links(account.tile, account.centre, links_);
  }
  link_offsets_.push_back(links_.size());
  for (const Constraint constraint : all_constraints) {
    reserved_units_[to_index(constraint)].resize(links_.size());
    place_quota(account, account_index, constraint);
  }
  return get_links(account_index).size();
}

/// The order of placement can fill or overdraw beams while others have room. Placing their tiles
/// again moves those that have an alternative, which frees capacity for those that have none.
std::size_t LedgerRebuilder::repair_account(const TileAccount& account, std::size_t account_index) {
  const TileLinks links = get_links(account_index);
  std::size_t work = 0;
  for (const Constraint constraint : all_constraints) {
    if (sample_.checks_constraint(constraint) &&
        ledgers_[to_index(constraint)].has_beam_reserved_above(links, nearly_full_fraction)) {
      pass_found_full_beam_ = true;
      place_quota(account, account_index, constraint,
                  units_per_beam * repair_slack_fractions[repair_pass_count_]);
      work += links.size() / 4;
    }
  }
  return work;
}

void LedgerRebuilder::place_quota(const TileAccount& account, std::size_t account_index,
                                  Constraint constraint, float slack_units) {
  if (!sample_.checks_constraint(constraint)) return;
  const TileLinks links = get_links(account_index);
  const auto units = std::span(reserved_units_[to_index(constraint)])
                         .subspan(link_offsets_[account_index], links.size());
  const Quota& quota = account.quotas[to_index(constraint)];
  BeamLedger& ledger = ledgers_[to_index(constraint)];
  ledger.release_units(links, units);
  std::ranges::fill(units, 0.0F);
  ledger.reserve_load(links, quota.efficiency, get_load(account, constraint), units, slack_units);
}

TileLinks LedgerRebuilder::get_links(std::size_t account_index) const {
  return {links_.begin() + link_offsets_[account_index],
          links_.begin() + link_offsets_[account_index + 1]};
}

}  // namespace skylease::forecast
