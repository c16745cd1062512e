// An exhaustive search of guest reads and writes of one block that start before an attach has committed its
// record.
//
// It mirrors Recovery::LoadIntentBitmaps, ReadPath, WritePath and MirrorImpl::StartRead, and runs the shipped
// EarlyReadValidator. Records are not modelled (see membership_model_test.cc). Instead an attach may commit
// any subset of the replicas that it has ever kept, which covers any number of records, and the next owner's
// members are any subset of the committed set. The numbers of reads and of crashes are unbounded. No write
// fails.
#include <algorithm>
#include <array>
#include <bit>
#include <iostream>
#include <map>
#include <span>
#include <utility>

#include "gtest/gtest.h"
#include "mirror/io/early_read_validator.h"
#include "tests/model/register_history.h"
#include "tests/model/state_search.h"

namespace sidewinder {
namespace {

using Mask = uint8_t;
using Version = RegisterHistory::Version;
using VersionMask = RegisterHistory::VersionMask;

constexpr int kMaxModelReplicaCount = 3;
constexpr int kMaxReadCount = 3;
constexpr int kMaxPendingWriteCount = kMaxReadCount + 2;
constexpr Version kNoVersion = RegisterHistory::kMaxVersionCount;

struct Bounds {
  int replica_count;
  int concurrent_read_count;
  int write_count;  // Besides the unacknowledged write of the previous owner.
};

enum class PlantedBug {
  kNone,
  kReadNotRepeated,
  kDroppedReplicaIgnored,
  kEjectedReplicaIgnored,
  kReadReturnsBeforeCommit,
  kWriteReturnsBeforeCommit,
  kReadBeforeIntentIsLoaded,
  kThirdReplicaNotReconciled,
  kNoCaptureDuringWriteBack,
  kNoCaptureDuringReadRepair
};

// kCommitted lasts until etcd has the record, if etcd is the ejection witness.
enum class Phase : uint8_t { kAttaching, kCommitted, kServing };
enum class ReadStage : uint8_t { kIdle, kUnsent, kSent, kAnswered, kHeld, kDeferred };
enum class ReadMode : uint8_t { kPlain, kCapture, kWriteBack };

struct Write {
  Version version;
  Mask unapplied_mask;
  bool is_from_guest;
  bool blocks_clear;  // Its sequence is at most MirrorContext::min_clear_sequence.
};

struct Attempt {
  Mask source;
  ReadMode mode;
  Version version = kNoVersion;
  Version captured_version = kNoVersion;
  uint8_t awaited_write_count;                       // Counted from the oldest pending write.
  auto operator<=>(const Attempt&) const = default;  // NOLINT(modernize-use-nullptr): false positive
};

struct Read {
  ReadStage stage;
  VersionMask predecessor_mask;
  Mask known_mask;  // At its start. Zero unless it is an early read.
  Attempt attempt;
  auto operator<=>(const Read&) const = default;  // NOLINT(modernize-use-nullptr): false positive
};

// What the mirror has told its EarlyReadValidator.
struct ValidatorInput {
  uint8_t read_count;
  Mask ever_known_mask, committed_mask;
  auto operator<=>(const ValidatorInput&) const = default;  // NOLINT(modernize-use-nullptr): false positive
};

struct Host {
  Phase phase;
  Mask required_mask, open_mask;
  Mask known_mask;        // The readable replicas.
  Mask open_intent_mask;  // Those that are not yet known, and had the intent bit at their open.
  bool has_loaded_intent;
  bool is_unreconciled;
  VersionMask deferred_write_mask;
  ValidatorInput validator_input;
  uint8_t write_count;
  std::array<Write, kMaxPendingWriteCount> writes;  // Oldest first.
  std::array<Read, kMaxReadCount> reads;

  std::span<Write> GetWrites() { return {writes.data(), write_count}; }
  std::span<const Write> GetWrites() const { return {writes.data(), write_count}; }
};

struct State {
  std::array<Version, kMaxModelReplicaCount> versions;
  Mask intent_mask;
  Mask committed_mask;
  Host host;
  RegisterHistory history;
};

bool IsSubset(Mask subset, Mask superset) { return (subset & ~superset) == 0; }

class EarlyRequestModel final : public StateSearch<State> {
 public:
  EarlyRequestModel(Bounds bounds, PlantedBug bug) : bounds_(bounds), bug_(bug) {
    // The previous owner's write has reached the first `updated_count` replicas.
    for (int updated_count = 0; updated_count <= bounds.replica_count; ++updated_count) {
      State state{.intent_mask = static_cast<Mask>((1 << updated_count) - 1), .committed_mask = GetAllMask()};
      std::fill_n(state.versions.begin(), updated_count, state.history.StartWrite());
      StartOwner(state, GetAllMask());
      AddInitialState(state, state.intent_mask);
    }
  }

