// An exhaustive search of quorum mode; see docs/quorum.md. It runs the shipped DecideAttach and
// IsOwnershipConfirmed.
// Every step can be delayed without limit, which covers crashes, pauses, stopped clocks and partitions.
// A write is one step. A read has separate steps for its arrival and for each reply.
#include <algorithm>
#include <array>
#include <bit>
#include <iostream>
#include <utility>

#include "gtest/gtest.h"
#include "mirror/membership/attach_decision.h"
#include "state_search.h"

namespace sidewinder {
namespace {

using Mask = uint8_t;
constexpr int kMaxHostCount = 3;
constexpr std::string_view kFailedServerOnly = "etcd lists only the failed server";

// Limits per execution. Host 0 starts as the serving owner, with generation 1.
struct Bounds {
  int replica_count = 2;
  int host_count = 2;     // Each grant goes to another host, and former owners keep running.
  int change_count = 2;   // Ejections, rejoins and revised attach records.
  int restart_count = 0;  // Of host daemons.
  int switch_count = 0;   // Of the mode, in either direction.
  int restore_count = 0;  // Of etcd.
  bool starts_in_quorum_mode = true;
  bool has_move = false;               // Adds an empty replica, and the removal of any one replica.
  bool has_detach = false;             // Adds clean detaches.
  bool has_tentative_records = false;  // Also adds one server restart.
  bool has_disk_loss = false;          // One disk returns old or empty, and its write marks show that.
  bool has_declaration = false;        // One declaration of loss, which must lose no write.
  bool has_old_release = false;        // Any grant or report may involve an old host or controller.
  bool has_outage = false;             // One server stops for good, or its rack receives no more packets.
};

enum class PlantedBug {
  kNone,
  kSingleMemberSkipsEtcd,
  kRestartSkipsEtcd,
  kResyncStartsBeforeEtcd,
  kReadIsNotConfirmed,
  kReadUsesEarlierReply,
  kReadIgnoresJoiningReplica,
  kJoiningReplicaCountsAsInSync,
  kAttachSkipsInDefaultMode,
  kAttachNeverSkips,
  kAttachSkipsTwo,
  kAttachSkipsBesideLostReplica,
  kOldDiskCountsAsFenced,
  kAttachOmitsGrantCheck,
  kDefaultModeOmitsGrantCheck,
  kGrantCheckIgnoresMode,
  kEnableReachesEtcdFirst,
  kDisableReachesEtcdLast,
  kGrantIgnoresHostRelease,
  kUncleanGrantSwitchesMode,
  kModeIgnoresGeneration,
  kOldReleaseLoadsStateFile,
  kRestoreKeepsMode,
  kRestoreTrustsOneReplica,
  kRestoreTrustsWaitingOwner,
  kRestoreAcceptsEarlierReport,
  kRestoreAcceptsReportWithoutMode,
  kRestoreIsUndetected,
  kEjectionOmitsControllerProbe,
  kAttachOmitsControllerProbe,
  kEjectionReportsStoppedSurvivor,
  kAttachReportsStoppedSurvivor,
  kDetachStoresPendingEjection,
};

enum class Phase : uint8_t { kIdle, kOpening, kAttaching, kAwaitingEtcd, kServing, kReducing, kRejoining };

struct Record {
  uint8_t generation, incarnation, proposal_number;
  Mask in_sync;  // 0 means that there is no record.
  Mask suspects;
  uint8_t quorum_generation;
};

struct Fence {
  uint8_t generation, incarnation;
};

struct Host {
  Phase phase;
  uint8_t generation, incarnation, proposal_number;
  bool is_quorum_mode, is_old_release;
  Record file_record, proposal;
  Record report;  // In transit to etcd. It outlives the daemon.
  bool is_proposal_in_etcd;
  bool needs_controller_reply;  // None has arrived since a record with one member was proposed.
  bool is_receive_blocked;      // Only the failed server's replies arrive, but reports are still delivered.
  Mask streams, stored, stored_tentatively, lost;
  Mask readable, required;  // The in-sync replicas, and those that writes wait for.
  // The evidence of an attach.
  Record etcd_record;
  std::array<Record, kMaxReplicaCount> opened_records;
  Mask fenced, members;
  Mask checked_fences;   // The value of `fenced` when the last successful FetchRecord was sent.
  bool is_mode_revoked;  // A fetched record lacked the quorum_generation of the grant.
  // One pending read: the replicas that were stale at its arrival, and those that have replied since.
  Mask stale_read_sources, read_replies;
};

struct State {
  std::array<Host, kMaxHostCount> hosts;
  std::array<Fence, kMaxReplicaCount> fences;
  std::array<Record, kMaxReplicaCount> records, durable_records;
  Record etcd_record, delayed_report;
  uint8_t etcd_generation, grant_count, change_count, restart_count, switch_count, restore_count;
  bool is_clean, has_server_restarted, is_unverified;
  Mask layout, lost, old_disks;
  Mask failed_server;         // Only a host with `is_receive_blocked` reaches it.
  Mask stale;                 // Replicas that lack an acknowledged write, or that a resync is changing.
  Mask listed;                // Replicas that the verification after a restore has listed.
  uint8_t listed_generation;  // The highest fence in those listings.
};

bool ContainsAll(Mask superset, Mask subset) { return (subset & ~superset) == 0; }
int CountReplicas(ReplicaMask mask) { return std::popcount(mask); }

RecordSummary SummarizeRecord(const Record& record) {
  // A tentative record that is still marked as such counts as withdrawn.
  return {{record.generation, record.incarnation, record.proposal_number},
          static_cast<ReplicaMask>(record.in_sync | record.suspects)};
}

auto GetVersion(const Record& record) { return SummarizeRecord(record).version; }

class QuorumSearch : public StateSearch<State> {
 public:
  QuorumSearch(Bounds bounds, PlantedBug bug, bool checks_availability)
      : bounds_(bounds),
        bug_(bug),
        checks_availability_(checks_availability),
        slot_count_(bounds.replica_count + bounds.has_move),
        all_replicas_((1 << slot_count_) - 1),
        initial_record_{
            1, 1, 1, static_cast<Mask>((1 << bounds.replica_count) - 1), 0, bounds.starts_in_quorum_mode} {
    const Mask members = initial_record_.in_sync;
    State state{.etcd_record = initial_record_, .etcd_generation = 1, .grant_count = 1};
    state.layout = all_replicas_;
    state.stale = all_replicas_ & ~members;
    state.hosts[0] = {.phase = Phase::kServing,
                      .generation = 1,
                      .incarnation = 1,
                      .proposal_number = 1,
                      .is_quorum_mode = bounds.starts_in_quorum_mode,
                      .file_record = initial_record_,
                      .streams = all_replicas_,
                      .readable = members,
                      .required = members};
    for (int index = 0; index < slot_count_; ++index) {
      state.fences[index] = {1, 1};
      if (index < bounds.replica_count) StoreRecord(state, index, initial_record_);
    }
    AddInitialState(state, kNoArgument);
  }

