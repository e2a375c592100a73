#pragma once

#include "core/report.hpp"
#include "terminal/admission_client.hpp"
#include "terminal/assessment.hpp"
#include "terminal/review_queue.hpp"

namespace skylease::terminal {

/// Decides when a terminal reports to its leader, and what. It sends nothing itself.
class Reporter {
 public:
  Reporter(const HostClock& clock, Radio& radio, const NodeTable& nodes, ReviewQueue& reviews,
           const AdmissionClient& admissions)
      : clock_(clock), radio_(radio), nodes_(nodes), reviews_(reviews), admissions_(admissions) {}

  /// Updates the reported state, marks it as changed if the leader needs it, and schedules the
  /// reviews that its timeouts require.
  void update_report(Terminal& terminal, const Observation& observation,
                     const Assessment& assessment);
  /// Returns the terminal's current state and notes its transmission.
  TerminalReport transmit_report(Terminal& terminal);
  void handle_report_receipt(Terminal& terminal);

 private:
  void update_loss(Terminal& terminal, const Observation& observation);
  void update_lost_nodes(Terminal& terminal);
  void update_recovery(Terminal& terminal, const Assessment& assessment);
  Duration get_underserved_interval(const Terminal& terminal) const;
  void update_underserved(Terminal& terminal, const Assessment& assessment);

  const HostClock& clock_;
  Radio& radio_;
  const NodeTable& nodes_;
  ReviewQueue& reviews_;
  const AdmissionClient& admissions_;
};

}  // namespace skylease::terminal
