#include "frontend/vhost_user/vhost_user_export.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include "bench/vhost_driver/driver.h"
#include "runtime/loop_thread.h"
#include "tests/support/fake_block_device.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder::vhost_user {
namespace {

using Completion = DriverQueue::Completion;
using Layout = DriverQueue::Layout;
using Operation = FakeBlockDevice::Operation;
using Requests = std::deque<FakeBlockDevice::Request>;

constexpr uint32_t kSlotSize = kMiB;
constexpr uint32_t kDataSize = 2 * kBlockSize;  // In slot 0 it spans two memory regions.

struct FakeGuestTracker : GuestTracker {
  bool MayReplay(uint64_t, uint64_t) override { return is_owner; }

  std::atomic<bool> is_owner = true;
};

class VhostUserExportTest : public testing::Test {
 protected:
  VhostUserExportTest() {
    RestartExport();
    SW_CHECK(driver_.Connect(socket_path_).ok());
  }
  ~VhostUserExportTest() override {
    thread_->Call([this] { export_.reset(); });
  }

  void RestartExport() {
    thread_->Call([this] {
      export_.reset();
      export_ = VhostUserExport::Listen(thread_->loop(), socket_path_, device_,
                                        {.serial = "vol0", .guest_tracker = &tracker_})
                    .value();
    });
  }

  // Returns once the export has handled every earlier message and kick.
  void WaitForExport() { ExchangeMessage(MessageType::kGetFeatures, ""); }

  Message ExchangeMessage(MessageType type, const std::string& payload, std::vector<int> descriptors = {}) {
    SW_CHECK(driver_.Send(type, payload, std::move(descriptors)).ok());
    return driver_.ReceiveReply().value();
  }

  uint64_t RequestReply(MessageType type, const std::string& payload,
                        const std::vector<int>& descriptors = {}) {
    SW_CHECK(SendMessage(driver_.socket(), type, kNeedReplyFlag, payload, descriptors).ok());
    Message reply = driver_.ReceiveReply().value();
    EXPECT_EQ(reply.type, type);
    return reply.TakeValue<uint64_t>().value();
  }

  // Submits the added requests, and returns the device's requests once there are `min_count`.
  Requests TakeDeviceRequests(size_t min_count) {
    queue_.SubmitRequests();
    do WaitForExport();
    while (thread_->Call([this] { return device_.requests.size(); }) < min_count);
    return thread_->Call([this] { return std::exchange(device_.requests, {}); });
  }

  void Complete(FakeBlockDevice::Request& request, const absl::Status& status = absl::OkStatus()) {
    thread_->Call([&] { request.complete(status); });
  }

  // For requests that do not reach the device.
  uint8_t RunRequest(uint32_t type, uint64_t sector, uint32_t data_size) {
    queue_.AddRequest(0, type, sector, data_size);
    queue_.SubmitRequests();
    return queue_.WaitForCompletion().value().status;
  }

  uint32_t StoreZeroingSegment(const virtio_blk_discard_write_zeroes& segment) {
    std::memcpy(queue_.GetData(0).data(), &segment, sizeof(segment));
    return sizeof(segment);
  }

  size_t CountReadBytes(uint16_t slot) {
    return std::ranges::count(queue_.GetData(slot), FakeBlockDevice::kReadByte);
  }