  // The property that the last checked state violates, or an empty string.
  std::string_view violated_property() const { return violated_property_; }

 private:
  bool AreRepliesSufficient(const Host& host, Mask replies) const {
    if (!host.is_quorum_mode) return true;
    const Mask voters = bug_ == PlantedBug::kJoiningReplicaCountsAsInSync ? host.required : host.readable;
    const Mask awaited = bug_ == PlantedBug::kReadIgnoresJoiningReplica && host.phase == Phase::kRejoining
                             ? host.readable
                             : host.required;
    return IsOwnershipConfirmed(replies, voters, awaited);
  }

  // A planted bug skips a further replica by treating it as lost.
  AttachDecision DecideAttachWithSkip(AttachEvidence evidence) const {
    evidence.may_skip = bug_ != PlantedBug::kAttachNeverSkips;
    const AttachDecision decision = DecideAttach(evidence);
    const int max_skip_count = bug_ == PlantedBug::kAttachSkipsTwo                 ? 2
                               : bug_ == PlantedBug::kAttachSkipsBesideLostReplica ? 1
                                                                                   : 0;
    if (decision.unfenced_mask == 0 || CountReplicas(decision.unfenced_mask) > max_skip_count)
      return decision;
    evidence.lost_mask |= decision.unfenced_mask;
    return DecideAttach(evidence);
  }

  AttachDecision DecideHostAttach(const Host& host) const {
    AttachEvidence evidence{.layout_mask = all_replicas_, .fenced_mask = host.fenced, .lost_mask = host.lost};
    if (host.etcd_record.in_sync != 0) evidence.etcd_record = SummarizeRecord(host.etcd_record);
    if (host.file_record.in_sync != 0) evidence.witness_record = SummarizeRecord(host.file_record);
    for (int index = 0; index < slot_count_; ++index) {
      if (host.opened_records[index].in_sync != 0)
        evidence.replica_records[index] = SummarizeRecord(host.opened_records[index]);
    }
    if (!evidence.witness_record && NeedsGrantCheck(host)) evidence.fenced_mask = host.checked_fences;
    const bool may_skip =
        (host.is_quorum_mode && !host.is_mode_revoked) || bug_ == PlantedBug::kAttachSkipsInDefaultMode;
    return may_skip ? DecideAttachWithSkip(evidence) : DecideAttach(evidence);
  }

  // A search without a restore omits the check, which only adds executions.
  bool NeedsGrantCheck(const Host& host) const {
    return bounds_.restore_count > 0 && bug_ != PlantedBug::kAttachOmitsGrantCheck &&
           (host.is_quorum_mode || bug_ != PlantedBug::kDefaultModeOmitsGrantCheck);
  }

  bool IsQuorumModeInEtcd(const State& state) const {
    if (bug_ == PlantedBug::kModeIgnoresGeneration) return state.etcd_record.quorum_generation != 0;
    return !state.is_unverified && state.etcd_record.quorum_generation == state.etcd_generation;
  }

  // Returns true if a takeover in `state` finds a replica to serve, whichever single server is unreachable.
  bool CanTakeOverWithoutAnyOneServer(const State& state) const {
    for (int skipped_index = 0; skipped_index < slot_count_; ++skipped_index) {
      AttachEvidence evidence{.etcd_record = SummarizeRecord(state.etcd_record),
                              .layout_mask = all_replicas_,
                              .fenced_mask = state.layout & ~(1U << skipped_index)};
      for (int index = 0; index < slot_count_; ++index) {
        if (ContainsAll(evidence.fenced_mask, 1 << index) && state.records[index].in_sync != 0)
          evidence.replica_records[index] = SummarizeRecord(state.records[index]);
      }
      if (DecideAttachWithSkip(evidence).candidate_mask == 0) return false;
    }
    return true;
  }

  bool IsViolation(const State& state) const override {
    // A lost write also shows as a stale read, on the owner that lacks it.
    for (const Host& host : state.hosts) {
      if ((host.stale_read_sources & host.read_replies) != 0 &&
          (bug_ == PlantedBug::kReadIsNotConfirmed || AreRepliesSufficient(host, host.read_replies)))
        violated_property_ = "stale read";
    }
    if (!state.is_unverified && !ContainsAll(state.layout, state.etcd_record.in_sync))
      violated_property_ = "in-sync replica deleted";
    if (checks_availability_ && IsQuorumModeInEtcd(state) && CountReplicas(state.etcd_record.in_sync) >= 2 &&
        (state.lost | state.old_disks) == 0 && !CanTakeOverWithoutAnyOneServer(state))
      violated_property_ = "takeover waits";
    if (state.failed_server != 0 && state.etcd_record.in_sync == state.failed_server)
      violated_property_ = kFailedServerOnly;
    return !violated_property_.empty();
  }

