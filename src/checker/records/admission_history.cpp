#include "checker/records/admission_history.hpp"

#include <utility>

#include "checker/records/booked_ranks.hpp"

namespace skylease::checker {
namespace {

/// A user that its host has refused asks again within this time.
constexpr Duration max_retry_delay = 20s;

class AdmissionReplay {
 public:
  explicit AdmissionReplay(const BookedRanks* bookings) : bookings_(bookings) {}

  void apply_row(const AdmissionRecord& row) {
    if (row.event == AdmissionEvent::request) {
      apply_request(row);
    } else if (row.event == AdmissionEvent::queued) {
      queue_request(row, row.time);
    } else if (row.event == AdmissionEvent::refused && row.reason == AdmissionReason::overloaded) {
      apply_host_refusal(row);
    } else if (row.event == AdmissionEvent::released) {
      end_queue_wait(row.time, /*is_answered=*/false);
      if (Exchange* exchange = find_pending_exchange()) exchange->pending.end = row.time;
      end_admission(row.time);
      end_timeouts(row.time);
      terms_.apply_release(row);
      unentitled_since_ = std::min(unentitled_since_, row.time);
      lowest_current_sequence_ = std::max(row.sequence, highest_requested_sequence_ + 1);
    } else if (row.event != AdmissionEvent::voided) {
      apply_answer(row);
    }
  }

  AdmissionHistory take_history() {
    end_queue_wait(infinite_time, /*is_answered=*/false);
    end_admission(infinite_time);
    end_timeouts(infinite_time);
    end_increase(infinite_time);
    start_entitlement(infinite_time);
    history_.terms = terms_.take_history();
    return std::move(history_);
  }

 private:
  bool is_admitted() const { return admitted_since_ != infinite_time; }

  Exchange* find_pending_exchange() {
    std::vector<Exchange>& exchanges = history_.exchanges;
    if (exchanges.empty() || exchanges.back().pending.end != infinite_time) return nullptr;
    return &exchanges.back();
  }

  void queue_request(const AdmissionRecord& row, Time due_time) {
    if (is_admitted() || find_pending_exchange() != nullptr) return;
    due_time_ = std::min(due_time_, due_time);
    due_sequence_ = row.sequence;
  }

  void end_queue_wait(Time time, bool is_answered) {
    if (const Time start = std::exchange(due_time_, infinite_time); start < time) {
      history_.unsent_requests.push_back(
          {.pending = {start, time}, .sequence = due_sequence_, .answered = is_answered});
    }
  }

  /// It answers no request that was sent, because a region can still admit that one.
  void apply_host_refusal(const AdmissionRecord& row) {
    if (is_admitted()) history_.revoking_answers.push_back(row);
    if (is_admitted() || find_pending_exchange() != nullptr) return;
    end_queue_wait(row.time, /*is_answered=*/true);
    queue_request(row, row.time + max_retry_delay);
    unentitled_since_ = std::min(unentitled_since_, row.time);
    history_.last_refusal = row;
  }

  void apply_request(const AdmissionRecord& row) {
    const Time due_time = std::min(std::exchange(due_time_, infinite_time), row.time);
    start_entitlement(row.time);
    terms_.apply_request(row, is_admitted());
    end_increase(row.time);
    if (is_increase(row)) increase_since_ = row.time;
    if (find_pending_exchange() == nullptr) {
      history_.exchanges.push_back({.pending = {row.time, infinite_time},
                                    .sequence = row.sequence,
                                    .min_rate_bps = row.min_rate_bps,
                                    .repeated = is_admitted(),
                                    .queue_wait = row.time - due_time});
    }
    ++history_.exchanges.back().transmission_count;
    highest_requested_sequence_ = std::max(highest_requested_sequence_, row.sequence);
  }

