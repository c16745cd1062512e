// An exhaustive search of the membership protocol with a replica move: three or four replicas, two hosts and
// etcd. A crashed host is one that takes no more steps. Writes are atomic; timing is not modelled. An attach
// uses the product's DecideAttach.
#include <array>
#include <bit>
#include <deque>
#include <iostream>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "gtest/gtest.h"
#include "mirror/membership/attach_decision.h"

namespace sidewinder {
namespace {

using Mask = uint8_t;

// Per execution.
struct Bounds {
  int attach_count = 2;
  int restart_count = 0;
  int change_count = 3;
  // Adds tentative records, hosts of an old version that ignore their suspects, one server restart, and a
  // host restart from the state file before the last commit.
  bool has_tentative_records = false;
  // Adds one declaration of loss at any time, and resyncs that stop halfway. The lost replica and all hosts
  // keep running.
  bool has_declaration = false;
  // Adds opens that wait for a frozen disk, and count as fences. Requires tentative records.
  bool has_pending_opens = false;
  // The server restart may be a reboot, and its disk may return as it was before the second owner's fence.
  // Requires tentative records.
  bool has_lost_fences = false;
  // The first disk may fail to store a fence or a record, which stays in its server's memory. Requires
  // tentative records.
  bool has_read_only_disks = false;
  bool has_read_only_pair = false;  // So may the second disk.
  // The first owner is a repair attachment. It has no guest, so the second grant is clean while it still
  // runs.
  bool has_repair_owner = false;
  // An owner with a clean grant may detach before it has committed a record.
  bool has_early_detach = false;
  // The initial replicas. One more can be added, and then any stale one removed. The host may keep any
  // subset, so 2 also covers a change of the count in either direction.
  int replica_count = 2;
};

enum class PlantedBug {
  kNone,
  kRejoinSkipsEtcd,
  kEtcdAcceptsRemovedReplica,
  kRemovalIgnoresRecord,
  kUncleanGrantIsWitness,
  kRepairOwnerServesGuest,
  kEarlyDetachAfterCommit,
  kAttachFencesTwo,
  kRestartTrustsStateFile,
  kCommitSkipsConfirmation,
  kServerRestartIgnored,
  kResyncSkipsFlag,
  kLostReplicaIsOpened,
  kFenceIsOnlyOnDisk,
  kRebootSkipsConfirmation,
  kPendingOpenOmitsPendingRecord,
  kWriteBeforeStoredRecord
};
enum class Phase : uint8_t { kIdle, kOpening, kAttaching, kServing, kReducing, kRejoining };

struct Record {
  uint8_t generation, incarnation, proposal_number;
  Mask in_sync;
  Mask suspects;  // Non-zero in a tentative record, until the server that holds it restarts.
  auto operator<=>(const Record&) const = default;  // NOLINT(modernize-use-nullptr): false positive
};

struct Host {
  Phase phase;
  uint8_t generation, incarnation, proposal_number;
  Record file_record;  // An empty set means that the state file has no record.
  Record old_file_record;
  Record proposal;  // In kOpening: the highest record seen.
  Record report;    // On its way to etcd; outlives the process.
  Mask streams, stored, readable, required, etcd_set;
  Mask stored_tentatively;
  Mask lost, pending_opens;
  bool has_old_file, lacks_stored_record;
  bool needs_stored_record;  // The attach knows of a second member that it may not find unverifiable.
};

struct State {
  std::array<Host, 2> hosts;
  std::array<Record, kMaxReplicaCount> fences, records, durable_records, snapshot_records;
  std::array<uint8_t, kMaxReplicaCount> min_generations;
  Record etcd_record;
  uint8_t generation, clean, restart_count, change_count, server_restart_count;
  Mask layout, deleted, stale, lost, half_resynced, unconfirmed, rolled_back, unstored_fences;
  bool has_second_owner_written;
};

bool Contains(Mask superset, Mask subset) { return (subset & ~superset) == 0; }

class Search {
 public:
  explicit Search(PlantedBug bug, Bounds bounds = {}) : bug_(bug), bounds_(bounds) {}