  void ExploreSteps(const State& state) override {
    for (host_index_ = 0; host_index_ < state.grant_count; ++host_index_) {
      const Host& host = state.hosts[host_index_];
      ExploreReports(state, host);
      if (host.phase == Phase::kIdle) continue;
      ExplorePendingReport(host);
      ExploreLifeCycle(state, host);
      ExploreRequests(state, host);
      ExploreAttach(state, host);
      ExploreChanges(state, host);
      for (int index = 0; index < slot_count_; ++index) ExploreReplica(state, host, index);
    }
    ExploreGrants(state);
    ExploreRestore(state);
    for (int index = 0; index < slot_count_; ++index) {
      ExploreServer(state, index);
      ExploreOutage(state, index);
    }
  }

  // A counterexample prints the step's argument as 100 * generation + `argument`.
  template <typename Function>
  void AddHostStep(bool is_enabled, const char* name, int argument, Function apply_step) {
    AddStep(is_enabled, name, 100 * (host_index_ + 1) + argument,
            [&](State& next) { apply_step(next, next.hosts[host_index_]); });
  }

  static void StoreRecord(State& state, int index, Record record, bool is_durable = true) {
    record.quorum_generation = 0;  // Replicas do not store the mode.
    state.records[index] = record;
    if (is_durable) state.durable_records[index] = record;
  }

  static void CloseStreams(State& state, Mask replica) {
    for (Host& host : state.hosts) host.streams &= ~replica;
  }

  void ProposeRecord(Host& host, Phase phase, Mask in_sync, Mask suspects = 0) const {
    const PlantedBug omitted_probe = phase == Phase::kAttaching ? PlantedBug::kAttachOmitsControllerProbe
                                                                : PlantedBug::kEjectionOmitsControllerProbe;
    host.needs_controller_reply = bounds_.has_outage && CountReplicas(in_sync) == 1 && bug_ != omitted_probe;
    host.phase = phase;
    host.stored = host.stored_tentatively = 0;
    host.is_proposal_in_etcd = false;
    host.proposal = {host.generation, host.incarnation, ++host.proposal_number, in_sync, suspects};
    if (host.is_quorum_mode) host.proposal.quorum_generation = host.generation;
  }

  static void ApplyCommittedRecord(Host& host) {
    host.phase = Phase::kServing;
    host.readable = host.required = host.file_record.in_sync;
  }

  void CommitProposal(Host& host) const {
    const bool is_restart = host.phase == Phase::kAttaching && host.incarnation > 1;
    const bool is_reported = std::exchange(host.is_proposal_in_etcd, false);
    host.file_record = std::exchange(host.proposal, {});
    host.is_quorum_mode = host.file_record.quorum_generation != 0;
    host.stored = host.stored_tentatively = host.members = 0;
    const bool needs_etcd =
        !is_reported && host.is_quorum_mode && CountReplicas(host.file_record.in_sync) == 1;
    // A search without an outage sends that report at once, which only adds executions.
    if (!is_reported && !(needs_etcd && bounds_.has_outage)) host.report = host.file_record;
    if (!needs_etcd || bug_ == PlantedBug::kSingleMemberSkipsEtcd ||
        (is_restart && bug_ == PlantedBug::kRestartSkipsEtcd))
      return ApplyCommittedRecord(host);
    host.phase = Phase::kAwaitingEtcd;
    host.readable &= host.file_record.in_sync;
  }

  void ExploreGrants(const State& state) {
    if (state.grant_count == bounds_.host_count || state.is_unverified) return;
    for (int variant_mask = 0; variant_mask < 8; ++variant_mask) {
      const bool is_old_host = (variant_mask & 1) != 0;
      const bool is_old_controller = (variant_mask & 2) != 0;
      // A clean grant has the requested mode, whatever the last owner had.
      const bool switches_mode = (variant_mask & 4) != 0;
      const bool may_switch = (state.is_clean || bug_ == PlantedBug::kUncleanGrantSwitchesMode) &&
                              state.switch_count < bounds_.switch_count;
      const bool is_enabled =
          (bounds_.has_old_release || (!is_old_host && !is_old_controller)) && (!switches_mode || may_switch);
      AddStep(is_enabled, "grant", variant_mask, [&](State& next) {
        next.switch_count += switches_mode;
        const bool keeps_mode = IsQuorumModeInEtcd(next) != switches_mode && !is_old_controller &&
                                (!is_old_host || bug_ == PlantedBug::kGrantIgnoresHostRelease);
        Host& host = next.hosts[next.grant_count];
        next.etcd_generation = ++next.grant_count;
        if (keeps_mode) next.etcd_record.quorum_generation = next.etcd_generation;
        host = {.phase = Phase::kOpening,
                .generation = next.etcd_generation,
                .incarnation = 1,
                .is_quorum_mode = keeps_mode && !is_old_host,
                .is_old_release = is_old_host,
                .lost = next.lost,
                .etcd_record = next.etcd_record};
        if (std::exchange(next.is_clean, false)) host.file_record = next.etcd_record;
      });
    }
  }

  static bool IsOwner(const State& state, const Host& host) {
    return !state.is_unverified && host.generation == state.etcd_generation;
  }

