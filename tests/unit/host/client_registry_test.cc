#include "host/client_registry.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>

#include "absl/cleanup/cleanup.h"
#include "base/status_macros.h"
#include "host/private_directory.h"
#include "service/files.h"
#include "service/process_stat.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

class ClientRegistryTest : public testing::Test {
 protected:
  ClientRegistryTest() { RestartDaemon(); }
  ~ClientRegistryTest() override {
    for (const pid_t process_id : child_ids_) {
      kill(process_id, SIGKILL);
      waitpid(process_id, nullptr, 0);
    }
  }

  ProcessIdentity StartProcess(const char* name) {
    std::array<char, 16> own_name{};
    prctl(PR_GET_NAME, own_name.data());
    prctl(PR_SET_NAME, name);
    const pid_t process_id = fork();
    if (process_id == 0) _exit(pause());
    prctl(PR_SET_NAME, own_name.data());
    child_ids_.push_back(process_id);
    return {static_cast<uint64_t>(process_id), ReadProcessStat(process_id)->start_time};
  }

  void RestartDaemon() {
    registry_.emplace(directory_.path(), 1);
    EXPECT_TRUE(registry_->SynchronizeFile().ok());
  }

  // `sequence` is also the `return_sequence`, so a higher one stands for a detach and an attach.
  absl::Status Connect(ProcessIdentity process, uint64_t sequence = 10,
                       PeerVmState peer_vm_state = PeerVmState::kNone) {
    SW_ASSIGN_OR_RETURN(ClientKind kind, ReadClientKind(process, "socket"));
    if (process == destination_vm_) kind = ClientKind::kIncomingVm;
    auto registration = registry_->AddConnection(process, {kind, sequence, sequence, peer_vm_state});
    if (registration.ok()) registrations_[process.Encode()] = *registration;
    return registration.status();
  }

  // Leaves both VMs connected, which only a migration permits.
  void ConnectNewVmWhileOldVmIsAbsent() {
    destination_vm_ = new_vm_;
    ASSERT_TRUE(Connect(old_vm_).ok());
    RestartDaemon();
    ASSERT_TRUE(Connect(new_vm_).ok() && Connect(old_vm_).ok());
  }

  bool MayWrite(ProcessIdentity process, uint64_t return_sequence = 10) {
    return registry_->AdmitWrite(process.Encode(), return_sequence).ok();
  }

  // Sets a soft resource limit until the result is destroyed.
  static auto LowerLimit(__rlimit_resource resource, rlim_t value) {
    rlimit limit{};
    getrlimit(resource, &limit);
    const rlimit lower_limit{value, limit.rlim_max};
    setrlimit(resource, &lower_limit);
    return absl::Cleanup([resource, limit] { setrlimit(resource, &limit); });
  }

  TemporaryDirectory directory_;
  std::vector<pid_t> child_ids_;
  std::optional<ClientRegistry> registry_;
  std::map<uint64_t, std::shared_ptr<void>> registrations_;
  std::optional<ProcessIdentity> destination_vm_;
  const ProcessIdentity old_vm_ = StartProcess("qemu-system-x86");
  const ProcessIdentity new_vm_ = StartProcess("qemu-kvm");
  const ProcessIdentity tool_ = StartProcess("qemu-img");
};

TEST_F(ClientRegistryTest, WriteOfAVmRevokesOnlyTheVmsThatConnectedBeforeIt) {
  ConnectNewVmWhileOldVmIsAbsent();
  RestartDaemon();
  ASSERT_TRUE(Connect(new_vm_).ok() && Connect(old_vm_).ok());
  EXPECT_TRUE(MayWrite(old_vm_));
  EXPECT_TRUE(MayWrite(new_vm_));
  EXPECT_FALSE(MayWrite(old_vm_));
  RestartDaemon();
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_)));
  EXPECT_THAT(registry_->ListRefusedProcesses(), testing::ElementsAre(old_vm_.process_id));
  EXPECT_TRUE(Connect(new_vm_).ok());
}

