#include "terminal_host/grant_auditor.hpp"

#include "core/random.hpp"

namespace skylease::terminal_host {
namespace {

constexpr std::uint32_t max_sample_size = 256;

}  // namespace

Epoch GrantAuditor::find_end_of_service(const terminal::Terminal& terminal, Epoch epoch) const {
  const auto get_end = [&](const terminal::Link& link) {
    if (!link.held) return terminal::initial_epoch;
    const Epoch expiry_epoch = terminals_.get_expiry_epoch(link);
    return terminals_.has_node_failed(link.node, epoch) ? std::min(expiry_epoch, epoch)
                                                        : expiry_epoch;
  };
  Epoch end = terminal::initial_epoch;
  for (const terminal::Link& link : terminal.links) {
    std::uint64_t rate_bps = 0;
    for (const terminal::Link& other : terminal.links) {
      if (get_end(other) >= get_end(link)) rate_bps += terminal::get_rate_bps(other.grant);
    }
    if (rate_bps >= terminal.admission.get_owed_rate_bps(epoch)) end = std::max(end, get_end(link));
  }
  return end;
}

std::uint64_t GrantAuditor::count_lost_epochs(Epoch epoch) {
  if (last_epoch_ >= epoch) return 0;
  const Epoch first_epoch = std::exchange(last_epoch_, epoch).value_or(epoch - 1) + 1;
  const std::uint32_t user_count = terminals_.get_user_count();
  const std::uint32_t stride = std::max(1U, (user_count + max_sample_size - 1) / max_sample_size);
  std::uint64_t lost_count = 0;
  unserved_count_ = 0;
  // A fixed order would sample the same users after each of a series of regular stalls.
  for (auto index = static_cast<std::uint32_t>(mix_bits(epoch) % stride); index < user_count;
       index += stride) {
    const terminal::Terminal& terminal =
        terminals_.get_terminal(to_id<UserId>(to_index(first_user_) + index));
    if (terminal.service.phase != terminal::ServiceStatus::Phase::served ||
        !terminal.service.has_minimum || !terminal.is_admitted() ||
        terminal.admission.get_owed_rate_bps(epoch) == 0)
      continue;
    const Epoch end = find_end_of_service(terminal, epoch);
    if (end > epoch) continue;
    lost_count += stride * (epoch + 1 - std::max(end, first_epoch));
    unserved_count_ += stride;
  }
  return lost_count;
}

}  // namespace skylease::terminal_host
