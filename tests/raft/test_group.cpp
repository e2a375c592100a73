#include "raft/test_group.hpp"

#include <algorithm>
#include <cstdlib>

#include "raft/message.hpp"

namespace skylease::raft {

std::uint64_t read_environment_number(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

wire::Message Datagram::parse_payload() const { return parse_message(payload).value(); }

DatagramFilter connect_members(std::set<std::size_t> members) {
  return [members = std::move(members)](const Datagram& datagram) {
    return members.contains(datagram.source) && members.contains(datagram.destination);
  };
}

TestGroup::TestGroup(const GroupOptions& options) : options_(options), random_(options.seed) {
  for (std::size_t index = 0; index < options.member_count; ++index) {
    members_.push_back(std::make_unique<TestMember>(*this, index));
  }
}

std::optional<std::size_t> TestGroup::find_leader() {
  std::optional<std::size_t> leader;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (!get_member(index).is_running() || !get_replica(index).is_ready()) continue;
    if (!leader || get_replica(index).get_term() > get_replica(*leader).get_term()) leader = index;
  }
  return leader;
}

std::size_t TestGroup::replace_member(std::size_t slot) {
  const std::size_t index = target_.slots.at(slot) = members_.size();
  members_.push_back(std::make_unique<TestMember>(*this, index));
  return index;
}

bool TestGroup::is_converged() {
  const auto leader = find_leader();
  return leader && get_replica(*leader).get_committed_membership() == target_ &&
         std::all_of(target_.slots.begin(), target_.slots.end(), [&](std::size_t index) {
           const auto& member = members_[index];
           return member->is_running() && member->get_replica().is_voting() &&
                  member->get_replica().get_leader() == leader &&
                  member->get_applied_count() == get_committed_count();
         });
}

void TestGroup::schedule_event(Duration delay, std::function<void()> action) {
  events_.emplace(now_ + delay, std::move(action));
}

void TestGroup::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestGroup::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Time deadline = now_ + timeout;
  while (!condition()) {
    TestMember& member = **std::ranges::min_element(members_, {}, &TestMember::get_next_timer);
    const Time event_time = events_.empty() ? infinite_time : events_.begin()->first;
    const Time next_time = std::min(event_time, member.get_next_timer());
    now_ = std::clamp(next_time, now_, deadline);
    if (next_time > deadline) return false;
    if (next_time == event_time) {
      events_.extract(events_.begin()).mapped()();
    } else {
      member.handle_timer();
    }
  }
  return true;
}

bool TestGroup::run_until_converged(Duration timeout) {
  return run_until([this] { return is_converged(); }, timeout);
}

bool TestGroup::commit_entries(std::size_t count) {
  if (!run_until([this] { return find_leader().has_value(); }, 2s)) return false;
  TestMember& leader = get_member(*find_leader());
  const std::size_t expected_count = leader.get_applied_count() + count;
  leader.propose_entries(count);
  return run_until([&] { return leader.get_applied_count() >= expected_count; }, 2s);
}

void TestGroup::start_load(std::size_t entry_count, Duration interval) {
  for (const auto& member : members_) {
    if (!member->is_running() || !member->get_replica().is_leader()) continue;
    member->propose_entries(entry_count);
    member->request_confirmation();
  }
  schedule_event(interval, [=, this, generation = load_generation_] {
    if (generation == load_generation_) start_load(entry_count, interval);
  });
}

void TestGroup::send_datagram(const Datagram& datagram) {
  check_invariant(datagram.payload.size() <= max_message_bytes, "a payload fits a datagram");
  if ((filter_ && !filter_(datagram)) || random_.draw_bernoulli(options_.loss_probability)) return;
  deliver_datagram(datagram);
  if (random_.draw_bernoulli(options_.duplicate_probability)) deliver_datagram(datagram);
}

void TestGroup::deliver_datagram(const Datagram& datagram) {
  double fraction = random_.draw_uniform();
  if (options_.delay_per_pair) {
    Random pair_random(options_.seed, (1U << datagram.source) | (1U << datagram.destination));
    fraction = 0.9 * pair_random.draw_uniform() + 0.1 * fraction;
  }
  const Duration jitter =
      from_seconds(fraction * to_seconds(options_.max_delay - options_.min_delay));
  schedule_event(options_.min_delay + jitter, [this, datagram] {
    get_member(datagram.destination).receive_datagram(datagram.source, datagram.payload);
  });
}

void TestGroup::check_state(std::size_t applied_count, std::uint64_t state_hash) {
  if (applied_count == state_hashes_.size() + 1) state_hashes_.push_back(state_hash);
  check_invariant(applied_count == 0 || state_hashes_.at(applied_count - 1) == state_hash,
                  "all members apply the same entries in the same order");
}

void TestGroup::check_leader(Term term, std::uint64_t incarnation_seed) {
  check_invariant(leaders_.try_emplace(term, incarnation_seed).first->second == incarnation_seed,
                  "a term has at most one leader");
}

}  // namespace skylease::raft
