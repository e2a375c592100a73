#include <gmock/gmock.h>

#include "support/temporary_directory.hpp"
#include "usage/usage_report.hpp"

namespace skylease::usage {
namespace {

using customer::OutageCause;
using std::chrono::days;
using wire::UsageRecord;

constexpr UserId user{7};
constexpr Epoch epochs_per_day = days(1) / epoch_duration;
constexpr std::chrono::sys_days first_day = std::chrono::year(2025) / 1 / 1;

UsageRecord make_service(EpochRange epochs, Assignment assignment = 0,
                         const std::vector<Outage>& outages = {}) {
  UsageRecord record;
  record.set_subject(to_index(user));
  record.set_start_epoch(epochs.start);
  record.set_end_epoch(epochs.end);
  record.set_assignment(assignment);
  record.set_has_minimum(true);
  record.set_had_minimum_before(epochs.start > 0);
  record.set_downlink_rate_sum_bps(80 * (epochs.end - epochs.start));
  for (const auto& [lost, cause, membership_index] : outages) {
    record.add_outages(lost.start - epochs.start);
    record.add_outages(lost.end - lost.start);
    record.add_outages(to_index(cause));
  }
  return record;
}

UsageRecord make_host_record(UsageRecord::Kind kind, EpochRange epochs, Assignment assignment) {
  UsageRecord record;
  record.set_kind(kind);
  record.set_start_epoch(epochs.start);
  record.set_end_epoch(epochs.end);
  record.set_assignment(assignment);
  return record;
}

/// The registry committed, as `generation` and with the same revision, whether a minimum is owed.
UsageRecord make_change(Epoch epoch, std::uint32_t generation, bool was_owed, bool is_owed,
                        const std::string& fleet = "") {
  UsageRecord record = make_host_record(UsageRecord::CHANGE, {epoch, epoch}, generation);
  record.set_subject(to_index(user));
  record.set_generation(generation);
  record.set_revision(generation);
  record.set_had_minimum_before(was_owed);
  record.set_has_minimum(is_owed);
  record.set_has_ended_minimum(!is_owed);
  record.set_fleet(fleet);
  return record;
}

/// Returns `record` as a host writes it that knows the row of `generation`.
UsageRecord add_row(UsageRecord record, std::uint32_t generation, const std::string& fleet = "") {
  record.set_generation(generation);
  record.set_revision(generation);
  record.set_fleet(fleet);
  return record;
}

class UsageTest : public testing::Test {
 protected:
  std::unique_ptr<UsageStore> open_store(const std::string& name) const {
    return std::make_unique<UsageStore>(directory.get_path() / name);
  }

  static TerminalUsage read_usage(UsageStore& source, Epoch current_epoch, int first_index = 0,
                                  int last_index = 0, const std::string& fleet = "") {
    return UsageReader(source, {{first_day},
                                first_day + days(first_index),
                                first_day + days(last_index),
                                current_epoch,
                                fleet})
        .read_terminal(user, TerminalHostId{});
  }

  /// Returns the served, lost and unknown epochs.
  static std::array<Epoch, 3> count_epochs(const TerminalUsage& usage) {
    const UsageTotals totals = usage.sum_days();
    return {totals.served_epochs, totals.count_lost_epochs(), totals.unknown_epochs};
  }

  /// Returns the number of round trips.
  static int exchange_records(UsageStore& caller, UsageStore& callee) {
    wire::UsageExchange message = caller.start_exchange();
    for (int round_count = 1;; ++round_count) {
      const wire::UsageExchange answer = callee.answer_exchange(message);
      message = caller.answer_exchange(answer);
      if (message.changes().empty() && answer.changes().empty()) return round_count;
    }
  }

