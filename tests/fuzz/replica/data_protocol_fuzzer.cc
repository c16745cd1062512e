// Sends well-formed and arbitrary frames on several connections, between disk faults and the controller's
// orders. Afterwards the disk must still serve a new replica, and must mount again.
#include <fuzzer/FuzzedDataProvider.h>

#include <bit>

#include "spdlog/spdlog.h"
#include "tests/unit/replica/snapshot_requests.h"

namespace sidewinder {
namespace {

ReplicaId ConsumeReplicaId(FuzzedDataProvider& input) { return input.ConsumeIntegralInRange(1, 2); }

pb::StreamId ConsumeStreamId(FuzzedDataProvider& input) {
  const auto bits = input.ConsumeIntegral<uint8_t>();
  return MakeStreamId(ConsumeReplicaId(input), bits & 7, bits >> 3 & 1, bits >> 4);
}

Frame ConsumeLoadRequest(FuzzedDataProvider& input) {
  const auto consume_rate = [&] {
    return input.ConsumeBool() ? std::bit_cast<double>(input.ConsumeIntegral<uint64_t>())
                               : std::numeric_limits<double>::infinity();
  };
  pb::ProgressRequest request;
  request.set_reported_replica_id(ConsumeReplicaId(input));
  request.mutable_required_capacity()->set_operations_per_second(consume_rate());
  request.mutable_required_capacity()->set_bytes_per_second(consume_rate());
  return {{.type = FrameType::kGetProgress}, SerializeMessage(request)};
}

SnapshotKey ConsumeSnapshotKey(FuzzedDataProvider& input) {
  return {ConsumeReplicaId(input), input.ConsumeIntegralInRange<SnapshotId>(0, 3)};
}

Frame ConsumeFrame(FuzzedDataProvider& input) {
  const auto type = static_cast<FrameType>(input.ConsumeIntegralInRange(1, 16));
  const uint8_t flags = input.ConsumeBool() ? kBackgroundFlag : 0;
  const ByteRange range{input.ConsumeIntegral<uint8_t>() * kSectorSize << input.ConsumeIntegralInRange(0, 27),
                        input.ConsumeIntegralInRange(1, 512) * kSectorSize};
  const auto number = input.ConsumeIntegral<uint8_t>();
  if (number % 4 == 0) {
    Frame frame = MakeRangeRequest(type, range, flags);
    frame.payload = Buffer::CopyFrom(input.ConsumeBytes<uint8_t>(number / 4));
    return frame;
  }
  switch (type) {
    case FrameType::kOpen:
      return MakeOpenRequest(ConsumeStreamId(input));
    case FrameType::kStoreRecord:
      return MakeRecordRequest(ConsumeStreamId(input), number);
    case FrameType::kAcquireResync:
      return MakeAcquireRequest(range.offset);
    case FrameType::kGetProgress:
      return ConsumeLoadRequest(input);
    case FrameType::kWrite:
      return MakeWriteRequest(range, number, flags, number);
    case FrameType::kSeal:
      return MakeSealRequest(number >> 2 & 3);
    case FrameType::kSetSnapshot:
      return MakeSetSnapshotRequest(
          static_cast<pb::SetSnapshotRequest::Action>(input.ConsumeIntegralInRange(0, 5)), number >> 2 & 3,
          number >> 4 & 3);
    case FrameType::kGetChanges:
      return MakeChangesRequest(number >> 2 & 3, number >> 4 & 3, range.offset);
    default:
      return MakeRangeRequest(type, range, flags);
  }
}

Frame ConsumeSnapshotAccess(FuzzedDataProvider& input) {
  Frame request = MakeSnapshotAccess(ConsumeSnapshotKey(input).snapshot_id, ConsumeFrame(input));
  if (input.ConsumeBool()) request.header.flags |= kChecksumFlag;
  return request;
}

void SendSnapshotOrder(FuzzedDataProvider& input, DiskService& service) {
  const auto ignore_status = [](const absl::Status&) {};
  const SnapshotKey key = ConsumeSnapshotKey(input);
  if (input.ConsumeBool()) return service.DeleteSnapshot(MakeSnapshotDeletion(key), ignore_status);
  service.CreateReplica(MakeCloneRequest(ConsumeReplicaId(input), key), ignore_status);
}

void SendOrder(FuzzedDataProvider& input, DiskService& service) {
  const auto ignore_status = [](const absl::Status&) {};
  pb::CopyReplicaRequest request;
  request.set_source_replica_id(ConsumeReplicaId(input));
  *request.mutable_target() = MakeReplicaRequest(ConsumeReplicaId(input));
  if (input.ConsumeBool()) return service.CopyReplica(request, ignore_status);
  const auto method = input.PickValueInArray(
      {&DiskService::CreateReplica, &DiskService::DeleteReplica, &DiskService::SetReplicaLabel});
  (service.*method)(request.target(), ignore_status);
}

void RunStep(FuzzedDataProvider& input, TestServer& server, std::unique_ptr<TestClient>& client) {
  if (client->IsClosed()) client = server.ConnectClient();
  switch (input.ConsumeIntegralInRange(0, 14)) {
    case 0:
      return client->connection().SendCopy(input.ConsumeBytes<uint8_t>(input.ConsumeIntegral<uint8_t>()));
    case 1:
      client = server.ConnectClient();
      return;
    case 2:
      return server.fault_disk().SetFault(
          input.PickValueInArray<DiskFault>({FreezeFault{}, FailFault{.probability = 0.5}, HangFault{0.5}}),
          100ms);
    case 3:
      return SendOrder(input, server.service());
    case 4:
    case 5:
      return server.scheduler.RunFor(input.ConsumeIntegral<uint8_t>() * 100us);
    case 6:
      return SendSnapshotOrder(input, server.service());
    case 7:
    case 8:
      return static_cast<void>(client->SendRequest(ConsumeSnapshotAccess(input)));
    default:
      client->SendRequest(ConsumeFrame(input));
  }
}

void RunInput(FuzzedDataProvider& input) {
  TestServer server({.disk_bandwidth = 100 * kMiB, .disk_size = kGiB});
  std::array clients = {server.OpenNewReplica(1), server.OpenNewReplica(2), server.ConnectClient()};
  while (input.remaining_bytes() > 0) RunStep(input, server, clients[input.ConsumeIntegralInRange(0, 2)]);
  server.scheduler.RunFor(1s);
  clients = {};

  const auto client = server.OpenNewReplica(3);
  SW_CHECK(client->GetRequestStatus(MakeAcquireRequest(kGiB)) == FrameStatus::kOk);
  SW_CHECK(client->GetRequestStatus(MakeWriteRequest({0, kBlockSize}, 9, kBackgroundFlag)) ==
           FrameStatus::kOk);
  SW_CHECK(client->ReadByte(0) == 9 && client->ReadByte(kBlockSize) == 0);
  server.RestartProcess();
}

}  // namespace
}  // namespace sidewinder

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  FuzzedDataProvider input(data, size);
  sidewinder::RunInput(input);
  return 0;
}
