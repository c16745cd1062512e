#include "tests/simulation/world/disk_filler.h"

#include "protocol/messages.h"

namespace sidewinder {

Frame MakeFirstOpenRequest(ReplicaId replica_id) {
  pb::OpenRequest request;
  request.set_min_protocol_version(kProtocolVersion);
  request.set_max_protocol_version(kProtocolVersion);
  pb::StreamId& stream = *request.mutable_stream();
  stream.set_replica_id(replica_id);
  stream.set_stream_number(1);
  stream.mutable_fence()->set_generation(1);
  stream.mutable_fence()->set_session_id(1);
  return {{.type = FrameType::kOpen}, SerializeMessage(request)};
}

pb::ReplicaRequest DiskFiller::MakeReplicaRequest() {
  pb::ReplicaRequest request;
  request.set_replica_id(UINT64_MAX);
  request.set_volume_id(UINT64_MAX);
  return request;
}

DiskFiller::DiskFiller(DiskService& service, SimulatedNetwork& network, SimulatedLoop& loop) {
  service.CreateReplica(MakeReplicaRequest(), scope_.Bind([&](const absl::Status& status) {
    if (!status.ok()) return;
    auto [client, server] = network.CreateConnectionPair(loop, loop);
    service.AcceptConnection(service.GetDiskId(), std::move(server), nullptr);
    OpenStream(std::move(client));
  }));
}

void DiskFiller::OpenStream(std::unique_ptr<Connection> connection) {
  const Frame request = MakeFirstOpenRequest(MakeReplicaRequest().replica_id());
  channel_.emplace(std::move(connection), static_cast<FrameChannel::Handler&>(*this));
  channel_->Send(request.header, request.payload);
}

void DiskFiller::HandleFrame(Frame reply) {
  if (reply.header.status != FrameStatus::kOk) return;
  ++write_count_;
  channel_->Send({.type = FrameType::kWrite,
                  .request_id = write_count_,
                  .offset = write_count_ * kMiB,
                  .length = kBlockSize},
                 Buffer::AllocateZeroed(kBlockSize));
}

}  // namespace sidewinder
