#pragma once

#include <deque>

#include "terminal_host/registry_client.hpp"
#include "terminal_host/service_history.hpp"
#include "terminal_host/terminal_lister.hpp"

namespace skylease::terminal_host {

using AnswerHandler = std::function<void(wire::HostAnswer)>;

/// Answers the reads of a host. Those of external terminals wait briefly for a read lease, and are
/// otherwise marked as stale.
class QueryResponder {
 public:
  QueryResponder(const World& world, terminal::UserRange users, WorldRadio& radio,
                 terminal::TerminalGroup& terminals, UserWatcher& watcher, TerminalLister& lister,
                 const std::optional<RegistryClient>& registry, NodeContext& context)
      : world_(world),
        users_(users),
        radio_(radio),
        terminals_(terminals),
        watcher_(watcher),
        lister_(lister),
        registry_(registry),
        context_(context) {}

  void handle_query(const wire::HostQuery& query, AnswerHandler handler);
  void answer_waiting_queries();
  auto take_waiting_queries() { return std::exchange(waiting_queries_, {}); }
  void handle_timer();
  ServiceHistory& get_service_history() { return service_history_; }

 private:
  bool is_valid(const wire::HostQuery& query) const;
  bool needs_lease(const wire::HostQuery& query) const;
  bool awaits_lease() const;
  wire::HostAnswer answer_query(const wire::HostQuery& query);
  wire::HostAnswer read_state(const wire::HostQuery& query, bool is_stale);

  const World& world_;
  terminal::UserRange users_;
  WorldRadio& radio_;
  terminal::TerminalGroup& terminals_;
  UserWatcher& watcher_;
  TerminalLister& lister_;
  const std::optional<RegistryClient>& registry_;
  NodeContext& context_;
  ServiceHistory service_history_{context_.get_time()};
  std::deque<std::pair<wire::HostQuery, AnswerHandler>> waiting_queries_;
};

}  // namespace skylease::terminal_host