  void ExploreReports(const State& state, const Host& current) {
    const bool is_accepted = current.report.in_sync != 0 && !state.is_unverified &&
                             current.report.generation == state.etcd_generation &&
                             ContainsAll(state.layout, current.report.in_sync) &&
                             GetVersion(current.report) >= GetVersion(state.etcd_record);
    for (const bool drops_mode : {false, true}) {
      AddHostStep(is_accepted && (!drops_mode || bounds_.has_old_release), "store report", drops_mode,
                  [&](State& next, Host& host) {
                    next.etcd_record = std::exchange(host.report, {});
                    if (drops_mode) next.etcd_record.quorum_generation = 0;
                    if (host.is_receive_blocked) return;
                    const auto version = GetVersion(next.etcd_record);
                    if (host.phase == Phase::kRejoining && version == GetVersion(host.proposal))
                      host.is_proposal_in_etcd = true;
                    if (host.phase == Phase::kAwaitingEtcd && version == GetVersion(host.file_record))
                      ApplyCommittedRecord(host);
                  });
    }
    // A report that was sent before a restore is refused, so only a planted bug keeps a delayed copy.
    const bool outlives_restore =
        bug_ == PlantedBug::kRestoreAcceptsEarlierReport ||
        (bug_ == PlantedBug::kRestoreAcceptsReportWithoutMode && current.report.quorum_generation == 0);
    AddHostStep(outlives_restore && state.restore_count == 0 && current.report.in_sync != 0,
                "duplicate report", 0, [](State& next, Host& host) { next.delayed_report = host.report; });
    AddHostStep(state.restore_count > 0 && current.phase == Phase::kServing && IsOwner(state, current) &&
                    state.etcd_record.generation == 0,
                "repeat report", 0, [](State&, Host& host) { host.report = host.file_record; });
  }

  // The report of a record with one member binds the volume to that member's server.
  void ExplorePendingReport(const Host& current) {
    if (!bounds_.has_outage) return;
    AddHostStep(current.needs_controller_reply && !current.is_receive_blocked, "receive controller reply", 0,
                [](State&, Host& host) { host.needs_controller_reply = false; });
    const bool ignores_survivor =
        bug_ == (current.required == 0 ? PlantedBug::kAttachReportsStoppedSurvivor
                                       : PlantedBug::kEjectionReportsStoppedSurvivor);
    AddHostStep(current.phase == Phase::kAwaitingEtcd && !current.needs_controller_reply &&
                    (ignores_survivor || ContainsAll(current.streams, current.file_record.in_sync)),
                "send report", current.file_record.in_sync,
                [](State&, Host& host) { host.report = host.file_record; });
  }

  // True if the controller neither stores `record` in a detach, nor marks that detach as clean.
  bool IsPendingEjection(const State& state, const Record& record) const {
    return IsQuorumModeInEtcd(state) && CountReplicas(record.in_sync) == 1 &&
           CountReplicas(state.etcd_record.in_sync) > 1 &&
           GetVersion(record) > GetVersion(state.etcd_record) &&
           bug_ != PlantedBug::kDetachStoresPendingEjection;
  }

  void ExploreLifeCycle(const State& state, const Host& current) {
    const bool can_restart = current.file_record.in_sync != 0 && state.restart_count < bounds_.restart_count;
    // An old release refuses the state file of a volume in quorum mode.
    const bool can_downgrade =
        bounds_.has_old_release && (!current.is_quorum_mode || bug_ == PlantedBug::kOldReleaseLoadsStateFile);
    for (const bool is_old_release : {false, true}) {
      AddHostStep(can_restart && (!is_old_release || can_downgrade), "restart daemon", is_old_release,
                  [&](State& next, Host& host) {
                    ++next.restart_count;
                    host = {.phase = Phase::kOpening,
                            .generation = host.generation,
                            .incarnation = static_cast<uint8_t>(host.incarnation + 1),
                            .is_quorum_mode = host.is_quorum_mode && !is_old_release,
                            .is_old_release = is_old_release,
                            .file_record = host.file_record,
                            .report = host.report,
                            .is_receive_blocked = host.is_receive_blocked,
                            .lost = host.lost};
                  });
    }
    const bool has_committed = current.phase >= Phase::kAwaitingEtcd;
    AddHostStep(bounds_.has_detach && has_committed && IsOwner(state, current), "detach", 0,
                [&](State& next, Host& host) {
                  next.is_clean = !IsPendingEjection(next, host.file_record);
                  if (next.is_clean && GetVersion(host.file_record) > GetVersion(next.etcd_record))
                    next.etcd_record = host.file_record;
                  host = {.report = host.report};
                });
  }

  void ExploreRequests(const State& state, const Host& current) {
    if (current.required == 0) return;
    AddHostStep(ContainsAll(current.streams, current.required), "acknowledge write", current.required,
                [&](State& next, Host& host) { next.stale |= all_replicas_ & ~host.required; });
    // Only a read with a stale source can violate linearizability, so no other read is tracked.
    AddHostStep(current.stale_read_sources == 0 && (current.readable & state.stale) != 0, "start read", 0,
                [](State& next, Host& host) { host.stale_read_sources = host.readable & next.stale; });
    // Replies from before the arrival are a lease on a clock that has stopped.
    if (current.stale_read_sources == 0 && bug_ != PlantedBug::kReadUsesEarlierReply) return;
    for (int index = 0; index < slot_count_; ++index) {
      const bool is_source = ContainsAll(current.readable & state.stale, 1 << index);
      AddHostStep(ContainsAll(current.streams, 1 << index) && (current.stale_read_sources != 0 || !is_source),
                  "receive reply", index, [&](State&, Host& host) { host.read_replies |= 1 << index; });
    }
  }