  // Returns the violated property, or an empty string.
  std::string FindViolation() {
    const Mask layout = all_replicas_ >> 1;
    AddState({.etcd_record = {.in_sync = layout},
              .clean = 1,
              .layout = layout,
              .stale = static_cast<Mask>(layout + 1)});
    for (; !queue_.empty(); queue_.pop_front()) {
      const State& state = queue_.front();
      for (const Host& host : state.hosts) {
        if (!HasGuest(host)) continue;
        // The declaration lists a host that has not learned of it as a risk.
        const Mask sources = host.readable & host.streams & ~(state.lost & ~host.lost);
        if ((sources & state.half_resynced) != 0) return "half-resynced replica served";
        if ((sources & state.stale) != 0) return "stale read";
      }
      if ((state.etcd_record.in_sync & state.deleted) != 0) return "in-sync replica deleted";
      for (host_index_ = 0; host_index_ < 2; ++host_index_) ExploreHost(state, state.hosts[host_index_]);
      ExploreController(state);
      ExploreDeclarations(state);
      ExploreServerRestarts(state);
    }
    std::cout << visited_.size() << " states\n";
    return "";
  }

 private:
  bool HasGuest(const Host& host) const {
    return !bounds_.has_repair_owner || host.generation != 1 || bug_ == PlantedBug::kRepairOwnerServesGuest;
  }

  void AddState(const State& state) {
    const std::string_view bytes(reinterpret_cast<const char*>(&state), sizeof(state));
    if (visited_.insert(std::hash<std::string_view>()(bytes)).second) queue_.push_back(state);
  }

  // Adds the state that `step` makes of the current state and host.
  template <typename Step>
  void AddStep(bool is_enabled, Step step) {
    if (!is_enabled) return;
    State next = queue_.front();
    step(next, next.hosts[host_index_]);
    AddState(next);
  }

  void ExploreController(const State& state) {
    if (state.unconfirmed != 0) {
      State next = state;
      next.min_generations[std::countr_zero(std::exchange(next.unconfirmed, 0))] = state.generation;
      AddState(next);
    }
    for (Mask replica = 1; replica <= all_replicas_; replica <<= 1) {
      State next = state;
      if (!Contains(state.layout | state.deleted, replica)) {
        next.layout |= replica;
      } else if (state.layout == all_replicas_ && (!Contains(state.etcd_record.in_sync, replica) ||
                                                   bug_ == PlantedBug::kRemovalIgnoresRecord)) {
        next.layout &= ~replica;
        next.deleted |= replica;
      }
      AddState(next);
    }
  }

  void ExploreDeclarations(const State& state) {
    if (!bounds_.has_declaration || state.lost != 0 || state.clean != 0) return;
    for (Mask replica = 1; replica <= all_replicas_; replica <<= 1) {
      const Mask survivors = state.etcd_record.in_sync & ~replica;
      if (survivors == 0 || survivors == state.etcd_record.in_sync) continue;
      State next = state;
      next.lost = replica;
      if (Contains(state.stale, survivors)) next.stale &= ~survivors;  // The accepted loss.
      AddState(next);
    }
  }

  void ExploreServerRestarts(const State& state) {
    if (!bounds_.has_tentative_records || state.server_restart_count > 0) return;
    for (int index = 0; index < slot_count_; ++index) {
      State next = state;
      ++next.server_restart_count;
      if (bug_ != PlantedBug::kServerRestartIgnored) next.durable_records[index].suspects = 0;
      next.records[index] = next.durable_records[index];
      for (Host& host : next.hosts) host.streams &= ~(1 << index);
      if (Contains(next.unstored_fences, 1 << index)) next.fences[index] = {};
      AddState(next);
      if (!bounds_.has_lost_fences) continue;
      AddState(RebootServer(next, index));
      if (next.fences[index].generation < 2) continue;
      next.fences[index] = {};
      next.records[index] = next.durable_records[index] = next.snapshot_records[index];
      next.rolled_back = 1 << index;
      if (next.has_second_owner_written) next.stale |= next.rolled_back;
      AddState(next);
      AddState(RebootServer(next, index));
    }
  }

  State RebootServer(State state, int index) const {
    state.min_generations[index] = 0;
    if (bug_ != PlantedBug::kRebootSkipsConfirmation) state.unconfirmed = 1 << index;
    return state;
  }

