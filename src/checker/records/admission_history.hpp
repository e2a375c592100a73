#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "checker/containers/interval_set.hpp"
#include "checker/records/rank.hpp"
#include "checker/records/terms_history.hpp"
#include "core/records.hpp"

namespace skylease::checker {

/// A request with its retransmissions.
struct Exchange {
  TimeSpan pending;  ///< Until the answer, the user's release, or `infinite_time`.
  std::uint32_t sequence = 0;
  std::uint32_t min_rate_bps = 0;
  std::uint32_t transmission_count = 0;
  bool answered = false;
  bool repeated = false;  ///< The user was already admitted when it asked.
  Duration queue_wait{};  ///< In the terminal host, before `pending`.

  /// Returns the time for which the user waited.
  TimeSpan get_wait() const { return {pending.start - queue_wait, pending.end}; }
};

/// One user's admission state over time, as its terminal saw it.
struct AdmissionHistory {
  TimeSet admitted_times;  ///< From each acknowledgement to the user's own release.
  TimeSet suspended_times;
  /// From each release, or refusal of a user who is not admitted, to the next request or admission.
  TimeSet unentitled_times;
  /// Empty without an acknowledgement. Otherwise the spans are adjacent and cover all epochs.
  std::vector<RankSpan> ranks;
  /// Ranks that were replaced before their span began, each with the epoch before that.
  /// An access node can have used them all the same.
  std::vector<RankSpan> superseded_ranks;
  TermsHistory terms;
  std::vector<Exchange> exchanges;
  /// The waits of requests that were due and never sent. `overloaded` answers only these.
  std::vector<Exchange> unsent_requests;
  /// The first acknowledgement, even if it arrived after a release.
  std::optional<AdmissionRecord> acknowledgement;
  std::optional<AdmissionRecord> last_refusal;
  /// The rows start with a release, so the admission precedes the recording.
  bool starts_with_release = false;
  /// Answers that refused an acknowledged user or lowered its minimum or priority unasked.
  std::vector<AdmissionRecord> revoking_answers;
  /// Other acknowledgements of lower terms than requested, each with its request.
  std::vector<std::pair<AdmissionRecord, AdmissionRecord>> partial_answers;
  /// Acknowledgements of a later admission epoch for a minimum that was not raised, each after the
  /// previous epoch.
  std::vector<std::pair<Epoch, AdmissionRecord>> demotions;
  /// From each first `commit_timeout` to the next committed answer or release.
  TimeSet timed_out_times;
  /// While the latest request is for a new or higher minimum, which also needs the registry.
  TimeSet increase_times;
  /// `voided` rows other than a `commit_timeout` that a committed answer has overtaken.
  std::vector<AdmissionRecord> unjustified_voids;
};

class BookedRanks;

/// `rows` are one user's, in the order of recording. A rank epoch falls only by `bookings`.
AdmissionHistory replay_admissions(std::span<const AdmissionRecord> rows,
                                   const BookedRanks* bookings = nullptr);

}  // namespace skylease::checker
