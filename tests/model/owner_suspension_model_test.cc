// An exhaustive search of the repair of a volume whose owner is down; see src/policy/owner_suspension.h. The
// owner is never really stopped: it may be cut off, paused or restarting, and take any step at any time. The
// controller may always believe that it is down.
#include <gtest/gtest.h>

#include <array>
#include <bit>

#include "tests/model/state_search.h"

namespace sidewinder {
namespace {

constexpr int kReplicaCount = 3;
constexpr int kMaxGeneration = 4;
constexpr int kMaxChangeCount = 2;

enum Host : uint8_t { kOwner, kRepairHost, kSuccessor, kNoHost };

enum class PlantedBug {
  kNone,
  kRepairSkipsDeadServer,
  kOneAbandonedReplicaSuffices,
  kRestartCountsAsAbandoned,
  kTakeoverKeepsSuspension,
};

struct Record {
  uint8_t version = 0;
  uint8_t member_mask = 0;
};

struct Mirror {
  uint8_t generation = 0;  // 0 without a mirror.
  bool is_serving = false;
  bool is_clean = false;
  uint8_t member_mask = 0;
  uint8_t fenced_mask = 0;
};

struct State {
  // Servers.
  std::array<uint8_t, kReplicaCount> fences{};
  std::array<Record, kReplicaCount> records{};
  uint8_t complete_mask = 0;  // The replicas with every acknowledged write.
  uint8_t dead_mask = 0;
  uint8_t connected_mask = 0;  // To the owner.
  uint8_t used_mask = 0;       // A host has stored a write or a record since the mount.
  uint8_t rolled_back_mask = 0;
  // etcd.
  uint8_t generation = 1;
  uint8_t stored_mask = 0;
  bool is_clean = false;
  Host holder = kOwner;
  bool is_suspended = false;
  bool is_suspension_planned = false;

  std::array<Mirror, kNoHost> mirrors{};
  uint8_t change_count = 0;
  bool has_successor_written = false;
  bool is_violation = false;
};

class OwnerSuspensionModel final : public StateSearch<State> {
 public:
  explicit OwnerSuspensionModel(PlantedBug bug, bool is_quorum_mode = false)
      : bug_(bug), is_quorum_mode_(is_quorum_mode) {
    for (const uint8_t mask : {0b001, 0b011, 0b111}) {
      State state{.complete_mask = mask, .connected_mask = mask, .stored_mask = mask};
      state.mirrors[kOwner] = {.generation = 1, .is_serving = true, .member_mask = mask};
      StoreRecord(state, kOwner, mask);
      AddInitialState(state, mask);
    }
  }

  // The search has reached a resumed owner on a replica that the repair host has added.
  bool has_resumed_after_rebuild() const { return has_resumed_after_rebuild_; }

 private:
  static void StoreRecord(State& state, int host, uint8_t mask) {
    Mirror& mirror = state.mirrors[host];
    mirror.member_mask = mask;
    state.used_mask |= mask;
    for (int index = 0; index < kReplicaCount; ++index) {
      if ((mask >> index & 1) == 0) continue;
      state.fences[index] = mirror.generation;
      state.records[index] = {static_cast<uint8_t>(mirror.generation * 4 + state.change_count), mask};
    }
  }

  // Returns the replicas that accept the requests of `host`.
  static uint8_t GetOpenMask(const State& state, int host) {
    uint8_t mask = 0;
    for (int index = 0; index < kReplicaCount; ++index)
      mask |= (state.fences[index] <= state.mirrors[host].generation) << index;
    return mask & ~state.dead_mask & (host == kOwner ? state.connected_mask : 0xff);
  }

  // At most one server is destroyed.
  uint8_t GetSkippableMask(const State& state) const { return is_quorum_mode_ ? state.dead_mask : 0; }

  // In quorum mode, a record with one member takes effect only together with its report.
  bool NeedsReport(uint8_t member_mask) const { return is_quorum_mode_ && std::has_single_bit(member_mask); }

  static bool IsGranted(const State& state, int host) {
    return state.holder == host && state.generation == state.mirrors[host].generation;
  }

  bool IsViolation(const State& state) const override { return state.is_violation; }

  void ExploreSteps(const State& state) override {
    ExploreController(state);
    for (int index = 0; index < kReplicaCount; ++index) ExploreServer(state, index);
    for (int host = 0; host < kNoHost; ++host) {
      ExploreAttach(state, host);
      if (state.mirrors[host].is_serving) ExploreService(state, host);
    }
  }

