// An exhaustive search of writes that start before an attach has committed its record, with a rollback of one
// of two disks. After a loss of the host, only the write sequences and the marks in the records expose that
// rollback.
//
// It mirrors Recovery. Each write is to another block, and a disk applies them in order, so that a snapshot
// has no hole in its journal. A mark covers only writes, so it exposes no more than a real one. The numbers
// of owners, records and server restarts are unbounded. A committed ejection ends an execution.
#include <algorithm>
#include <array>
#include <bit>
#include <iostream>
#include <utility>

#include "gtest/gtest.h"
#include "tests/model/state_search.h"

namespace sidewinder {
namespace {

using Mask = uint8_t;
using WriteMask = uint8_t;

constexpr Mask kBothReplicas = 3;
constexpr int kMaxWriteCount = 2;
constexpr int kSequenceGap = kMaxWriteCount + 1;
// The replica whose disk is rolled back. Only its marks are modelled.
constexpr int kVictimIndex = 1;
constexpr Mask kVictimMask = 1 << kVictimIndex;

enum class PlantedBug { kNone, kWriteToUnverifiableReplica, kOpenKeepsSequence, kLateReplicaKeptWithoutMark };
enum class Phase : uint8_t { kOpening, kDecided, kServing };
enum class SnapshotStage : uint8_t { kNone, kTaken, kRestored };

struct Record {
  uint8_t version;
  Mask in_sync_mask;
  WriteMask mark;
};

struct Disk {
  WriteMask write_mask;
  uint8_t sequence;
  Record record;
};

struct Write {
  uint8_t sequence;  // Zero unless it is outstanding.
  Mask unanswered_mask;
};

struct Host {
  Phase phase;
  bool has_witness;  // The state file has a committed record.
  WriteMask mark;
  Mask open_mask, member_mask, unverifiable_mask;
  Mask ahead_mask;  // Opened with a sequence above initial_sequence, and not yet kept.
  uint8_t initial_sequence, last_sequence;
  Record proposal;
  std::array<Write, kMaxWriteCount> writes;
};

struct State {
  std::array<Disk, 2> disks;
  Disk snapshot;
  SnapshotStage snapshot_stage;
  Host host;
  uint8_t write_count;
  WriteMask acknowledged_mask;
};

bool HasBit(Mask mask, int index) { return (mask >> index & 1) != 0; }

template <typename Predicate>
Mask SelectReplicas(const State& state, Predicate predicate) {
  return (predicate(state.disks[0]) ? 1 : 0) | (predicate(state.disks[1]) ? 2 : 0);
}

// Returns the replicas that `mark` does not expose as rolled back.
Mask GetCoveredMask(const State& state, WriteMask mark) {
  return (mark & ~state.disks[kVictimIndex].write_mask) == 0 ? kBothReplicas : kBothReplicas & ~kVictimMask;
}

std::array<Record*, 4> ListRecords(State& state) {
  return {&state.disks[0].record, &state.disks[1].record, &state.snapshot.record, &state.host.proposal};
}

class WriteSequenceModel final : public StateSearch<State> {
 public:
  explicit WriteSequenceModel(PlantedBug bug) : bug_(bug) {
    const Disk disk{.record = {1, kBothReplicas}};
    AddInitialState({.disks = {disk, disk}, .host = {.has_witness = true}}, kNoArgument);
  }

 private:
  // An attach keeps a replica that lacks an acknowledged write.
  bool IsViolation(const State& state) const override {
    return (state.host.proposal.in_sync_mask & ~GetCoveredMask(state, state.acknowledged_mask)) != 0;
  }

  // Only the order of the versions matters, and only the victim's data.
  State GetCanonicalState(const State& original) const override {
    State state = original;
    uint64_t version_mask = 1;
    for (const Record* record : ListRecords(state)) version_mask |= uint64_t{1} << record->version;
    for (Record* record : ListRecords(state))
      record->version = std::popcount(version_mask & ((uint64_t{1} << record->version) - 1));
    for (int index = 0; index < kMaxWriteCount; ++index) {
      if (state.host.writes[index].sequence == 0) state.disks[1 - kVictimIndex].write_mask &= ~(1 << index);
    }
    return state;
  }