TEST_F(ClientRegistryTest, VmThatHasUnpluggedTheDiskMayPlugItInAgain) {
  ConnectNewVmWhileOldVmIsAbsent();
  ASSERT_TRUE(MayWrite(new_vm_));
  registrations_.erase(old_vm_.Encode());
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_)));
  EXPECT_TRUE(MayWrite(new_vm_));
  registrations_.erase(new_vm_.Encode());
  EXPECT_TRUE(Connect(old_vm_).ok() && MayWrite(old_vm_));
}

TEST_F(ClientRegistryTest, VmThatReplacesItsConnectionKeepsItsOrder) {
  ConnectNewVmWhileOldVmIsAbsent();
  EXPECT_TRUE(Connect(old_vm_).ok() && MayWrite(old_vm_));
  EXPECT_TRUE(MayWrite(new_vm_));
  EXPECT_FALSE(MayWrite(old_vm_));
}

TEST_F(ClientRegistryTest, ToolWritesOnlyWhileNoVmRuns) {
  ASSERT_TRUE(Connect(tool_).ok() && MayWrite(tool_) && Connect(old_vm_).ok());
  EXPECT_FALSE(MayWrite(tool_));
  kill(static_cast<pid_t>(old_vm_.process_id), SIGKILL);
  siginfo_t information{};
  waitid(P_PID, old_vm_.process_id, &information, WEXITED | WNOWAIT);
  EXPECT_TRUE(MayWrite(tool_));
}

TEST_F(ClientRegistryTest, RefusedWriteRevokesNobody) {
  ASSERT_TRUE(Connect(old_vm_, 5).ok());
  RestartDaemon();
  ASSERT_TRUE(Connect(new_vm_).ok() && Connect(tool_).ok());
  EXPECT_FALSE(MayWrite(tool_));
  registrations_.erase(new_vm_.Encode());
  EXPECT_TRUE(Connect(old_vm_).ok());
}

TEST_F(ClientRegistryTest, RevocationNeedsNoFreeDescriptor) {
  ASSERT_TRUE(Connect(old_vm_).ok());
  RestartDaemon();
  {
    const auto restore_limit = LowerLimit(RLIMIT_NOFILE, 0);
    registry_->RevokeProcess(old_vm_.Encode());
    EXPECT_FALSE(Connect(new_vm_).ok());
    EXPECT_FALSE(ClientRegistry(directory_.path(), 1).SynchronizeFile().ok());
  }
  RestartDaemon();
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_)));
}

TEST_F(ClientRegistryTest, AdmitsNothingWhileTheFileCannotBeWritten) {
  ConnectNewVmWhileOldVmIsAbsent();
  signal(SIGXFSZ, SIG_IGN);
  {
    const auto restore_limit = LowerLimit(RLIMIT_FSIZE, 0);
    const bool is_admitted = MayWrite(new_vm_) || Connect(tool_).ok();
    ASSERT_FALSE(is_admitted);
  }
  EXPECT_TRUE(MayWrite(new_vm_));
  RestartDaemon();
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_)));
}

TEST_F(ClientRegistryTest, ReadsUnpaddedFileOfThePreviousRelease) {
  const std::string text = fmt::format("0 18446744073709551615 7\n{} {} 0\n{} {} 9\n", old_vm_.process_id,
                                       old_vm_.start_time, new_vm_.process_id, new_vm_.start_time);
  ASSERT_TRUE(ReplaceFile(GetVolumeFilePath(directory_.path(), 1, ".clients"), text).ok());
  RestartDaemon();
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_)));
  ASSERT_TRUE(Connect(tool_).ok());
  EXPECT_FALSE(MayWrite(tool_, /*return_sequence=*/9));
  EXPECT_TRUE(MayWrite(tool_, /*return_sequence=*/10));
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(new_vm_)));
}

