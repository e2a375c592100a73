// A NodeContext that stores everything a node emits, for tests of one state machine.
#pragma once

#include <string>
#include <vector>

#include "core/errors.hpp"
#include "core/node.hpp"
#include "core/random.hpp"

namespace skylease {

struct SentMessage {
  Envelope envelope;
  std::string payload;
};

struct FakeContext : NodeContext, RecordSink {
  Time get_time() override { return now; }
  Time get_record_time() override { return now; }
  Duration get_input_delay() override { return input_delay; }
  void send_message(const Envelope& envelope, std::string_view payload) override {
    SKYLEASE_ASSERT(payload.size() <= max_payload_bytes);
    messages.push_back({envelope, std::string(payload)});
  }
  void submit_write(DiskWrite write) override { writes.push_back(std::move(write)); }
  std::uint64_t draw_random() override { return random.draw_bits(); }
  RecordSink& get_history() override { return *this; }

  void add_record(const AdmissionRecord& record) override { admissions.push_back(record); }
  void add_record(const DemandRecord& record) override { demands.push_back(record); }
  void add_record(const LinkRecord& record) override { links.push_back(record); }
  void add_record(const GrantRecord& record) override { grants.push_back(record); }
  void add_record(const PlanRecord& record) override { plans.push_back(record); }
  void add_record(const EpochRecord& record) override { epochs.push_back(record); }
  void add_record(const GeneratorLagRecord& /*record*/) override {}
  void add_record(const ExternalRecord& /*record*/) override {}

  Time now{};
  Duration input_delay{};
  Random random{1};
  std::vector<SentMessage> messages;
  std::vector<DiskWrite> writes;
  std::vector<AdmissionRecord> admissions;
  std::vector<DemandRecord> demands;
  std::vector<LinkRecord> links;
  std::vector<GrantRecord> grants;
  std::vector<PlanRecord> plans;
  std::vector<EpochRecord> epochs;
};

}  // namespace skylease
