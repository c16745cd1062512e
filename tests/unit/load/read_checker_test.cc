#include "bench/load/read_checker.h"

#include <gmock/gmock.h>

#include <random>
#include <set>
#include <sstream>

namespace sidewinder {
namespace {

constexpr ByteRange kSector{0, kSectorSize};

class ReadCheckerTest : public testing::Test {
 protected:
  WriteId Write(ByteRange range = kSector, bool is_zeroing = false) {
    const WriteId write_id = checker_.BeginWrite(range, is_zeroing);
    checker_.EndWrite(range, write_id);
    return write_id;
  }
  ReadCheckResult Read(const std::vector<SectorValue>& values, Duration end_time = {}) {
    return checker_.EndRead(checker_.BeginRead(), {0, values.size() * kSectorSize}, values,
                            MonotonicTime(end_time));
  }
  bool IsReadAccepted(SectorValue value) { return !Read({value}).wrong_sector_index; }

  ReadChecker checker_;
};

TEST_F(ReadCheckerTest, RejectsLostWriteAndUnknownValue) {
  const WriteId first = Write();
  const WriteId second = Write();
  EXPECT_FALSE(IsReadAccepted(first));
  EXPECT_FALSE(IsReadAccepted(kZeroValue));
  EXPECT_FALSE(IsReadAccepted(second + 1));
  EXPECT_FALSE(IsReadAccepted(kCorruptValue));
  EXPECT_TRUE(IsReadAccepted(second));
}

TEST_F(ReadCheckerTest, RejectsOldValueAfterUnacknowledgedWriteWasRead) {
  const WriteId old_write = Write();
  const WriteId new_write = checker_.BeginWrite(kSector, false);
  EXPECT_TRUE(IsReadAccepted(old_write));
  EXPECT_TRUE(IsReadAccepted(new_write));
  EXPECT_FALSE(IsReadAccepted(old_write));
}

TEST_F(ReadCheckerTest, RejectsLostZeroing) {
  const WriteId write_id = Write();
  Write(kSector, /*is_zeroing=*/true);
  EXPECT_FALSE(IsReadAccepted(write_id));
  EXPECT_TRUE(IsReadAccepted(kZeroValue));
}

TEST_F(ReadCheckerTest, ReportsOverlapOnlyWithBlockedWriteOfSameSector) {
  const WriteId write_id = Write();
  checker_.BeginWrite({kSectorSize, kSectorSize}, false);
  EXPECT_FALSE(Read({write_id, kZeroValue}, 50ms).overlaps_blocked_write);
  EXPECT_FALSE(Read({write_id}, 51ms).overlaps_blocked_write);
  EXPECT_TRUE(Read({write_id, kZeroValue}, 51ms).overlaps_blocked_write);
}

TEST_F(ReadCheckerTest, SlowReadOverlapsAnEndedWriteOnlyIfThatWasBlocked) {
  for (const Duration write_latency : {1ms, 51ms}) {
    const ReadChecker::Timestamp begin_time = checker_.BeginRead();
    const WriteId write_id = checker_.BeginWrite(kSector, false);
    checker_.EndWrite(kSector, write_id, MonotonicTime(write_latency));
    EXPECT_EQ(checker_.EndRead(begin_time, kSector, {&write_id, 1}, MonotonicTime(1s)).overlaps_blocked_write,
              write_latency == 51ms);
    EXPECT_FALSE(Read({write_id}, 1s).overlaps_blocked_write);
  }
}

TEST_F(ReadCheckerTest, SerializationKeepsExpectedContents) {
  const WriteId outer = Write({0, 3 * kSectorSize});
  const WriteId inner = Write({kSectorSize, kSectorSize});
  Write({kGiB, kBlockSize});
  std::stringstream stream;
  checker_.Serialize(stream);
  checker_ = {};
  checker_.Deserialize(stream);
  ASSERT_TRUE(stream);
  EXPECT_EQ(Read({outer, inner, outer}).wrong_sector_index, std::nullopt);
  EXPECT_EQ(Read({outer, outer, outer}).wrong_sector_index, 1);
  EXPECT_THAT(checker_.ListWrittenRanges(),
              testing::ElementsAre(ByteRange{0, 3 * kSectorSize}, ByteRange{kGiB, kBlockSize}));
}

struct Operation {
  bool is_read = false;
  ByteRange range;
  std::vector<SectorValue> values;  // Empty for a read without a reply.
  int begin_step = 0;
  int end_step = INT_MAX;
  uint64_t handle = 0;  // WriteId or Timestamp.
};

// Exhaustive search for a linearization of one sector's history.
class LinearizationSearch {
 public:
  LinearizationSearch(const std::vector<Operation>& history, uint64_t offset) : offset_(offset) {
    for (const Operation& operation : history) {
      if (!operation.values.empty() && operation.range.Overlaps({offset, 1})) history_.push_back(&operation);
    }
  }

