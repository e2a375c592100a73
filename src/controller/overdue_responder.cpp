#include "controller/overdue_responder.hpp"

#include "controller/answers.hpp"
#include "controller/leadership.hpp"
#include "protocol/answers.hpp"

namespace skylease::controller {

bool OverdueResponder::handle_uplink(AccessNodeId node, GatewayId gateway,
                                     const wire::Uplink& uplink, const Leadership* leadership) {
  if (uplink.overdue_requests().empty()) return true;
  const auto requests = decode_rows<OverdueRequest>(uplink.overdue_requests());
  const auto host = to_id<TerminalHostId>(uplink.terminal_host());
  if (uplink.region() != to_index(environment_.region) || !requests) return false;
  for (const OverdueRequest& request : *requests) environment_.ledger.prefetch_index(request.user);
  for (const OverdueRequest& request : *requests) environment_.ledger.prefetch_entry(request.user);
  std::vector<Answer> answers;
  answers.reserve(requests->size());
  for (const OverdueRequest& request : *requests) {
    if (!environment_.is_user_of_host(request.user, host)) return false;
    if (const std::optional<Answer> answer = find_answer(request, leadership))
      answers.push_back(*answer);
  }
  split_answers(environment_.region, host, answers,
                [&](wire::Message& message) { environment_.send_to_node(node, gateway, message); });
  return true;
}

std::optional<Answer> OverdueResponder::find_answer(const OverdueRequest& request,
                                                    const Leadership* leadership) {
  const LedgerEntry* entry = environment_.ledger.find_entry(request.user);
  // A first acknowledgement promises units, which only a leader can plan. A redirect from a
  // follower could be outdated, because the user can return under the same sequence number.
  if (entry && entry->sequence == request.sequence) {
    if (leadership && environment_.replica.is_leader() && clock_.is_confirmed() &&
        (request.is_admitted || !leadership->awaits_first_lease(request.user))) {
      return make_leader_answer(*entry, environment_.options.token_key,
                                get_epoch(clock_.get_time()), random_);
    }
    if (request.is_admitted && entry->is_served()) return make_ledger_answer(*entry, random_);
  }
  if (request.is_admitted) return std::nullopt;
  ++environment_.counters.timeout_refusals;
  return make_timeout_refusal(request.user, request.sequence, random_,
                              backoff_.add_timeout(environment_.get_time()));
}

}  // namespace skylease::controller
