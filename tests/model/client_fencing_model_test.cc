// A model of the rules that revoke the NBD clients of one volume on two hosts: ClientRegistry, the
// controller's guest hosts and ResumeDetector. It has no timing, and so omits WaitingWriters and PeerWrites.
//
// Safety: a process does not write after it was replaced, which is after
// - another process has written between its detach and its reconnect,
// - a VM that connected to its host later has written, or
// - its source has resumed and written after this process's first write arrived. A source that has never
//   written must not have arrived in this migration. One that has, or that a later VM has joined on its host,
//   must be idle when that host gives up the volume.
// A tool does not write beside a VM of its host that may still write.
// Progress: the running VM is revoked only after a detach. This assumes that a VM with a
// queued write counts as busy. If it is absent, WaitingWriters holds that write instead.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <utility>

#include "tests/model/state_search.h"

namespace sidewinder {
namespace {

enum class PlantedBug {
  kNone,
  kWriteAfterDetachRevokesNobody,
  kAttachRevokesNobody,
  kHandoverRevokesNobody,
  kSuccessorSparesConnectedVm,
  kVmRevokesLaterVm,
  kToolWritesBesideAbsentVm,
  kDestinationRevokesSource,
  kBusyVmCountsAsSource,
  kBusySourceSparesDestination,
  kBusyVmIgnoresSuccessor,
  kHeldWriteRevokes,
  kHandoverPrecedesRevocation,
};

constexpr int kProcessCount = 3;
constexpr int kMaxFaultCount = 2;  // Of restarts and detaches.
constexpr uint8_t kNone = 0xff;    // No host or process.

enum class WritePhase : uint8_t { kIdle, kQueued, kSent };

// Processes are numbered in the order of their first connections.
struct Process {
  uint8_t host = kNone;  // kNone before its start and after its exit.
  bool is_tool = false;
  bool is_connected = false;
  bool is_revoked = false;
  bool is_detached = false;
  bool has_run = false;
  WritePhase write_phase = WritePhase::kIdle;
  bool has_written = false;
  uint8_t start_rank = 0;  // Orders WritingVm.start_sequence, and is 0 without one.
  bool is_displaced = false;
  bool is_draining = false;
  bool is_incoming = false;
  bool has_later_vm = false;
  bool may_be_destination = false;  // It has connected with -incoming during this migration.
  bool has_no_source = false;
  bool has_revocation = false;  // The peer's VM revokes it, and its own host does not know yet.

  // The rest only serves the checks.
  bool is_replaced = false;
  uint8_t undone_index = kNone;  // The destination that its next write replaces.
};

struct State {
  std::array<Process, kProcessCount> processes;
  uint8_t process_count = 1;
  uint8_t running_index = 0;
  uint8_t source_index = kNone;  // Of the running VM's migration.
  uint8_t owner = 0;
  uint8_t standby = kNone;
  uint8_t outdated_host_mask = 0;  // The hosts that have lost their entry among the guest hosts.
  uint8_t last_start_rank = 1;
  uint8_t fault_count = 0;
  bool may_revoke_running = false;
  bool has_wrong_write = false;
};

class ClientFencingModel final : public StateSearch<State> {
 public:
  explicit ClientFencingModel(PlantedBug bug) : bug_(bug) {
    State state;
    state.processes[0] = {.host = 0, .is_connected = true, .has_run = true, .start_rank = 1};
    AddInitialState(state, kNoArgument);
  }

 private:
  bool IsViolation(const State& state) const override {
    const Process& running = state.processes[state.running_index];
    return state.has_wrong_write ||
           ((running.is_revoked || running.has_revocation) && !state.may_revoke_running);
  }

  void ExploreSteps(const State& state) override {
    for (int index = 0; index < state.process_count; ++index) {
      if (state.processes[index].host == kNone) continue;
      ExploreClient(state, index);
      ExploreVm(state, index);
    }
    for (const uint8_t host : {0, 1}) ExploreHost(state, host);
  }

  static bool MayHaveSuccessor(const Process& vm) { return vm.has_later_vm || vm.may_be_destination; }