 private:
  Mask GetAllMask() const { return (1 << bounds_.replica_count) - 1; }

  bool IsViolation(const State& state) const override { return !state.history.IsLinearizable(); }

  void ExploreSteps(const State& state) override {
    ExploreMembership(state);
    ExploreGuest(state);
    for (int index = 0; index < bounds_.replica_count; ++index) ExploreReplica(state, index);
    for (int index = 0; index < bounds_.concurrent_read_count; ++index) ExploreRead(state, index);
    AddHostStep(state.host.write_count > 0 && state.host.writes[0].unapplied_mask == 0, "complete write",
                kNoArgument, [](State&, Host& host) { CompleteOldestWrite(host); });
    ExploreReconciliation(state);
  }

  // As AddStep, followed by what the mirror does at once.
  template <typename Step>
  void AddHostStep(bool is_enabled, const char* name, int argument, Step apply_step) {
    AddStep(is_enabled, name, argument, [&](State& next) {
      apply_step(next, next.host);
      ReleaseResults(next);
    });
  }

  // Erases what no later step depends on, and sorts the replicas and the reads.
  State GetCanonicalState(const State& original) const override {
    if (IsViolation(original)) return original;
    State state = original;
    Host& host = state.host;
    const auto is_early = [](const Read& read) { return read.known_mask != 0; };
    if (host.phase != Phase::kAttaching) host.open_intent_mask = host.has_loaded_intent = false;
    if (host.phase == Phase::kServing && std::ranges::none_of(host.reads, is_early))
      host.validator_input = {};
    state.intent_mask &= state.committed_mask;
    for (int index = 0; index < bounds_.replica_count; ++index) {
      if (!IsSubset(1 << index, state.committed_mask)) state.versions[index] = kNoVersion;
    }
    PruneHistory(state);
    SortReplicas(state);
    std::ranges::sort(host.reads);
    return state;
  }

  void PruneHistory(State& state) const {
    Host& host = state.host;
    VersionMask readable_mask = host.deferred_write_mask;
    for (int index = 0; index < bounds_.replica_count; ++index) readable_mask |= 1 << state.versions[index];
    for (const Write& write : host.GetWrites()) readable_mask |= 1 << write.version;
    for (const Read& read : host.reads)
      readable_mask |= 1 << read.attempt.version | 1 << read.attempt.captured_version;
    const VersionMask kept_mask = state.history.PruneVersions(readable_mask);
    for (Read& read : host.reads) read.predecessor_mask &= kept_mask;
  }

  template <typename Function>
  static void VisitReplicaMasks(State& state, Function visit) {
    Host& host = state.host;
    for (Mask* mask : {&state.intent_mask, &state.committed_mask, &host.required_mask, &host.open_mask,
                       &host.known_mask, &host.open_intent_mask, &host.validator_input.ever_known_mask,
                       &host.validator_input.committed_mask})
      visit(*mask);
    for (Write& write : host.GetWrites()) visit(write.unapplied_mask);
    for (Read& read : host.reads) {
      visit(read.known_mask);
      visit(read.attempt.source);
    }
  }

  void SortReplicas(State& state) const {
    std::array<uint32_t, kMaxModelReplicaCount> keys{};
    std::ranges::copy(state.versions, keys.begin());
    VisitReplicaMasks(state, [&](Mask mask) {
      for (int index = 0; index < kMaxModelReplicaCount; ++index)
        keys[index] = keys[index] << 1 | (mask >> index & 1);
    });
    for (int end_index = bounds_.replica_count - 1; end_index > 0; --end_index) {
      for (int index = 0; index < end_index; ++index) {
        if (keys[index] <= keys[index + 1]) continue;
        std::swap(keys[index], keys[index + 1]);
        std::swap(state.versions[index], state.versions[index + 1]);
        VisitReplicaMasks(
            state, [&](Mask& mask) { mask ^= ((mask >> index ^ mask >> (index + 1)) & 1) * (3 << index); });
      }
    }
  }

