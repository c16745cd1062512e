#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/time.h"
#include "host/state_directory.h"
#include "service/files.h"
#include "tests/support/fixture.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

constexpr std::string_view kBootId = "11111111-2222-3333-4444-555555555555";
constexpr size_t kVersionOffset = 8;
constexpr size_t kBootIdOffset = 12;

pb::Assignment MakeAssignment(VolumeId volume_id) {
  pb::Assignment assignment;
  assignment.mutable_layout()->set_volume_id(volume_id);
  return assignment;
}

pb::MirrorState MakeState(uint64_t generation) {
  pb::MirrorState state;
  state.set_generation(generation);
  state.mutable_layout()->set_name(std::string(generation % 8000, 'x'));
  return state;
}

void FlipByte(const std::filesystem::path& path, size_t offset) {
  std::fstream stream(path);
  const int byte = stream.seekg(offset).get();
  stream.seekp(offset).put(static_cast<char>(byte ^ 1));
}

struct StateFileTest : testing::Test {
  std::unique_ptr<MappedStateFile> CreateFile() {
    return MappedStateFile::Create(path, kBootId, MakeAssignment(7)).value();
  }

  const TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.path();
  const std::filesystem::path path = directory / "0000000000000007.state";
};

TEST_F(StateFileTest, KeepsStateAndMarksUntilErased) {
  auto file = CreateFile();
  EXPECT_FALSE(file->LoadState());
  file->StoreState(MakeState(5));
  file->StoreMark(3, 42, {1, 2, ~HoleBitmap(1)});

  file = MappedStateFile::Open(path, kBootId).value();
  EXPECT_EQ(file->LoadState().value().generation(), 5);
  EXPECT_EQ(file->LoadMark(42), (WriteMark{1, 2, ~HoleBitmap(1)}));
  EXPECT_EQ(file->LoadMark(43), WriteMark{});
  file->EraseState();

  file = MappedStateFile::Open(path, kBootId).value();
  EXPECT_FALSE(file->LoadState());
  EXPECT_EQ(file->LoadMark(42), WriteMark{});
  EXPECT_EQ(file->content().assignment().layout().volume_id(), 7);
}

// In each fixture, the host has ejected the replica on server0.
TEST_F(StateFileTest, OpensFilesOfEarlierBuilds) {
  for (const std::string name : {"state-v1.gz", "state-v1-grant.gz"}) {
    SCOPED_TRACE(name);
    const std::string content = ReadFixture(name);
    std::ofstream(path) << content;
    const auto file = MappedStateFile::Open(path, content.substr(kBootIdOffset, kBootId.size())).value();
    const pb::MirrorState state = file->LoadState().value();
    EXPECT_TRUE(state.may_be_copy());
    EXPECT_EQ(state.layout().name(), "vol0");
    EXPECT_EQ(state.layout().size_bytes(), 50 * kGiB);
    const pb::ReplicaLocation& survivor = state.layout().replicas(1);
    EXPECT_EQ(survivor.server(), "server1");
    ASSERT_EQ(state.record().in_sync_replica_ids_size(), 1);
    EXPECT_EQ(state.record().in_sync_replica_ids(0), survivor.replica_id());
    EXPECT_EQ(state.record().ejection_count(), 1);
    EXPECT_GT(file->LoadMark(survivor.replica_id()).sequence, 0);
    EXPECT_EQ(file->content().signed_grant().empty(), name == "state-v1.gz");
  }
}

TEST_F(StateFileTest, FileFromAnotherBootOrTruncatedIsInvalid) {
  CreateFile();
  EXPECT_TRUE(absl::IsDataLoss(MappedStateFile::Open(path, "another-boot").status()));
  for (const size_t size : {4096, 20, 0}) {
    std::filesystem::resize_file(path, size);
    EXPECT_TRUE(absl::IsDataLoss(MappedStateFile::Open(path, kBootId).status()));
  }
}

TEST_F(StateFileTest, CopyFromBeforeACommitIsInvalid) {
  for (const bool is_attached_again : {false, true}) {
    auto file = CreateFile();
    for (const uint64_t generation : {1, 2}) file->StoreState(MakeState(generation));
    const std::string old_content = ReadFile(path).value();
    if (is_attached_again) {
      ASSERT_TRUE(file->RemoveFile().ok());
      file = CreateFile();
    }
    file->StoreState(MakeState(3));
    std::fstream(path) << old_content;  // Without truncation.
    EXPECT_TRUE(absl::IsDataLoss(MappedStateFile::Open(path, kBootId).status()));
    ASSERT_TRUE(file->RemoveFile().ok());
    EXPECT_TRUE(std::filesystem::is_empty(directory));
  }
}

