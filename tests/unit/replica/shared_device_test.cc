// The writes of disk files that share one device.

#include <gtest/gtest.h>

#include "replica/fair_queue.h"
#include "tests/unit/replica/test_server.h"

namespace sidewinder {
namespace {

class SharedDeviceTest : public testing::Test {
 protected:
  static constexpr uint32_t kMaxDiskCount = 24;

  struct DiskFile {
    DiskFile(SharedDeviceTest& test, uint32_t index)
        : medium(test.scheduler_),
          device(test.loop_, medium,
                 {.get_extra_latency = [&test](const auto&) { return test.EnqueueOperation(); },
                  .is_in_file_system = true}),
          disk(test.loop_, device, test.group_, test.group_.GetMember(index)),
          queue(
              test.loop_, disk, [] { return false; }, test.group_, kGiB) {}

    SimulatedMedium medium;
    SimulatedDisk device;
    MonitoredDisk disk;
    FairQueue queue;
  };

  // Returns the operation's latency. The device serves one at a time, and then adds `base_latency_`.
  Duration EnqueueOperation() {
    idle_time_ = std::max(idle_time_, loop_.GetTime()) + service_time_;
    queue_delay_sum_ += idle_time_ - loop_.GetTime();
    ++operation_count_;
    return idle_time_ - loop_.GetTime() + base_latency_;
  }

  DiskFile& AddDiskFile() { return files_.emplace_back(*this, files_.size()); }

  void RepeatWrite(DiskFile& file, Durability durability) {
    file.disk.Write(0, {block_}, durability, TrafficClass::kMetadata,
                    [this, &file, durability](const absl::Status&) { RepeatWrite(file, durability); });
  }

  void StartWriteBack(int concurrency) {
    DiskFile& file = AddDiskFile();
    for (int count = 0; count < concurrency; ++count) RepeatWrite(file, Durability::kVolatile);
  }

  void MeasureDevice(Duration duration) {
    queue_delay_sum_ = 0s;
    operation_count_ = 0;
    scheduler_.RunFor(duration);
  }

  Scheduler scheduler_;
  SimulatedLoop loop_{scheduler_};
  DiskGroup group_{{.server_bandwidth_bytes_per_second = kGiB}, kMaxDiskCount};
  const Buffer block_ = Buffer::AllocateZeroed(kBlockSize);
  Duration service_time_ = 20us;
  Duration base_latency_ = 400us;
  MonotonicTime idle_time_;
  Duration queue_delay_sum_{};
  int64_t operation_count_ = 0;
  std::list<DiskFile> files_;
};

TEST_F(SharedDeviceTest, WriteBackKeepsAShortQueueAtADeviceThatSlowsDown) {
  while (files_.size() < kMaxDiskCount) StartWriteBack(64);
  MeasureDevice(1s);
  EXPECT_GT(operation_count_, 0.95 * (1s / service_time_));
  service_time_ = 100us;
  for (int second = 0; second < 7; ++second) {
    MeasureDevice(1s);
    EXPECT_LT(queue_delay_sum_ / operation_count_, 8ms) << "second=" << second;
    EXPECT_GT(operation_count_, 0.95 * (1s / service_time_));
  }
}

TEST_F(SharedDeviceTest, WriteBackTakesNoQueueOfDurableWritesForBaseLatency) {
  constexpr int kDurableWriteCount = 100;
  DiskFile& neighbor = AddDiskFile();
  while (files_.size() < kMaxDiskCount) StartWriteBack(64);
  scheduler_.RunFor(1s);
  service_time_ = 100us;
  for (int count = 0; count < kDurableWriteCount; ++count) RepeatWrite(neighbor, Durability::kDurable);
  scheduler_.RunFor(1s);
  MeasureDevice(5s);
  // Each disk keeps one write-back at the device.
  EXPECT_LE(queue_delay_sum_ / operation_count_ / service_time_, kDurableWriteCount + kMaxDiskCount);
}

TEST_F(SharedDeviceTest, WriteBackStaysParallelAfterAStepOfTheBaseLatency) {
  constexpr int kConcurrency = 256;
  StartWriteBack(kConcurrency);
  scheduler_.RunFor(1s);
  base_latency_ = 300ms;
  scheduler_.RunFor(1200ms);
  MeasureDevice(9s);
  EXPECT_GT(operation_count_, 0.8 * kConcurrency * (9s / base_latency_));
}

TEST_F(SharedDeviceTest, BusyVolumeKeepsUpBehindAQueueThatNoWindowLimits) {
  service_time_ = 1ms;
  DiskFile& neighbor = AddDiskFile();
  for (int count = 0; count < 120; ++count) RepeatWrite(neighbor, Durability::kDurable);
  scheduler_.RunFor(1s);
  DiskFile& file = AddDiskFile();
  std::vector<FairQueue::StartedRequest> batch;
  int finished_count = 0;
  const auto write_batch = [&] {
    file.disk.Write(0, BufferList(batch.size(), block_), Durability::kDurable, TrafficClass::kGuest,
                    [&, requests = batch](const absl::Status&) {
                      for (const auto& request : requests) file.queue.FinishRequest(request);
                      finished_count += requests.size();
                    });
    batch.clear();
  };
  const auto key = file.queue.AddStream([&](const Frame&, const FairQueue::StartedRequest& started) {
    if (batch.empty()) loop_.Post(write_batch);
    batch.push_back(started);
  });
  Frame request = MakeRangeRequest(FrameType::kWrite, {0, kBlockSize});
  request.payload = block_;
  constexpr int kWritesPerSecond = 500;
  for (int count = 1; count <= 20 * kWritesPerSecond; ++count) {
    file.queue.SubmitRequest(key, request);
    scheduler_.RunFor(Duration(1s) / kWritesPerSecond);
    ASSERT_LT(count - finished_count, kWritesPerSecond) << "count=" << count;
  }
}

}  // namespace
}  // namespace sidewinder