  bool FindOrder(uint64_t applied_mask = 0, SectorValue current_value = kZeroValue) {
    if (!visited_states_.emplace(applied_mask, current_value).second) return false;
    int earliest_end_step = INT_MAX;
    for (size_t index = 0; index < history_.size(); ++index) {
      if (!(applied_mask >> index & 1))
        earliest_end_step = std::min(earliest_end_step, history_[index]->end_step);
    }
    if (earliest_end_step == INT_MAX) return true;
    for (size_t index = 0; index < history_.size(); ++index) {
      const Operation& operation = *history_[index];
      if ((applied_mask >> index & 1) || operation.begin_step > earliest_end_step) continue;
      const SectorValue value = operation.values[(offset_ - operation.range.offset) / kSectorSize];
      if (operation.is_read && value != current_value) continue;
      if (FindOrder(applied_mask | uint64_t{1} << index, value)) return true;
    }
    return false;
  }

 private:
  const uint64_t offset_;
  std::vector<const Operation*> history_;
  std::set<std::pair<uint64_t, SectorValue>> visited_states_;
};

// Extends a linearizable history at random. At each read, tries random replies on a copy of the checker.
class RandomHistory {
 public:
  RandomHistory(uint64_t seed, bool has_zeroing, uint64_t offset)
      : random_(seed), has_zeroing_(has_zeroing), offset_(offset) {}

  void Run() {
    for (int step = 0; step < 40; ++step) {
      if (random_() % 5 >= pending_indices_.size()) {
        BeginOperation(step);
        continue;
      }
      std::swap(pending_indices_[random_() % pending_indices_.size()], pending_indices_.back());
      Operation& operation = history_[pending_indices_.back()];
      pending_indices_.pop_back();
      operation.end_step = step;
      operation.is_read ? EndRead(operation) : checker_.EndWrite(operation.range, operation.handle);
    }
  }

  int rejection_count() const { return rejection_count_; }

 private:
  static constexpr uint64_t kSectorCount = 3;

  void BeginOperation(int step) {
    const uint64_t first_sector = random_() % kSectorCount;
    const uint64_t sector_count = 1 + random_() % (kSectorCount - first_sector);
    pending_indices_.push_back(history_.size());
    Operation& operation = history_.emplace_back(Operation{
        random_() % 2 == 0, {offset_ + first_sector * kSectorSize, sector_count * kSectorSize}, {}, step});
    if (operation.is_read) {
      operation.handle = checker_.BeginRead();
      return;
    }
    const bool is_zeroing = has_zeroing_ && random_() % 3 == 0;
    last_write_id_ = operation.handle = checker_.BeginWrite(operation.range, is_zeroing);
    operation.values.assign(sector_count, is_zeroing ? kZeroValue : operation.handle);
  }

  void EndRead(Operation& read) {
    read.values.assign(read.range.length / kSectorSize, random_() % (last_write_id_ + 1));
    while (const std::optional<size_t> expected_index = FindWrongSector(read)) {
      // With zeroing writes the checker is sound but not complete.
      if (!has_zeroing_) {
        ASSERT_EQ(ReadChecker(checker_).EndRead(read.handle, read.range, read.values).wrong_sector_index,
                  expected_index);
        ++rejection_count_;
      }
      read.values[*expected_index] = random_() % (last_write_id_ + 1);
    }
    ASSERT_EQ(checker_.EndRead(read.handle, read.range, read.values).wrong_sector_index, std::nullopt);
  }

  std::optional<size_t> FindWrongSector(const Operation& read) const {
    for (size_t index = 0; index < read.values.size(); ++index) {
      if (!LinearizationSearch(history_, read.range.offset + index * kSectorSize).FindOrder()) return index;
    }
    return std::nullopt;
  }

  std::mt19937_64 random_;
  const bool has_zeroing_;
  const uint64_t offset_;
  ReadChecker checker_;
  std::vector<Operation> history_;
  std::vector<size_t> pending_indices_;
  WriteId last_write_id_ = 0;
  int rejection_count_ = 0;
};

TEST(ReadCheckerPropertyTest, AgreesWithExhaustiveSearch) {
  int rejection_count = 0;
  for (uint64_t seed = 0; seed < 5000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    // A third of the histories lie within one block. The others cross the boundary of two.
    RandomHistory history(seed, /*has_zeroing=*/seed % 2 == 1, kMiB - seed % 3 * kSectorSize);
    history.Run();
    rejection_count += history.rejection_count();
  }
  EXPECT_GT(rejection_count, 10000);
}

}  // namespace
}  // namespace sidewinder
