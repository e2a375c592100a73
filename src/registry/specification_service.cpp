#include "registry/specification_service.hpp"

#include <spdlog/spdlog.h>

#include "specification/client.hpp"

namespace skylease::registry {

using namespace specification;

namespace {

/// Leaves room for the headers of an entry and of its operation.
constexpr std::size_t chunk_bytes = raft::max_entry_bytes - 100;
/// Changes of customers wait behind at most this many entries.
constexpr std::size_t max_unapplied_chunk_count = 128;
constexpr Duration action_interval = 100ms;
constexpr Duration own_change_timeout = 2s;

}  // namespace

bool SpecificationService::handle_call(const rpc::Ticket& ticket, const std::string& request) {
  wire::SpecificationCall call;
  if (!call.ParseFromString(request)) return false;
  if (call.has_upload()) return handle_upload(ticket, call.upload());
  wire::SpecificationReply reply;
  if (call.has_status()) {
    *reply.mutable_status() = answer_status(ticket.caller.index, call.status());
  } else if (call.has_read() && call.read().kind() < part_kinds.size()) {
    const wire::SpecificationPart& part = get_parts()[call.read().kind()];
    wire::PartSlice& slice = *reply.mutable_slice();
    slice.set_version(part.version());
    slice.set_size(part.value().size());
    slice.set_data(
        part.value().substr(std::min(call.read().offset(), slice.size()), max_slice_bytes));
  } else {
    return false;
  }
  environment_.endpoint.send_reply(ticket, reply.SerializeAsString());
  return true;
}

std::optional<Specification> SpecificationService::find_specification() {
  const Versions versions = get_versions(get_parts());
  if (versions[layout_part] == 0 || versions[layout_part] != environment_.loaded_layout_version)
    return std::nullopt;
  if (layout_.layout_version != versions[layout_part])
    load_layout(get_parts()[layout_part], layout_);
  key_phase_ = decode_key_phase(get_parts()[keys_part]);
  return Specification{versions, layout_, environment_.network, key_phase_};
}

/// A machine that has had no time to reach this leader counts as answering, with nothing applied.
Observation SpecificationService::observe_machines() const {
  Observation observation{.now = environment_.cluster_clock.get_time()};
  for (std::uint32_t index = 0; index < std::max<std::size_t>(layout_.hosts.size(), 1); ++index) {
    const Contact& contact = contacts_.contains(index) ? contacts_.at(index) : Contact{start_time_};
    observation.machines.push_back(
        {environment_.get_time() < contact.time + contact_timeout, contact.status});
  }
  for (const std::size_t index : environment_.replica.get_committed_membership().slots)
    observation.registry_members.push_back(index);
  return observation;
}

wire::ClusterStatus SpecificationService::answer_status(std::uint32_t host_index,
                                                        const wire::MachineStatus& status) {
  const Time now = environment_.get_time();
  contacts_[host_index] = {now, status};
  wire::ClusterStatus cluster;
  const std::optional<Specification> specification = find_specification();
  if (specification && host_index < std::max<std::size_t>(layout_.hosts.size(), 1)) {
    cluster = describe_cluster(*specification, observe_machines(), host_index);
    *cluster.mutable_approved_replacements() = action_.approved_replacements;
    cluster.set_warning(action_.warning);
    cluster.set_is_complete(true);
  }
  const Versions versions = get_versions(get_parts());
  *cluster.mutable_versions() = encode_versions(versions);
  // One machine at a time uploads.
  const auto source = std::ranges::find_if(contacts_, [&](const auto& entry) {
    return now < entry.second.time + contact_timeout &&
           has_newer_part(decode_versions(entry.second.status.cached_versions()), versions);
  });
  cluster.set_requests_import(source != contacts_.end() && source->first == host_index);
  return cluster;
}

bool SpecificationService::handle_upload(const rpc::Ticket& ticket, const wire::PartUpload& slice) {
  if (slice.manifest().kind() >= part_kinds.size()) return false;
  wire::PartUpload& upload = uploads_[ticket.caller.index];
  if (slice.offset() == 0) {
    upload = slice;
  } else if (slice.manifest().proposal_id() == upload.manifest().proposal_id() &&
             slice.offset() == upload.data().size()) {
    upload.mutable_data()->append(slice.data());
  } else {
    environment_.endpoint.reject_call(ticket);  // Another leader has the earlier slices.
    return true;
  }
  if (upload.data().size() >= upload.manifest().size()) {
    commits_.push_back({std::exchange(upload, {}), ticket});
  } else {
    wire::SpecificationReply reply;
    reply.set_needs_more_data(true);
    environment_.endpoint.send_reply(ticket, reply.SerializeAsString());
  }
  return true;
}

void SpecificationService::handle_timer() {
  if (environment_.get_time() >= next_action_time_ && !contacts_.empty()) run_procedures();
  advance_commits();
}

std::optional<wire::SpecificationReply> SpecificationService::find_result(
    const Commit& commit) const {
  const wire::PartManifest& manifest = commit.upload.manifest();
  const wire::SpecificationPart& part = get_parts()[manifest.kind()];
  wire::SpecificationReply reply;
  if (part.version() > 0 && part.proposal_id() == manifest.proposal_id()) {
    reply.set_committed_version(part.version());
  } else if (commit.is_manifest_proposed ||
             !environment_.specification.accepts_manifest(manifest)) {
    reply.set_has_conflict(true);
  } else if (environment_.cluster_clock.get_time() > Time(commit.upload.deadline_us())) {
    reply.set_has_expired(true);
  } else {
    return std::nullopt;
  }
  return reply;
}

/// The manifest follows the commit of the last chunk, so a slow disk makes a proposal expire
/// instead of taking effect late.
void SpecificationService::advance_commits() {
  while (!commits_.empty() && unapplied_count_ == 0) {
    Commit& commit = commits_.front();
    if (const std::optional<wire::SpecificationReply> reply = find_result(commit)) {
      if (commit.ticket)
        environment_.endpoint.send_reply(*commit.ticket, reply->SerializeAsString());
      commits_.pop_front();
      action_ = {};  // It is of the previous version.
      next_action_time_ = environment_.get_time();
      continue;
    }
    wire::PartUpload& upload = commit.upload;
    wire::SpecificationOperation operation;
    commit.is_manifest_proposed = upload.offset() >= upload.data().size();
    if (commit.is_manifest_proposed) {
      *operation.mutable_manifest() = upload.manifest();
      propose_operation(operation);
    }
    while (upload.offset() < upload.data().size() && unapplied_count_ < max_unapplied_chunk_count) {
      operation.mutable_chunk()->set_offset(upload.offset());
      operation.mutable_chunk()->set_data(upload.data().substr(upload.offset(), chunk_bytes));
      propose_operation(operation);
      upload.set_offset(upload.offset() + chunk_bytes);
    }
  }
}

void SpecificationService::propose_operation(const wire::SpecificationOperation& operation) {
  wire::RegistryOperation wrapper;
  wrapper.set_specification(operation.SerializeAsString());
  ++unapplied_count_;
  proposals_.propose_operation(std::move(wrapper), [this](Outcome) { --unapplied_count_; });
}

void SpecificationService::run_procedures() {
  const Time now = environment_.get_time();
  next_action_time_ = now + action_interval;
  const std::optional<Specification> specification = find_specification();
  if (!specification) {
    action_ = {};
    return resign_if_outdated();
  }
  last_current_time_ = now;
  action_ = get_next_action(*specification, observe_machines());
  if (!commits_.empty()) return;
  if (action_.layout_change) {
    spdlog::info("proposing the layout change {}", serialize_layout_change(*action_.layout_change));
    Scenario next = layout_;
    next.changes.push_back(*action_.layout_change);
    enqueue_change(layout_part, encode_layout(next));
  } else if (action_.key_phase) {
    enqueue_change(keys_part, encode_key_phase(*action_.key_phase));
  }
}

/// The launcher of this replica can be paused, or unable to load the layout.
void SpecificationService::resign_if_outdated() {
  const Time now = environment_.get_time();
  const std::uint64_t version = get_parts()[layout_part].version();
  const bool is_loaded_elsewhere = std::ranges::any_of(contacts_, [&](const auto& entry) {
    return now < entry.second.time + contact_timeout &&
           decode_versions(entry.second.status.loaded_versions())[layout_part] == version;
  });
  if (!is_loaded_elsewhere) last_current_time_ = now;
  if (now >= last_current_time_ + contact_timeout) environment_.replica.resign_leadership(now);
}

void SpecificationService::enqueue_change(PartKind kind, std::string value) {
  wire::PartUpload& upload = commits_.emplace_back().upload;
  wire::PartManifest& manifest = *upload.mutable_manifest();
  manifest.set_proposal_id(environment_.context.draw_random());
  manifest.set_kind(kind);
  manifest.set_size(value.size());
  *manifest.mutable_base_versions() = encode_versions(get_versions(get_parts()));
  upload.set_deadline_us((environment_.cluster_clock.get_time() + own_change_timeout).count());
  upload.set_data(std::move(value));
}

}  // namespace skylease::registry
