// An exhaustive search of the attaches after a power loss of the host and both servers, if one disk has also
// lost acknowledged writes. No write marks are left.
//
// It mirrors Recovery::FindUnverifiableReplicas and RecentWriteMerger. A journal holds any subset of the
// writes, in the order of their sequences, and its checkpoint has room for their list. The numbers of owners,
// mounts and read errors are unbounded. The commit of an attach ends an execution.
#include <algorithm>
#include <array>
#include <bit>
#include <iostream>

#include "gtest/gtest.h"
#include "tests/model/state_search.h"

namespace sidewinder {
namespace {

constexpr int kWriteCount = 4;  // Write i has the sequence i + 1.
constexpr int kBlockCount = 2;
constexpr int kWriteSetCount = 1 << kWriteCount;
constexpr uint8_t kBothReplicas = 3;

enum class PlantedBug { kNone, kCopyHasSequence, kMountDropsList, kReadErrorSkipsCopy, kTargetListIgnored };

using BlockSequences = std::array<uint8_t, kBlockCount>;  // Of the latest write to each block, or 0.

struct Disk {
  BlockSequences content;
  BlockSequences listed_writes;
  uint8_t base_sequence, intact_sequence, last_sequence;
  bool is_verified;
};

struct State {
  std::array<Disk, 2> disks;
  BlockSequences acknowledged_writes;
  std::array<BlockSequences, 2> copies;  // By target. Unfinished.
  uint8_t kept_mask;                     // 0 until the owner has planned its merge.
};

// Bit i of `block_mask` is the block of write i.
BlockSequences FindLatestWrites(unsigned write_mask, unsigned block_mask) {
  BlockSequences sequences{};
  for (int index = 0; index < kWriteCount; ++index) {
    if ((write_mask >> index & 1) != 0) sequences[block_mask >> index & 1] = index + 1;
  }
  return sequences;
}

Disk MountDisk(unsigned write_mask, unsigned block_mask) {
  const BlockSequences sequences = FindLatestWrites(write_mask, block_mask);
  return {.content = sequences,
          .listed_writes = sequences,
          .intact_sequence = static_cast<uint8_t>(std::countr_one(write_mask)),
          .last_sequence = static_cast<uint8_t>(std::bit_width(write_mask))};
}

class WriteMergeModel final : public StateSearch<State> {
 public:
  // Disk 0 is intact, so any of its writes may have been acknowledged. Disk 1 may have lost any.
  explicit WriteMergeModel(PlantedBug bug) : bug_(bug) {
    for (unsigned choice = 0; choice < kWriteSetCount * kWriteSetCount * kWriteSetCount; ++choice) {
      const unsigned block_mask = choice % kWriteSetCount;
      const unsigned intact_mask = choice / kWriteSetCount % kWriteSetCount;
      const unsigned damaged_mask = choice / kWriteSetCount / kWriteSetCount;
      AddInitialState({.disks = {MountDisk(intact_mask, block_mask), MountDisk(damaged_mask, block_mask)},
                       .acknowledged_writes = FindLatestWrites(intact_mask, block_mask)},
                      choice);
    }
  }

 private:
  // The attach may commit, although a replica that it keeps lacks an acknowledged write.
  bool IsViolation(const State& state) const override {
    for (const int index : {0, 1}) {
      if ((state.kept_mask >> index & 1) == 0 || state.copies != decltype(state.copies){}) continue;
      if (!std::ranges::equal(state.disks[index].content, state.acknowledged_writes, std::greater_equal()))
        return true;
    }
    return false;
  }

  void ExploreSteps(const State& state) override {
    AddStep(true, "lose host", kNoArgument, ForgetPlan);
    for (const int index : {0, 1}) {
      AddStep(true, "mount disk", index, [&](State& next) {
        ForgetPlan(next);
        next.disks[index].is_verified = false;
        if (bug_ == PlantedBug::kMountDropsList) DropList(next.disks[index]);
      });
      for (int block = 0; block < kBlockCount; ++block) ExploreCopy(state, index, block);
    }
    if (state.kept_mask != 0) return;
    const uint8_t preferred_mask = FindPreferredReplicas(state);
    for (uint8_t mask = 1; mask <= kBothReplicas; ++mask) {
      // A read-only or frozen replica gives way to one whose missing writes are all listed.
      const bool is_substitute = mask != kBothReplicas && IsRecent(state, std::countr_zero(mask));
      AddStep((mask & ~preferred_mask) == 0 || is_substitute, "plan with kept_mask", mask, [&](State& next) {
        next.kept_mask = mask;
        for (const int index : {0, 1}) {
          if ((mask >> index & 1) != 0)
            next.copies[index] = PlanCopies(next.disks[index], next.disks[1 - index]);
        }
      });
    }
  }

  static void ForgetPlan(State& state) {
    state.kept_mask = 0;
    state.copies = {};
  }

  static void DropList(Disk& disk) {
    disk.listed_writes = {};
    disk.base_sequence = disk.last_sequence;
  }

  static uint8_t FindPreferredReplicas(const State& state) {
    const auto get_rank = [](const Disk& disk) {
      return disk.is_verified ? kWriteCount + 1 : disk.intact_sequence;
    };
    const int difference = get_rank(state.disks[0]) - get_rank(state.disks[1]);
    return (difference >= 0 ? 1 : 0) | (difference <= 0 ? 2 : 0);
  }

  static bool IsRecent(const State& state, int index) {
    return state.disks[index].intact_sequence >=
           std::max(state.disks[0].base_sequence, state.disks[1].base_sequence);
  }

  BlockSequences PlanCopies(const Disk& target, const Disk& source) const {
    BlockSequences copies{};
    for (int block = 0; block < kBlockCount && !target.is_verified; ++block) {
      const uint8_t own_sequence = bug_ == PlantedBug::kTargetListIgnored ? 0 : target.listed_writes[block];
      if (source.listed_writes[block] > std::max(own_sequence, target.base_sequence))
        copies[block] = source.listed_writes[block];
    }
    return copies;
  }

  void ExploreCopy(const State& state, int index, int block) {
    const uint8_t sequence = state.copies[index][block];
    if (sequence == 0) return;
    AddStep(bug_ == PlantedBug::kReadErrorSkipsCopy, "skip block", block,
            [&](State& next) { next.copies[index][block] = 0; });
    AddStep(true, index == 0 ? "copy to disk 0 block" : "copy to disk 1 block", block, [&](State& next) {
      Disk& target = next.disks[index];
      next.copies[index][block] = 0;
      target.content[block] = next.disks[1 - index].content[block];
      if (bug_ != PlantedBug::kCopyHasSequence) return;
      target.is_verified |= sequence > target.last_sequence;
      target.intact_sequence = target.last_sequence = std::max(target.last_sequence, sequence);
      DropList(target);
    });
  }

  const PlantedBug bug_;
};

TEST(WriteMergeModelTest, KeptReplicasHaveEveryAcknowledgedWrite) {
  WriteMergeModel model(PlantedBug::kNone);
  EXPECT_EQ(model.FindViolation(), "");
  std::cout << model.GetStateCount() << " states\n";
}

TEST(WriteMergeModelTest, FindsPlantedBugs) {
  for (const PlantedBug bug : {PlantedBug::kCopyHasSequence, PlantedBug::kMountDropsList,
                               PlantedBug::kReadErrorSkipsCopy, PlantedBug::kTargetListIgnored})
    EXPECT_NE(WriteMergeModel(bug).FindViolation(), "");
}

}  // namespace
}  // namespace sidewinder
