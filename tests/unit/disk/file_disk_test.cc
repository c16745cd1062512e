#include "disk/file_disk.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <thread>

#include "disk/in_flight_limit.h"
#include "runtime/loop_thread.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/disk/blocking_disk.h"
#include "tests/unit/runtime/test_loop.h"

// The errors of the next calls of preadv, which FileDisk uses on tmpfs.
static std::vector<int> injected_read_errors;

extern "C" ssize_t preadv(int descriptor, const iovec* vectors, int vector_count, off_t offset) {
  if (injected_read_errors.empty()) return preadv2(descriptor, vectors, vector_count, offset, 0);
  errno = injected_read_errors.back();
  injected_read_errors.pop_back();
  return -1;
}

namespace sidewinder {
namespace {

using testing::HasSubstr;

constexpr uint64_t kDiskSize = 16 * kMiB;
// More than a disk keeps in flight.
constexpr int kManyWriteCount = 1500;

std::unique_ptr<Disk> OpenDisk(TestLoop& loop, const std::filesystem::path& path) {
  SW_CHECK(CreateSparseFile(path, kDiskSize).ok());
  return CreateFileDisk(*loop, OpenDiskFile(path).value());
}

// Returns the bytes written.
std::string StartManyWrites(Disk& disk, int& success_count) {
  std::string content;
  for (int index = 0; index < kManyWriteCount; ++index) {
    const std::string block = fmt::format("{:4096}", index);
    disk.Write(content.size(), {ToBuffer(block)}, Durability::kVolatile, TrafficClass::kGuest,
               [&](const absl::Status& status) { success_count += status.ok() ? 1 : 0; });
    content += block;
  }
  return content;
}

// The parameter is the parent directory of the file.
class FileDiskTest : public testing::TestWithParam<const char*> {
 protected:
  TestLoop loop_;
  TemporaryDirectory directory_{GetParam()};
  const std::filesystem::path path_ = directory_ / "disk";
  std::unique_ptr<Disk> file_disk_ = OpenDisk(loop_, path_);
  BlockingDisk disk_{loop_, *file_disk_};
};
INSTANTIATE_TEST_SUITE_P(FileSystems, FileDiskTest, testing::Values("/var/tmp", "/dev/shm"));

TEST_P(FileDiskTest, ReadsBackGatheredWritesAndZeroes) {
  const uint64_t size = file_disk_->GetSectorSize();
  const std::string first(size, 'a'), second(size, 'b'), zeroes(size, '\0');
  ASSERT_TRUE(disk_.Write(size, {ToBuffer(first + first), ToBuffer(second)}).ok());
  ASSERT_TRUE(disk_.WriteZeroes({2 * size, size}).ok());
  ASSERT_TRUE(disk_.Flush().ok());
  EXPECT_EQ(disk_.Read({0, 5 * size}).value(), zeroes + first + zeroes + second + zeroes);
}

// The loop follows a leader whenever it may, and the leader releases it after every few iterations.
class MovingFileDiskTest : public FileDiskTest {
 protected:
  MovingFileDiskTest() {
    UringEventLoop& leader = leader_->loop();
    leader_->Call([&leader] {
      leader.SetIterationHandler([&leader](Duration, MonotonicTime) {
        if (leader.GenerateRandom() % 8 == 0) leader.ReleaseFollowers(leader.GetFollowerCount());
      });
    });
    loop_->SetIterationHandler([this, &leader](Duration, MonotonicTime) {
      if (!loop_->IsPinned()) loop_->FollowLeader(&leader, *leader.inbox());
    });
  }

  // Calls `start_operation` on the leader's thread, and runs the loop until the operation has completed.
  absl::Status RunOnLeader(const std::function<void(StatusCallback)>& start_operation) {
    absl::Status result;
    std::function<void()> try_start = [&] {
      if (!loop_->IsFollowing()) return static_cast<void>(loop_->StartTimer(loop_->GetTime(), try_start));
      start_operation([&](const absl::Status& status) {
        result = status;
        has_completed_on_own_thread_ = std::this_thread::get_id() == own_thread_id_;
        EXPECT_NE(has_completed_on_own_thread_, loop_->IsFollowing());
        loop_->Stop();
      });
    };
    loop_->Post(try_start);
    loop_->Run();
    return result;
  }