  TemporaryDirectory directory;
  std::unique_ptr<UsageStore> store = open_store("first");
};

TEST_F(UsageTest, RepeatedAndOutdatedVersionsCountOnce) {
  store->add_records(1, {make_service({0, 100}), make_service({0, 300}), make_service({0, 200})});
  const TerminalUsage usage = read_usage(*store, 300);
  EXPECT_EQ(count_epochs(usage), (std::array<Epoch, 3>{300, 0, 0}));
  EXPECT_EQ(usage.sum_days().downlink_bytes, 300);
}

TEST_F(UsageTest, SupersededInstanceAddsItsServiceButNotItsOutage) {
  store->add_records(1, {make_service({0, 500}, 0, {{{103, 500}, OutageCause::missed_grant_map}})});
  store->add_records(2, {make_host_record(UsageRecord::TENURE, {100, 100}, 11),
                         make_service({100, 400}, 11, {{{100, 104}, OutageCause::platform_down}})});
  const TerminalUsage usage = read_usage(*store, 500);
  EXPECT_EQ(count_epochs(usage), (std::array<Epoch, 3>{399, 1, 100}));
  ASSERT_EQ(usage.outages.size(), 1);
  EXPECT_EQ(usage.outages[0].epochs.start, 103);
}

TEST_F(UsageTest, GapIsAnOutageOnlyWhileTheAssignedInstanceIsKnownToBeDown) {
  store->add_records(
      1, {make_service({0, 100}), make_host_record(UsageRecord::DOWNTIME, {130, 900}, 0),
          make_host_record(UsageRecord::DOWNTIME, {0, 130}, 1),
          make_host_record(UsageRecord::TENURE, {185, 200}, 11), make_service({300, 1000}, 11)});
  const TerminalUsage usage = read_usage(*store, 1000);
  EXPECT_EQ(count_epochs(usage), (std::array<Epoch, 3>{800, 70, 130}));
  EXPECT_EQ(usage.sum_days().lost_epochs[to_index(OutageCause::platform_down)], 70);
  EXPECT_DOUBLE_EQ(usage.sum_days().get_availability().value(), 800.0 / 870);
}

TEST_F(UsageTest, DowntimeFromAnOlderDirectoryIsRefutedByLaterRecords) {
  store->add_records(
      1, {make_service({0, 400}, 0, {{{200, 205}, OutageCause::fade}}),
          make_host_record(UsageRecord::DOWNTIME, {100, 900}, 0),
          make_host_record(UsageRecord::TENURE, {480, 500}, 11), make_service({500, 1000}, 11)});
  const TerminalUsage usage = read_usage(*store, 1000);
  EXPECT_EQ(count_epochs(usage), (std::array<Epoch, 3>{895, 25, 80}));
  EXPECT_EQ(usage.outages.at(0).cause, OutageCause::fade);
}

TEST_F(UsageTest, DayInsideALongDowntimeIsLost) {
  const EpochRange downtime{100, 3 * epochs_per_day};
  store->add_records(1, {make_service({0, 100}), make_service({downtime.end, downtime.end + 10}),
                         make_host_record(UsageRecord::DOWNTIME, downtime, 0)});
  const TerminalUsage usage = read_usage(*store, downtime.end + 10, 1, 2);
  EXPECT_EQ(usage.days[0].count_lost_epochs(), epochs_per_day);
  EXPECT_EQ(usage.days[1].get_availability(), 0);
  EXPECT_EQ(usage.outages.size(), 1);
}

TEST_F(UsageTest, NothingIsOwedAfterARelease) {
  UsageRecord released = make_service({0, 100});
  released.set_has_ended_minimum(true);
  store->add_records(1, {make_service({0, 100}), released});
  EXPECT_EQ(count_epochs(read_usage(*store, 900)), (std::array<Epoch, 3>{100, 0, 0}));
}

TEST_F(UsageTest, MinimumThatTheNextTenureLacksIsUnknownUntilThen) {
  store->add_records(
      1, {make_service({0, 100}), make_host_record(UsageRecord::TENURE, {150, 170}, 11)});
  EXPECT_EQ(count_epochs(read_usage(*store, 900)), (std::array<Epoch, 3>{100, 0, 70}));
}

TEST_F(UsageTest, TimeBeforeTheFirstRecordOfANewTenureIsUnknown) {
  UsageRecord tenure = make_host_record(UsageRecord::TENURE, {150, 170}, 11);
  tenure.set_reported_epoch(401);
  store->add_records(1, {make_service({0, 100}), tenure});
  EXPECT_EQ(count_epochs(read_usage(*store, 400)), (std::array<Epoch, 3>{100, 0, 300}));
  EXPECT_EQ(count_epochs(read_usage(*store, 401)), (std::array<Epoch, 3>{100, 0, 70}));
  store->add_records(1, {make_service({170, 380}, 11)});
  EXPECT_EQ(count_epochs(read_usage(*store, 400)), (std::array<Epoch, 3>{310, 20, 70}));
}

TEST_F(UsageTest, FleetHasOnlyTheTimeOfItsMembership) {
  Records records{make_service({0, 100}, 0, {{{5, 9}, OutageCause::fade}}),
                  make_service({100, 150})};
  records[0].set_fleet("seller");
  records[1].set_fleet("buyer");
  store->add_records(1, records);
  EXPECT_THAT(store->list_fleet_users("seller"), testing::ElementsAre(user));
  const TerminalUsage usage = read_usage(*store, 150, 0, 0, "buyer");
  EXPECT_EQ(count_epochs(usage), (std::array<Epoch, 3>{50, 0, 0}));
  EXPECT_EQ(usage.sum_days().downlink_bytes, 50);
}

TEST_F(UsageTest, DowntimeAfterAnAdmissionIsLostWithoutAnEarlierRecord) {
  store->add_records(1, {make_change(50, 1, false, true), add_row(make_service({500, 600}), 1),
                         make_host_record(UsageRecord::DOWNTIME, {60, 500}, 0)});
  EXPECT_EQ(count_epochs(read_usage(*store, 600)), (std::array<Epoch, 3>{100, 440, 10}));
}

TEST_F(UsageTest, DowntimeCountsForEachFleetUntilTheRelease) {
  store->add_records(
      1, {make_change(0, 1, false, true, "first"), add_row(make_service({0, 100}), 1, "first"),
          make_change(200, 2, true, true, "second"), make_change(350, 3, true, true, "third"),
          make_change(400, 4, true, false, "third"),
          make_host_record(UsageRecord::DOWNTIME, {100, 900}, 0),
          make_host_record(UsageRecord::TENURE, {900, 900}, 0)});
  for (const auto& [fleet, counts] : std::map<std::string, std::array<Epoch, 3>>{
           {"first", {100, 100, 0}}, {"second", {0, 150, 0}}, {"third", {0, 50, 0}}}) {
    EXPECT_EQ(count_epochs(read_usage(*store, 1000, 0, 0, fleet)), counts) << fleet;
    EXPECT_THAT(store->list_fleet_users(fleet), testing::ElementsAre(user));
  }
  const TerminalUsage usage = read_usage(*store, 1000);
  ASSERT_EQ(usage.outages.size(), 3);
  EXPECT_EQ(usage.memberships.at(usage.outages[1].membership_index).fleet, "second");
}

TEST_F(UsageTest, ReleaseEndsTheDowntimeOfAMinimumFromAnEarlierProgram) {
  store->add_records(1, {make_service({0, 100}), make_change(400, 4, true, false),
                         make_host_record(UsageRecord::DOWNTIME, {100, 900}, 0)});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{100, 300, 0}));
}