  static void StartOwner(State& state, Mask member_mask) {
    state.history.FailOutstandingWrites();
    state.host = {.required_mask = member_mask};
  }

  void ExploreMembership(const State& state) {
    const Host& current = state.host;
    for (Mask mask = 1; mask <= GetAllMask(); ++mask) {
      AddHostStep(IsSubset(mask, state.committed_mask), "crash, next owner has member_mask", mask,
                  [&](State& next, Host&) { StartOwner(next, mask); });
      if (!IsSubset(mask, current.known_mask)) continue;
      AddHostStep(current.phase == Phase::kAttaching, "commit mask", mask, [&](State&, Host& host) {
        host.phase = Phase::kCommitted;
        host.known_mask = mask;
      });
      AddHostStep(current.phase == Phase::kServing && mask != current.known_mask, "eject all but mask", mask,
                  [&](State& next, Host& host) {
                    host.known_mask = mask;
                    ExcludeReplicas(next);
                  });
    }
    AddHostStep(current.phase == Phase::kCommitted, "serve", kNoArgument, [](State& next, Host& host) {
      host.phase = Phase::kServing;
      host.validator_input.committed_mask = host.known_mask;
      ExcludeReplicas(next);
    });
  }

  static void ExcludeReplicas(State& state) {
    Host& host = state.host;
    const Mask mask = host.known_mask;
    state.committed_mask = host.required_mask = host.open_mask = mask;
    if (std::popcount(mask) < 2) host.is_unreconciled = false;
    for (Write& write : host.GetWrites()) write.unapplied_mask &= mask;
    for (Read& read : host.reads) {
      if (!IsSubset(read.attempt.source, mask)) RestartAttempt(read);
    }
  }

  void ExploreGuest(const State& state) {
    if (state.host.known_mask == 0) return;  // Recovery::CanStartRequests.
    AddHostStep(state.history.GetVersionCount() < 2 + bounds_.write_count, "start write", kNoArgument,
                [&](State& next, Host& host) { SubmitWrite(host, next.history.StartWrite(), true); });
    const auto read_index =
        std::ranges::find(state.host.reads, ReadStage::kIdle, &Read::stage) - state.host.reads.begin();
    AddHostStep(read_index < bounds_.concurrent_read_count, "start read", kNoArgument,
                [&](State& next, Host& host) {
                  const bool is_early = host.phase != Phase::kServing;
                  host.reads[read_index] = {ReadStage::kUnsent, next.history.StartRead(),
                                            is_early ? host.known_mask : Mask{0}};
                  host.validator_input.read_count += is_early;
                });
  }

  void ExploreReplica(const State& state, int index) {
    const Host& current = state.host;
    const Mask replica = 1 << index;
    if (!IsSubset(replica, current.required_mask)) return;
    if (!IsSubset(replica, current.open_mask)) {
      return AddHostStep(true, "open replica", index, [&](State& next, Host& host) {
        host.open_mask |= replica;
        host.open_intent_mask |= next.intent_mask & replica;
        for (Write& write : host.GetWrites()) write.blocks_clear = true;
      });
    }
    AddHostStep(current.phase == Phase::kAttaching && !IsSubset(replica, current.known_mask), "keep replica",
                index, [&](State&, Host& host) { LoadIntent(host, replica); });

    // A replica applies overlapping writes in order.
    const auto writes = current.GetWrites();
    const auto write = std::ranges::find_if(
        writes, [&](const Write& entry) { return IsSubset(replica, entry.unapplied_mask); });
    AddHostStep(write != writes.end(), "apply write on replica", index, [&](State& next, Host& host) {
      host.writes[write - writes.begin()].unapplied_mask &= ~replica;
      next.versions[index] = write->version;
      next.intent_mask |= replica;
    });
  }

  void LoadIntent(Host& host, Mask replica) const {
    host.has_loaded_intent |= IsSubset(replica, host.open_intent_mask);
    host.open_intent_mask &= ~replica;
    host.known_mask |= replica;
    host.validator_input.ever_known_mask |= replica;
    const int known_count = std::popcount(host.known_mask);
    if (bug_ == PlantedBug::kThirdReplicaNotReconciled ? known_count == 2 : known_count > 1)
      host.is_unreconciled |= host.has_loaded_intent;
  }