  const std::unique_ptr<LoopThread> leader_ = LoopThread::Start("leader").value();
  const std::thread::id own_thread_id_ = std::this_thread::get_id();
  bool has_completed_on_own_thread_ = false;
};
INSTANTIATE_TEST_SUITE_P(DirectIo, MovingFileDiskTest, testing::Values("/var/tmp"));

TEST_P(MovingFileDiskTest, CompletionsFollowTheLoop) {
  int forwarded_count = 0;
  std::string content;
  for (int index = 0; index < 200; ++index) {
    const std::string block = fmt::format("{:4096}", index);
    const bool leaves_leader = index % 8 == 0;
    UringEventLoop::ThreadPin pin;
    const auto write_block = [&](StatusCallback callback) {
      file_disk_->Write(content.size(), {ToBuffer(block)}, Durability::kVolatile, TrafficClass::kGuest,
                        std::move(callback));
      // After a random release, the loop may follow again before the write completes.
      if (leaves_leader) pin = loop_->PinToOwnThread();
    };
    ASSERT_TRUE(RunOnLeader(write_block).ok());
    EXPECT_TRUE(has_completed_on_own_thread_ || !leaves_leader);
    forwarded_count += has_completed_on_own_thread_ ? 1 : 0;
    content += block;
  }
  EXPECT_THAT(forwarded_count, testing::AllOf(testing::Gt(0), testing::Lt(200)));
  EXPECT_EQ(disk_.Read({0, content.size()}).value(), content);
}

TEST_P(MovingFileDiskTest, DeallocatesAndReportsErrorsOnTheLoopsOwnThread) {
  ASSERT_TRUE(disk_.Write(0, {ToBuffer(std::string(kBlockSize, 'a'))}).ok());
  const auto write_zeroes = [&](StatusCallback callback) {
    file_disk_->WriteZeroes({0, kBlockSize}, TrafficClass::kGuest, std::move(callback));
  };
  EXPECT_TRUE(RunOnLeader(write_zeroes).ok());
  EXPECT_TRUE(has_completed_on_own_thread_);
  EXPECT_EQ(disk_.Read({0, kBlockSize}).value(), std::string(kBlockSize, '\0'));

  std::filesystem::resize_file(path_, 0);
  const auto read_block = [&](StatusCallback callback) {
    file_disk_->Read({0, kBlockSize}, TrafficClass::kGuest,
                     [callback = std::move(callback)](const absl::StatusOr<Buffer>& data) mutable {
                       callback(data.status());
                     });
  };
  EXPECT_FALSE(RunOnLeader(read_block).ok());
  EXPECT_TRUE(has_completed_on_own_thread_);
  EXPECT_TRUE(loop_->IsPinned());
}

class FileDiskErrorTest : public FileDiskTest {};
INSTANTIATE_TEST_SUITE_P(Memory, FileDiskErrorTest, testing::Values("/dev/shm"));

TEST_P(FileDiskErrorTest, RepeatsAnOperationAfterEagainOrEintr) {
  injected_read_errors = {EAGAIN, EINTR, EAGAIN};
  EXPECT_TRUE(disk_.Read({0, kBlockSize}).ok());
  EXPECT_TRUE(injected_read_errors.empty());
}

TEST_P(FileDiskErrorTest, IsRemovedAfterEnodevButNotAfterOneErrorWhileItsPathIsGone) {
  auto is_removed_after = [&](std::vector<int> errors) {
    injected_read_errors = errors;
    EXPECT_EQ(disk_.Read({0, kBlockSize}).ok(), errors.empty());
    return file_disk_->IsRemoved();
  };
  EXPECT_TRUE(is_removed_after({ENODEV}));
  EXPECT_FALSE(is_removed_after({EIO}));
  std::filesystem::remove(path_);
  ASSERT_TRUE(CreateSparseFile(path_, kDiskSize).ok());
  EXPECT_FALSE(is_removed_after({}));
  EXPECT_FALSE(is_removed_after({EIO}));
  EXPECT_TRUE(is_removed_after({ENODEV}));
}

TEST_P(FileDiskErrorTest, IsRemovedOnceNoOperationHasSucceededForSeconds) {
  injected_read_errors = {EIO};
  ASSERT_FALSE(disk_.Read({0, kBlockSize}).ok());
  std::this_thread::sleep_for(5100ms);
  injected_read_errors = {EIO};
  ASSERT_FALSE(disk_.Read({0, kBlockSize}).ok());
  EXPECT_TRUE(file_disk_->IsRemoved());
  ASSERT_TRUE(disk_.Read({0, kBlockSize}).ok());
  EXPECT_FALSE(file_disk_->IsRemoved());
}

TEST_P(FileDiskTest, ZeroingFreesSpace) {
  ASSERT_TRUE(disk_.Write(0, {Buffer::AllocateZeroed(kMiB)}).ok());
  ASSERT_TRUE(disk_.WriteZeroes({0, kDiskSize}).ok());
  struct stat status {};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_LT(status.st_blocks * 512, 64 * kKiB);
  EXPECT_EQ(status.st_size, kDiskSize);
}

TEST_P(FileDiskTest, CompletesMoreOperationsThanItKeepsInFlight) {
  int success_count = 0;
  const std::string content = StartManyWrites(*file_disk_, success_count);
  ASSERT_TRUE(loop_.RunUntil([&] { return success_count == kManyWriteCount; }));
  EXPECT_TRUE(disk_.Read({0, content.size()}).value() == content);
}

TEST_P(FileDiskTest, ReadOfATruncatedFileFails) {
  std::filesystem::resize_file(path_, kBlockSize);
  EXPECT_THAT(disk_.Read({0, 2 * kBlockSize}).status().ToString(), HasSubstr("offset=4096 length=4096"));
}

TEST_P(FileDiskTest, DestructionDropsCallbacksAndReleasesTheLock) {
  EXPECT_THAT(OpenDiskFile(path_).status().ToString(), HasSubstr("is in use"));
  int success_count = 0;
  StartManyWrites(*file_disk_, success_count);
  file_disk_.reset();
  loop_.RunFor(100ms);
  EXPECT_TRUE(loop_.RunUntil([&] { return OpenDiskFile(path_).ok(); }));
  EXPECT_EQ(success_count, 0);
}

TEST_P(FileDiskTest, CreationKeepsAnExistingFile) {
  ASSERT_TRUE(CreateSparseFile(path_, kMiB).ok());
  EXPECT_EQ(std::filesystem::file_size(path_), kDiskSize);
}

TEST(InFlightLimitTest, RisesOnlyWhileItHoldsBackASlowDevice) {
  InFlightLimit limit;
  const auto complete_round = [&](Duration latency, bool has_waiting_operation) {
    for (int count = limit.count(); count > 0; --count)
      limit.RecordCompletion(latency, has_waiting_operation);
    return limit.count();
  };
  EXPECT_EQ(complete_round(1ms, true), 256);
  EXPECT_EQ(complete_round(60s, true), 256);  // The end of a freeze.
  EXPECT_EQ(complete_round(300ms, false), 256);
  for (const int expected_count : {512, 1024, 2048, 2048})
    EXPECT_EQ(complete_round(300ms, true), expected_count);
  EXPECT_EQ(complete_round(1ms, true), 256);
}

TEST(DiskFileTest, RefusesAMissingPathAndASpecialFile) {
  const TemporaryDirectory directory;
  EXPECT_TRUE(absl::IsNotFound(OpenDiskFile(directory / "fifo").status()));
  ASSERT_EQ(mkfifo((directory / "fifo").c_str(), 0600), 0);
  EXPECT_TRUE(absl::IsInvalidArgument(OpenDiskFile(directory / "fifo").status()));
}

class FrozenFileSystemTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!RunCommand(
            "mkdir mount && truncate -s 64M image && mkfs.ext4 -q image && mount -o loop image mount"))
      GTEST_SKIP() << "requires the privilege to mount a loop device";
  }
  void TearDown() override {
    if (!IsSkipped()) RunCommand("umount -l mount");
  }

  bool RunCommand(const std::string& command) const {
    return std::system(fmt::format("cd '{}' && {}", (directory_ / ".").string(), command).c_str()) == 0;
  }

  TemporaryDirectory directory_{"/dev/shm"};
};