  static void Propose(Host& host, Phase phase, Mask in_sync, Mask suspects = 0) {
    host.phase = phase;
    host.stored = host.stored_tentatively = 0;
    host.proposal = {host.generation, host.incarnation, ++host.proposal_number, in_sync, suspects};
  }

  static Record RestoreSuspects(Record record) {
    record.in_sync |= std::exchange(record.suspects, 0);
    return record;
  }

  void ExploreHost(const State& state, const Host& current) {
    ExploreStarts(state, current);
    AddStep(current.report.in_sync != 0, [&](State& next, Host& host) {
      const Record report = std::exchange(host.report, {});
      const bool is_in_layout =
          Contains(next.layout, report.in_sync) || bug_ == PlantedBug::kEtcdAcceptsRemovedReplica;
      if (report.generation == next.generation && is_in_layout)
        next.etcd_record = std::max(next.etcd_record, report);
    });
    if (current.phase == Phase::kIdle) return;
    for (int index = 0; index < slot_count_; ++index) ExploreReplica(state, current, index);
    ExploreChanges(state, current);
    AddStep(HasGuest(current) && current.phase >= Phase::kServing &&
                Contains(current.streams, current.required) &&
                (!current.lacks_stored_record || bug_ == PlantedBug::kWriteBeforeStoredRecord),
            [&](State& next, Host& host) {
              const bool is_loss_accepted = Contains(next.lost & ~host.lost, host.readable);
              if (!is_loss_accepted) next.stale |= all_replicas_ & ~host.required;
              next.has_second_owner_written |= bounds_.has_lost_fences && host.generation == 2;
            });
    AddStep(current.lost != state.lost, [](State& next, Host& host) {
      host.lost = next.lost;
      host.streams &= ~host.lost;
      host.stored &= ~host.lost;
    });
  }

  void ExploreStarts(const State& state, const Host& current) {
    // The hosts are symmetric, so each generation goes to a new one while the previous owner keeps running.
    AddStep(state.generation < bounds_.attach_count && state.generation == host_index_,
            [&](State& next, Host& host) {
              host = {.phase = Phase::kOpening,
                      .generation = ++next.generation,
                      .incarnation = 1,
                      .proposal = next.etcd_record,
                      .etcd_set = next.etcd_record.in_sync,
                      .lost = next.lost};
              if (std::exchange(next.clean, 0) != 0 || bounds_.has_repair_owner ||
                  bug_ == PlantedBug::kUncleanGrantIsWitness)
                host.file_record = next.etcd_record;
            });
    for (const bool has_old_file : {false, true}) {
      const Record file_record = has_old_file ? current.old_file_record : current.file_record;
      AddStep(current.phase != Phase::kIdle && state.restart_count < bounds_.restart_count &&
                  (!has_old_file || file_record.in_sync != 0),
              [&](State& next, Host& host) {
                ++next.restart_count;
                host = {.phase = Phase::kOpening,
                        .generation = host.generation,
                        .incarnation = static_cast<uint8_t>(host.incarnation + 1),
                        .file_record = file_record,
                        .proposal = file_record,
                        .report = host.report,
                        .lost = host.lost,
                        .has_old_file = has_old_file};
              });
    }
    AddStep(current.phase == Phase::kOpening && current.generation == state.generation,
            [](State& next, Host& host) {
              host.etcd_set = next.etcd_record.in_sync;
              host.proposal = std::max(host.proposal, next.etcd_record);
            });
    AddStep(current.phase >= Phase::kServing && current.generation == state.generation,
            [](State& next, Host& host) {
              next.clean = 1;
              next.etcd_record = std::max(next.etcd_record, host.file_record);
              host = {.report = host.report};
            });
    const bool has_committed = current.file_record.generation == current.generation;
    AddStep(bounds_.has_early_detach && current.file_record.in_sync != 0 && !current.has_old_file &&
                current.generation == state.generation &&
                (!has_committed || bug_ == PlantedBug::kEarlyDetachAfterCommit),
            [](State& next, Host& host) {
              next.clean = 1;
              host = {.report = host.report};
            });
  }