  // The reconciler's repair of a difference is a read, and so is covered by the guest's reads.
  void ExploreReconciliation(const State& state) {
    const Host& current = state.host;
    if (current.phase != Phase::kServing || current.write_count != 0) return;
    VersionMask stored_version_mask = 0;
    for (int index = 0; index < bounds_.replica_count; ++index) {
      if (IsSubset(1 << index, current.required_mask)) stored_version_mask |= 1 << state.versions[index];
    }
    AddHostStep(!current.is_unreconciled, "clear intent", kNoArgument,
                [](State& next, Host&) { next.intent_mask = 0; });
    AddHostStep(current.is_unreconciled && std::has_single_bit(stored_version_mask), "compare", kNoArgument,
                [](State&, Host& host) { host.is_unreconciled = false; });
  }

  void SubmitWrite(Host& host, Version version, bool is_from_guest) const {
    host.writes.at(host.write_count++) = {version, host.required_mask, is_from_guest};
    const bool is_write_back = !is_from_guest && bug_ != PlantedBug::kNoCaptureDuringReadRepair;
    if (std::exchange(host.is_unreconciled, false) || is_write_back) {
      for (Write& write : host.GetWrites()) write.blocks_clear = true;
    }
    for (Read& read : host.reads) {
      if (read.attempt.mode != ReadMode::kPlain) read.attempt.captured_version = version;
    }
  }

  static void CompleteOldestWrite(Host& host) {
    if (host.writes[0].is_from_guest) host.deferred_write_mask |= 1 << host.writes[0].version;
    std::shift_left(host.writes.begin(), host.writes.end(), 1);
    host.writes[--host.write_count] = {};
    for (Read& read : host.reads) {
      if (read.stage == ReadStage::kHeld && --read.attempt.awaited_write_count == 0)
        read.stage = ReadStage::kDeferred;
    }
  }

  // Only the attempt that answers first counts, so one that is sent at any time covers hedges and retries.
  void ExploreRead(const State& state, int read_index) {
    const Read& current = state.host.reads[read_index];
    if (current.stage == ReadStage::kUnsent) ExploreAttempts(state.host, read_index);
    AddHostStep(current.stage == ReadStage::kSent, "read disk of mask", current.attempt.source,
                [&](State& next, Host& host) {
                  host.reads[read_index].stage = ReadStage::kAnswered;
                  host.reads[read_index].attempt.version =
                      next.versions[std::countr_zero(current.attempt.source)];
                });
    AddHostStep(current.stage == ReadStage::kAnswered, "receive version", current.attempt.version,
                [&](State&, Host& host) { HandleReadReply(host, host.reads[read_index]); });
  }

  void ExploreAttempts(const Host& current, int read_index) {
    static constexpr std::array kStepNames = {"send read to replica", "send capturing read to replica",
                                              "send reconciling read to replica"};
    const bool needs_capture =
        current.writes[0].blocks_clear && bug_ != PlantedBug::kNoCaptureDuringWriteBack;
    const ReadMode min_mode = current.is_unreconciled ? ReadMode::kWriteBack
                              : needs_capture         ? ReadMode::kCapture
                                                      : ReadMode::kPlain;
    const Mask readable_mask =
        bug_ == PlantedBug::kReadBeforeIntentIsLoaded ? current.open_mask : current.known_mask;
    // Other blocks of the read's range or of the volume can cause any higher mode.
    for (const ReadMode mode : {ReadMode::kPlain, ReadMode::kCapture, ReadMode::kWriteBack}) {
      for (int index = 0; index < bounds_.replica_count; ++index) {
        const Mask source = 1 << index;
        AddHostStep(mode >= min_mode && IsSubset(source, readable_mask), kStepNames[static_cast<int>(mode)],
                    index,
                    [&](State&, Host& host) { SendAttempt(host, host.reads[read_index], source, mode); });
      }
    }
  }

  static void SendAttempt(const Host& host, Read& read, Mask source, ReadMode mode) {
    read.stage = ReadStage::kSent;
    read.attempt = {.source = source, .mode = mode};
    for (const Write& write : host.GetWrites()) {
      if (mode != ReadMode::kPlain && IsSubset(source, write.unapplied_mask))
        read.attempt.captured_version = write.version;
    }
  }

  static void RestartAttempt(Read& read) {
    read.stage = ReadStage::kUnsent;
    read.attempt = {};
  }

