#pragma once

#include <functional>
#include <map>
#include <optional>

#include "base/check.h"
#include "disk/fault_injecting_disk.h"
#include "protocol/frame_channel.h"
#include "protocol/messages.h"
#include "replica/disk_service.h"
#include "tests/simulation/simulated/simulated_disk.h"
#include "tests/simulation/simulated/simulated_generation_store.h"
#include "tests/simulation/simulated/simulated_network.h"

namespace sidewinder {

inline Frame MakeRangeRequest(FrameType type, ByteRange range, uint8_t flags = 0) {
  return {{.type = type, .flags = flags, .offset = range.offset, .length = range.length}};
}

inline Frame MakeWriteRequest(ByteRange range, uint8_t fill_byte, uint8_t flags = 0, uint64_t sequence = 1) {
  Frame request = MakeRangeRequest(FrameType::kWrite, range, flags);
  request.header.sequence = sequence;
  request.payload = Buffer::Allocate(range.length);
  std::ranges::fill(request.payload.span(), fill_byte);
  return request;
}

inline Frame MakeMessageRequest(FrameType type, const google::protobuf::MessageLite& message) {
  return {{.type = type}, SerializeMessage(message)};
}

inline pb::StreamId MakeStreamId(ReplicaId replica_id, uint64_t generation = 1, uint64_t session_id = 1,
                                 uint64_t stream_number = 1) {
  pb::StreamId stream;
  stream.set_replica_id(replica_id);
  stream.mutable_fence()->set_generation(generation);
  stream.mutable_fence()->set_session_id(session_id);
  stream.set_stream_number(stream_number);
  return stream;
}

inline Frame MakeOpenRequest(const pb::StreamId& stream, uint32_t protocol_version = kProtocolVersion) {
  pb::OpenRequest message;
  message.set_min_protocol_version(protocol_version);
  message.set_max_protocol_version(protocol_version);
  *message.mutable_stream() = stream;
  return MakeMessageRequest(FrameType::kOpen, message);
}

inline Frame MakeRecordRequest(const pb::StreamId& stream, uint64_t proposal_number,
                               std::optional<bool> rolled_back = {}) {
  pb::StoreRecordRequest message;
  *message.mutable_stream() = stream;
  message.mutable_record()->set_proposal_number(proposal_number);
  if (rolled_back) message.set_rolled_back(*rolled_back);
  return MakeMessageRequest(FrameType::kStoreRecord, message);
}

inline Frame MakeAcquireRequest(uint64_t remaining_bytes, uint32_t copy_count = 1) {
  pb::AcquireResyncRequest message;
  message.set_remaining_bytes(remaining_bytes);
  message.set_copy_count(copy_count);
  return MakeMessageRequest(FrameType::kAcquireResync, message);
}

inline pb::ReplicaRequest MakeReplicaRequest(ReplicaId replica_id) {
  pb::ReplicaRequest request;
  request.set_replica_id(replica_id);
  return request;
}

template <typename Message>
Message ParseReply(const Frame& reply) {
  Message message;
  SW_CHECK(ParseMessage(reply.payload, message));
  return message;
}

// A host's end of one connection.
class TestClient final : private FrameChannel::Handler {
 public:
  using PendingReply = std::shared_ptr<std::optional<Frame>>;

  TestClient(Scheduler& scheduler, std::unique_ptr<Connection> connection)
      : scheduler_(scheduler), channel_(std::move(connection), *this) {}

  void SendRequest(Frame request, std::function<void(Frame)> callback) {
    request.header.request_id = ++last_request_id_;
    callbacks_[last_request_id_] = std::move(callback);
    channel_.Send(request.header, std::move(request.payload));
  }

  PendingReply SendRequest(Frame request) {
    auto pending = std::make_shared<std::optional<Frame>>();
    SendRequest(std::move(request), [pending](Frame reply) { *pending = std::move(reply); });
    return pending;
  }

  Frame WaitForReply(const PendingReply& pending) {
    SW_CHECK(scheduler_.RunUntil([&] { return pending->has_value(); }));
    return **pending;
  }

  Frame RunRequest(Frame request) { return WaitForReply(SendRequest(std::move(request))); }
  FrameStatus GetRequestStatus(Frame request) { return RunRequest(std::move(request)).header.status; }

  pb::OpenReply OpenStream(const pb::StreamId& stream) {
    const Frame reply = RunRequest(MakeOpenRequest(stream));
    SW_CHECK(reply.header.status == FrameStatus::kOk);
    return ParseReply<pb::OpenReply>(reply);
  }

  int ReadByte(uint64_t offset) {
    const Frame reply = RunRequest(MakeRangeRequest(FrameType::kRead, {offset, kSectorSize}));
    return reply.header.status == FrameStatus::kOk ? reply.payload.data()[0] : -1;
  }

  pb::ProgressReply PollProgress() {
    return ParseReply<pb::ProgressReply>(RunRequest({{.type = FrameType::kGetProgress}}));
  }

  // Keeps `depth` requests outstanding for as long as the client exists.
  void StartClosedLoop(
      int depth, const std::function<Frame()>& make_request,
      const std::function<void(Duration)>& record_latency = [](Duration) {}) {
    for (int index = 0; index < depth; ++index) {
      SendRequest(make_request(), [=, this, start_time = scheduler_.GetTime()](const Frame& reply) {
        SW_CHECK(reply.header.status == FrameStatus::kOk);
        record_latency(scheduler_.GetTime() - start_time);
        StartClosedLoop(1, make_request, record_latency);
      });
    }
  }