  void ExploreAttach(const State& state, const Host& current) {
    if (current.phase == Phase::kOpening) {
      AddHostStep(IsOwner(state, current) && (current.incarnation > 1 || NeedsGrantCheck(current)),
                  "fetch record", 0, [&](State& next, Host& host) {
                    if (host.incarnation > 1) {
                      host.etcd_record = next.etcd_record;
                    } else {
                      host.checked_fences = host.fenced;
                      if (bug_ != PlantedBug::kGrantCheckIgnoresMode)
                        host.is_mode_revoked |= next.etcd_record.quorum_generation != host.generation;
                    }
                  });
    } else if (current.phase != Phase::kAttaching || state.change_count == bounds_.change_count) {
      return;
    }
    // A revised record may add any member that has opened since the decision, including the skipped one.
    const bool is_revision = current.phase == Phase::kAttaching;
    const AttachDecision decision =
        is_revision ? AttachDecision{.member_mask = current.members, .candidate_mask = current.members}
                    : DecideHostAttach(current);
    for (Mask kept = 1; kept <= all_replicas_; ++kept) {
      AddHostStep(
          ContainsAll(decision.candidate_mask & current.streams, kept) && kept != current.proposal.in_sync,
          "propose attach", kept, [&](State& next, Host& host) {
            next.change_count += is_revision;
            ProposeRecord(host, Phase::kAttaching, kept);
            host.members = decision.member_mask;
            host.etcd_record = {};
            host.opened_records = {};
            host.fenced = host.checked_fences = 0;
            host.is_mode_revoked = false;
          });
    }
  }

  void ExploreChanges(const State& state, const Host& current) {
    AddHostStep(current.proposal.suspects != 0, "finalize record", 0, [&](State&, Host& host) {
      const Mask stored = host.stored;
      ProposeRecord(host, Phase::kReducing, host.proposal.in_sync);
      host.stored_tentatively = stored;
    });
    AddHostStep(
        current.stored != 0 && current.stored == current.proposal.in_sync && current.proposal.suspects == 0,
        "commit", current.stored, [&](State&, Host& host) { CommitProposal(host); });
    if (current.phase < Phase::kServing) return;
    for (Mask kept = 1; kept <= all_replicas_ && state.change_count < bounds_.change_count; ++kept) {
      if (kept == current.required || !ContainsAll(current.readable, kept)) continue;
      for (const bool is_tentative : {false, true}) {
        AddHostStep(!is_tentative || (bounds_.has_tentative_records && kept != current.readable),
                    is_tentative ? "propose tentative reduction" : "propose reduction", kept,
                    [&](State& next, Host& host) {
                      ++next.change_count;
                      ProposeRecord(host, Phase::kReducing, kept, is_tentative ? host.readable & ~kept : 0);
                    });
      }
    }
    // Enabling is ordered as a reduction, and disabling as a rejoin.
    AddHostStep(current.phase == Phase::kServing && !current.is_old_release &&
                    state.switch_count < bounds_.switch_count,
                current.is_quorum_mode ? "propose default mode" : "propose quorum mode", 0,
                [&](State& next, Host& host) {
                  ++next.switch_count;
                  const bool is_etcd_first = host.is_quorum_mode
                                                 ? bug_ != PlantedBug::kDisableReachesEtcdLast
                                                 : bug_ == PlantedBug::kEnableReachesEtcdFirst;
                  ProposeRecord(host, is_etcd_first ? Phase::kRejoining : Phase::kReducing, host.required);
                  host.proposal.quorum_generation = host.is_quorum_mode ? 0 : host.generation;
                  if (is_etcd_first) host.report = host.proposal;
                });
  }

  void ExploreReplica(const State& state, const Host& current, int index) {
    const Mask replica = 1 << index;
    const Fence fence = state.fences[index];
    const bool is_old_disk = ContainsAll(state.old_disks, replica);
    const bool can_open = std::pair(fence.generation, fence.incarnation) <=
                              std::pair(current.generation, current.incarnation) &&
                          !ContainsAll(current.streams | current.lost, replica) &&
                          current.is_receive_blocked == (replica == state.failed_server) &&
                          (!is_old_disk || bug_ == PlantedBug::kOldDiskCountsAsFenced);
    AddHostStep(can_open, "open replica", index, [&](State& next, Host& host) {
      next.fences[index] = {host.generation, host.incarnation};
      CloseStreams(next, replica);
      if (!is_old_disk) host.streams |= replica;
      next.durable_records[index] = next.records[index];
      if (host.phase != Phase::kOpening) return;
      host.fenced |= replica;
      host.opened_records[index] = next.records[index];
    });
    if (!ContainsAll(current.streams, replica)) return;
    AddHostStep(ContainsAll(current.proposal.in_sync & ~current.stored, replica) &&
                    (current.phase != Phase::kRejoining || current.is_proposal_in_etcd),
                "store record", index, [&](State& next, Host& host) {
                  StoreRecord(next, index, host.proposal, !ContainsAll(host.stored_tentatively, replica));
                  host.stored |= replica;
                });
    ExploreResync(state, current, index);
  }

  void ExploreResync(const State& state, const Host& current, int index) {
    const Mask replica = 1 << index;
    const Mask sources = current.readable & current.streams;
    if (sources == 0 || ContainsAll(current.readable, replica)) return;
    const bool is_flagged = GetVersion(state.records[index]) == GetVersion(current.file_record);
    const bool can_flag = current.phase == Phase::kAwaitingEtcd ? bug_ == PlantedBug::kResyncStartsBeforeEtcd
                                                                : !ContainsAll(current.required, replica);
    AddHostStep(can_flag && !is_flagged, "start resync", index, [&](State& next, Host& host) {
      StoreRecord(next, index, host.file_record);
      next.stale |= replica;
    });
    // A rejoin replaces a switch of the mode.
    const bool is_switching = current.phase > Phase::kServing &&
                              (current.proposal.quorum_generation != 0) != current.is_quorum_mode;
    AddHostStep((current.phase == Phase::kServing || is_switching) && is_flagged &&
                    state.change_count < bounds_.change_count,
                "propose rejoin", index, [&](State& next, Host& host) {
                  ++next.change_count;
                  if ((sources & next.stale) == 0) next.stale &= ~replica;
                  host.required |= replica;
                  ProposeRecord(host, Phase::kRejoining, host.required);
                  host.report = host.proposal;
                });
  }