TEST_F(UsageTest, ReplayedChangesLeaveTheRecordsOfAnEarlierProgramAsTheyAre) {
  UsageRecord service = make_service({100, 200});
  service.set_had_minimum_before(false);
  service.set_has_ended_minimum(true);
  store->add_records(1,
                     {service, make_change(97, 1, false, true), make_change(199, 2, true, false)});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{100, 0, 0}));
}

TEST_F(UsageTest, HostThatMissedASaleAndAReleaseChargesNeitherToTheSeller) {
  UsageRecord service = add_row(make_service({0, 400}), 1, "seller");
  service.set_downlink_rate_sum_bps(80 * 1300);
  for (const std::uint64_t value : {100, 80 * 1000, 0}) service.add_checkpoints(value);
  store->add_records(
      1, {make_change(0, 1, false, true, "seller"), service,
          add_row(make_service({400, 500}), 1, "seller"), make_change(150, 2, true, true, "buyer"),
          make_change(300, 3, true, false, "buyer")});
  const TerminalUsage seller = read_usage(*store, 500, 0, 0, "seller");
  EXPECT_EQ(count_epochs(seller), (std::array<Epoch, 3>{150, 0, 0}));
  EXPECT_EQ(seller.sum_days().downlink_bytes, 1050);
  EXPECT_EQ(count_epochs(read_usage(*store, 500, 0, 0, "buyer")),
            (std::array<Epoch, 3>{150, 0, 0}));
}