TEST_F(ClientRegistryTest, DeviceExcludesToolWritesAndNewVms) {
  constexpr ProcessIdentity kDevice{.start_time = 1};
  ASSERT_TRUE(Connect(tool_).ok());
  EXPECT_TRUE(MayWrite(tool_));
  registry_->SetDevice(kDevice.Encode());
  EXPECT_FALSE(MayWrite(tool_));
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(new_vm_)));
  EXPECT_TRUE(MayWrite(kDevice));
  registry_->SetDevice(std::nullopt);
  EXPECT_FALSE(MayWrite(kDevice));
  EXPECT_TRUE(MayWrite(tool_));
}

TEST_F(ClientRegistryTest, DeviceWriteRevokesOnlyAVmThatADetachHasDisconnected) {
  constexpr ProcessIdentity kDevice{.start_time = 1};
  ASSERT_TRUE(Connect(old_vm_).ok());
  RestartDaemon();
  registry_->SetDevice(kDevice.Encode());
  EXPECT_FALSE(MayWrite(kDevice));
  EXPECT_TRUE(MayWrite(kDevice, /*return_sequence=*/11));
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_)));
}

TEST_F(ClientRegistryTest, AbsentVmDoesNotReconnectBesideADevice) {
  ASSERT_TRUE(Connect(old_vm_).ok());
  RestartDaemon();
  EXPECT_FALSE(registry_->CheckNewDevice(/*return_sequence=*/10).ok());
  EXPECT_TRUE(registry_->CheckNewDevice(/*return_sequence=*/11).ok());
  registry_->SetDevice(ProcessIdentity{.start_time = 1}.Encode());
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_, 11)));
  registry_->SetDevice(std::nullopt);
  EXPECT_TRUE(Connect(old_vm_, 12).ok() && MayWrite(old_vm_, 12));
}

TEST_F(ClientRegistryTest, AbsentVmExcludesAnotherUntilADetach) {
  ASSERT_TRUE(Connect(old_vm_).ok());
  RestartDaemon();
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(new_vm_)));
  ASSERT_TRUE(Connect(new_vm_, 11).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_, 11)));
  RestartDaemon();
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_, 11)));
  EXPECT_TRUE(Connect(old_vm_, 12).ok());  // Nobody has written.
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(new_vm_, 12)));
}

TEST_F(ClientRegistryTest, OnlyOneOfTwoVmsThatThePreviousReleaseHasAdmittedReconnects) {
  const std::string text = fmt::format("{} {} 10\n{} {} 10\n", old_vm_.process_id, old_vm_.start_time,
                                       new_vm_.process_id, new_vm_.start_time);
  ASSERT_TRUE(ReplaceFile(GetVolumeFilePath(directory_.path(), 1, ".clients"), text).ok());
  RestartDaemon();
  EXPECT_TRUE(Connect(old_vm_).ok());
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(new_vm_)));
}

TEST_F(ClientRegistryTest, VmFromBeforeADetachDoesNotReconnectIfItsSuccessorMayHaveMigrated) {
  ASSERT_TRUE(Connect(old_vm_).ok());
  RestartDaemon();
  EXPECT_FALSE(registry_->MayHaveLaterVm(old_vm_.Encode()));
  ASSERT_TRUE(Connect(new_vm_, 11).ok());
  registrations_.erase(new_vm_.Encode());
  RestartDaemon();
  EXPECT_TRUE(registry_->MayHaveLaterVm(old_vm_.Encode()));
  EXPECT_FALSE(Connect(old_vm_, 11, PeerVmState::kPresent).ok());
  EXPECT_TRUE(Connect(old_vm_, 11, PeerVmState::kNone).ok());
}