  void ExploreServer(const State& state, int index) {
    const Mask replica = 1 << index;
    const bool is_in_etcd_set = ContainsAll(state.etcd_record.in_sync, replica);
    AddStep(bounds_.has_move && state.layout == all_replicas_ && !is_in_etcd_set && !state.is_unverified,
            "remove from layout", index, [&](State& next) { next.layout &= ~replica; });
    AddStep(bounds_.has_tentative_records && !state.has_server_restarted, "restart server", index,
            [&](State& next) {
              next.has_server_restarted = true;
              next.durable_records[index].suspects = 0;  // The final record may be lost, so this one counts.
              next.records[index] = next.durable_records[index];
              CloseStreams(next, replica);
            });
    // The fence stays, since the server's run_directory or etcd provides it.
    AddStep(bounds_.has_disk_loss && state.old_disks == 0, "roll back disk", index, [&](State& next) {
      next.old_disks = replica;
      next.stale |= replica;
      StoreRecord(next, index, initial_record_);
      CloseStreams(next, replica);
    });
    AddStep(bounds_.has_declaration && state.lost == 0 && is_in_etcd_set && IsQuorumModeInEtcd(state),
            "declare lost", index, [&](State& next) { next.lost = replica; });
    AddStep(state.is_unverified && !ContainsAll(state.listed, replica), "list replica", index,
            [&](State& next) {
              next.listed |= replica;
              next.listed_generation = std::max(next.listed_generation, next.fences[index].generation);
            });
  }

  // No rule can recall a report that names only the failed server, so an outage starts before it is sent. A
  // rack that can still send must fail before the controller's reply that permits the report.
  void ExploreOutage(const State& state, int index) {
    const Mask replica = 1 << index;
    if (!bounds_.has_outage || state.failed_server != 0 || state.etcd_record.in_sync == replica ||
        std::ranges::any_of(state.hosts, [&](const Host& host) { return host.report.in_sync == replica; }))
      return;
    AddStep(true, "stop server", index, [&](State& next) {
      next.failed_server = replica;
      CloseStreams(next, replica);
    });
    for (host_index_ = 0; host_index_ < state.grant_count; ++host_index_) {
      const Host& current = state.hosts[host_index_];
      const Record& record = current.phase == Phase::kAwaitingEtcd ? current.file_record : current.proposal;
      AddHostStep(record.in_sync != replica || current.needs_controller_reply,
                  "block the rack's inbound traffic", index, [&](State& next, Host& host) {
                    const Mask streams = host.streams & replica;
                    next.failed_server = replica;
                    CloseStreams(next, replica);
                    host.streams = streams;
                    host.is_receive_blocked = true;
                  });
    }
  }

  // The snapshot is the initial state, so the restore also forgets every later grant.
  void ExploreRestore(const State& state) {
    AddStep(state.restore_count < bounds_.restore_count, "restore etcd", kNoArgument, [&](State& next) {
      ++next.restore_count;
      next.listed = next.listed_generation = 0;
      next.is_unverified = bug_ != PlantedBug::kRestoreIsUndetected;
      next.etcd_record = initial_record_;
      next.etcd_generation = 1;
      next.is_clean = false;
    });
    AddStep(!state.is_unverified && state.delayed_report.generation == state.etcd_generation &&
                GetVersion(state.delayed_report) > GetVersion(state.etcd_record),
            "store delayed report", kNoArgument,
            [](State& next) { next.etcd_record = std::exchange(next.delayed_report, {}); });
    if (!state.is_unverified) return;
    const auto add_verification = [&](bool is_enabled, uint8_t generation) {
      AddStep(is_enabled, "verify owner", generation, [&](State& next) {
        next.is_unverified = false;
        next.listed = next.listed_generation = 0;
        next.etcd_generation = generation;
        next.etcd_record = {.in_sync = next.layout};
        if (bug_ == PlantedBug::kRestoreKeepsMode) next.etcd_record.quorum_generation = generation;
      });
    };
    add_verification(ContainsAll(state.listed, state.layout), state.listed_generation);
    for (const Host& host : state.hosts) {
      const bool trusts_one_replica = host.required == 0 ? bug_ == PlantedBug::kRestoreTrustsWaitingOwner &&
                                                               host.phase == Phase::kAwaitingEtcd
                                                         : bug_ == PlantedBug::kRestoreTrustsOneReplica;
      const bool is_proven = trusts_one_replica ? (state.listed & host.file_record.in_sync) != 0
                                                : (state.listed & host.readable) != 0 &&
                                                      AreRepliesSufficient(host, state.listed);
      add_verification(is_proven && host.generation >= state.listed_generation, host.generation);
    }
  }