TEST_F(StateFileTest, StaysValidIfTheCounterCannotBeStored) {
  const auto file = CreateFile();
  const std::filesystem::path obstacle = directory / "0000000000000007.sequence.new";
  for (const uint64_t generation : {1, 2, 3}) {
    generation % 2 == 1 ? std::filesystem::create_directory(obstacle) : std::filesystem::remove(obstacle);
    file->StoreState(MakeState(generation));
    EXPECT_EQ(MappedStateFile::Open(path, kBootId).value()->LoadState().value().generation(), generation);
  }
}

TEST_F(StateFileTest, CopyWithOlderMarksIsInvalid) {
  const auto file = CreateFile();
  file->StoreState(MakeState(1));
  const std::string old_content = ReadFile(path).value();
  file->StoreMark(0, 42, {1, 2});
  std::ofstream(path) << old_content;
  EXPECT_TRUE(absl::IsDataLoss(MappedStateFile::Open(path, kBootId).status()));
}

TEST_F(StateFileTest, CorruptionNeverYieldsAnotherValue) {
  auto file = CreateFile();
  for (const uint64_t generation : {1, 2, 3}) {
    file->StoreState(MakeState(generation));
    file->StoreMark(0, 42, {1, generation});
  }
  int refused_count = 0;
  for (size_t offset = 0; offset < 856; ++offset) {
    FlipByte(path, offset);
    if (const auto reopened = MappedStateFile::Open(path, kBootId); reopened.ok()) {
      EXPECT_EQ((*reopened)->LoadState().value().generation(), 3) << "offset=" << offset;
      EXPECT_EQ((*reopened)->LoadMark(42), (WriteMark{1, 3})) << "offset=" << offset;
    } else {
      ++refused_count;
    }
    FlipByte(path, offset);
  }
  EXPECT_GT(refused_count, 200);
}

TEST_F(StateFileTest, SigkillLeavesLastCompleteStore) {
  CreateFile()->StoreState(MakeState(0));
  uint64_t generation = 0;
  for (int kill_count = 0; kill_count < 200 || generation == 0; ++kill_count) {
    auto file = MappedStateFile::Open(path, kBootId);
    ASSERT_EQ(file.status(), absl::OkStatus());
    const uint64_t previous_generation = std::exchange(generation, (*file)->LoadState().value().generation());
    ASSERT_GE(generation, previous_generation);
    ASSERT_LE((*file)->LoadMark(42).sequence - generation, 1);

    const pid_t child_pid = fork();
    ASSERT_GE(child_pid, 0);
    if (child_pid == 0) {
      for (uint64_t next_generation = generation + 1;; ++next_generation) {
        (*file)->StoreMark(0, 42, {1, next_generation});
        (*file)->StoreState(MakeState(next_generation));
      }
    }
    std::this_thread::sleep_for(2ms);
    kill(child_pid, SIGKILL);
    waitpid(child_pid, nullptr, 0);
  }
}

TEST_F(StateFileTest, DirectoryLoadsValidFilesAndDeletesInvalidOnes) {
  const StateDirectory state_directory = StateDirectory::Open(directory).value();
  CreateFile();  // With another boot id.
  ASSERT_TRUE(state_directory.CreateFile(MakeAssignment(8)).ok());
  const auto files = state_directory.LoadFiles().value();
  ASSERT_EQ(files.size(), 1);
  EXPECT_EQ(files[0]->content().assignment().layout().volume_id(), 8);
  EXPECT_FALSE(std::filesystem::exists(path));
}

TEST_F(StateFileTest, UnknownVersionIsRefusedUntouched) {
  CreateFile();
  FlipByte(path, kVersionOffset + 1);
  const std::string expected_content = ReadFile(path).value();
  EXPECT_TRUE(absl::IsUnimplemented(StateDirectory::Open(directory).value().LoadFiles().status()));
  EXPECT_TRUE(ReadFile(path).value() == expected_content);
}

TEST_F(StateFileTest, RefusesLockedOrWorldWritableDirectory) {
  {
    const StateDirectory first = StateDirectory::Open(directory).value();
    EXPECT_TRUE(absl::IsFailedPrecondition(StateDirectory::Open(directory).status()));
  }
  EXPECT_TRUE(StateDirectory::Open(directory).ok());
  std::filesystem::permissions(directory, std::filesystem::perms::all);
  EXPECT_TRUE(absl::IsFailedPrecondition(StateDirectory::Open(directory).status()));
}

}  // namespace
}  // namespace sidewinder
