// Answers each request or release from the ledger, proposes its entry, or starts its evaluation.
// See journal/ledger.md.
#pragma once

#include <map>

#include "controller/request_evaluator.hpp"

namespace skylease::controller {

struct RequestOrigin {
  std::uint64_t version = 0;  ///< Of the request's report.
  AccessNodeId node{};
  std::uint32_t confirmed_epoch = 0;  ///< See `Proposal`.
  bool is_from_registry = false;
};

class AdmissionService : private AdmissionParts {
 public:
  AdmissionService(const AdmissionParts& parts, ServedUsers& users, RequestEvaluator& evaluator)
      : AdmissionParts(parts), users_(users), evaluator_(evaluator) {}

  void handle_request(const AdmissionRequest& request, const RequestOrigin& origin);
  /// Handles the requests that arrived during a move or an arrival, once that is committed.
  void handle_blocked_requests();
  /// `entry` is one that this leader proposed.
  void handle_commit(const LedgerEntry& entry);

 private:
  /// Returns false unless the request is obsolete or has an answer that no later entry changes.
  bool try_repeat_answer(const AdmissionRequest& request, const RequestOrigin& origin);
  /// Ends the leases of `user` while its release waits for a commit, which can take any time.
  void anticipate_release(UserId user, std::uint32_t sequence);

  ServedUsers& users_;
  RequestEvaluator& evaluator_;
  /// The latest such request of each user.
  std::map<UserId, std::pair<AdmissionRequest, RequestOrigin>> blocked_requests_;
};

}  // namespace skylease::controller