  TemporaryDirectory directory_;
  const std::filesystem::path socket_path_ = directory_ / "socket";
  FakeBlockDevice device_;
  FakeGuestTracker tracker_;
  const std::unique_ptr<LoopThread> thread_ = LoopThread::Start("export").value();
  std::unique_ptr<VhostUserExport> export_;
  Driver driver_{/*queue_count=*/2, kSlotSize};
  DriverQueue& queue_ = driver_.GetQueue(0);
};

TEST_F(VhostUserExportTest, ReadsCompleteOutOfOrderOnSeveralQueues) {
  queue_.AddRequest(0, VIRTIO_BLK_T_IN, 3, kDataSize);
  queue_.AddRequest(1, VIRTIO_BLK_T_IN, 0, kDataSize);
  Requests requests = TakeDeviceRequests(2);
  EXPECT_EQ(requests[0].range, (ByteRange{3 * kSectorSize, kDataSize}));
  DriverQueue& other_queue = driver_.GetQueue(1);
  other_queue.AddRequest(7, VIRTIO_BLK_T_IN, 0, kDataSize);
  other_queue.SubmitRequests();
  Complete(TakeDeviceRequests(1)[0]);
  EXPECT_EQ(other_queue.WaitForCompletion(), (Completion{7, VIRTIO_BLK_S_OK}));

  Complete(requests[1], absl::InternalError("I/O error"));
  Complete(requests[0]);
  EXPECT_EQ(queue_.WaitForCompletion(), (Completion{1, VIRTIO_BLK_S_IOERR}));
  EXPECT_EQ(queue_.WaitForCompletion(), (Completion{0, VIRTIO_BLK_S_OK}));
  EXPECT_EQ(CountReadBytes(0), kDataSize);
}

TEST_F(VhostUserExportTest, WriteDataIsUnaffectedByLaterChangesOfGuestMemory) {
  std::ranges::fill(queue_.GetData(0), 1);
  queue_.AddRequest(0, VIRTIO_BLK_T_OUT, 0, kDataSize);
  const Requests requests = TakeDeviceRequests(1);
  std::ranges::fill(queue_.GetData(0), 2);
  EXPECT_EQ(std::ranges::count(requests[0].data.span(), 1), kDataSize);
}

TEST_F(VhostUserExportTest, DiscardAndWriteZeroesZeroTheRange) {
  for (const uint32_t type : {VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES}) {
    queue_.AddRequest(0, type, 0, StoreZeroingSegment({.sector = 5, .num_sectors = 9}));
    Requests requests = TakeDeviceRequests(1);
    EXPECT_EQ(requests[0].operation, Operation::kWriteZeroes);
    EXPECT_EQ(requests[0].range, (ByteRange{5 * kSectorSize, 9 * kSectorSize}));
    Complete(requests[0]);
    EXPECT_EQ(queue_.WaitForCompletion(), (Completion{0, VIRTIO_BLK_S_OK}));
  }
}

TEST_F(VhostUserExportTest, RefusesInvalidRequestsAndContinues) {
  EXPECT_EQ(RunRequest(VIRTIO_BLK_T_IN, device_.size / kSectorSize - 1, kBlockSize), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(RunRequest(VIRTIO_BLK_T_OUT, 1ULL << 55, kBlockSize), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(RunRequest(VIRTIO_BLK_T_OUT, 0, 100), VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(
      RunRequest(VIRTIO_BLK_T_DISCARD, 0, StoreZeroingSegment({.sector = UINT64_MAX, .num_sectors = 2})),
      VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(RunRequest(VIRTIO_BLK_T_DISCARD, 0, StoreZeroingSegment({.flags = 1})), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(RunRequest(99, 0, 0), VIRTIO_BLK_S_UNSUPP);
  EXPECT_EQ(RunRequest(VIRTIO_BLK_T_GET_ID, 0, VIRTIO_BLK_ID_BYTES), VIRTIO_BLK_S_OK);
  EXPECT_STREQ(reinterpret_cast<const char*>(queue_.GetData(0).data()), "vol0");
}

TEST_F(VhostUserExportTest, LosesNoNotificationWhenTheIndexesWrap) {
  for (int round = 0; round < 700; ++round) {
    for (uint16_t slot = 0; slot < 100; ++slot) {
      queue_.AddRequest(slot, VIRTIO_BLK_T_FLUSH, 0, 0);
      queue_.SubmitRequests();
    }
    for (uint16_t slot = 0; slot < 100; ++slot)
      ASSERT_EQ(queue_.WaitForCompletion(), (Completion{slot, VIRTIO_BLK_S_OK}));
  }
}

TEST_F(VhostUserExportTest, RestartReplaysExactlyTheUnfinishedRequestsInOrder) {
  for (const uint16_t slot : {9, 2, 5}) queue_.AddRequest(slot, VIRTIO_BLK_T_OUT, slot, kSectorSize);
  Complete(TakeDeviceRequests(3)[2]);
  EXPECT_EQ(queue_.WaitForCompletion().value().slot, 5);
  RestartExport();
  ASSERT_TRUE(driver_.Connect(socket_path_).ok());
  EXPECT_EQ(TakeDeviceRequests(0).size(), 2);

  RestartExport();
  queue_.AddRequest(1, VIRTIO_BLK_T_OUT, 1, kSectorSize);
  queue_.SubmitRequests();
  ASSERT_TRUE(driver_.Connect(socket_path_).ok());
  std::vector<uint16_t> slots;
  for (FakeBlockDevice::Request& request : TakeDeviceRequests(0)) {
    Complete(request);
    slots.push_back(queue_.WaitForCompletion().value().slot);
    EXPECT_EQ(request.range.offset, slots.back() * kSectorSize);
  }
  EXPECT_THAT(slots, testing::ElementsAre(9, 2, 1));
}

TEST_F(VhostUserExportTest, MigrationWithoutADrainReplaysNoCompletedRequest) {
  for (const uint16_t slot : {9, 2, 5}) queue_.AddRequest(slot, VIRTIO_BLK_T_OUT, slot, kSectorSize);
  Complete(TakeDeviceRequests(3)[2]);
  driver_.DiscardInflightRegion();
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    RestartExport();
    ASSERT_TRUE(driver_.Connect(socket_path_).ok());
    std::vector<uint64_t> sectors;
    for (const auto& request : TakeDeviceRequests(0)) sectors.push_back(request.range.offset / kSectorSize);
    EXPECT_THAT(sectors, testing::UnorderedElementsAre(9, 2));
  }
}

TEST_F(VhostUserExportTest, StandbyReplaysOnlyForARunningGuestOrAsTheOwner) {
  queue_.AddRequest(0, VIRTIO_BLK_T_OUT, 0, kSectorSize);
  TakeDeviceRequests(1);
  tracker_.is_owner = false;
  ASSERT_TRUE(driver_.Connect(socket_path_).ok());
  EXPECT_EQ(TakeDeviceRequests(0).size(), 0);
  queue_.AddRequest(1, VIRTIO_BLK_T_OUT, 1, kSectorSize);
  ASSERT_EQ(TakeDeviceRequests(1).size(), 2);

  ASSERT_TRUE(driver_.Connect(socket_path_).ok());
  RequestReply(MessageType::kGetQueueBase, EncodeValue(QueueValue{}));  // A stop does not wait for them.
  ASSERT_TRUE(driver_.Connect(socket_path_).ok());
  ASSERT_EQ(TakeDeviceRequests(0).size(), 0);
  tracker_.is_owner = true;
  EXPECT_EQ(TakeDeviceRequests(1).size(), 2);
}

TEST_F(VhostUserExportTest, RequestWaitsForARegionThatIsRemovedAndAddedAgain) {
  EXPECT_EQ(RequestReply(MessageType::kGetMaxMemorySlots, ""), 512);
  const FileDescriptor file = CreateSealedMemoryFile(kDataSize).value();
  const std::string region = EncodeValue(SingleMemoryRegion{.region = {.size = kDataSize}});
  EXPECT_EQ(RequestReply(MessageType::kAddMemoryRegion, region, {file.get()}), 0);
  EXPECT_EQ(RequestReply(MessageType::kRemoveMemoryRegion, region), 0);
  queue_.AddRequest(0, VIRTIO_BLK_T_OUT, 0, kDataSize);
  queue_.layout().requests[0].descriptors[1].addr = 0;
  ASSERT_EQ(TakeDeviceRequests(0).size(), 0);
  EXPECT_EQ(RequestReply(MessageType::kAddMemoryRegion, region, {file.get()}), 0);
  EXPECT_EQ(TakeDeviceRequests(0).size(), 1);
  EXPECT_EQ(RequestReply(MessageType::kRemoveMemoryRegion, region), 0);
  EXPECT_NE(RequestReply(MessageType::kRemoveMemoryRegion, region), 0);
}

TEST_F(VhostUserExportTest, ResultOfAClosedConnectionDoesNotTouchGuestMemory) {
  queue_.AddRequest(0, VIRTIO_BLK_T_IN, 0, kDataSize);
  Requests requests = TakeDeviceRequests(1);
  ASSERT_TRUE(driver_.Connect(socket_path_).ok());
  Complete(requests[0]);
  EXPECT_EQ(CountReadBytes(0), 0);
  EXPECT_EQ(queue_.TakeCompletion(), std::nullopt);
}

TEST_F(VhostUserExportTest, ReadSurvivesANewMemoryTable) {
  queue_.AddRequest(0, VIRTIO_BLK_T_IN, 0, kDataSize);
  ASSERT_TRUE(driver_.SendMemoryTable().ok());
  WaitForExport();
  Requests requests = TakeDeviceRequests(1);
  ASSERT_TRUE(driver_.SendMemoryTable().ok());
  WaitForExport();
  Complete(requests[0]);
  EXPECT_EQ(CountReadBytes(0), kDataSize);
}

TEST_F(VhostUserExportTest, StoppingAQueueWaitsForItsRequests) {
  queue_.AddRequest(0, VIRTIO_BLK_T_OUT, 0, kDataSize);
  Requests requests = TakeDeviceRequests(1);
  auto reply =
      std::async([this] { return ExchangeMessage(MessageType::kGetQueueBase, EncodeValue(QueueValue{})); });
  EXPECT_EQ(reply.wait_for(50ms), std::future_status::timeout);
  Complete(requests[0]);
  EXPECT_EQ(reply.get().TakeValue<QueueValue>()->value, 1);
  EXPECT_EQ(queue_.TakeCompletion(), (Completion{0, VIRTIO_BLK_S_OK}));
}

TEST_F(VhostUserExportTest, BoundsTheBytesAtTheDevice) {
  for (uint16_t slot = 0; slot < 104; ++slot) queue_.AddRequest(slot, VIRTIO_BLK_T_OUT, 0, kSlotSize);
  Requests requests = TakeDeviceRequests(96);
  EXPECT_EQ(requests.size() + TakeDeviceRequests(0).size(), 96);
  for (FakeBlockDevice::Request& request : requests) Complete(request);
  EXPECT_EQ(TakeDeviceRequests(8).size(), 8);
}

TEST_F(VhostUserExportTest, LeavesTheBacklogInTheGuest) {
  thread_->Call([this] { device_.is_backlogged = true; });
  for (uint16_t slot = 0; slot < 8; ++slot) queue_.AddRequest(slot, VIRTIO_BLK_T_OUT, 0, kDataSize);
  for (int round = 0; round < 2; ++round) {
    Requests requests = TakeDeviceRequests(1);
    ASSERT_EQ(requests.size() + TakeDeviceRequests(0).size(), 1);
    thread_->Call([&] { device_.is_backlogged = round == 0; });
    Complete(requests[0]);
  }
  EXPECT_EQ(TakeDeviceRequests(6).size(), 6);
}

TEST_F(VhostUserExportTest, ReportsAResize) {
  int descriptors[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors), 0);
  const FileDescriptor frontend_socket(descriptors[0]), backend_socket(descriptors[1]);
  ASSERT_TRUE(driver_.Send(MessageType::kSetBackendSocket, "", {backend_socket.get()}).ok());
  WaitForExport();
  thread_->Call([this] {
    device_.size = 2 * kGiB;
    export_->NotifyResize();
  });
  EXPECT_EQ(MessageReader().ReadMessage(frontend_socket)->value().type, MessageType::kBackendConfigChange);
  Message reply = ExchangeMessage(MessageType::kGetConfig,
                                  EncodeValue(ConfigHeader{.size = 8}) + EncodeValue<uint64_t>(0));
  ASSERT_TRUE(reply.TakeValue<ConfigHeader>().ok());
  EXPECT_EQ(reply.TakeValue<uint64_t>().value(), 2 * kGiB / kSectorSize);
}

TEST_F(VhostUserExportTest, LogsExactlyThePagesThatItWrites) {
  const FileDescriptor file = CreateSealedMemoryFile(kBlockSize).value();
  ExchangeMessage(MessageType::kSetLogBase, EncodeValue(FileRegion{.size = kBlockSize}), {file.get()});
  ASSERT_TRUE(driver_.Send(MessageType::kSetFeatures, EncodeValue(kLogAllFeature)).ok());
  queue_.AddRequest(200, VIRTIO_BLK_T_IN, 0, kDataSize);
  queue_.layout().requests[200].descriptors[1].addr = queue_.GetGuestAddress(queue_.GetData(0).data());
  Complete(TakeDeviceRequests(1)[0]);

  const SharedMapping bitmap = MapFileRegion(file, {.size = kBlockSize}).value();
  std::vector<uint64_t> dirty_pages;
  for (uint64_t page = 0; page < 8 * kBlockSize; ++page) {
    if ((bitmap.bytes[page / 8] >> (page % 8) & 1) != 0) dirty_pages.push_back(page);
  }
  const auto get_page = [this](const auto& field) { return queue_.GetGuestAddress(&field) / kBlockSize; };
  EXPECT_THAT(dirty_pages,
              testing::ElementsAre(get_page(queue_.layout().used_ring),
                                   get_page(queue_.layout().requests[200].status),
                                   get_page(queue_.GetData(0)[0]), get_page(queue_.GetData(0)[kBlockSize])));
}

TEST_F(VhostUserExportTest, RefusesASecondFrontEnd) {
  EXPECT_FALSE(Driver(1, kBlockSize).Connect(socket_path_).ok());
  EXPECT_EQ(RunRequest(VIRTIO_BLK_T_FLUSH, 0, 0), VIRTIO_BLK_S_OK);
}

TEST_F(VhostUserExportTest, RefusesARegionThatExceedsItsFile) {
  const FileDescriptor file = CreateSealedMemoryFile(kBlockSize).value();
  const std::string table =
      EncodeValue(MemoryTableHeader{.region_count = 1}) + EncodeValue(MemoryRegion{.size = kMiB});
  ASSERT_TRUE(driver_.Send(MessageType::kSetMemoryTable, table, {file.get()}).ok());
  EXPECT_TRUE(absl::IsUnavailable(driver_.ReceiveReply().status()));
}

// Gives the request in slot 0 a data buffer in a file that is truncated after the export has mapped it.
class TruncatedMemoryTest : public VhostUserExportTest {
 protected:
  void AddRequest(uint32_t type) {
    const FileDescriptor file(memfd_create("unsealed", MFD_CLOEXEC));
    ASSERT_EQ(ftruncate(file.get(), kDataSize), 0);
    ASSERT_TRUE(driver_.SendMemoryTable({{.guest_address = 0, .size = kDataSize}}, {file.get()}).ok());
    WaitForExport();
    ASSERT_EQ(ftruncate(file.get(), kBlockSize), 0);
    queue_.AddRequest(0, type, 0, kDataSize);
    queue_.layout().requests[0].descriptors[1].addr = 0;
  }
};

TEST_F(TruncatedMemoryTest, WriteDoesNotReachTheDevice) {
  AddRequest(VIRTIO_BLK_T_OUT);
  EXPECT_EQ(TakeDeviceRequests(0).size(), 0);
}

TEST_F(TruncatedMemoryTest, ReadIsNotReportedAsComplete) {
  AddRequest(VIRTIO_BLK_T_IN);
  Complete(TakeDeviceRequests(1)[0]);
  WaitForExport();
  EXPECT_EQ(queue_.TakeCompletion(), std::nullopt);
}

// The parameter corrupts the request in slot 0.
using Corruption = void (*)(Layout&);
class MalformedChainTest : public VhostUserExportTest, public testing::WithParamInterface<Corruption> {};

constexpr Corruption kCorruptions[] = {
    [](Layout& layout) { layout.available_ring.elements[0] = DriverQueue::kSlotCount; },
    [](Layout& layout) { layout.descriptors[0].addr = 0; },
    [](Layout& layout) { layout.descriptors[0].len = kMiB; },
    [](Layout& layout) { layout.descriptors[0].flags = VRING_DESC_F_NEXT; },
    [](Layout& layout) { layout.requests[0].descriptors[0] = layout.descriptors[0]; },
    [](Layout& layout) { layout.requests[0].descriptors[1].addr = UINT64_MAX; },
    [](Layout& layout) { layout.requests[0].descriptors[1].len = UINT32_MAX; },
    [](Layout& layout) { layout.requests[0].descriptors[1].next = 3; },
    [](Layout& layout) { layout.requests[0].descriptors[2].flags = 0; },
};
INSTANTIATE_TEST_SUITE_P(Corruptions, MalformedChainTest, testing::ValuesIn(kCorruptions));

TEST_P(MalformedChainTest, StopsOnlyItsQueue) {
  queue_.AddRequest(0, VIRTIO_BLK_T_OUT, 0, kDataSize);
  queue_.AddRequest(1, VIRTIO_BLK_T_OUT, 0, kDataSize);
  GetParam()(queue_.layout());
  EXPECT_EQ(TakeDeviceRequests(0).size(), 0);
  driver_.GetQueue(1).AddRequest(0, VIRTIO_BLK_T_OUT, 0, kDataSize);
  driver_.GetQueue(1).SubmitRequests();
  EXPECT_EQ(TakeDeviceRequests(1).size(), 1);
}

}  // namespace
}  // namespace sidewinder::vhost_user