  void ExploreReplica(const State& state, const Host& current, int index) {
    const Mask replica = 1 << index;
    const Record fence{current.generation, current.incarnation};
    // A removed replica stays on its server for an arbitrary time.
    // The second owner's write marks expose a rollback, but the first one's predate it.
    const bool can_open = !Contains(state.unconfirmed, replica) &&
                          (current.generation == 1 || !Contains(state.rolled_back, replica)) &&
                          Contains(state.layout | state.deleted, replica) && state.fences[index] <= fence &&
                          state.min_generations[index] <= current.generation &&
                          (!Contains(current.lost, replica) || bug_ == PlantedBug::kLostReplicaIsOpened);
    AddStep(can_open && bounds_.has_pending_opens && current.phase == Phase::kOpening &&
                current.file_record.in_sync == 0 && !Contains(current.streams, replica),
            [&](State& next, Host& host) {
              next.min_generations[index] = host.generation;
              next.hosts[1 - host_index_].streams &= ~replica;
              host.pending_opens |= replica;
              const bool omits_pending = bug_ == PlantedBug::kPendingOpenOmitsPendingRecord;
              host.proposal =
                  std::max(host.proposal,
                           RestoreSuspects((omits_pending ? next.durable_records : next.records)[index]));
            });
    for (const bool is_old_version : {false, true}) {
      Record record = state.records[index];
      AddStep(can_open && (!is_old_version || record.suspects != 0), [&](State& next, Host& host) {
        if (bounds_.has_lost_fences && next.fences[index].generation < 2 && host.generation == 2) {
          next.snapshot_records[index] = next.durable_records[index];
          next.snapshot_records[index].suspects = 0;
        }
        if (bug_ != PlantedBug::kFenceIsOnlyOnDisk) next.min_generations[index] = host.generation;
        next.fences[index] = fence;
        next.unstored_fences &= ~replica;
        next.hosts[1 - host_index_].streams &= ~replica;
        host.streams |= replica;
        next.durable_records[index] = record;
        if (is_old_version) record.suspects = 0;
        if (host.phase == Phase::kOpening) host.proposal = std::max(host.proposal, RestoreSuspects(record));
      });
    }
    const bool awaits_etcd = current.phase == Phase::kRejoining && state.etcd_record != current.proposal &&
                             current.stored == 0 && bug_ != PlantedBug::kRejoinSkipsEtcd;
    AddStep(current.phase != Phase::kOpening && !awaits_etcd &&
                Contains(current.proposal.in_sync & current.streams, replica),
            [&](State& next, Host& host) {
              next.records[index] = host.proposal;
              // After a tentative record, the commit waits only until the final one is in the server's
              // memory.
              if (!Contains(host.stored_tentatively, replica)) next.durable_records[index] = host.proposal;
              next.unstored_fences &= ~replica;
              host.stored |= replica;
            });
    ExploreResync(state, current, index);
    // The first two replicas are symmetric.
    if (bounds_.has_read_only_disks && index <= (bounds_.has_read_only_pair ? 1 : 0))
      ExploreReadOnlyDisk(current, index, can_open);
  }

  void ExploreReadOnlyDisk(const Host& current, int index, bool can_open) {
    const Mask replica = 1 << index;
    AddStep(can_open && !Contains(current.streams, replica), [&](State& next, Host& host) {
      if (bug_ != PlantedBug::kFenceIsOnlyOnDisk) next.min_generations[index] = host.generation;
      next.fences[index] = {host.generation, host.incarnation};
      next.unstored_fences |= replica;
      next.hosts[1 - host_index_].streams &= ~replica;
      host.streams |= replica;
      if (host.phase == Phase::kOpening)
        host.proposal = std::max(host.proposal, RestoreSuspects(next.records[index]));
    });
    if (current.phase == Phase::kOpening || !Contains(current.proposal.in_sync & current.streams, replica))
      return;
    const bool is_rejoin = current.phase == Phase::kRejoining;
    AddStep(!is_rejoin || current.stored != 0,
            [index](State& next, Host& host) { next.records[index] = host.proposal; });
    const Mask failed = (2 << index) - 1;  // This replica and the lower one.
    const bool can_commit =
        is_rejoin ? current.readable == failed
                  : current.phase == Phase::kAttaching && current.stored == 0 && !current.needs_stored_record;
    AddStep(can_commit && Contains(current.streams, failed) &&
                (current.stored | failed) == current.proposal.in_sync,
            [&](State& next, Host& host) {
              next.records[0] = next.records[index] = host.proposal;
              CommitProposal(host);
            });
  }