  static bool IsAttached(const State& state, uint8_t host) {
    return host == state.owner || host == state.standby;
  }

  void ExploreClient(const State& state, int index) {
    const Process& process = state.processes[index];
    const bool may_issue = index == state.running_index || (process.is_tool && !process.has_written);
    AddStep(may_issue && process.write_phase == WritePhase::kIdle, "issue write of process", index,
            [&](State& next) {
              next.processes[index].write_phase = WritePhase::kQueued;
              next.processes[index].is_draining = false;
            });
    AddStep(!process.is_connected && !process.is_revoked && IsAttached(state, process.host),
            "reconnect process", index, [&](State& next) {
              next.processes[index].is_connected = true;
              next.processes[index].is_detached = false;
            });
    AddStep(process.is_connected && !process.is_revoked && process.write_phase == WritePhase::kQueued,
            "send write of process", index, [&](State& next) { AdmitWrite(next, index); });
    const bool has_sent_write = process.write_phase == WritePhase::kSent;
    AddStep(has_sent_write && process.host == state.owner, "run writes of host", process.host,
            [&](State& next) { RunWrites(next); });
    AddStep(process.has_revocation, "deliver revocation of process", index, [&](State& next) {
      Process& revoked = next.processes[index];
      revoked.has_revocation = false;
      revoked.is_revoked = true;
      if (process.host != state.owner) revoked.write_phase = WritePhase::kIdle;
    });
    AddStep(index != state.running_index || state.standby != kNone, "kill process", index,
            [&](State& next) { next.processes[index] = {}; });
  }

  void ExploreVm(const State& state, int index) {
    const Process& process = state.processes[index];
    const Process& running = state.processes[state.running_index];
    if (process.is_tool) return;
    const auto run_vm = [&](State& next, uint8_t source_index) {
      next.processes[index].has_run = true;
      next.processes[index].is_incoming |= source_index != kNone;
      next.running_index = index;
      next.source_index = source_index;
      next.may_revoke_running = false;
    };
    const bool is_intact = process.is_connected && !process.is_revoked && !process.is_detached;
    const bool is_waiting = is_intact && !process.has_run && index == state.process_count - 1;
    AddStep(is_waiting, "terminate the running VM, and boot process", index,
            [&](State& next) { run_vm(next, kNone); });
    AddStep(is_waiting && process.start_rank == 0 && running.write_phase == WritePhase::kIdle &&
                running.host == 1 - process.host && !running.is_revoked && !running.has_revocation,
            "migrate to process", index, [&](State& next) { run_vm(next, state.running_index); });
    const bool has_successor = std::ranges::any_of(state.processes, [&](const Process& other) {
      return &other > &process && other.host == process.host && other.has_run;
    });
    AddStep(index == state.source_index && !process.is_detached && !has_successor && !process.is_replaced,
            "terminate the destination, and resume process", index, [&](State& next) {
              if (process.start_rank != 0 || process.is_displaced)
                next.processes[index].undone_index = state.running_index;
              run_vm(next, kNone);
            });
  }

  void AdmitWrite(State& state, int index) const {
    Process& writer = state.processes[index];
    for (const Process& other : state.processes) {
      if (!writer.is_tool || other.is_tool || other.host != writer.host || other.is_revoked ||
          other.is_detached)
        continue;
      if (bug_ == PlantedBug::kToolWritesBesideAbsentVm && !other.is_connected) {
        state.has_wrong_write = true;
        continue;
      }
      writer.write_phase = WritePhase::kIdle;
      return;
    }
    writer.write_phase = WritePhase::kSent;
    if (writer.start_rank == 0 && bug_ != PlantedBug::kHeldWriteRevokes) {
      writer.has_no_source = std::ranges::any_of(state.processes, [&](const Process& other) {
        return other.host == state.standby && other.host != writer.host &&
               other.write_phase != WritePhase::kIdle;
      });
    }
    for (int other_index = 0; other_index < kProcessCount; ++other_index) {
      Process& other = state.processes[other_index];
      if (other.host != writer.host || other_index == index) continue;
      if (other.is_detached && bug_ != PlantedBug::kWriteAfterDetachRevokesNobody) other.is_revoked = true;
      if (writer.is_tool || other.is_tool || (other_index > index && bug_ != PlantedBug::kVmRevokesLaterVm))
        continue;
      if (!other.is_connected || bug_ != PlantedBug::kSuccessorSparesConnectedVm) other.is_revoked = true;
    }
  }