  void apply_answer(const AdmissionRecord& row) {
    if (row.event == AdmissionEvent::admitted && !history_.acknowledgement) {
      history_.acknowledgement = row;
      if (row.sequence < lowest_current_sequence_) terms_.apply_acknowledgement(row, false);
      update_rank(row);
    }
    if (row.sequence < lowest_current_sequence_) return;
    track_timeouts(row);
    if (Exchange* exchange = find_pending_exchange();
        exchange != nullptr && row.sequence >= exchange->sequence) {
      exchange->pending.end = row.time;
      exchange->answered = true;
    }
    if (row.event == AdmissionEvent::admitted) {
      end_queue_wait(row.time, /*is_answered=*/true);
      check_acknowledged_terms(row);
      check_admission_epoch(row);
      last_acknowledgement_ = row;
      terms_.apply_acknowledgement(row, is_admitted());
      update_rank(row);
      start_entitlement(row.time);
      admitted_since_ = std::min(admitted_since_, row.time);
      lowest_current_sequence_ = row.sequence;
    } else if (row.event == AdmissionEvent::refused) {
      if (is_admitted()) history_.revoking_answers.push_back(row);
      if (!is_admitted() && find_pending_exchange() == nullptr) {
        unentitled_since_ = std::min(unentitled_since_, row.time);
      }
      history_.last_refusal = row;
    } else if (row.event == AdmissionEvent::suspended) {
      suspended_since_ = std::min(suspended_since_, row.time);
    } else if (row.event == AdmissionEvent::resumed) {
      end_suspension(row.time);
    }
  }

  void check_acknowledged_terms(const AdmissionRecord& row) {
    if (terms_.is_revocation(row)) return history_.revoking_answers.push_back(row);
    const AdmissionRecord* request = terms_.find_request(row);
    if (!request || row.change_refusal != AdmissionReason::none || !has_lower_terms(row, *request))
      return;
    // A host that restarts from an old disk can repeat terms that the user has replaced since.
    if (!is_admitted() || request->min_rate_bps > terms_.get_highest_min_rate_bps())
      history_.partial_answers.emplace_back(row, *request);
  }

  void check_admission_epoch(const AdmissionRecord& row) {
    // An increase can commit and be replaced by another change before its answer arrives.
    const bool may_be_raised = terms_.may_have_raised_minimum(row);
    if (!is_admitted() || (may_be_raised && row.admission_epoch == 0)) admission_epoch_ = 0;
    if (admission_epoch_ != 0 && row.admission_epoch > admission_epoch_ && row.min_rate_bps > 0 &&
        !may_be_raised) {
      history_.demotions.emplace_back(admission_epoch_, row);
    }
    admission_epoch_ =
        is_promotion(row) ? row.admission_epoch : std::max(admission_epoch_, row.admission_epoch);
  }

  /// Whether `row` states an earlier rank epoch, which a booking permits from the next epoch on.
  bool is_promotion(const AdmissionRecord& row) const {
    const Epoch epoch = get_epoch(row.time);
    return bookings_ && is_admitted() && row.admission_epoch > 0 &&
           row.admission_epoch < history_.ranks.back().rank.admission_epoch &&
           bookings_->is_ever_booked(epoch, epoch + 1, row.admission_epoch);
  }

  void track_timeouts(const AdmissionRecord& row) {
    if (row.reason == AdmissionReason::commit_timeout) {
      if (!first_timeout_) first_timeout_ = row;
    } else if ((row.event == AdmissionEvent::admitted || row.event == AdmissionEvent::refused) &&
               first_timeout_ && row.sequence >= first_timeout_->sequence) {
      end_timeouts(row.time);
    }
  }

  bool is_increase(const AdmissionRecord& request) const {
    const AdmissionRecord& current = last_acknowledgement_;
    return request.min_rate_bps > 0 &&
           (!is_admitted() || request.min_rate_bps > current.min_rate_bps ||
            request.rates.min_uplink_bps > current.rates.min_uplink_bps ||
            request.max_links < current.max_links || request.protection > current.protection);
  }

  void end_increase(Time time) {
    history_.increase_times.add_span({std::exchange(increase_since_, infinite_time), time});
  }

