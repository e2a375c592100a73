// One terminal under one ground cell requests a minimum rate. The example supplies the two
// interfaces that the library needs, and prints the requests instead of transmitting them.
#include <fmt/core.h>

#include "core/random.hpp"
#include "protocol/rows.hpp"
#include "terminal/terminal_group.hpp"
#include "topology/network_builder.hpp"

using namespace skylease;

namespace {

const Vec3 site = to_position({41.15, -8.61});
constexpr AccessNodeId cell{0};

/// A modem driver would return its measurements here.
class ConstantRadio : public terminal::Radio {
 public:
  void set_epoch(Epoch epoch) override { epoch_ = epoch; }
  terminal::Observation get_observation(UserId) override {
    return {.position = site, .tile = get_tile(site), .expiry_epoch = epoch_ + 10};
  }
  BeamMask get_beams(UserId, AccessNodeId, Epoch) override { return to_beam_mask(0); }
  Cqi get_cqi(UserId, AccessNodeId, BeamMask, Epoch) override { return max_cqi; }
  std::vector<AccessNodeId> find_candidate_nodes(UserId) override { return {cell}; }

 private:
  Epoch epoch_ = 0;
};

class DiscardingSink : public RecordSink {
  void add_record(const AdmissionRecord&) override {}
  void add_record(const DemandRecord&) override {}
  void add_record(const LinkRecord&) override {}
  void add_record(const GrantRecord&) override {}
  void add_record(const PlanRecord&) override {}
  void add_record(const EpochRecord&) override {}
  void add_record(const GeneratorLagRecord&) override {}
  void add_record(const ExternalRecord&) override {}
};

/// A runtime would read a real clock and write to a socket.
class PrintingContext : public NodeContext {
 public:
  Time get_time() override { return now; }
  Time get_record_time() override { return now; }
  void submit_write(DiskWrite) override {}
  std::uint64_t draw_random() override { return random_.draw_bits(); }
  RecordSink& get_history() override { return history_; }

  void send_message(const Envelope& envelope, std::string_view payload) override {
    wire::Message message;
    wire::UplinkBatch batch;
    message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
    batch.ParseFromString(message.uplink().batch());
    const auto requests = decode_rows<AdmissionRequest>(batch.requests());
    for (const AdmissionRequest& request : requests.value()) {
      fmt::print("{:.2f} s: request for {} bit/s through access node {}\n", to_seconds(now),
                 request.terms.min_rate_bps, envelope.destination.index);
    }
  }

  Time now{};

 private:
  Random random_{1};
  DiscardingSink history_;
};

}  // namespace

int main() {
  const Network network = build_network({.cells = {{"porto", site}},
                                         .gateways = {{"porto", "west", site}},
                                         .subscribers = {{get_tile(site), 1}}},
                                        {});
  ConstantRadio radio;
  PrintingContext context;
  terminal::TerminalGroup group(network, radio, {to_address(TerminalHostId{0})}, context);
  group.request_admission(UserId{0}, {.min_rate_bps = 256'000});

  // Received datagrams would go to group.handle_message. Without an answer, the request repeats.
  while (group.get_next_timer() < 2s) {
    context.now = std::max(context.now, group.get_next_timer());
    group.handle_timer();
  }
}