  void CommitProposal(Host& host) const {
    host.proposal.suspects = host.stored_tentatively = 0;
    if (bounds_.has_tentative_records) host.old_file_record = host.file_record;
    if (host.phase != Phase::kRejoining) host.report = host.proposal;
    host.needs_stored_record = false;
    host.lacks_stored_record = std::exchange(host.stored, 0) == 0;
    host.readable = host.required = host.proposal.in_sync;
    host.file_record = std::exchange(host.proposal, {});
    host.phase = Phase::kServing;
  }

  void ExploreResync(const State& state, const Host& current, int index) {
    const Mask replica = 1 << index;
    if (current.phase != Phase::kServing || (current.readable & current.streams) == 0 ||
        !Contains(current.streams & ~current.required, replica))
      return;
    AddStep(bounds_.has_declaration, [&](State& next, Host& host) {
      if (bug_ != PlantedBug::kResyncSkipsFlag)
        next.records[index] = next.durable_records[index] = host.file_record;
      next.half_resynced |= replica;
    });
    const bool is_started = !bounds_.has_declaration || state.records[index] == current.file_record;
    AddStep(is_started && state.change_count < bounds_.change_count, [&](State& next, Host& host) {
      ++next.change_count;
      next.stale &= ~replica;
      next.half_resynced &= ~replica;
      host.required |= replica;
      Propose(host, Phase::kRejoining, host.required);
      host.report = host.proposal;
    });
  }

  static RecordSummary SummarizeRecord(const Record& record) {
    return {{record.generation, record.incarnation, record.proposal_number}, record.in_sync};
  }

  // Returns the replicas of which an opening host may keep any subset.
  Mask FindCandidates(const State& state, const Host& current) const {
    if (bug_ == PlantedBug::kRestartTrustsStateFile && Contains(current.streams, state.layout) &&
        state.etcd_record == current.file_record)
      return current.file_record.in_sync;
    AttachEvidence evidence{.layout_mask = current.has_old_file ? state.layout : all_replicas_,
                            .fenced_mask = static_cast<ReplicaMask>(current.streams | current.pending_opens),
                            .lost_mask = current.lost,
                            .may_witness_be_copy = current.has_old_file};
    if (bug_ == PlantedBug::kAttachFencesTwo && std::popcount(current.streams) == 2)
      evidence.fenced_mask = all_replicas_;
    if (current.etcd_set != 0) evidence.etcd_record = {.member_mask = current.etcd_set};
    if (current.file_record.in_sync != 0) evidence.witness_record = SummarizeRecord(current.file_record);
    for (int index = 0; index < slot_count_; ++index) {
      if (Contains(current.streams, 1 << index) && state.records[index].in_sync != 0)
        evidence.replica_records[index] = SummarizeRecord(RestoreSuspects(state.records[index]));
    }
    // Of the other records, the host remembers only the highest. It takes the slot that has no replica, or
    // else that of one of its members, whose older record it overrides in DecideAttach anyway.
    const RecordSummary highest = SummarizeRecord(current.proposal);
    if (slot_count_ < kMaxReplicaCount) {
      evidence.replica_records[slot_count_] = highest;
    } else if (highest.member_mask != 0) {
      std::optional<RecordSummary>& record = evidence.replica_records[std::countr_zero(highest.member_mask)];
      if (!record || record->version < highest.version) record = highest;
    }
    const AttachDecision decision = DecideAttach(evidence);
    return decision.candidate_mask & ~(current.has_old_file ? decision.suspect_mask : 0);
  }

