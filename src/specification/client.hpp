// A machine's side of the specification, without I/O. A launcher and the simulator both run it.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "specification/parts.hpp"

namespace skylease::specification {

/// A machine reports its status at this interval, and counts as silent after the timeout.
inline constexpr Duration status_interval = 200ms;
inline constexpr Duration contact_timeout = 3s;
/// Fits in one message between a launcher and its node.
inline constexpr std::size_t max_slice_bytes = 96 << 10;

enum class ProposalResult : std::uint8_t {
  committed,
  conflict,  ///< Another change came first. This one has had no effect, and will have none.
  expired,   ///< The same, because the registry did not take it by its deadline.
  unknown,   ///< It can have been committed, or still be.
};

struct Proposal {
  std::uint64_t id = 0;  ///< Random.
  PartKind kind{};
  std::string value;
  Versions base_versions{};  ///< Those that are positive must still be current.
  Time deadline{};
  std::function<void(ProposalResult)> handler;
};

/// Returns the base of a proposal that was computed from `scenario`. The network and the layout
/// together determine the machine of each node, so a change of either depends on both.
Versions get_base_versions(const Scenario& scenario);

/// Caches the newest committed parts that it has seen, from the registry or from another cache.
class Client {
 public:
  /// Gets nothing if the call has failed, which can still have had an effect.
  using ReplyHandler = std::function<void(const std::optional<wire::SpecificationReply>&)>;
  /// Calls the registry's leader. It may call the handler itself, and not after the client's end.
  using Caller = std::function<void(const wire::SpecificationCall&, ReplyHandler)>;

  Client(Parts parts, Caller caller) : parts_(std::move(parts)), caller_(std::move(caller)) {}

  const Parts& get_parts() const { return parts_; }
  /// Returns the leader's last answer, unless that is old.
  const wire::ClusterStatus* find_cluster_status(Time now) const;

  /// Call every `status_interval`. It adds the cached versions to `status`.
  void send_status(wire::MachineStatus status, Time now);
  /// Calls `proposal.handler` once. After a commit, `get_parts` has the value or a later one.
  void propose_value(Proposal proposal);

  /// Returns the versions, and the parts that are newer than `peer_versions` if those are known.
  wire::CacheContents describe_cache(const std::optional<Versions>& peer_versions) const;
  void merge_cache(const wire::CacheContents& contents);

 private:
  struct Upload {
    Proposal proposal;
    std::uint64_t imported_version = 0;
    bool is_last_slice_sent = false;  ///< And not answered.
    bool may_be_committed = false;
  };

  void handle_status(const wire::ClusterStatus& status, Time time);
  void merge_part(PartKind kind, wire::SpecificationPart part);
  void continue_download();
  void start_upload();
  void send_slice(std::size_t offset);
  void finish_upload(ProposalResult result);

  Parts parts_;
  Caller caller_;
  wire::ClusterStatus cluster_status_;
  Time cluster_status_time_ = Time::min();
  bool is_status_pending_ = false;
  bool has_leader_ = false;  ///< The last status was answered.
  std::optional<Parts> download_;
  std::array<bool, part_kinds.size()> is_downloaded_{};
  std::deque<Upload> uploads_;
  bool is_uploading_ = false;  ///< The first of `uploads_`.
  std::uint64_t finished_upload_count_ = 0;
};

}  // namespace skylease::specification
