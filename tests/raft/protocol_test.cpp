// One replica, member 1 of three, driven message by message.
#include <gmock/gmock.h>

#include "core/random.hpp"
#include "raft/limits.hpp"
#include "raft/log_file.hpp"
#include "raft/message.hpp"
#include "raft/replica.hpp"
#include "raft/replication_stream.hpp"

namespace skylease::raft {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

wire::Message make_message(Term term) {
  wire::Message message;
  message.set_version(protocol_version);
  message.set_term(term);
  message.set_incarnation(1);
  message.set_voting(true);
  return message;
}

wire::Message make_entries(Term term, LogPosition previous, const std::vector<Entry>& entries,
                           Index commit_index = 0) {
  wire::Message message = make_message(term);
  *message.mutable_append() = make_append(previous);
  message.mutable_append()->set_commit_index(commit_index);
  for (const Entry& entry : entries) *message.mutable_append()->add_entries() = encode_entry(entry);
  return message;
}

wire::Message make_vote_request(Term term, std::uint64_t ballot_id, LogPosition last) {
  wire::Message message = make_message(term);
  message.mutable_vote_request()->set_ballot_id(ballot_id);
  message.mutable_vote_request()->set_last_term(last.term);
  message.mutable_vote_request()->set_last_index(last.index);
  return message;
}

class ProtocolTest : public testing::Test, public Host {
 protected:
  void send_to_member(std::size_t, std::string_view payload) override {
    sent.push_back(parse_message(payload).value());
  }
  void submit_write(DiskWrite write) override { pending_write = std::move(write); }
  void apply_entry(std::string_view entry) override { applied.emplace_back(entry); }
  std::string save_snapshot() override { return {}; }
  void load_snapshot(std::string_view) override { ADD_FAILURE() << "unexpected snapshot"; }

  void advance_time(Duration duration) { replica->handle_timer(now += duration); }

  void receive_message(std::size_t sender_index, const wire::Message& message) {
    replica->handle_message(sender_index, message.SerializeAsString(), now);
    advance_time(batch_interval);
  }

  void sync_disk() {
    advance_time(batch_interval);
    while (const auto write = std::exchange(pending_write, std::nullopt)) {
      if (write->operation == DiskWrite::Operation::replace) disk.erase(write->file_name);
      disk[write->file_name] += write->data;
      replica->handle_write_result(write->id, true, now += batch_interval);
    }
  }

  void restart_replica(bool first_start = false) {
    replica.emplace(Options{1, 3, first_start, 2}, disk, *this, now);
  }

  /// Returns the ballot identifiers of the votes granted so far.
  std::vector<std::uint64_t> get_votes() const {
    std::vector<std::uint64_t> ids;
    for (const wire::Message& message : sent) {
      if (message.vote_response().granted()) ids.push_back(message.vote_response().ballot_id());
    }
    return ids;
  }

  void grant_last_request() {
    wire::Message response = make_message(replica->get_term());
    response.mutable_vote_response()->set_ballot_id(sent.back().vote_request().ballot_id());
    response.mutable_vote_response()->set_granted(true);
    receive_message(2, response);
  }

  void grant_pre_vote_and_vote() {
    advance_time(election_timeout);
    grant_last_request();
    grant_last_request();
  }

  void acknowledge_index(Index index) {
    wire::Message message = make_message(replica->get_term());
    message.mutable_acknowledgement()->mutable_entries()->set_contiguous(index);
    message.mutable_acknowledgement()->set_durable_index(index);
    receive_message(2, message);
  }

