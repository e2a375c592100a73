#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/time.hpp"
#include "protocol/messages.pb.h"

namespace skylease {

struct StreamTimeouts {
  /// A segment this old is sent again if the peer has received a later one. The timeout doubles
  /// from the fourth repetition on, so that late acknowledgements do not multiply the traffic.
  Duration gap_timeout;
  /// A segment this old is sent again if the peer has not acknowledged it.
  Duration retransmit_timeout;
  /// `retransmit_timeout` doubles with each repetition, up to this factor.
  int max_backoff_factor = 1;
};

/// For sessions between a leader and an access node, which acknowledge at least once per epoch.
inline constexpr StreamTimeouts relay_stream_timeouts{160ms, 290ms};
/// For grant maps, which a terminal host acknowledges at least once per 5 epochs.
inline constexpr StreamTimeouts radio_stream_timeouts{2ms, 950ms};

/// One end of a reliable, ordered, two-way stream of payloads over datagrams. Plans and grant maps
/// are deltas, so a receiver must not apply one, or its renewal, before all earlier ones. The owner
/// resynchronises by replacing both ends and sending its full state.
///
/// A silent peer is more often overloaded than cut off. A timeout therefore repeats only a few
/// segments, whose acknowledgement shows what else is missing, and it grows with the measured
/// delay.
class ReliableStream {
 public:
  /// The most segments that are in flight, and so the most that a receiver buffers.
  static constexpr std::size_t window_segments = 256;

  explicit ReliableStream(StreamTimeouts timeouts) : timeouts_(timeouts) {}

  void set_max_backoff_factor(int factor) { timeouts_.max_backoff_factor = factor; }

  /// Returns the payload's sequence number.
  std::uint64_t enqueue_payload(std::string payload);

  /// Returns the next segment that is due for its first or a repeated transmission. Call it until
  /// it returns nothing: once per epoch, and after `enqueue_payload` and `receive_segment`.
  std::optional<wire::StreamSegment> poll_segment(Time now);

  /// Makes the unacknowledged segments that were last sent before `time` due for retransmission,
  /// unless they have been repeated several times already.
  void expire_segments(Time time);

  /// Makes the last sent segment due for retransmission.
  void repeat_last_segment();

  /// Returns a segment without a payload.
  wire::StreamSegment make_acknowledgement();

  /// Returns the payloads that the segment makes deliverable, in order. The last one has the
  /// sequence number `get_delivered_sequence()`.
  std::vector<std::string> receive_segment(const wire::StreamSegment& segment);

  /// True if a segment with a payload arrived after the last segment was made.
  bool owes_acknowledgement() const { return unacknowledged_arrival_count_ > 0; }
  /// True if the peer needs the acknowledgement now, to fill a gap or to keep its window open.
  bool owes_urgent_acknowledgement() const;

  std::uint64_t get_delivered_sequence() const { return delivered_sequence_; }
  /// Returns the number of enqueued payloads that the peer has not acknowledged.
  std::size_t get_backlog() const { return outgoing_.size(); }

 private:
  struct OutgoingSegment {
    std::string payload;
    Time first_sent{};
    Time sent{};
    std::uint8_t transmission_count = 0;
    bool received = false;
    bool repeat_requested = false;
  };

  void apply_acknowledgement(const wire::StreamSegment& segment);
  void mark_received(OutgoingSegment& outgoing);
  void measure_delay(Time now);
  bool is_retransmission_due(std::size_t index, Time now) const;

  StreamTimeouts timeouts_;

  /// Element i has the sequence number `acknowledged_sequence_ + 1 + i`.
  std::deque<OutgoingSegment> outgoing_;
  std::uint64_t acknowledged_sequence_ = 0;
  std::uint64_t highest_received_sequence_ = 0;  ///< By the peer.
  std::size_t sent_count_ = 0;
  std::size_t poll_index_ = 0;
  /// The first transmission of the newest segment that was acknowledged since the last poll.
  std::optional<Time> sample_start_;
  Duration previous_sample_{};
  Duration timeout_extension_{};

  std::map<std::uint64_t, std::string> out_of_order_;
  std::uint64_t delivered_sequence_ = 0;
  std::size_t unacknowledged_arrival_count_ = 0;
};

}  // namespace skylease