  // A host runs its writes in the order of their arrival, so a revoked process's write is the earlier one.
  void RunWrites(State& state) const {
    for (const bool is_revoked : {true, false}) {
      for (int index = 0; index < kProcessCount; ++index) {
        const Process& process = state.processes[index];
        if (process.host == state.owner && process.write_phase == WritePhase::kSent &&
            process.is_revoked == is_revoked)
          RunWrite(state, index);
      }
    }
  }

  void DetectResume(State& state, Process& vm) const {
    const uint8_t first_rank = vm.start_rank;
    if (vm.start_rank == 0) vm.start_rank = ++state.last_start_rank;
    const bool is_displaced = std::exchange(vm.is_displaced, false);
    if (bug_ != PlantedBug::kDestinationRevokesSource && !is_displaced) return;
    for (Process& other : state.processes) {
      if (vm.is_draining && bug_ != PlantedBug::kBusyVmCountsAsSource &&
          (!other.is_incoming || (MayHaveSuccessor(vm) && bug_ != PlantedBug::kBusyVmIgnoresSuccessor) ||
           bug_ == PlantedBug::kBusySourceSparesDestination))
        continue;
      const uint8_t min_rank = bug_ == PlantedBug::kDestinationRevokesSource ? 0 : first_rank;
      other.has_revocation |=
          other.host == state.standby && other.start_rank > min_rank && !other.has_no_source;
    }
  }

  static void ReleaseVolume(State& state) {
    for (Process& process : state.processes) {
      if (process.host != state.owner) continue;
      process.is_displaced = process.start_rank != 0;
      process.is_draining = process.write_phase != WritePhase::kIdle;
      if (process.is_draining && MayHaveSuccessor(process)) process.undone_index = kNone;
    }
  }

  void RunWrite(State& state, int index) const {
    Process& writer = state.processes[index];
    if (!writer.is_tool) DetectResume(state, writer);
    state.has_wrong_write |= writer.is_replaced;
    writer.write_phase = WritePhase::kIdle;
    writer.has_written = true;
    if (state.standby == kNone) state.outdated_host_mask |= 1 << (1 - writer.host);
    for (int other_index = 0; other_index < kProcessCount; ++other_index) {
      Process& other = state.processes[other_index];
      const bool is_predecessor =
          other.host == writer.host && other_index < index && !other.is_tool && !writer.is_tool;
      if (other.host != kNone && other_index != index &&
          (other.is_detached || is_predecessor ||
           (writer.undone_index == other_index && other.has_written && !other.has_no_source)))
        other.is_replaced = true;
    }
    writer.undone_index = kNone;
  }

  // The clients send their outstanding writes again.
  static void CloseConnections(State& state, uint8_t host, bool is_detach) {
    for (int index = 0; index < kProcessCount; ++index) {
      Process& process = state.processes[index];
      if (process.host != host) continue;
      process.is_connected = false;
      process.is_detached |= is_detach;
      if (process.write_phase == WritePhase::kSent) process.write_phase = WritePhase::kQueued;
      if (is_detach && index == state.running_index) state.may_revoke_running = true;
    }
  }

  void RevokeDetachedClients(State& state, uint8_t host, PlantedBug disabling_bug) const {
    for (Process& process : state.processes)
      process.is_revoked |= process.host == host && process.is_detached && bug_ != disabling_bug;
  }

  static void RecordNewVm(State& state, uint8_t host) {
    for (Process& process : state.processes) {
      if (process.host != host || process.is_tool) continue;
      process.has_later_vm = true;
      if (process.is_draining) process.undone_index = kNone;
    }
  }