  void ExploreController(const State& state) {
    const uint8_t used_mask = bug_ == PlantedBug::kRestartCountsAsAbandoned ? 0xff : state.used_mask;
    const uint8_t abandoned_mask = used_mask & ~state.connected_mask & ~state.dead_mask & state.stored_mask;
    const uint8_t needed_mask = state.stored_mask & ~GetSkippableMask(state);
    const bool is_abandoned = bug_ == PlantedBug::kOneAbandonedReplicaSuffices
                                  ? abandoned_mask != 0
                                  : abandoned_mask != 0 && abandoned_mask == needed_mask;
    AddStep(state.holder == kOwner && is_abandoned, "plan suspension", kNoArgument, [this](State& next) {
      const Mirror& mirror = next.mirrors[kOwner];
      next.is_suspension_planned = true;
      // Its guests run, or its state file is the only evidence of a rollback.
      next.is_violation =
          mirror.is_serving && mirror.generation == next.generation &&
          (mirror.member_mask & (next.connected_mask | next.rolled_back_mask) & ~GetSkippableMask(next));
    });
    AddStep(state.is_suspension_planned && state.holder == kOwner, "suspend", kNoArgument, [](State& next) {
      next.holder = kRepairHost;
      next.is_suspended = true;
      next.is_suspension_planned = false;
    });
    AddStep(state.is_suspended, "resume", kNoArgument, [](State& next) {
      next.holder = kOwner;
      next.is_suspended = false;
      next.is_violation = next.has_successor_written;  // The owner's clients are still admitted.
    });
    // As in the simulator, an operator does not destroy the only evidence of a rollback.
    AddStep(state.holder != kSuccessor && state.rolled_back_mask == 0, "take over", kNoArgument,
            [this](State& next) {
              next.holder = kSuccessor;
              next.is_suspended &= bug_ == PlantedBug::kTakeoverKeepsSuspension;
              next.is_suspension_planned = false;
            });
  }

  void ExploreServer(const State& state, int index) {
    const uint8_t bit = 1 << index;
    if (state.dead_mask & bit) return;
    const auto restart = [bit](State& next) {
      next.connected_mask &= ~bit;
      next.used_mask &= ~bit;
    };
    AddStep(true, "disconnect owner from", index, [bit](State& next) { next.connected_mask &= ~bit; });
    // The owner's marks expose a rollback.
    AddStep(state.fences[index] <= state.mirrors[kOwner].generation && !(state.rolled_back_mask & bit),
            "connect owner to", index, [bit](State& next) { next.connected_mask |= bit; });
    AddStep(state.dead_mask == 0, "destroy server", index, [&](State& next) {
      restart(next);
      next.dead_mask |= bit;
    });
    const bool has_marks = state.holder == kOwner && state.generation == 1 && !state.is_suspension_planned &&
                           state.mirrors[kOwner].is_serving;
    AddStep(has_marks && state.rolled_back_mask == 0, "roll back server", index, [&](State& next) {
      restart(next);
      next.rolled_back_mask |= bit;
      next.complete_mask &= ~bit;
    });
  }

  void ExploreAttach(const State& state, int host) {
    const Mirror& mirror = state.mirrors[host];
    AddStep(
        state.holder == host && mirror.generation != state.generation && state.generation < kMaxGeneration,
        "grant to host", host, [host](State& next) {
          next.mirrors[host] = {.generation = ++next.generation,
                                .is_clean = std::exchange(next.is_clean, false),
                                .member_mask = next.stored_mask};
          next.is_suspension_planned = false;
          if (host == kOwner) next.connected_mask = 0;
        });
    if (mirror.generation == 0 || mirror.is_serving) return;
    for (int index = 0; index < kReplicaCount; ++index) {
      AddStep((GetOpenMask(state, host) & mirror.member_mask) >> index & 1, "fence", index, [&](State& next) {
        next.fences[index] = mirror.generation;
        next.mirrors[host].fenced_mask |= 1 << index;
      });
    }
    Record highest{0, mirror.member_mask};
    for (int index = 0; index < kReplicaCount; ++index) {
      if ((mirror.fenced_mask >> index & 1) && state.records[index].version > highest.version &&
          !mirror.is_clean)
        highest = state.records[index];
    }
    const uint8_t skipped_mask = bug_ == PlantedBug::kRepairSkipsDeadServer && host == kRepairHost
                                     ? state.dead_mask
                                     : GetSkippableMask(state);
    const uint8_t kept_mask = highest.member_mask & mirror.fenced_mask & GetOpenMask(state, host);
    AddStep(kept_mask != 0 && (!NeedsReport(kept_mask) || IsGranted(state, host)) &&
                (mirror.is_clean || (mirror.member_mask & ~mirror.fenced_mask & ~skipped_mask) == 0),
            "serve on host", host, [&](State& next) {
              StoreRecord(next, host, kept_mask);
              if (NeedsReport(kept_mask)) next.stored_mask = kept_mask;
              next.mirrors[host] = {
                  .generation = mirror.generation, .is_serving = true, .member_mask = kept_mask};
              next.is_violation = (kept_mask & ~next.complete_mask) != 0;
            });
  }

