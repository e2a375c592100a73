#include "specification/client.hpp"

#include <algorithm>

namespace skylease::specification {
namespace {

/// A manifest that the leader appends at its deadline commits within this time, as a rule.
constexpr Duration commit_timeout = 2s;
constexpr Duration import_timeout = 60s;

}  // namespace

Versions get_base_versions(const Scenario& scenario) {
  return {scenario.network_version, scenario.layout_version};
}

const wire::ClusterStatus* Client::find_cluster_status(Time now) const {
  return now - contact_timeout < cluster_status_time_ ? &cluster_status_ : nullptr;
}

void Client::send_status(wire::MachineStatus status, Time now) {
  while (!uploads_.empty() && now >= uploads_.front().proposal.deadline + commit_timeout)
    finish_upload(ProposalResult::expired);
  if (std::exchange(is_status_pending_, true)) return;
  wire::SpecificationCall call;
  *status.mutable_cached_versions() = encode_versions(get_versions(parts_));
  *call.mutable_status() = std::move(status);
  caller_(call, [this, now](const std::optional<wire::SpecificationReply>& reply) {
    is_status_pending_ = false;
    has_leader_ = reply && reply->has_status();
    if (has_leader_) handle_status(reply->status(), now);
  });
}

void Client::handle_status(const wire::ClusterStatus& status, Time time) {
  cluster_status_ = status;
  cluster_status_time_ = time;
  const Versions versions = decode_versions(status.versions());
  const auto is_import = [](const Upload& upload) { return upload.imported_version > 0; };
  if (status.requests_import() && std::ranges::none_of(uploads_, is_import)) {
    // With an older layout, the added nodes of a network would start on other machines.
    for (const PartKind kind : {layout_part, network_part, keys_part}) {
      const wire::SpecificationPart& part = parts_[kind];
      if (part.version() <= versions[kind]) continue;
      uploads_.push_back(
          {{part.version(), kind, part.value(), {}, time + import_timeout}, part.version()});
    }
  }
  start_upload();
  if (download_ || !has_newer_part(versions, get_versions(parts_))) return;
  download_.emplace();
  for (const PartKind kind : part_kinds) {
    is_downloaded_[kind] = versions[kind] <= parts_[kind].version();
    if (!is_downloaded_[kind]) (*download_)[kind].set_version(versions[kind]);
  }
  continue_download();
}

/// The parts are merged together, because one can refer to another.
void Client::continue_download() {
  const auto next =
      std::ranges::find(part_kinds, false, [this](PartKind kind) { return is_downloaded_[kind]; });
  if (next == part_kinds.end()) {
    for (const PartKind kind : part_kinds) merge_part(kind, std::move((*download_)[kind]));
    return download_.reset();
  }
  wire::SpecificationCall call;
  call.mutable_read()->set_kind(*next);
  call.mutable_read()->set_offset((*download_)[*next].value().size());
  caller_(call, [this, kind = *next](const std::optional<wire::SpecificationReply>& reply) {
    wire::SpecificationPart& part = (*download_)[kind];
    if (!reply || reply->slice().version() != part.version()) return download_.reset();
    part.mutable_value()->append(reply->slice().data());
    is_downloaded_[kind] = part.value().size() >= reply->slice().size();
    continue_download();
  });
}

void Client::merge_part(PartKind kind, wire::SpecificationPart part) {
  if (part.version() > parts_[kind].version()) parts_[kind] = std::move(part);
}

void Client::propose_value(Proposal proposal) {
  uploads_.push_back({std::move(proposal)});
  start_upload();
}

/// A new cluster has a leader before that has imported the parts on which a proposal is based.
void Client::start_upload() {
  if (is_uploading_ || uploads_.empty() || !has_leader_) return;
  std::ranges::stable_partition(uploads_, &Upload::imported_version);
  const Upload& upload = uploads_.front();
  if (has_newer_part(upload.proposal.base_versions, decode_versions(cluster_status_.versions())))
    return;
  is_uploading_ = true;
  send_slice(0);
}

void Client::send_slice(std::size_t offset) {
  Upload& upload = uploads_.front();
  const Proposal& proposal = upload.proposal;
  wire::SpecificationCall call;
  wire::PartUpload& message = *call.mutable_upload();
  wire::PartManifest& manifest = *message.mutable_manifest();
  manifest.set_proposal_id(proposal.id);
  manifest.set_kind(proposal.kind);
  manifest.set_size(proposal.value.size());
  *manifest.mutable_base_versions() = encode_versions(proposal.base_versions);
  manifest.set_imported_version(upload.imported_version);
  message.set_deadline_us(proposal.deadline.count());
  message.set_offset(offset);
  message.set_data(proposal.value.substr(offset, max_slice_bytes));
  const std::size_t end = offset + message.data().size();
  upload.is_last_slice_sent = end == proposal.value.size();
  caller_(call, [this, end, count = finished_upload_count_](
                    const std::optional<wire::SpecificationReply>& reply) {
    if (count != finished_upload_count_) return;
    Upload& current = uploads_.front();
    current.may_be_committed |= std::exchange(current.is_last_slice_sent, false) && !reply;
    if (!reply) {
      is_uploading_ = false;  // The next answer to a status repeats it.
    } else if (reply->needs_more_data()) {
      send_slice(end);
    } else if (reply->has_committed_version()) {
      wire::SpecificationPart part;
      part.set_version(reply->committed_version());
      part.set_value(std::move(current.proposal.value));
      merge_part(current.proposal.kind, std::move(part));
      finish_upload(ProposalResult::committed);
    } else {
      finish_upload(reply->has_conflict() ? ProposalResult::conflict : ProposalResult::expired);
    }
  });
}

void Client::finish_upload(ProposalResult result) {
  const Upload upload = std::move(uploads_.front());
  uploads_.pop_front();
  is_uploading_ = false;
  ++finished_upload_count_;
  if (result != ProposalResult::committed && (upload.may_be_committed || upload.is_last_slice_sent))
    result = ProposalResult::unknown;
  if (upload.proposal.handler) upload.proposal.handler(result);
  start_upload();
}

wire::CacheContents Client::describe_cache(const std::optional<Versions>& peer_versions) const {
  wire::CacheContents contents;
  *contents.mutable_versions() = encode_versions(get_versions(parts_));
  for (const PartKind kind : part_kinds) {
    wire::SpecificationPart& part = *contents.add_parts();
    if (peer_versions && parts_[kind].version() > (*peer_versions)[kind]) part = parts_[kind];
  }
  return contents;
}

void Client::merge_cache(const wire::CacheContents& contents) {
  for (const PartKind kind : part_kinds) {
    if (kind < contents.parts_size()) merge_part(kind, contents.parts(kind));
  }
}

}  // namespace skylease::specification