TEST_F(UsageTest, AcknowledgementCountsBeforeTheRegistryCommitsIt) {
  store->add_records(1, {add_row(make_service({0, 100}), 1), make_change(300, 1, false, true),
                         make_host_record(UsageRecord::DOWNTIME, {100, 900}, 0)});
  EXPECT_EQ(count_epochs(read_usage(*store, 900)), (std::array<Epoch, 3>{100, 800, 0}));
}

TEST_F(UsageTest, HostDatesAChangeThatHasAnUnconfirmedTime) {
  UsageRecord service = add_row(make_service({0, 900}), 1);
  service.set_has_ended_minimum(true);
  service.set_end_generation(2);
  UsageRecord release = make_change(100, 2, true, false);
  release.set_is_time_unconfirmed(true);
  store->add_records(1, {make_change(0, 1, false, true), service, release});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{900, 0, 0}));
}

TEST_F(UsageTest, RecoveryEndsTheEffectOfADiscardedChange) {
  UsageRecord recovery = make_host_record(UsageRecord::RECOVERY, {300, 300}, 30'000'000);
  recovery.set_revision(1);
  store->add_records(
      1, {make_change(0, 1, false, true, "seller"), make_change(100, 2, true, false, "buyer"),
          add_row(make_service({0, 500}), 1, "seller"), recovery});
  EXPECT_EQ(count_epochs(read_usage(*store, 500, 0, 0, "seller")),
            (std::array<Epoch, 3>{300, 0, 0}));
}

TEST_F(UsageTest, RecoveryDuringADowntimeKeepsTheMinimumThatTheHostResumes) {
  store->add_records(1, {make_change(0, 1, false, true), add_row(make_service({0, 100}), 1),
                         make_host_record(UsageRecord::RECOVERY, {300, 300}, 30'000'000)});
  EXPECT_EQ(count_epochs(read_usage(*store, 800)), (std::array<Epoch, 3>{100, 0, 700}));
  store->add_records(1, {make_host_record(UsageRecord::DOWNTIME, {100, 900}, 0),
                         add_row(make_service({900, 1000}), 1)});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{200, 800, 0}));
}

TEST_F(UsageTest, EndWithoutAGenerationEndsACommittedMinimum) {
  UsageRecord service = make_service({0, 100});
  service.set_has_ended_minimum(true);
  store->add_records(1, {make_change(0, 1, false, true), service});
  EXPECT_EQ(count_epochs(read_usage(*store, 800)), (std::array<Epoch, 3>{100, 0, 0}));
}

