#pragma once

#include <deque>
#include <optional>

#include "protocol/frame_channel.h"
#include "replica/disk_service.h"
#include "store/snapshot_store.h"
#include "tests/simulation/simulated/simulated_network.h"

namespace sidewinder {

// Creates a replica that belongs to no volume, runs `writes` on it, and takes a snapshot. Requires a healthy
// disk. Destroying it deletes the replica.
class CloneSource final : private FrameChannel::Handler {
 public:
  static constexpr SnapshotKey kSnapshotKey{UINT64_MAX - 1, 1};

  CloneSource(DiskService& service, SimulatedNetwork& network, SimulatedLoop& loop, std::deque<Frame> writes);
  ~CloneSource() override;

  bool IsReady() const { return requests_.empty(); }

 private:
  void SendRequest() { channel_->Send(requests_.front().header, requests_.front().payload); }
  void HandleFrame(Frame reply) override;
  void HandleClose(absl::Status) override {}

  DiskService& service_;
  pb::ReplicaRequest replica_;
  std::deque<Frame> requests_;  // The first one is outstanding.
  std::optional<FrameChannel> channel_;
};

}  // namespace sidewinder