  void ExploreChanges(const State& state, const Host& current) {
    const bool is_opening = current.phase == Phase::kOpening;
    const Mask members = is_opening ? FindCandidates(state, current) : current.proposal.in_sync;
    for (Mask kept = 1; kept <= all_replicas_; ++kept) {
      const bool can_retry = current.phase == Phase::kAttaching && kept != current.proposal.in_sync;
      AddStep((is_opening || can_retry) && Contains(members & current.streams, kept),
              [&](State&, Host& host) {
                host.needs_stored_record |= bounds_.has_read_only_disks && host.file_record.in_sync != 0 &&
                                            (host.file_record.in_sync | host.proposal.in_sync) != kept;
                Propose(host, Phase::kAttaching, kept);
                host.etcd_set = host.pending_opens = 0;
                host.has_old_file = false;
              });
      const bool can_reduce = current.phase >= Phase::kServing && state.change_count < bounds_.change_count &&
                              kept != current.required && Contains(current.readable, kept);
      for (const bool is_tentative : {false, true}) {
        AddStep(can_reduce && (!is_tentative || bounds_.has_tentative_records), [&](State& next, Host& host) {
          ++next.change_count;
          Propose(host, Phase::kReducing, kept, is_tentative ? host.readable & ~kept : 0);
        });
      }
    }
    AddStep(current.proposal.suspects != 0, [](State&, Host& host) {
      const Mask stored = host.stored;
      Propose(host, Phase::kReducing, host.proposal.in_sync);
      host.stored_tentatively = stored;
    });
    const bool is_final = current.proposal.suspects == 0 || bug_ == PlantedBug::kCommitSkipsConfirmation;
    AddStep(is_final && current.stored != 0 && current.stored == current.proposal.in_sync,
            [&](State&, Host& host) { CommitProposal(host); });
  }

