#include "protocol/reliable_stream.hpp"

#include <algorithm>
#include <utility>

#include "core/timing.hpp"

namespace skylease {
namespace {

constexpr int max_counted_transmissions = 14;
constexpr int prompt_transmission_count = 3;
constexpr int max_requested_transmissions = 6;
/// A timeout repeats this many of the oldest segments, and the newest one.
constexpr std::size_t oldest_probe_count = 2;

}  // namespace

std::uint64_t ReliableStream::enqueue_payload(std::string payload) {
  outgoing_.push_back({std::move(payload)});
  return acknowledged_sequence_ + outgoing_.size();
}

bool ReliableStream::is_retransmission_due(std::size_t index, Time now) const {
  const OutgoingSegment& outgoing = outgoing_[index];
  if (outgoing.repeat_requested) return true;
  const bool in_gap = acknowledged_sequence_ + 1 + index < highest_received_sequence_;
  const bool is_probe = index < oldest_probe_count || index + 1 == sent_count_;
  if (outgoing.received || !(in_gap || is_probe)) return false;
  const Duration gap_timeout =
      timeouts_.gap_timeout *
      (1 << std::max(0, outgoing.transmission_count - prompt_transmission_count));
  const Duration max_timeout =
      timeouts_.retransmit_timeout *
      std::min(timeouts_.max_backoff_factor, 1 << (outgoing.transmission_count - 1));
  const Duration timeout = in_gap ? std::min(gap_timeout, max_timeout) : max_timeout;
  return now - outgoing.sent >= timeout + timeout_extension_;
}

// The first sample after a cut includes the cut, so only two long samples in a row count.
void ReliableStream::measure_delay(Time now) {
  if (!sample_start_) return;
  const Duration sample = now - *sample_start_;
  sample_start_.reset();
  const Duration delay = std::min(sample, previous_sample_);
  previous_sample_ = sample;
  timeout_extension_ =
      std::clamp(2 * (delay - timeouts_.retransmit_timeout), 0us, max_timeout_extension);
}

std::optional<wire::StreamSegment> ReliableStream::poll_segment(Time now) {
  measure_delay(now);
  while (poll_index_ < sent_count_ && !is_retransmission_due(poll_index_, now)) ++poll_index_;
  if (poll_index_ >= std::min(outgoing_.size(), window_segments)) {
    poll_index_ = 0;
    return std::nullopt;
  }
  OutgoingSegment& outgoing = outgoing_[poll_index_++];
  sent_count_ = std::max(sent_count_, poll_index_);
  if (outgoing.transmission_count == 0) outgoing.first_sent = now;
  outgoing.sent = now;
  outgoing.repeat_requested = false;
  outgoing.transmission_count += outgoing.transmission_count < max_counted_transmissions;
  wire::StreamSegment segment = make_acknowledgement();
  segment.set_sequence(acknowledged_sequence_ + poll_index_);
  segment.set_payload(outgoing.payload);
  return segment;
}

void ReliableStream::expire_segments(Time time) {
  for (std::size_t index = 0; index < sent_count_; ++index) {
    OutgoingSegment& outgoing = outgoing_[index];
    outgoing.repeat_requested |= !outgoing.received && outgoing.sent < time &&
                                 outgoing.transmission_count < max_requested_transmissions;
  }
  poll_index_ = 0;
}

void ReliableStream::repeat_last_segment() {
  if (sent_count_ > 0) outgoing_[sent_count_ - 1].repeat_requested = true;
}

wire::StreamSegment ReliableStream::make_acknowledgement() {
  unacknowledged_arrival_count_ = 0;
  wire::StreamSegment segment;
  segment.set_acknowledged(delivered_sequence_);
  for (const auto& [sequence, payload] : out_of_order_) {
    const std::uint64_t bit = sequence - delivered_sequence_ - 1;
    std::string& bitmap = *segment.mutable_received_bitmap();
    bitmap.resize(bit / 8 + 1);
    bitmap.back() = static_cast<char>(bitmap.back() | 1 << bit % 8);
  }
  return segment;
}

void ReliableStream::mark_received(OutgoingSegment& outgoing) {
  if (!std::exchange(outgoing.received, true)) sample_start_ = outgoing.first_sent;
}

void ReliableStream::apply_acknowledgement(const wire::StreamSegment& segment) {
  if (segment.acknowledged() < acknowledged_sequence_) return;
  const std::uint64_t count = segment.acknowledged() - acknowledged_sequence_;
  if (count > sent_count_) return;
  if (count > 0) mark_received(outgoing_[count - 1]);
  outgoing_.erase(outgoing_.begin(), outgoing_.begin() + static_cast<std::ptrdiff_t>(count));
  acknowledged_sequence_ += count;
  sent_count_ -= count;
  poll_index_ = 0;

  const std::string& bitmap = segment.received_bitmap();
  for (std::size_t bit = 0; bit < std::min(bitmap.size() * 8, sent_count_); ++bit) {
    if ((bitmap[bit / 8] >> bit % 8 & 1) == 0) continue;
    mark_received(outgoing_[bit]);
    highest_received_sequence_ =
        std::max(highest_received_sequence_, acknowledged_sequence_ + 1 + bit);
  }
}

std::vector<std::string> ReliableStream::receive_segment(const wire::StreamSegment& segment) {
  apply_acknowledgement(segment);
  std::vector<std::string> payloads;
  if (segment.sequence() == 0) return payloads;
  ++unacknowledged_arrival_count_;
  if (segment.sequence() == delivered_sequence_ + 1) {
    payloads.push_back(segment.payload());
    ++delivered_sequence_;
    while (auto buffered = out_of_order_.extract(delivered_sequence_ + 1)) {
      payloads.push_back(std::move(buffered.mapped()));
      ++delivered_sequence_;
    }
  } else if (segment.sequence() > delivered_sequence_ &&
             segment.sequence() <= delivered_sequence_ + window_segments) {
    out_of_order_.try_emplace(segment.sequence(), segment.payload());
  }
  return payloads;
}

bool ReliableStream::owes_urgent_acknowledgement() const {
  return unacknowledged_arrival_count_ >= (out_of_order_.empty() ? window_segments / 8 : 1);
}

}  // namespace skylease
