#pragma once

#include <optional>

#include "protocol/frame_channel.h"
#include "replica/disk_service.h"
#include "tests/simulation/simulated/simulated_network.h"

namespace sidewinder {

// Opens a replica that no host has opened.
Frame MakeFirstOpenRequest(ReplicaId replica_id);

// Creates a replica that belongs to no volume, and writes to it until the disk has no space.
class DiskFiller final : private FrameChannel::Handler {
 public:
  static pb::ReplicaRequest MakeReplicaRequest();

  DiskFiller(DiskService& service, SimulatedNetwork& network, SimulatedLoop& loop);

 private:
  void OpenStream(std::unique_ptr<Connection> connection);
  void HandleFrame(Frame reply) override;
  void HandleClose(absl::Status) override {}

  std::optional<FrameChannel> channel_;
  uint32_t write_count_ = 0;
  CallbackScope scope_;
};

}  // namespace sidewinder