  void ExploreHost(const State& state, uint8_t host) {
    for (const bool is_tool : {false, true}) {
      AddStep(IsAttached(state, host) && state.process_count < kProcessCount,
              is_tool ? "start tool on host" : "start VM on host", host, [&](State& next) {
                if (!is_tool) RecordNewVm(next, host);
                next.processes[next.process_count++] = {
                    .host = host,
                    .is_tool = is_tool,
                    .is_connected = true,
                    .start_rank = is_tool || state.standby != kNone ? uint8_t{0} : ++next.last_start_rank,
                    .may_be_destination = !is_tool && state.standby != kNone};
              });
    }
    const bool has_vm = std::ranges::any_of(state.processes, [&](const Process& process) {
      return process.host != kNone && !process.is_tool && !process.is_revoked &&
             (process.host != host || !process.is_detached);
    });
    AddStep(
        IsAttached(state, host) && state.standby != kNone && state.process_count < kProcessCount && !has_vm,
        "start VM without -incoming on host", host, [&](State& next) {
          RecordNewVm(next, host);
          next.processes[next.process_count++] = {
              .host = host, .is_connected = true, .start_rank = 1, .is_displaced = host != state.owner};
        });
    const bool has_revocation = std::ranges::any_of(state.processes, [&](const Process& process) {
      return process.host == host && process.has_revocation;
    });
    const bool has_sent_write = std::ranges::any_of(state.processes, [&](const Process& process) {
      return process.host == state.owner && process.write_phase == WritePhase::kSent;
    });
    AddStep(host == state.standby && !has_sent_write &&
                (!has_revocation || bug_ == PlantedBug::kHandoverPrecedesRevocation),
            "hand over to host", host, [&](State& next) {
              ReleaseVolume(next);
              RevokeDetachedClients(next, next.owner, PlantedBug::kHandoverRevokesNobody);
              std::swap(next.owner, next.standby);
            });
    AddStep(!IsAttached(state, host), "attach host", host, [&](State& next) {
      if (state.owner != kNone || (state.outdated_host_mask >> host & 1) != 0)
        RevokeDetachedClients(next, host, PlantedBug::kAttachRevokesNobody);
      next.outdated_host_mask &= ~(1 << host);
      (state.owner == kNone ? next.owner : next.standby) = host;
    });
    const bool may_fail = IsAttached(state, host) && state.fault_count < kMaxFaultCount;
    AddStep(may_fail, "restart daemon of host", host, [&](State& next) {
      ++next.fault_count;
      CloseConnections(next, host, /*is_detach=*/false);
    });
    AddStep(may_fail, "detach host", host, [&](State& next) {
      ++next.fault_count;
      CloseConnections(next, host, /*is_detach=*/true);
      for (Process& process : next.processes) {
        // A detach of the source's host chooses the destination, and one of the destination's revokes it.
        if (std::exchange(process.has_revocation, false)) {
          process.is_revoked |= process.host == host;
          process.is_replaced &= process.host == host;
        }
        process.is_displaced = process.may_be_destination = false;
        process.undone_index = kNone;
      }
      if (host == state.owner) next.owner = state.standby;
      next.standby = kNone;
    });
  }

  const PlantedBug bug_;
};

TEST(ClientFencingModelTest, RevokesReplacedClientsAndNoOthers) {
  ClientFencingModel model(PlantedBug::kNone);
  EXPECT_EQ(model.FindViolation(), "");
  std::cout << model.GetStateCount() << " states\n";
}

TEST(ClientFencingModelTest, FindsPlantedBugs) {
  for (int bug = 1; bug <= static_cast<int>(PlantedBug::kHandoverPrecedesRevocation); ++bug) {
    const std::string steps = ClientFencingModel(static_cast<PlantedBug>(bug)).FindViolation();
    EXPECT_NE(steps, "") << "bug=" << bug;
    std::cout << "bug=" << bug << ": " << steps << "\n";
  }
}

}  // namespace
}  // namespace sidewinder
