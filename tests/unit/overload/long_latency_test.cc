#include <gmock/gmock.h>

#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// Both servers' disks take a constant 300 ms, with unlimited throughput, under an open loop.
class LongLatencyTest : public testing::Test {
 protected:
  static void SetUpTestSuite() { ConfigureTrace(spdlog::level::err); }

  LongLatencyTest() {
    world_.RunFor(2s);
    for (Guest& guest : world_.guests())
      loads_.emplace_back(world_.scheduler(), guest, QueuedLoad::Config{16 * kKiB, 0.65, 4096, kVolumeRate});
  }

  void SetFault(const DiskFault& fault) {
    for (SimulatedServer& server : world_.servers()) {
      server.ClearFaults();
      server.SetFault(fault);
    }
  }

  // Returns the longest backlog, in seconds of offered load.
  double RunLoads(Duration duration) {
    size_t max_backlog = 0;
    for (Duration time{}; time < duration; time += 1ms) {
      for (QueuedLoad& load : loads_) {
        load.Advance(/*is_active=*/true);
        max_backlog = std::max(max_backlog, load.GetBacklog());
      }
      world_.RunFor(1ms);
    }
    EXPECT_EQ(world_.violation(), "");
    for (const MirrorEvent& event : world_.mirror_events())
      EXPECT_NE(event.kind, MirrorEvent::Kind::kEjected) << event.detail;
    return max_backlog / kVolumeRate;
  }

  static constexpr double kVolumeRate = 2000;
  World world_{{.disks_per_server = 1,
                .host_count = 1,
                .volume_count = 2,
                .volume_size = 256 * kMiB,
                .medium = {.size = 16 * kGiB},
                .checks_timing = false}};
  std::deque<QueuedLoad> loads_;
};

TEST_F(LongLatencyTest, StepAfterSaturationIsNotTakenForAQueue) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(LimitFault{.operations_per_second = 500});
  RunLoads(500ms);
  SetFault(SlowFault{300ms, 300ms});
  EXPECT_LT(RunLoads(4s), 1);
}

}  // namespace
}  // namespace sidewinder