TEST_F(FrozenFileSystemTest, BlocksNeitherTheLoopNorAnotherDisk) {
  TestLoop loop;
  const std::unique_ptr<Disk> frozen_disk = OpenDisk(loop, directory_ / "mount/disk");
  const TemporaryDirectory healthy_directory("/var/tmp");
  const std::unique_ptr<Disk> healthy_disk = OpenDisk(loop, healthy_directory / "disk");
  ASSERT_TRUE(RunCommand("fsfreeze --freeze mount"));

  // Unlike writes, which the kernel may serialize per file, each of these occupies a worker.
  int frozen_count = 0;
  for (int index = 0; index < 500; ++index)
    frozen_disk->WriteZeroes({8 * kMiB, kBlockSize}, TrafficClass::kGuest, [](const absl::Status&) {});
  StartManyWrites(*frozen_disk, frozen_count);
  int healthy_count = 0;
  StartManyWrites(*healthy_disk, healthy_count);
  EXPECT_TRUE(loop.RunUntil([&] { return healthy_count == kManyWriteCount; }));
  EXPECT_EQ(frozen_count, 0);

  ASSERT_TRUE(RunCommand("fsfreeze --unfreeze mount"));
  EXPECT_TRUE(loop.RunUntil([&] { return frozen_count == kManyWriteCount; }));
}

TEST(DiskErrorTest, DeviceErrorsMeanNeitherBlankNorFull) {
  for (const int error_number : {EIO, ENODEV, ENXIO, ENOMEDIUM, ENODATA, ENOMEM}) {
    EXPECT_TRUE(absl::IsInternal(MakeDiskError(error_number, "read"))) << "errno=" << error_number;
  }
  EXPECT_TRUE(absl::IsResourceExhausted(MakeDiskError(ENOSPC, "write")));
}

}  // namespace
}  // namespace sidewinder
