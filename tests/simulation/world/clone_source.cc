#include "tests/simulation/world/clone_source.h"

#include "base/check.h"
#include "protocol/messages.h"
#include "tests/simulation/world/disk_filler.h"

namespace sidewinder {

CloneSource::CloneSource(DiskService& service, SimulatedNetwork& network, SimulatedLoop& loop,
                         std::deque<Frame> writes)
    : service_(service), requests_(std::move(writes)) {
  replica_.set_replica_id(kSnapshotKey.replica_id);
  replica_.set_volume_id(kSnapshotKey.replica_id);
  pb::SetSnapshotRequest confirmation;
  confirmation.set_action(pb::SetSnapshotRequest::CONFIRM);
  confirmation.mutable_description()->set_snapshot_id(kSnapshotKey.snapshot_id);
  requests_.push_front(MakeFirstOpenRequest(kSnapshotKey.replica_id));
  requests_.push_back({{.type = FrameType::kSeal}, SerializeMessage(confirmation.description())});
  requests_.push_back({{.type = FrameType::kSetSnapshot}, SerializeMessage(confirmation)});
  service.CreateReplica(replica_, [&](const absl::Status& status) {
    SW_CHECK(status.ok());
    auto [client, server] = network.CreateConnectionPair(loop, loop);
    service.AcceptConnection(service.GetDiskId(), std::move(server), nullptr);
    channel_.emplace(std::move(client), static_cast<FrameChannel::Handler&>(*this));
    SendRequest();
  });
}

CloneSource::~CloneSource() {
  service_.DeleteReplica(replica_, [](const absl::Status&) {});
}

void CloneSource::HandleFrame(Frame reply) {
  SW_CHECK(reply.header.status == FrameStatus::kOk);
  requests_.pop_front();
  if (!IsReady()) SendRequest();
}

}  // namespace sidewinder