  void ExploreSteps(const State& state) override {
    ExploreFaults(state);
    if (state.host.phase == Phase::kOpening) {
      for (Mask mask = 1; mask <= kBothReplicas; ++mask) ExploreDecision(state, mask);
      return;
    }
    if (state.host.phase == Phase::kDecided) {
      for (const int index : {0, 1}) ExploreLateOpen(state, index);
      ExploreRecords(state);
    }
    ExploreWrites(state);
  }

  void ExploreFaults(const State& state) {
    AddStep(state.host.has_witness, "restart", kNoArgument,
            [](State& next) { next.host = {.has_witness = true, .mark = next.host.mark}; });
    AddStep(true, "take over", kNoArgument, [](State& next) { next.host = {}; });
    AddStep(state.snapshot_stage == SnapshotStage::kNone, "take snapshot", kVictimIndex, [](State& next) {
      next.snapshot = next.disks[kVictimIndex];
      next.snapshot_stage = SnapshotStage::kTaken;
    });
    const bool loses_write = (state.acknowledged_mask & ~state.snapshot.write_mask) != 0;
    AddStep(
        state.snapshot_stage == SnapshotStage::kTaken && state.host.phase == Phase::kOpening && loses_write,
        "roll back", kVictimIndex, [](State& next) {
          next.disks[kVictimIndex] = std::exchange(next.snapshot, {});
          next.snapshot_stage = SnapshotStage::kRestored;
        });
  }

  void ExploreDecision(const State& state, Mask open_mask) {
    const bool has_witness = state.host.has_witness;
    Record highest_record{};
    uint8_t highest_sequence = 0;
    for (const int index : {0, 1}) {
      if (!HasBit(open_mask, index)) continue;
      const Disk& disk = state.disks[index];
      if (disk.record.version > highest_record.version) highest_record = disk.record;
      highest_sequence = std::max(highest_sequence, disk.sequence);
    }
    const WriteMask mark = has_witness ? state.host.mark : highest_record.mark;
    if ((open_mask & ~GetCoveredMask(state, mark)) != 0 || (!has_witness && open_mask != kBothReplicas))
      return;

    const Mask member_mask = has_witness ? kBothReplicas : highest_record.in_sync_mask;
    const Mask behind_mask =
        SelectReplicas(state, [&](const Disk& disk) { return disk.sequence < highest_sequence; });
    const auto decide = [&](State& next, Mask suspect_mask) {
      const Mask unverifiable_mask = (member_mask & ~suspect_mask) == 0 ? 0 : member_mask & suspect_mask;
      const Mask kept_mask = member_mask & open_mask & ~unverifiable_mask;
      const uint8_t sequence = highest_sequence + kSequenceGap;
      next.host = {.phase = Phase::kDecided,
                   .has_witness = has_witness,
                   .mark = HasBit(kept_mask, kVictimIndex) ? next.disks[kVictimIndex].write_mask : mark,
                   .open_mask = open_mask,
                   .member_mask = member_mask,
                   .unverifiable_mask = unverifiable_mask,
                   .initial_sequence = sequence,
                   .last_sequence = sequence};
      ProposeRecord(next, kept_mask);
    };
    // A restart may fall back on any member.
    if (has_witness)
      return AddStep(true, "decide with open_mask", open_mask, [&](State& next) { decide(next, 0); });
    // Recovery::FindUnverifiableReplicas. Any server may have restarted, and a rollback implies a restart.
    for (Mask remounted_mask = 0; remounted_mask <= kBothReplicas; ++remounted_mask) {
      if (state.snapshot_stage == SnapshotStage::kRestored && !HasBit(remounted_mask, kVictimIndex)) continue;
      AddStep(true, "decide with remounted_mask", remounted_mask,
              [&](State& next) { decide(next, remounted_mask & behind_mask); });
      AddStep(remounted_mask != kBothReplicas, "decide with trusted intent and remounted_mask",
              remounted_mask, [&](State& next) { decide(next, remounted_mask); });
    }
  }

  void ExploreLateOpen(const State& state, int index) {
    AddStep(HasBit(GetCoveredMask(state, state.host.mark) & ~state.host.open_mask, index), "open replica",
            index, [&](State& next) {
              Host& host = next.host;
              const uint8_t sequence = next.disks[index].sequence;
              host.open_mask |= 1 << index;
              if (sequence > host.initial_sequence) host.ahead_mask |= 1 << index;
              if (bug_ != PlantedBug::kOpenKeepsSequence)
                host.last_sequence = std::max(host.last_sequence, sequence);
            });
  }