  const PlantedBug bug_;
  const Bounds bounds_;
  const int slot_count_ = bounds_.replica_count + 1;
  const Mask all_replicas_ = (1 << slot_count_) - 1;
  absl::flat_hash_set<uint64_t> visited_;  // 64-bit fingerprints.
  std::deque<State> queue_;
  int host_index_ = 0;
};

TEST(MembershipModelTest, ProtocolIsSafe) {
  for (const Bounds bounds : {Bounds{2, 0, 3}, Bounds{1, 1, 3}, Bounds{2, 1, 1}}) {
    EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  }
}

constexpr Bounds kTentativeRestartBounds{1, 1, 2, true};
constexpr Bounds kTentativeTakeoverBounds{2, 0, 2, true};

TEST(MembershipModelTest, TentativeRecordsAreSafe) {
  for (const Bounds bounds : {kTentativeRestartBounds, kTentativeTakeoverBounds}) {
    EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  }
}

TEST(MembershipModelTest, FindsPlantedBugsOfTentativeRecords) {
  EXPECT_EQ(Search(PlantedBug::kRestartTrustsStateFile, kTentativeRestartBounds).FindViolation(),
            "stale read");
  for (const Bounds bounds : {kTentativeRestartBounds, kTentativeTakeoverBounds}) {
    EXPECT_EQ(Search(PlantedBug::kCommitSkipsConfirmation, bounds).FindViolation(), "stale read");
    EXPECT_EQ(Search(PlantedBug::kServerRestartIgnored, bounds).FindViolation(), "stale read");
  }
}

constexpr Bounds kDeclarationBounds{.change_count = 1, .has_declaration = true};

TEST(MembershipModelTest, DeclarationLosesOnlyTheAcceptedWrites) {
  EXPECT_EQ(Search(PlantedBug::kNone, kDeclarationBounds).FindViolation(), "");
  EXPECT_EQ(Search(PlantedBug::kResyncSkipsFlag, kDeclarationBounds).FindViolation(),
            "half-resynced replica served");
  EXPECT_EQ(Search(PlantedBug::kLostReplicaIsOpened, kDeclarationBounds).FindViolation(), "stale read");
}

constexpr Bounds kLostFenceBounds{
    .change_count = 1, .has_tentative_records = true, .has_pending_opens = true, .has_lost_fences = true};

TEST(MembershipModelTest, FenceOutlivesAFrozenDiskARollbackAndAReboot) {
  EXPECT_EQ(Search(PlantedBug::kNone, kLostFenceBounds).FindViolation(), "");
  for (const PlantedBug bug : {PlantedBug::kFenceIsOnlyOnDisk, PlantedBug::kRebootSkipsConfirmation,
                               PlantedBug::kPendingOpenOmitsPendingRecord})
    EXPECT_EQ(Search(bug, kLostFenceBounds).FindViolation(), "stale read");
}

TEST(MembershipModelTest, RepairAttachmentLeavesAVolumeClean) {
  const Bounds bounds{.change_count = 2, .has_repair_owner = true};
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  EXPECT_EQ(Search(PlantedBug::kRepairOwnerServesGuest, bounds).FindViolation(), "stale read");
  const Bounds resync_bounds{.change_count = 1, .has_declaration = true, .has_repair_owner = true};
  EXPECT_EQ(Search(PlantedBug::kNone, resync_bounds).FindViolation(), "");
}

TEST(MembershipModelTest, DetachBeforeTheFirstCommitLeavesAVolumeClean) {
  const Bounds bounds{.restart_count = 1, .change_count = 1, .has_early_detach = true};
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  EXPECT_EQ(Search(PlantedBug::kEarlyDetachAfterCommit, bounds).FindViolation(), "stale read");
}

TEST(MembershipModelTest, ReadOnlySourceIsSafe) {
  Bounds bounds{.change_count = 1, .has_tentative_records = true, .has_read_only_disks = true};
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  EXPECT_EQ(Search(PlantedBug::kFenceIsOnlyOnDisk, bounds).FindViolation(), "stale read");
  bounds.attach_count = bounds.restart_count = 1;
  bounds.change_count = 2;
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
}

TEST(MembershipModelTest, DISABLED_ReadOnlyPairIsSafe) {
  Bounds bounds{.change_count = 1,
                .has_tentative_records = true,
                .has_read_only_disks = true,
                .has_read_only_pair = true};
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  bounds.attach_count = bounds.restart_count = 1;
  bounds.change_count = 2;
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
}

TEST(MembershipModelTest, DISABLED_GuestsOfAReadOnlySourceMustWaitForAStoredRecord) {
  const Bounds bounds{
      .restart_count = 1, .change_count = 1, .has_tentative_records = true, .has_read_only_disks = true};
  EXPECT_EQ(Search(PlantedBug::kWriteBeforeStoredRecord, bounds).FindViolation(), "stale read");
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
}

TEST(MembershipModelTest, DISABLED_LargerBoundsAreSafe) {
  for (Bounds bounds : {kDeclarationBounds, kLostFenceBounds}) {
    bounds.change_count = 2;
    EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  }
}

TEST(MembershipModelTest, MoveOfAThirdReplicaIsSafe) {
  const Bounds bounds{.change_count = 1, .replica_count = 3};
  EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  for (const PlantedBug bug : {PlantedBug::kAttachFencesTwo, PlantedBug::kUncleanGrantIsWitness})
    EXPECT_EQ(Search(bug, bounds).FindViolation(), "stale read");
  EXPECT_EQ(Search(PlantedBug::kRejoinSkipsEtcd, bounds).FindViolation(), "in-sync replica deleted");
}

TEST(MembershipModelTest, DISABLED_LargerBoundsAreSafeWithThreeReplicas) {
  for (Bounds bounds : {Bounds{2, 0, 2}, Bounds{1, 1, 2}, Bounds{2, 0, 1, true}, Bounds{1, 0, 3},
                        Bounds{1, 0, 2, true}, Bounds{1, 1, 1, true}}) {
    bounds.replica_count = 3;
    EXPECT_EQ(Search(PlantedBug::kNone, bounds).FindViolation(), "");
  }
}

TEST(MembershipModelTest, FindsPlantedBugs) {
  EXPECT_EQ(Search(PlantedBug::kRejoinSkipsEtcd).FindViolation(), "in-sync replica deleted");
  EXPECT_EQ(Search(PlantedBug::kUncleanGrantIsWitness).FindViolation(), "stale read");
  EXPECT_EQ(Search(PlantedBug::kAttachFencesTwo).FindViolation(), "stale read");
  EXPECT_EQ(Search(PlantedBug::kEtcdAcceptsRemovedReplica).FindViolation(), "in-sync replica deleted");
  EXPECT_EQ(Search(PlantedBug::kRemovalIgnoresRecord).FindViolation(), "in-sync replica deleted");
}

}  // namespace
}  // namespace sidewinder
