#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "controller/admission_service.hpp"
#include "controller/terminal_copy_table.hpp"
#include "customer/registry_calls.pb.h"
#include "rpc/endpoint.hpp"

namespace skylease::controller {

/// A ready leader's side of the registry. It decides customers' requests and releases like those
/// that arrive by radio, copies their answers to the registry, and lets it read the ledger.
class RegistryService {
 public:
  RegistryService(const Environment& environment, const scheduler::Planner& planner,
                  const TransferService& transfers, AdmissionService& admissions,
                  DownlinkQueue& downlinks, rpc::Endpoint& endpoint);

  /// Returns false if `payload` is malformed.
  bool handle_message(NodeAddress source, std::string_view payload, const TerminalCopyTable& copies,
                      bool is_ready);
  /// The request handler of `endpoint`.
  void handle_call(const rpc::Ticket& ticket, const std::string& request);
  /// Call after the answers of a timer call were queued.
  void handle_timer();

 private:
  struct AwaitedAnswer {
    std::uint32_t sequence = 0;
    Time expiry{};
  };

  bool handle_request(const wire::MeasuredRequest& measured);
  void handle_answer(const Answer& answer);
  void flush_answers();
  wire::RegionReply scan_ledger(const wire::LedgerScan& scan) const;
  wire::RegionReply list_legacy_terminals(const wire::UserInterval& interval) const;
  void send_reply(const rpc::Ticket& ticket, wire::RegionReply reply);

  const Environment& environment_;
  const scheduler::Planner& planner_;
  const TransferService& transfers_;
  AdmissionService& admissions_;
  rpc::Endpoint& endpoint_;
  const TerminalCopyTable* copies_ = nullptr;  ///< Null while the leader is not ready.
  boost::unordered_flat_map<UserId, AwaitedAnswer> awaited_answers_;
  std::deque<wire::UserDecision> unsent_answers_;
  std::optional<rpc::Ticket> open_call_;  ///< It carries the next answers.
  Time open_call_deadline_{};
  Time next_expiry_time_ = Time::min();
};

}  // namespace skylease::controller