  static void ProposeRecord(State& state, Mask kept_mask) {
    uint8_t version = 0;
    for (const Record* record : ListRecords(state)) version = std::max(version, record->version);
    state.host.proposal = {++version, kept_mask, state.host.mark};
    state.host.ahead_mask &= ~kept_mask;
  }

  void ExploreRecords(const State& state) {
    const Host& current = state.host;
    Mask awaited_mask = 0;
    for (const Write& write : current.writes) awaited_mask |= write.unanswered_mask;
    const Mask unmarked_mask =  // Recovery::NeedsLaterMark.
        bug_ == PlantedBug::kLateReplicaKeptWithoutMark ? 0 : current.ahead_mask & awaited_mask;
    const Mask candidate_mask =
        current.member_mask & current.open_mask & ~current.unverifiable_mask & ~unmarked_mask;
    for (Mask mask = 1; mask <= kBothReplicas; ++mask) {
      AddStep((mask & ~candidate_mask) == 0 && mask != current.proposal.in_sync_mask, "propose mask", mask,
              [&](State& next) { ProposeRecord(next, mask); });
    }
    const Mask stored_mask = SelectReplicas(
        state, [&](const Disk& disk) { return disk.record.version == current.proposal.version; });
    for (const int index : {0, 1}) {
      AddStep(HasBit(current.proposal.in_sync_mask & ~stored_mask, index), "store record on replica", index,
              [&](State& next) { next.disks[index].record = current.proposal; });
    }
    AddStep(stored_mask == kBothReplicas, "commit", kNoArgument, [](State& next) {
      Host& host = next.host;
      host.phase = Phase::kServing;
      host.has_witness = true;
      host.proposal = {};
      host.initial_sequence = 0;
    });
  }

  void ExploreWrites(const State& state) {
    const Host& current = state.host;
    // Recovery::CanStartRequests.
    const bool can_start = current.unverifiable_mask == 0 || bug_ == PlantedBug::kWriteToUnverifiableReplica;
    AddStep(can_start && state.write_count < kMaxWriteCount, "start write", state.write_count,
            [](State& next) {
              next.host.writes[next.write_count++] = {++next.host.last_sequence, next.host.member_mask};
            });
    for (const int index : {0, 1}) {
      if (HasBit(current.open_mask, index)) ExploreDiskWrites(state, index);
    }
    for (int write_index = 0; write_index < state.write_count; ++write_index) {
      const Write& write = current.writes[write_index];
      AddStep(current.phase == Phase::kServing && write.sequence != 0 && write.unanswered_mask == 0,
              "acknowledge write", write_index, [&](State& next) {
                next.host.writes[write_index] = {};
                next.acknowledged_mask |= 1 << write_index;
              });
    }
  }

  void ExploreDiskWrites(const State& state, int index) {
    for (int write_index = 0; write_index < state.write_count; ++write_index) {
      if (!HasBit(state.host.writes[write_index].unanswered_mask, index)) continue;
      if (!HasBit(state.disks[index].write_mask, write_index)) {
        return AddStep(true, "apply next write on replica", index, [&](State& next) {
          Disk& disk = next.disks[index];
          disk.write_mask |= 1 << write_index;
          disk.sequence = std::max(disk.sequence, next.host.writes[write_index].sequence);
        });
      }
      AddStep(true, index == 0 ? "replica 0 answers write" : "replica 1 answers write", write_index,
              [&](State& next) {
                next.host.writes[write_index].unanswered_mask &= ~(1 << index);
                if (index == kVictimIndex) next.host.mark |= 1 << write_index;
              });
    }
  }

  const PlantedBug bug_;
};

TEST(WriteSequenceModelTest, RollbackIsExposed) {
  WriteSequenceModel model(PlantedBug::kNone);
  EXPECT_EQ(model.FindViolation(), "");
  std::cout << model.GetStateCount() << " states\n";
}

TEST(WriteSequenceModelTest, FindsPastDefects) {
  EXPECT_NE(WriteSequenceModel(PlantedBug::kWriteToUnverifiableReplica).FindViolation(), "");
  EXPECT_NE(WriteSequenceModel(PlantedBug::kOpenKeepsSequence).FindViolation(), "");
  EXPECT_NE(WriteSequenceModel(PlantedBug::kLateReplicaKeptWithoutMark).FindViolation(), "");
}

}  // namespace
}  // namespace sidewinder
