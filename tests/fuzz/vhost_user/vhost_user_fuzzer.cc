// Starts one valid queue, then interleaves arbitrary guest memory contents, front-end messages and
// completions.

#include <fuzzer/FuzzedDataProvider.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "frontend/vhost_user/session.h"
#include "tests/support/fake_block_device.h"
#include "tests/unit/runtime/test_loop.h"

namespace sidewinder::vhost_user {
namespace {

constexpr uint32_t kQueueSize = 4;
constexpr uint64_t kAvailableRingAddress = 0x100;
constexpr uint64_t kUsedRingAddress = 0x140;
// The rest of the mapped page must stay zero. Sanitizers do not check accesses to mappings.
constexpr uint64_t kGuestMemorySize = kBlockSize / 2;

class FrontendFuzzer {
 public:
  FrontendFuzzer(TestLoop& loop, FuzzedDataProvider& input) : loop_(loop), input_(input) {
    int sockets[2];
    SW_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets) == 0);
    socket_ = FileDescriptor(sockets[0]);
    session_.emplace(*loop_, virtio_device_, tracker_, 0, FileDescriptor(sockets[1]), "",
                     [this] { session_.reset(); });
  }

  void Run() {
    StartQueue();
    while (input_.remaining_bytes() > 0) {
      (this->*input_.PickValueInArray({&FrontendFuzzer::WriteMemory, &FrontendFuzzer::WriteDescriptor,
                                       &FrontendFuzzer::WriteRequest, &FrontendFuzzer::SubmitRequest,
                                       &FrontendFuzzer::CompleteRequests,
                                       &FrontendFuzzer::SendArbitraryMessage}))();
    }
    static constexpr uint8_t kZeroes[kBlockSize - kGuestMemorySize] = {};
    SW_CHECK(std::memcmp(&memory_.bytes[kGuestMemorySize], kZeroes, sizeof(kZeroes)) == 0);
  }

 private:
  void Send(MessageType type, const std::string& payload, const std::vector<int>& descriptors = {}) {
    SendMessage(socket_, type, 0, payload, descriptors).IgnoreError();
    loop_.RunIteration();
  }

  void StartQueue() {
    Send(MessageType::kSetMemoryTable,
         EncodeValue(MemoryTableHeader{.region_count = 1}) +
             EncodeValue(MemoryRegion{.size = kGuestMemorySize}),
         {memory_file_.get()});
    Send(MessageType::kSetInflightRegion,
         EncodeValue(
             InflightRegion{.file_region = {.size = kBlockSize}, .queue_count = 1, .queue_size = kQueueSize}),
         {other_file_.get()});
    Send(MessageType::kSetQueueSize, EncodeValue(QueueValue{.value = kQueueSize}));
    Send(MessageType::kSetQueueAddresses,
         EncodeValue(QueueAddresses{.used_ring = kUsedRingAddress, .available_ring = kAvailableRingAddress}));
    Send(MessageType::kSetQueueKick, EncodeValue<uint64_t>(0), {event_.get()});
    SW_CHECK(session_.has_value());
  }

  void WriteMemory() {
    constexpr size_t kMaxSize = 16;
    const SharedMapping& mapping = input_.ConsumeBool() ? other_mapping_ : memory_;
    uint8_t* destination =
        &mapping.bytes[input_.ConsumeIntegralInRange<size_t>(0, kGuestMemorySize - kMaxSize)];
    input_.ConsumeData(destination, input_.ConsumeIntegralInRange<size_t>(1, kMaxSize));
  }

  void WriteDescriptor() {
    const auto draw = [this](uint16_t max_value) {
      return input_.ConsumeIntegralInRange<uint16_t>(0, max_value);
    };
    reinterpret_cast<vring_desc*>(memory_.bytes.data())[draw(2 * kQueueSize)] = {
        draw(kGuestMemorySize), draw(kGuestMemorySize), draw(7), draw(kQueueSize)};
  }

  // Writes a well-formed chain, which mutation alone rarely finds.
  void WriteRequest() {
    constexpr uint64_t kHeaderAddress = 0x200;
    const virtio_blk_outhdr header{.type =
                                       input_.ConsumeIntegralInRange<uint32_t>(0, VIRTIO_BLK_T_WRITE_ZEROES)};
    const virtio_blk_discard_write_zeroes segment{.num_sectors = 1};
    std::ranges::copy(EncodeValue(header) + EncodeValue(segment), &memory_.bytes[kHeaderAddress]);
    const uint32_t data_size = input_.PickValueInArray<uint32_t>({sizeof(segment), kSectorSize});
    const uint16_t data_flags = VRING_DESC_F_NEXT | (input_.ConsumeBool() ? VRING_DESC_F_WRITE : 0);
    auto* descriptors = reinterpret_cast<vring_desc*>(memory_.bytes.data());
    descriptors[0] = {kHeaderAddress, sizeof(header), VRING_DESC_F_NEXT, 1};
    descriptors[1] = {kHeaderAddress + sizeof(header), data_size, data_flags, 2};
    descriptors[2] = {kGuestMemorySize - 1, 1, VRING_DESC_F_WRITE, 0};
  }

  void SubmitRequest() {
    ++reinterpret_cast<vring_avail*>(&memory_.bytes[kAvailableRingAddress])->idx;
    eventfd_write(event_.get(), 1);
    loop_.RunIteration();
  }

  void CompleteRequests() {
    device_.CompleteRequests(input_.ConsumeBool() ? absl::OkStatus() : absl::InternalError(""));
    loop_.RunIteration();
  }

  void SendArbitraryMessage() {
    const auto type = static_cast<MessageType>(input_.ConsumeIntegralInRange(0, 40));
    const int descriptor = input_.PickValueInArray({other_file_.get(), event_.get()});
    const std::vector<int> descriptors(input_.ConsumeIntegralInRange(0, 2), descriptor);
    Send(type, input_.ConsumeRandomLengthString(600), descriptors);
  }

  TestLoop& loop_;
  FuzzedDataProvider& input_;
  const FileDescriptor memory_file_ = CreateSealedMemoryFile(kBlockSize).value();
  const SharedMapping memory_ = MapFileRegion(memory_file_, {.size = kBlockSize}).value();
  const FileDescriptor other_file_ = CreateSealedMemoryFile(kBlockSize).value();
  const SharedMapping other_mapping_ = MapFileRegion(other_file_, {.size = kBlockSize}).value();
  const FileDescriptor event_{eventfd(0, EFD_NONBLOCK)};
  FileDescriptor socket_;
  FakeBlockDevice device_;
  VirtioBlockDevice virtio_device_{*loop_, device_, "serial", [] {}};
  GuestTracker tracker_;
  std::optional<Session> session_;
};

}  // namespace
}  // namespace sidewinder::vhost_user

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static sidewinder::TestLoop loop;
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  sidewinder::vhost_user::FrontendFuzzer(loop, input).Run();
  return 0;
}