TEST_F(UsageTest, BytesOfTwoInstancesInOneEpochCountOnce) {
  UsageRecord isolated = make_service({0, 500});
  isolated.set_downlink_rate_sum_bps(80 * 1400);
  for (const std::uint64_t value : {100, 80 * 1000, 0}) isolated.add_checkpoints(value);
  UsageRecord successor = make_service({120, 600}, 11, {{{200, 250}, OutageCause::fade}});
  successor.set_downlink_rate_sum_bps(80 * 430);
  store->add_records(1,
                     {isolated, successor, make_host_record(UsageRecord::TENURE, {105, 120}, 11)});
  const TerminalUsage usage = read_usage(*store, 600);
  EXPECT_EQ(count_epochs(usage), (std::array<Epoch, 3>{600, 0, 0}));
  EXPECT_EQ(usage.sum_days().downlink_bytes, 1500);
}

TEST_F(UsageTest, ReplacedMachineWasDownSinceItsLastUptimeUnlessABackupWasRestored) {
  store->add_records(1, {make_change(0, 1, false, true), add_row(make_service({0, 100}), 1),
                         make_host_record(UsageRecord::UPTIME, {0, 150}, 0),
                         make_host_record(UsageRecord::DOWNTIME, {-900, 900}, 0),
                         make_host_record(UsageRecord::UPTIME, {900, 1000}, 0),
                         add_row(make_service({900, 1000}), 1)});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{200, 720, 80}));
  UsageRecord recovery = make_host_record(UsageRecord::RECOVERY, {800, 800}, 80'000'000);
  recovery.set_revision(1);
  store->add_records(1, {recovery});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{200, 100, 700}));
}

TEST_F(UsageTest, RecoveryWithoutARestoreKeepsTheOutageOfAReplacedMachine) {
  UsageRecord downtime = make_host_record(UsageRecord::DOWNTIME, {-900, 900}, 0);
  downtime.set_has_restore_records(true);
  UsageRecord recovery = make_host_record(UsageRecord::RECOVERY, {850, 850}, 85'000'000);
  recovery.set_revision(1);
  store->add_records(1, {make_change(0, 1, false, true), add_row(make_service({0, 100}), 1),
                         make_host_record(UsageRecord::UPTIME, {0, 150}, 0), downtime, recovery,
                         add_row(make_service({900, 1000}), 1)});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{200, 720, 80}));
  UsageRecord restore = make_host_record(UsageRecord::RESTORE, {800, 800}, 0);
  restore.set_subject(0);
  store->add_records(1, {restore});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{200, 100, 700}));
}

TEST_F(UsageTest, TimeSinceABackupIsUnknownIfAReplacedHostStartsBeforeTheRestoredRegistry) {
  UsageRecord downtime = make_host_record(UsageRecord::DOWNTIME, {-900, 900}, 0);
  downtime.set_reported_epoch(950);
  UsageRecord recovery = make_host_record(UsageRecord::RECOVERY, {940, 940}, 94'000'000);
  recovery.set_revision(1);
  store->add_records(1, {make_change(0, 1, false, true), add_row(make_service({0, 100}), 1),
                         make_host_record(UsageRecord::UPTIME, {0, 150}, 0), downtime, recovery,
                         add_row(make_service({950, 1000}), 1)});
  EXPECT_EQ(count_epochs(read_usage(*store, 1000)), (std::array<Epoch, 3>{150, 0, 850}));
}

TEST_F(UsageTest, ExpiryKeepsTheDowntimeAndTheAssignmentOfRetainedDays) {
  const EpochRange downtime{200, 3 * epochs_per_day};
  for (const bool has_change : {false, true}) {
    const auto copy = open_store(std::to_string(has_change));
    copy->add_records(
        1, {make_host_record(UsageRecord::TENURE, {0, 0}, 11), make_service({0, 100}, 11),
            make_service({100, 200}, 11), make_host_record(UsageRecord::DOWNTIME, downtime, 1),
            make_service({downtime.end, downtime.end + 10}, 11)});
    if (has_change) copy->add_records(1, {make_change(0, 1, false, true)});
    copy->delete_expired_records(epochs_per_day);
    EXPECT_EQ(copy->read_service(user, 0, downtime.end).size(), has_change ? 1 : 2);
    EXPECT_EQ(read_usage(*copy, downtime.end + 10, 1, 2).sum_days().count_lost_epochs(),
              2 * epochs_per_day);
  }
}