TEST_F(ClientRegistryTest, OnlyADestinationConnectsUnlessThePeerHasNoVm) {
  EXPECT_TRUE(absl::IsUnavailable(Connect(new_vm_, 10, PeerVmState::kUnknown)));
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(new_vm_, 10, PeerVmState::kPresent)));
  EXPECT_FALSE(
      registry_->AddConnection(new_vm_, {ClientKind::kMigratedVm, 10, 10, PeerVmState::kPresent}).ok());
  EXPECT_TRUE(Connect(tool_, 10, PeerVmState::kUnknown).ok());
  destination_vm_ = new_vm_;
  EXPECT_TRUE(Connect(new_vm_, 10, PeerVmState::kUnknown).ok());
}

TEST_F(ClientRegistryTest, WriteRevokesAReplayingOrHiddenClientThatWasAbsentAtItsFirstConnection) {
  for (const ProcessIdentity predecessor :
       {StartProcess("qemu-storage-da"), ProcessIdentity{.start_time = 7}}) {
    const ProcessIdentity concurrent_tool = StartProcess("fio");
    const ProcessIdentity successor = StartProcess("fio");
    ASSERT_TRUE(Connect(predecessor).ok() && Connect(concurrent_tool).ok());
    RestartDaemon();
    ASSERT_TRUE(Connect(successor).ok());
    RestartDaemon();
    EXPECT_TRUE(Connect(concurrent_tool).ok() && MayWrite(concurrent_tool));
    EXPECT_TRUE(Connect(predecessor).ok() && MayWrite(predecessor));
    EXPECT_TRUE(Connect(successor).ok() && MayWrite(successor));
    EXPECT_FALSE(MayWrite(predecessor));
    EXPECT_TRUE(MayWrite(concurrent_tool));
  }
}

TEST_F(ClientRegistryTest, KindOfTheOnlyClientSurvivesARestart) {
  const auto registration = registry_->AddConnection(tool_, {ClientKind::kReplayingTool, 10, 10});
  ASSERT_TRUE(registration.ok());
  RestartDaemon();
  const ProcessIdentity successor = StartProcess("fio");
  ASSERT_TRUE(Connect(successor).ok() && MayWrite(successor));
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(tool_)));
}

TEST_F(ClientRegistryTest, ReplacedVmDoesNotReconnectBesideTheDestinationOfItsSuccessor) {
  destination_vm_ = StartProcess("qemu-kvm");
  ASSERT_TRUE(Connect(old_vm_).ok());
  RestartDaemon();
  ASSERT_TRUE(Connect(new_vm_, 20).ok() && Connect(*destination_vm_, 20).ok());
  registrations_.erase(new_vm_.Encode());
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_, 20)));
  RestartDaemon();
  EXPECT_TRUE(absl::IsPermissionDenied(Connect(old_vm_, 20)));
  EXPECT_TRUE(Connect(*destination_vm_, 20).ok());
}

TEST_F(ClientRegistryTest, VmFromBeforeADetachReconnectsBesideItsOwnDestination) {
  destination_vm_ = new_vm_;
  ASSERT_TRUE(Connect(old_vm_).ok());
  RestartDaemon();
  EXPECT_TRUE(Connect(new_vm_, 20).ok() && Connect(old_vm_, 20).ok());
}

// Before Linux 6.9, the processes of another PID namespace share one identity.
TEST_F(ClientRegistryTest, DISABLED_ClientWithoutAnIdentityDoesNotWriteAfterItsSuccessor) {
  constexpr ProcessIdentity kHiddenProcess;
  ASSERT_TRUE(Connect(kHiddenProcess).ok());
  RestartDaemon();
  const auto successor = registry_->AddConnection(kHiddenProcess, {ClientKind::kUnknown, 10, 10});
  const bool has_successor_written = successor.ok() && MayWrite(kHiddenProcess);
  EXPECT_FALSE(has_successor_written && Connect(kHiddenProcess).ok() && MayWrite(kHiddenProcess));
}

}  // namespace
}  // namespace sidewinder