  Time now = -5s;
  DiskImage disk;
  std::vector<wire::Message> sent;
  std::vector<std::string> applied;
  std::optional<DiskWrite> pending_write;
  std::optional<Replica> replica{std::in_place, Options{1, 3, true, 1}, disk, *this, now};
};

TEST_F(ProtocolTest, EarlierTermEntryIsNotCommittedByCountingReplicas) {
  receive_message(0, make_entries(1, {}, {{1, "a"}}));
  sync_disk();
  grant_pre_vote_and_vote();
  sync_disk();
  ASSERT_TRUE(replica->is_leader());
  acknowledge_index(1);
  EXPECT_THAT(applied, IsEmpty());
  acknowledge_index(3);  // Beyond the log.
  EXPECT_THAT(applied, IsEmpty());
  acknowledge_index(2);
  EXPECT_THAT(applied, ElementsAre("a"));
}

TEST_F(ProtocolTest, UnmatchedEntriesAreNeitherAcknowledgedNorApplied) {
  receive_message(0, make_entries(1, {}, {{1, "a"}, {1, "stale"}, {1, "stale"}}));
  sync_disk();
  receive_message(2, make_entries(3, {1, 1}, {}, 3));
  EXPECT_EQ(sent.back().acknowledgement().durable_index(), 1);
  EXPECT_THAT(applied, ElementsAre("a"));
}

TEST_F(ProtocolTest, SyncOfOverwrittenEntryDoesNotAcknowledgeItsReplacement) {
  receive_message(0, make_entries(1, {}, {{1, "a"}, {1, "stale"}}));
  receive_message(2, make_entries(3, {1, 1}, {{3, "b"}}));
  replica->handle_write_result(pending_write->id, true, now);
  EXPECT_EQ(sent.back().acknowledgement().durable_index(), 1);
  sync_disk();
  EXPECT_EQ(sent.back().acknowledgement().durable_index(), 2);
}

TEST_F(ProtocolTest, ReorderedEntriesAreBufferedAndReported) {
  receive_message(0, make_entries(1, {1, 2}, {{1, "c"}}, 3));
  EXPECT_EQ(sent.back().acknowledgement().entries().bitmap(), "\x04");
  receive_message(0, make_entries(1, {}, {{1, "a"}, {1, "b"}}));
  EXPECT_THAT(applied, ElementsAre("a", "b", "c"));
}

TEST_F(ProtocolTest, UnsyncedStateCountsTowardNeitherElectionNorCommit) {
  sync_disk();
  receive_message(0, make_entries(1, {}, {{1, "a"}}));
  grant_pre_vote_and_vote();
  EXPECT_FALSE(replica->is_leader());
  replica->handle_write_result(pending_write->id, true, now);  // The entry.
  EXPECT_FALSE(replica->is_leader());
  replica->handle_write_result(pending_write->id, true, now);  // The term.
  ASSERT_TRUE(replica->is_leader());
  acknowledge_index(2);
  EXPECT_THAT(applied, IsEmpty());
  sync_disk();
  EXPECT_THAT(applied, ElementsAre("a"));
}

TEST_F(ProtocolTest, VotesOncePerTermAfterSyncEvenAcrossRestart) {
  receive_message(0, make_vote_request(5, 100, {}));
  receive_message(0, make_vote_request(5, 100, {}));
  EXPECT_THAT(get_votes(), IsEmpty());
  sync_disk();
  receive_message(0, make_vote_request(5, 101, {}));
  receive_message(2, make_vote_request(5, 102, {}));
  restart_replica();
  receive_message(2, make_vote_request(5, 102, {}));
  sync_disk();
  EXPECT_THAT(get_votes(), ElementsAre(100));
}

TEST_F(ProtocolTest, TransferTargetVotesOnlyForItself) {
  wire::Message transfer = make_entries(1, {}, {});
  transfer.mutable_append()->set_transfer_leadership(true);
  receive_message(0, transfer);
  const Term term = replica->get_term();
  EXPECT_GT(term, 1);
  receive_message(0, transfer);
  receive_message(2, make_vote_request(term, 100, {1, 9}));
  sync_disk();
  EXPECT_EQ(replica->get_term(), term);
  EXPECT_THAT(get_votes(), IsEmpty());
}

TEST_F(ProtocolTest, RefusesCandidateWithOlderLog) {
  receive_message(2, make_entries(3, {}, {{1, "a"}, {3, "b"}, {3, "c"}}));
  receive_message(0, make_vote_request(5, 100, {1, 9}));
  receive_message(0, make_vote_request(5, 101, {3, 2}));
  receive_message(0, make_vote_request(5, 102, {3, 3}));
  sync_disk();
  EXPECT_THAT(get_votes(), ElementsAre(102));
}

TEST_F(ProtocolTest, PromotionNamesOneIncarnationAndAllowsNoVoteInItsTerm) {
  wire::Message promotion = make_entries(1, {}, {});
  receive_message(0, promotion);
  sync_disk();
  promotion.set_term(5);
  promotion.mutable_append()->set_promoted_incarnation(sent.back().incarnation());
  restart_replica();
  receive_message(0, promotion);
  EXPECT_FALSE(replica->is_voting());

  promotion.mutable_append()->set_promoted_incarnation(sent.back().incarnation());
  receive_message(0, promotion);
  EXPECT_TRUE(replica->is_voting());
  receive_message(2, make_vote_request(5, 100, {5, 9}));
  sync_disk();
  EXPECT_THAT(get_votes(), IsEmpty());
}

TEST_F(ProtocolTest, FirstStartOverExistingLogIsRestart) {
  receive_message(0, make_entries(1, {}, {{1, "a"}}, 1));
  sync_disk();
  applied.clear();
  restart_replica(true);
  EXPECT_FALSE(replica->is_voting());
  EXPECT_LE(replica->get_next_timer(), now);
  advance_time(0ms);
  EXPECT_THAT(applied, ElementsAre("a"));
}

TEST_F(ProtocolTest, MalformedMessagesChangeNothing) {
  const wire::Message valid = make_entries(7, {}, {{7, "a"}}, 1);
  const std::string payload = valid.SerializeAsString();
  std::vector<wire::Message> invalid(7, valid);
  invalid[0].set_version(protocol_version + 1);
  invalid[1].set_term(UINT64_MAX);
  invalid[2].clear_incarnation();
  invalid[3].mutable_append()->set_previous_index(UINT64_MAX);
  invalid[4].mutable_append()->mutable_entries(0)->set_term(8);
  invalid[5].mutable_append()->mutable_entries(0)->mutable_data()->resize(max_entry_bytes + 1);
  invalid[6].mutable_append()->clear_entries();
  invalid[6].mutable_append()->mutable_chunk()->set_number(1);

  const std::string status = replica->describe_status();
  for (const auto& message : invalid) replica->handle_message(0, message.SerializeAsString(), now);
  for (const std::size_t index : {std::size_t{1}, max_member_index + 1})
    replica->handle_message(index, payload, now);
  for (std::size_t size = 0; size < payload.size(); ++size) {
    replica->handle_message(0, payload.substr(0, size), now);
  }
  Random random(1);
  for (int trial = 0; trial < 10'000; ++trial) {
    std::string noise(random.draw_index(64), '\0');
    for (char& byte : noise) byte = static_cast<char>(random.draw_bits());
    replica->handle_message(0, noise, now);
  }
  EXPECT_EQ(replica->describe_status(), status);
  EXPECT_TRUE(sent.empty());
  EXPECT_FALSE(pending_write);

  receive_message(0, valid);
  EXPECT_THAT(applied, ElementsAre("a"));
}

}  // namespace
}  // namespace skylease::raft