TEST_F(UsageTest, ExpiryLeavesNothingOfAReleasedTerminal) {
  store->add_records(1, {make_change(0, 1, false, true), add_row(make_service({0, 100}), 1),
                         make_change(200, 2, true, false)});
  store->delete_expired_records(300);
  EXPECT_FALSE(read_usage(*store, 400).has_records);
}

TEST_F(UsageTest, CopiesOfAChangeWithEqualSequenceNumbersReachAThirdStore) {
  const auto second = open_store("second");
  const auto third = open_store("third");
  store->add_records(1, {make_change(0, 1, false, true)});
  second->add_records(2, {make_change(0, 1, false, true)});
  exchange_records(*store, *second);
  for (const auto& [source, origin] : {std::pair(store.get(), 2U), std::pair(second.get(), 1U)}) {
    wire::UsageExchange answer = source->answer_exchange({});
    auto& changes = *answer.mutable_changes();
    changes.erase(changes.begin() + (changes[0].origin() == origin));
    third->answer_exchange(answer);
  }
  EXPECT_EQ(third->read_changes(user, 0, 1).size(), 1);
}

TEST_F(UsageTest, RecordsOfALostOriginSpreadThroughAnotherStoreInPages) {
  constexpr Epoch record_count = 20'000;
  Records records;
  for (Epoch epoch = 0; epoch < record_count; ++epoch)
    records.push_back(make_service({epoch, epoch + 1}));
  store->add_records(~std::uint64_t{0}, records);
  const auto second = open_store("second");
  const auto third = open_store("third");
  third->add_records(3, {make_service({record_count, record_count + 5})});
  EXPECT_GT(exchange_records(*store, *second), 2);
  exchange_records(*third, *second);
  for (UsageStore* const copy : {second.get(), third.get()})
    EXPECT_EQ(read_usage(*copy, record_count + 5).sum_days().served_epochs, record_count + 5);
  EXPECT_EQ(exchange_records(*third, *second), 1);
}

TEST_F(UsageTest, RestoredCopyCatchesUpWithItsEarlierOrigin) {
  store->add_records(1, {make_service({0, 100})});
  store->write_copy(directory.get_path() / "backup");
  store->add_records(1, {make_service({0, 200})});
  const auto restored = open_store("backup");
  EXPECT_EQ(count_epochs(read_usage(*restored, 200)), (std::array<Epoch, 3>{100, 0, 100}));
  exchange_records(*restored, *store);
  EXPECT_EQ(count_epochs(read_usage(*restored, 200)), (std::array<Epoch, 3>{200, 0, 0}));
}

TEST_F(UsageTest, OnlyExpiredRecordsAreDeleted) {
  store->add_records(1, {make_service({0, 100}), make_service({100, 200})});
  store->delete_expired_records(150);
  EXPECT_EQ(count_epochs(read_usage(*store, 200)), (std::array<Epoch, 3>{100, 0, 0}));
}

TEST_F(UsageTest, RefusesADamagedFileAndALaterFormat) {
  directory.write_file("damaged", std::string(4096, 'x'));
  EXPECT_THROW(open_store("damaged"), DamagedDatabaseError);
  Database(directory.get_path() / "first").run_script("PRAGMA user_version = 2");
  EXPECT_THAT([&] { open_store("first"); },
              testing::ThrowsMessage<DatabaseError>(testing::HasSubstr("format version is 2")));
}

TEST(CalendarTest, EpochBelongsToTheDayInWhichItStarts) {
  const customer::Calendar calendar{first_day + days(1) - 250ms};
  EXPECT_EQ(calendar.get_day(2), first_day);
  EXPECT_EQ(calendar.get_next_day_epoch(0), 3);
  EXPECT_EQ(calendar.get_day(3), first_day + days(1));
}

}  // namespace
}  // namespace skylease::usage