  const Bounds bounds_;
  const PlantedBug bug_;
  const bool checks_availability_;
  const int slot_count_;
  const Mask all_replicas_;
  const Record initial_record_;
  int host_index_ = 0;
  mutable std::string_view violated_property_;
};

struct ModelCase {
  const char* name;
  Bounds bounds;
  PlantedBug bug = PlantedBug::kNone;
  std::string_view expected_violation = bug == PlantedBug::kNone ? "" : "stale read";
};

void PrintTo(const ModelCase& model_case, std::ostream* stream) { *stream << model_case.name; }

class QuorumModelTest : public testing::TestWithParam<ModelCase> {};

TEST_P(QuorumModelTest, FindsExpectedViolation) {
  const ModelCase& model_case = GetParam();
  // Many bugs block a takeover in fewer steps than they need for a stale read.
  const bool checks_availability = model_case.expected_violation != "stale read";
  QuorumSearch search(model_case.bounds, model_case.bug, checks_availability);
  const std::string counterexample = search.FindViolation();
  std::cout << model_case.name << ": " << search.GetStateCount() << " states; "
            << (counterexample.empty() ? "no violation" : search.violated_property()) << "; "
            << counterexample << "\n";
  EXPECT_EQ(search.violated_property(), model_case.expected_violation);
}

std::string GetCaseName(const testing::TestParamInfo<ModelCase>& info) { return info.param.name; }

constexpr Bounds kTwoReplicas{.change_count = 3, .restart_count = 1};
constexpr Bounds kThreeReplicas{.replica_count = 3};
constexpr Bounds kDefaultMode{.restart_count = 1, .starts_in_quorum_mode = false};
constexpr Bounds kTwoTakeovers{.host_count = 3, .has_detach = true};
constexpr Bounds kMove{.has_move = true};
constexpr Bounds kSwitchFromQuorum{.change_count = 1, .restart_count = 1, .switch_count = 2};
constexpr Bounds kSwitchFromDefault{
    .change_count = 1, .restart_count = 1, .switch_count = 2, .starts_in_quorum_mode = false};
constexpr Bounds kSwitchWhileDetached{.host_count = 3,
                                      .change_count = 1,
                                      .switch_count = 1,
                                      .starts_in_quorum_mode = false,
                                      .has_detach = true};
constexpr Bounds kMixedReleases{
    .host_count = 3, .change_count = 0, .restart_count = 1, .has_old_release = true};
constexpr Bounds kTentativeRecords{.replica_count = 3, .change_count = 1, .has_tentative_records = true};
constexpr Bounds kDiskLoss{.replica_count = 3, .change_count = 1, .has_disk_loss = true};
constexpr Bounds kDeclaration{.replica_count = 3, .change_count = 1, .has_declaration = true};
constexpr Bounds kRestore{.change_count = 1, .restart_count = 1, .restore_count = 1};
constexpr Bounds kRestoreWithThreeReplicas{.replica_count = 3, .change_count = 1, .restore_count = 1};
constexpr Bounds kRestoreWithEnable{.host_count = 3,
                                    .change_count = 0,
                                    .switch_count = 1,
                                    .restore_count = 1,
                                    .starts_in_quorum_mode = false};
constexpr Bounds kRestoreAfterRejoin{.change_count = 3, .restore_count = 1};
constexpr Bounds kTwoRestores{.change_count = 1, .restore_count = 2};
constexpr Bounds kRestoreWithTwoTakeovers{.host_count = 3, .change_count = 1, .restore_count = 1};
constexpr Bounds kOutage{.restart_count = 1, .has_detach = true, .has_outage = true};

const ModelCase kSafeCases[] = {
    {"TwoReplicas", kTwoReplicas},
    {"ThreeReplicas", kThreeReplicas},
    {"DefaultMode", kDefaultMode},
    {"TwoTakeovers", kTwoTakeovers},
    {"Move", kMove},
    {"SwitchFromQuorum", kSwitchFromQuorum},
    {"SwitchFromDefault", kSwitchFromDefault},
    {"SwitchWhileDetached", kSwitchWhileDetached},
    {"MixedReleases", kMixedReleases},
    {"TentativeRecords", kTentativeRecords},
    {"DiskLoss", kDiskLoss},
    {"Declaration", kDeclaration},
    {"Restore", kRestore},
    {"RestoreWithThreeReplicas", kRestoreWithThreeReplicas},
    {"RestoreWithTwoTakeovers", kRestoreWithTwoTakeovers},
    {"RestoreWithEnable", kRestoreWithEnable},
    {"RestoreAfterRejoin", kRestoreAfterRejoin},
    {"TwoRestores", kTwoRestores},
    {"Outage", kOutage},
    {"OutageWithThreeReplicas",
     {.replica_count = 3, .change_count = 1, .has_detach = true, .has_outage = true}},
};
INSTANTIATE_TEST_SUITE_P(Safe, QuorumModelTest, testing::ValuesIn(kSafeCases), GetCaseName);

const ModelCase kPlantedBugCases[] = {
    {"SingleMemberSkipsEtcd", kTwoReplicas, PlantedBug::kSingleMemberSkipsEtcd},
    {"RestartSkipsEtcd", kTwoReplicas, PlantedBug::kRestartSkipsEtcd},
    {"ResyncStartsBeforeEtcd", kTwoReplicas, PlantedBug::kResyncStartsBeforeEtcd, "takeover waits"},
    {"ReadIsNotConfirmed", kTwoReplicas, PlantedBug::kReadIsNotConfirmed},
    {"ReadUsesEarlierReply", kTwoReplicas, PlantedBug::kReadUsesEarlierReply},
    {"ReadIgnoresJoiningReplica", kTwoReplicas, PlantedBug::kReadIgnoresJoiningReplica},
    {"JoiningReplicaCountsAsInSync", kMove, PlantedBug::kJoiningReplicaCountsAsInSync},
    {"AttachSkipsInDefaultMode", kDefaultMode, PlantedBug::kAttachSkipsInDefaultMode},
    {"AttachNeverSkips", kTwoReplicas, PlantedBug::kAttachNeverSkips, "takeover waits"},
    {"AttachSkipsTwo", kThreeReplicas, PlantedBug::kAttachSkipsTwo},
    {"AttachSkipsBesideLostReplica", kDeclaration, PlantedBug::kAttachSkipsBesideLostReplica},
    {"OldDiskCountsAsFenced", kDiskLoss, PlantedBug::kOldDiskCountsAsFenced},
    {"AttachOmitsGrantCheck", kRestoreWithThreeReplicas, PlantedBug::kAttachOmitsGrantCheck},
    {"DefaultModeOmitsGrantCheck", kRestoreWithEnable, PlantedBug::kDefaultModeOmitsGrantCheck},
    {"GrantCheckIgnoresMode", kTwoRestores, PlantedBug::kGrantCheckIgnoresMode},
    {"EnableReachesEtcdFirst", kSwitchFromDefault, PlantedBug::kEnableReachesEtcdFirst},
    {"DisableReachesEtcdLast", kSwitchFromQuorum, PlantedBug::kDisableReachesEtcdLast},
    {"GrantIgnoresHostRelease", kMixedReleases, PlantedBug::kGrantIgnoresHostRelease},
    {"UncleanGrantSwitchesMode", kSwitchFromDefault, PlantedBug::kUncleanGrantSwitchesMode},
    {"ModeIgnoresGeneration", kMixedReleases, PlantedBug::kModeIgnoresGeneration},
    {"OldReleaseLoadsStateFile", kMixedReleases, PlantedBug::kOldReleaseLoadsStateFile},
    {"RestoreKeepsMode", kRestore, PlantedBug::kRestoreKeepsMode},
    {"RestoreTrustsOneReplica", kRestore, PlantedBug::kRestoreTrustsOneReplica},
    {"RestoreTrustsWaitingOwner", kRestore, PlantedBug::kRestoreTrustsWaitingOwner},
    {"RestoreAcceptsEarlierReport", kRestoreAfterRejoin, PlantedBug::kRestoreAcceptsEarlierReport},
    {"RestoreAcceptsReportWithoutMode",
     {.change_count = 3, .restore_count = 1, .starts_in_quorum_mode = false},
     PlantedBug::kRestoreAcceptsReportWithoutMode},
    {"RestoreIsUndetected", kRestore, PlantedBug::kRestoreIsUndetected},
    {"EjectionOmitsControllerProbe", kOutage, PlantedBug::kEjectionOmitsControllerProbe, kFailedServerOnly},
    {"AttachOmitsControllerProbe", kOutage, PlantedBug::kAttachOmitsControllerProbe, kFailedServerOnly},
    {"EjectionReportsStoppedSurvivor", kOutage, PlantedBug::kEjectionReportsStoppedSurvivor,
     kFailedServerOnly},
    {"AttachReportsStoppedSurvivor", kOutage, PlantedBug::kAttachReportsStoppedSurvivor, kFailedServerOnly},
    {"DetachStoresPendingEjection", kOutage, PlantedBug::kDetachStoresPendingEjection, kFailedServerOnly},
};
INSTANTIATE_TEST_SUITE_P(PlantedBugs, QuorumModelTest, testing::ValuesIn(kPlantedBugCases), GetCaseName);

const ModelCase kLargeCases[] = {
    {"TwoReplicas", {.host_count = 3, .change_count = 3, .restart_count = 1, .has_detach = true}},
    {"ThreeReplicas", {.replica_count = 3, .change_count = 3}},
    {"ThreeReplicasWithRestart", {.replica_count = 3, .restart_count = 1}},
    {"ThreeReplicasWithTwoTakeovers", {.replica_count = 3, .host_count = 3, .change_count = 1}},
    {"MoveOfThreeReplicas", {.replica_count = 3, .has_move = true}},
    {"MoveWithSwitch", {.change_count = 3, .switch_count = 1, .has_move = true}},
    {"SwitchWithTwoTakeovers", {.host_count = 3, .change_count = 1, .switch_count = 2, .has_detach = true}},
    {"MixedReleases",
     {.host_count = 3, .change_count = 1, .restart_count = 1, .switch_count = 1, .has_old_release = true}},
    {"TentativeRecords", {.replica_count = 3, .has_tentative_records = true}},
    {"DiskLossWithDeclaration", {.replica_count = 3, .has_disk_loss = true, .has_declaration = true}},
    {"Restore", {.change_count = 3, .restart_count = 1, .restore_count = 1}},
    {"SwitchWithRejoin", {.change_count = 3, .restart_count = 1, .switch_count = 2}},
    {"RestoreInDefaultMode",
     {.change_count = 3, .switch_count = 1, .restore_count = 1, .starts_in_quorum_mode = false}},
    {"RestoreWithSwitch", {.restart_count = 1, .switch_count = 1, .restore_count = 1}},
    {"RestoreWithEnable",
     {.host_count = 3,
      .change_count = 1,
      .switch_count = 2,
      .restore_count = 1,
      .starts_in_quorum_mode = false}},
    {"TwoRestores", {.change_count = 3, .restore_count = 2}},
    {"TwoRestoresWithThreeReplicas", {.replica_count = 3, .change_count = 1, .restore_count = 2}},
    {"RestoreWithMove", {.restore_count = 1, .has_move = true}},
    {"RestoreWithThreeReplicas", {.replica_count = 3, .restore_count = 1}},
    {"RestoreWithTwoTakeovers", {.host_count = 3, .restore_count = 1}},
    {"OutageWithTwoTakeovers", {.host_count = 3, .has_detach = true, .has_outage = true}},
    {"OutageWithThreeReplicas", {.replica_count = 3, .has_detach = true, .has_outage = true}},
    {"OutageWithMove", {.change_count = 3, .has_move = true, .has_detach = true, .has_outage = true}},
    {"DetachWithSwitch", {.restart_count = 1, .switch_count = 2, .has_detach = true}},
    {"DetachWithRestore", {.restart_count = 1, .restore_count = 1, .has_detach = true}},
};
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, QuorumModelTest, testing::ValuesIn(kLargeCases), GetCaseName);

}  // namespace
}  // namespace sidewinder