  void ExploreService(const State& state, int host) {
    const Mirror& mirror = state.mirrors[host];
    const uint8_t closed_mask = mirror.member_mask & ~GetOpenMask(state, host);
    const bool is_granted = IsGranted(state, host);
    has_resumed_after_rebuild_ |= host == kOwner && mirror.generation > 2 && mirror.member_mask == 0b110;
    AddStep(host != kRepairHost && closed_mask == 0, "write on host", host, [&](State& next) {
      next.is_violation = (mirror.member_mask & ~next.complete_mask) != 0;
      next.complete_mask &= mirror.member_mask;
      next.has_successor_written |= host == kSuccessor;
    });
    AddStep(is_granted, "report from host", host,
            [&](State& next) { next.stored_mask = mirror.member_mask; });
    AddStep(is_granted && host == kRepairHost, "end repair", kNoArgument, [&](State& next) {
      next.stored_mask = mirror.member_mask;
      next.is_clean = true;
      next.mirrors[host] = {};
    });
    if (state.change_count == kMaxChangeCount) return;
    for (int index = 0; index < kReplicaCount; ++index) {
      const uint8_t bit = 1 << index;
      const bool is_member = mirror.member_mask & bit;
      AddStep(is_member && mirror.member_mask != bit && (closed_mask & ~bit) == 0 &&
                  (is_granted || !NeedsReport(mirror.member_mask & ~bit)),
              "eject", index, [&](State& next) {
                ++next.change_count;
                StoreRecord(next, host, mirror.member_mask & ~bit);
                if (NeedsReport(mirror.member_mask & ~bit)) next.stored_mask = mirror.member_mask & ~bit;
              });
      AddStep(!is_member && is_granted && closed_mask == 0 && (GetOpenMask(state, host) & bit), "rebuild",
              index, [&](State& next) {
                ++next.change_count;
                StoreRecord(next, host, mirror.member_mask | bit);
                next.stored_mask = mirror.member_mask | bit;
                next.complete_mask |= bit;
                next.rolled_back_mask &= ~bit;
                next.is_suspension_planned = false;
              });
    }
  }

  const PlantedBug bug_;
  const bool is_quorum_mode_;
  bool has_resumed_after_rebuild_ = false;
};

TEST(OwnerSuspensionModelTest, LosesNoWriteAndFencesNoConnectedOwner) {
  OwnerSuspensionModel model(PlantedBug::kNone);
  EXPECT_EQ(model.FindViolation(), "");
  EXPECT_TRUE(model.has_resumed_after_rebuild());
  std::cout << model.GetStateCount() << " states\n";
}

TEST(OwnerSuspensionModelTest, QuorumModeMaySkipADestroyedServer) {
  OwnerSuspensionModel model(PlantedBug::kNone, /*is_quorum_mode=*/true);
  EXPECT_EQ(model.FindViolation(), "");
  std::cout << model.GetStateCount() << " states\n";
}

TEST(OwnerSuspensionModelTest, FindsPlantedBugs) {
  for (const PlantedBug bug : {PlantedBug::kRepairSkipsDeadServer, PlantedBug::kOneAbandonedReplicaSuffices,
                               PlantedBug::kRestartCountsAsAbandoned, PlantedBug::kTakeoverKeepsSuspension}) {
    const std::string steps = OwnerSuspensionModel(bug).FindViolation();
    EXPECT_NE(steps, "");
    std::cout << steps << "\n";
  }
}

}  // namespace
}  // namespace sidewinder