  Connection& connection() { return channel_.connection(); }
  bool IsClosed() const { return is_closed_; }

 private:
  void HandleFrame(Frame reply) override {
    if (auto entry = callbacks_.extract(reply.header.request_id)) entry.mapped()(std::move(reply));
  }
  void HandleClose(absl::Status reason) override {
    SW_CHECK(!absl::IsInvalidArgument(reason));
    is_closed_ = true;
  }

  Scheduler& scheduler_;
  FrameChannel channel_;
  uint32_t last_request_id_ = 0;
  std::map<uint32_t, std::function<void(Frame)>> callbacks_;
  bool is_closed_ = false;
};

struct TestServerOptions {
  uint32_t disk_count = 1;
  uint64_t disk_bandwidth = kGiB;
  uint64_t disk_size = 8 * kGiB;
  ReplicaConfig config;
};

// The disk services of one server over the real store, in virtual time.
class TestServer {
 public:
  explicit TestServer(TestServerOptions options = {}) : options_(options) {
    for (uint32_t index = 0; index < options.disk_count; ++index) {
      media_.push_back(
          std::make_unique<SimulatedMedium>(scheduler, MediumOptions{.size = options.disk_size}));
    }
    SW_CHECK(StartProcess().ok());
    scheduler.RunFor(1s);  // Background traffic starts a second after the mount.
  }

  // Returns the first mount error.
  absl::Status StartProcess() {
    process_.emplace(scheduler, options_);
    absl::Status status;
    for (uint32_t index = 0; index < options_.disk_count; ++index) {
      DiskStack& stack = process_->disks.emplace_back();
      auto device = std::make_unique<SimulatedDisk>(process_->loop, medium(index));
      stack.device = device.get();
      stack.fault_disk = std::make_unique<FaultInjectingDisk>(process_->loop, std::move(device));
      status.Update(WaitForStatus([&](StatusCallback callback) {
        stack.service = StartDiskService(process_->loop, *stack.fault_disk, process_->group, generations_,
                                         {"server0", index, options_.disk_bandwidth}, std::move(callback));
      }));
    }
    return status;
  }

  void LosePower() {
    process_->loop.Crash();
    process_.reset();
    for (const auto& medium : media_) medium->LosePower();
  }

  void RestartProcess() {
    LosePower();
    SW_CHECK(StartProcess().ok());
  }

  template <typename Method, typename Argument>
  absl::Status CallService(Method method, const Argument& argument, uint32_t disk_index = 0) {
    return WaitForStatus(
        [&](StatusCallback callback) { (service(disk_index).*method)(argument, std::move(callback)); });
  }

  std::unique_ptr<TestClient> ConnectClient(uint32_t disk_index = 0, std::optional<DiskId> disk_id = {}) {
    auto [client_end, server_end] = network_.CreateConnectionPair(client_loop_, process_->loop);
    service(disk_index)
        .AcceptConnection(disk_id.value_or(service(disk_index).GetDiskId()), std::move(server_end), nullptr);
    return std::make_unique<TestClient>(scheduler, std::move(client_end));
  }

  std::unique_ptr<TestClient> OpenNewReplica(ReplicaId replica_id, uint32_t disk_index = 0) {
    SW_CHECK(CallService(&DiskService::CreateReplica, MakeReplicaRequest(replica_id), disk_index).ok());
    auto client = ConnectClient(disk_index);
    client->OpenStream(MakeStreamId(replica_id));
    return client;
  }

  DiskGroup& group() { return process_->group; }
  DiskService& service(uint32_t disk_index = 0) { return *process_->disks[disk_index].service; }
  FaultInjectingDisk& fault_disk(uint32_t disk_index = 0) { return *process_->disks[disk_index].fault_disk; }
  SimulatedDisk& device(uint32_t disk_index = 0) { return *process_->disks[disk_index].device; }
  SimulatedMedium& medium(uint32_t disk_index = 0) { return *media_[disk_index]; }

  Scheduler scheduler;

 private:
  struct DiskStack {
    SimulatedDisk* device;
    std::unique_ptr<FaultInjectingDisk> fault_disk;
    std::unique_ptr<DiskService> service;
  };

  struct Process {
    Process(Scheduler& scheduler, const TestServerOptions& options)
        : loop(scheduler), group(options.config, options.disk_count, [this](bool is_slow) {
            for (DiskStack& disk : disks) disk.service->HandleNeighborLatencyChange(is_slow);
          }) {}

    SimulatedLoop loop;
    DiskGroup group;
    std::vector<DiskStack> disks;
  };

  absl::Status WaitForStatus(absl::FunctionRef<void(StatusCallback)> start_operation) {
    std::optional<absl::Status> result;
    start_operation([&result](absl::Status status) { result = std::move(status); });
    SW_CHECK(!result && scheduler.RunUntil([&] { return result.has_value(); }));
    return *result;
  }

  const TestServerOptions options_;
  SimulatedNetwork network_{scheduler};
  SimulatedLoop client_loop_{scheduler};
  std::vector<std::unique_ptr<SimulatedMedium>> media_;
  SimulatedGenerationStore generations_;  // Never lost, since there is no controller.
  std::optional<Process> process_;
};

}  // namespace sidewinder