  void HandleReadReply(Host& host, Read& read) const {
    const Attempt attempt = read.attempt;
    const bool is_source_leaving =
        host.phase != Phase::kAttaching && !IsSubset(attempt.source, host.known_mask);
    if (is_source_leaving || (attempt.mode != ReadMode::kWriteBack && host.is_unreconciled))
      return RestartAttempt(read);
    const Version version =
        attempt.captured_version != kNoVersion ? attempt.captured_version : attempt.version;
    read.attempt = {.version = version};
    if (attempt.mode == ReadMode::kWriteBack) SubmitWrite(host, version, false);
    for (int index = 0; index < host.write_count; ++index) {
      if (host.writes[index].version == version) read.attempt.awaited_write_count = index + 1;
    }
    read.stage = read.attempt.awaited_write_count > 0 ? ReadStage::kHeld : ReadStage::kDeferred;
  }

  void ReleaseResults(State& state) {
    Host& host = state.host;
    const bool is_serving = host.phase == Phase::kServing;
    if (is_serving || bug_ == PlantedBug::kWriteReturnsBeforeCommit) {
      for (; host.deferred_write_mask != 0; host.deferred_write_mask &= host.deferred_write_mask - 1)
        state.history.AcknowledgeWrite(std::countr_zero(host.deferred_write_mask));
    }
    if (!is_serving && bug_ != PlantedBug::kReadReturnsBeforeCommit) return;
    for (Read& read : host.reads) {
      if (read.stage != ReadStage::kDeferred) continue;
      if (is_serving && read.known_mask != 0 && !IsResultValid(host, read)) {
        read = {ReadStage::kUnsent, read.predecessor_mask};
      } else {
        state.history.FinishRead(read.predecessor_mask, read.attempt.version);
        read = {};
      }
    }
  }

  bool IsResultValid(const Host& host, const Read& read) {
    if (bug_ == PlantedBug::kReadNotRepeated) return true;
    ValidatorInput input = host.validator_input;
    if (bug_ == PlantedBug::kDroppedReplicaIgnored) input.ever_known_mask = 0;
    if (bug_ == PlantedBug::kEjectedReplicaIgnored) input.committed_mask = host.known_mask;
    static constexpr ByteRange kBlock{0, kBlockSize};
    const auto [entry, is_new] = validators_.try_emplace(input);
    EarlyReadValidator& validator = entry->second;
    if (is_new) {
      for (int index = 0; index < input.read_count; ++index) validator.RecordRead(kBlock);
      validator.RecordKnownReplicas(input.ever_known_mask);
      validator.RecordCommit(input.committed_mask);
    }
    return validator.IsResultValid(kBlock, read.known_mask);
  }

  const Bounds bounds_;
  const PlantedBug bug_;
  std::map<ValidatorInput, EarlyReadValidator> validators_;
};

TEST(EarlyRequestModelTest, BlockIsLinearizable) {
  for (const Bounds bounds : {Bounds{2, 2, 1}, Bounds{2, 3, 0}, Bounds{3, 1, 1}, Bounds{3, 2, 0}}) {
    EarlyRequestModel model(bounds, PlantedBug::kNone);
    EXPECT_EQ(model.FindViolation(), "");
    std::cout << model.GetStateCount() << " states\n";
  }
}

bool FindsBug(PlantedBug bug, Bounds bounds = {2, 2, 1}) {
  return !EarlyRequestModel(bounds, bug).FindViolation().empty();
}

TEST(EarlyRequestModelTest, FindsPastDefects) {
  EXPECT_TRUE(FindsBug(PlantedBug::kDroppedReplicaIgnored));
  EXPECT_TRUE(FindsBug(PlantedBug::kEjectedReplicaIgnored));
  EXPECT_TRUE(FindsBug(PlantedBug::kNoCaptureDuringReadRepair));
}

TEST(EarlyRequestModelTest, FindsPlantedBugs) {
  EXPECT_TRUE(FindsBug(PlantedBug::kReadNotRepeated));
  EXPECT_TRUE(FindsBug(PlantedBug::kReadReturnsBeforeCommit));
  EXPECT_TRUE(FindsBug(PlantedBug::kWriteReturnsBeforeCommit));
  EXPECT_TRUE(FindsBug(PlantedBug::kReadBeforeIntentIsLoaded));
  EXPECT_TRUE(FindsBug(PlantedBug::kNoCaptureDuringWriteBack));
  EXPECT_TRUE(FindsBug(PlantedBug::kThirdReplicaNotReconciled, {3, 1, 0}));
}

}  // namespace
}  // namespace sidewinder
