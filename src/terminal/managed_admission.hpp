#pragma once

#include <functional>
#include <set>

#include "terminal/admission_client.hpp"

namespace skylease::terminal {

/// A managed request without a decision for this long gets `commit_timeout`.
inline constexpr Duration managed_request_timeout = 2500ms;

/// A request as its terminal would send it through `node`.
struct ForwardedRequest {
  AdmissionRequest request;
  std::uint64_t report_version = 0;
  AccessNodeId node{};
};

using RequestForwarder = std::function<void(const ForwardedRequest&)>;

/// The admissions of *managed* terminals, whose requests and releases the registry numbers and
/// sends. Such a terminal only measures each request, and forwards it to the application. It takes
/// an answer from its region or from the registry, whichever is first.
///
/// An assignment with an earlier sequence number than the terminal's has no effect.
class ManagedAdmissions {
 public:
  ManagedAdmissions(const HostClock& clock, AdmissionClient& client)
      : clock_(clock), client_(client) {}

  void set_forwarder(RequestForwarder forwarder) { forwarder_ = std::move(forwarder); }
  /// Returns false if it had no effect.
  bool assign_request(Terminal& terminal, std::uint32_t sequence, RegionId region,
                      const ServiceTerms& terms);
  void assign_release(Terminal& terminal, std::uint32_t sequence);
  /// `answer` is an admission or a refusal that `region` has committed.
  void assign_decision(Terminal& terminal, RegionId region, const Answer& answer);
  void handle_radio_answer(Terminal& terminal, RegionId sender, Answer answer);
  /// Makes a terminal that has its decision forward one measurement, which awaits no answer.
  void request_measurement(Terminal& terminal);
  /// Call instead of transmitting the request that is due. Sets `next_transmission`.
  void forward_request(Terminal& terminal, const TerminalReport& report,
                       std::uint64_t report_version, AccessNodeId node);

 private:
  void accept_decision(Terminal& terminal, RegionId region, const Answer& answer);

  const HostClock& clock_;
  AdmissionClient& client_;
  RequestForwarder forwarder_;
  std::set<UserId> users_to_measure_;
};

}  // namespace skylease::terminal
