// A move that overlaps an undecided request.
#include "customers/current_reason.hpp"
#include "customers/minimum_cluster.hpp"

namespace skylease {
namespace {

constexpr LatLon equator{0, 70};
constexpr LatLon edge{12.6, 70};  ///< At times, one satellite covers it.

class MovedRequestTest : public testing::Test, protected MinimumCluster {
 protected:
  void run_until_epoch_offset(Duration offset) {
    run_for(get_epoch_start(get_epoch(cluster.get_time()) + 1) + offset - cluster.get_time());
  }
};

TEST_F(MovedRequestTest, MoveBeforeTheFirstAnswerIsCommittedAndShown) {
  for (const bool was_best_effort : {false, true}) {
    for (Duration delay = 20ms; delay < 500ms; delay += 40ms) {
      const std::uint32_t user = create_terminal(equator);
      if (was_best_effort) change_terminal(user, {make_request(0)});
      run_until_epoch_offset(1s);
      change_terminal(user, {make_request()});
      run_for(delay);
      change_terminal(user, {make_move(edge)});
      run_for(3s);
      EXPECT_EQ(get_terminal(user).state(), "admitted");
      EXPECT_EQ(find_entry(get_region(edge), user)->tile, get_tile(to_position(edge)));
      EXPECT_EQ(read_current_reason(*this, user), AdmissionReason::unprotected)
          << "was_best_effort = " << was_best_effort << ", delay = " << delay / 1ms << " ms";
    }
  }
}

TEST_F(MovedRequestTest, RepeatedTermsAreDecidedAtTheNewPosition) {
  wire::TerminalChange request = make_request();
  request.mutable_requested_terms()->set_require_protection(true);
  for (Duration delay = 20ms; delay < 300ms; delay += 40ms) {
    for (const Duration request_delay : {0ms, 110ms}) {
      const std::uint32_t user = create_terminal(edge, {request});
      run_for(delay);
      change_terminal(user, {make_move(equator)});
      run_for(request_delay);
      change_terminal(user, {request});
      run_for(2s);
      EXPECT_EQ(get_terminal(user).state(), "admitted") << "delay = " << delay / 1ms << " ms";
    }
  }
}

TEST_F(MovedRequestTest, RepeatedTermsAfterOneMoveAreDecided) {
  constexpr LatLon destination{0, 9};  // In the other region.
  for (const std::uint32_t initial_rate_bps : {0, 50'000, 200'000}) {
    for (Duration offset = 5ms; offset < epoch_duration; offset += 30ms) {
      const std::uint32_t user = create_terminal(equator, {make_request(initial_rate_bps)});
      run_until_epoch_offset(2s + offset);
      for (int step = 0; step < 60; ++step) {
        change_terminal(user, {make_move(destination), make_request(100'000)});
        run_for(epoch_duration / 2);
      }
      const wire::UserSnapshot snapshot = get_terminal(user);
      EXPECT_EQ(snapshot.terms().min_rate_bps(), 100'000);
      EXPECT_FALSE(snapshot.is_changing())
          << "initial_rate_bps = " << initial_rate_bps << ", offset = " << offset / 1ms << " ms";
    }
  }
}

TEST_F(MovedRequestTest, MovesWithNewTermsDoNotStarveARequest) {
  for (const Duration interval : {50ms, 25ms, 10ms}) {
    for (Duration offset = 1ms; offset < interval; offset += 8ms) {
      const std::uint32_t user = create_terminal(equator);
      run_until_epoch_offset(offset);
      const Time start = cluster.get_time();
      for (std::uint32_t step = 1; step * interval <= 2s; ++step) {
        change_terminal(user, {make_move({step * 1e-5, equator.lon_deg}),
                               make_request(100'000 + 1000 * (step % 2))});
        // Requests that follow another one wait for the next uplink instant.
        create_terminal(equator, {make_request(0)});
        run_for(start + step * interval - cluster.get_time());
      }
      EXPECT_EQ(get_terminal(user).state(), "admitted")
          << "interval = " << interval / 1ms << " ms, offset = " << offset / 1ms << " ms";
    }
  }
}

}  // namespace
}  // namespace skylease