  void end_timeouts(Time time) {
    if (first_timeout_) history_.timed_out_times.add_span({first_timeout_->time, time});
    first_timeout_.reset();
  }

  /// A rank applies from the epoch of its row, and a lowered one `rank_delay_epochs` later. The
  /// first also applies to earlier grants.
  void update_rank(const AdmissionRecord& row) {
    std::vector<RankSpan>& ranks = history_.ranks;
    const bool is_promoted = is_promotion(row);
    if (is_admitted() && !is_promoted && row.admission_epoch <= ranks.back().rank.admission_epoch &&
        row.priority == ranks.back().rank.priority) {
      return;
    }
    const bool is_lowered =
        is_admitted() && row.priority + is_promoted <= ranks.back().rank.priority;
    const Epoch epoch = get_epoch(row.time) + (is_lowered ? rank_delay_epochs : 0);
    const Rank rank{row.admission_epoch == 0 ? epoch : row.admission_epoch, row.user, row.priority};
    const Epoch last_epoch = get_epoch(infinite_time);
    if (ranks.empty()) {
      ranks.push_back({{-last_epoch, last_epoch}, rank});
    } else if (ranks.back().rank == rank || epoch <= ranks.back().epochs.start) {
      if (ranks.back().rank != rank)
        history_.superseded_ranks.push_back({{epoch - 1, epoch}, ranks.back().rank});
      ranks.back().rank = rank;
    } else {
      ranks.back().epochs.end = epoch;
      ranks.push_back({{epoch, last_epoch}, rank});
    }
  }

  void start_entitlement(Time time) {
    history_.unentitled_times.add_span({std::exchange(unentitled_since_, infinite_time), time});
  }

  void end_suspension(Time time) {
    history_.suspended_times.add_span({std::exchange(suspended_since_, infinite_time), time});
  }

  void end_admission(Time time) {
    history_.admitted_times.add_span({std::exchange(admitted_since_, infinite_time), time});
    end_suspension(time);
  }

  const BookedRanks* bookings_;
  AdmissionHistory history_;
  TermsReplay terms_;
  Epoch admission_epoch_ = 0;  ///< The latest of this admission; 0 if no answer has stated it.
  std::optional<AdmissionRecord> first_timeout_;
  AdmissionRecord last_acknowledgement_;
  Time due_time_ = infinite_time;  ///< Of the request that awaits its first transmission.
  std::uint32_t due_sequence_ = 0;
  Time increase_since_ = infinite_time;
  Time admitted_since_ = infinite_time;
  Time suspended_since_ = infinite_time;
  Time unentitled_since_ = infinite_time;
  /// An answer with a lower sequence number is a late duplicate.
  std::uint32_t lowest_current_sequence_ = 0;
  std::uint32_t highest_requested_sequence_ = 0;
};

/// Whether `voided` is a `commit_timeout` whose request has an earlier, committed answer.
bool is_void_justified(const AdmissionRecord& voided,
                       std::span<const AdmissionRecord> earlier_rows) {
  const auto is_committed_answer = [&](const AdmissionRecord& row) {
    return row.sequence == voided.sequence && row.reason != AdmissionReason::commit_timeout &&
           (row.event == AdmissionEvent::admitted || row.event == AdmissionEvent::refused);
  };
  return voided.reason == AdmissionReason::commit_timeout &&
         std::ranges::any_of(earlier_rows, is_committed_answer);
}

}  // namespace

AdmissionHistory replay_admissions(std::span<const AdmissionRecord> rows,
                                   const BookedRanks* bookings) {
  AdmissionReplay replay(bookings);
  for (const AdmissionRecord& row : rows) replay.apply_row(row);
  AdmissionHistory history = replay.take_history();
  history.starts_with_release = !rows.empty() && rows.front().event == AdmissionEvent::released;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const AdmissionRecord& row = rows[index];
    if (row.event == AdmissionEvent::voided && !is_void_justified(row, rows.first(index))) {
      history.unjustified_voids.push_back(row);
    }
  }
  return history;
}

}  // namespace skylease::checker
