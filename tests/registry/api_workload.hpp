#pragma once

#include <deque>
#include <list>
#include <set>

#include "registry/linearizability.hpp"
#include "registry/search_cluster.hpp"

namespace skylease {

/// A minimum that fits nowhere.
inline constexpr std::uint32_t unavailable_rate_bps = 3'000'000'000;

/// Random overlapping API calls through the agents of all machines. The terminals form groups that
/// share no name, so that each group's history can be checked by itself. The first is the busiest.
class ApiWorkload {
 public:
  ApiWorkload(SearchCluster& cluster, Random& random);

  void start_random_call();
  /// Starts a read of every terminal and name.
  void read_all_terminals();
  /// Sends the calls that are new, or whose agent has failed them. Call regularly.
  void send_calls();
  bool has_open_calls() const { return !open_calls_.empty(); }

  std::vector<std::vector<ApiCall>> list_group_histories() const;
  /// In order of their answers.
  const std::vector<std::uint32_t>& get_created_users() const { return created_users_; }
  /// Counts the attempts that an agent has answered without a result.
  int get_failure_count() const { return failure_count_; }
  Duration get_longest_change() const { return longest_change_; }

 private:
  struct Group {
    std::deque<ApiCall> calls;
    std::vector<std::uint32_t> users;
    std::set<std::uint32_t> deleted_users;
    int creation_count = 0;  ///< Of those in progress.
  };

  struct OpenCall {
    std::size_t group_index = 0;
    ApiCall call;
    std::optional<NodeAddress> agent;  ///< Of the attempt in progress.
    bool may_be_committed = false;
  };

  using CallIterator = std::list<OpenCall>::iterator;

  std::string draw_name(std::size_t group_index);
  wire::TerminalPosition draw_position();
  wire::TerminalChange draw_creation(std::size_t group_index);
  wire::TerminalChange draw_update(std::size_t group_index, std::uint32_t user);
  wire::HostQuery make_lookup(const std::string& name) const;
  void add_call(std::size_t group_index, wire::HostQuery query);
  void handle_answer(CallIterator open, wire::HostAnswer answer);
  /// Repeats the call through any agent, or abandons it.
  void handle_failure(CallIterator open, bool may_be_committed);
  void close_call(CallIterator open, bool is_recorded);

  SearchCluster& cluster_;
  Random& random_;
  std::vector<NodeAddress> agents_ = cluster_.list_nodes(Role::api_agent);
  std::vector<Group> groups_;
  std::list<OpenCall> open_calls_;
  std::vector<std::uint32_t> created_users_;
  std::uint32_t last_value_ = 0;  ///< Makes the values of each change unique.
  int failure_count_ = 0;
  Duration longest_change_{};
};

}  // namespace skylease
