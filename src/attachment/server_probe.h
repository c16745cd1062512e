#pragma once

#include <map>

#include "base/event_loop.h"
#include "proto/volume.pb.h"
#include "protocol/frame_channel.h"

namespace sidewinder {

// Finds out whether this host reaches a disk of a volume. Needs no grant, and changes nothing on a server.
class ServerProbe {
 public:
  ServerProbe(EventLoop& loop, Network& network) : network_(network), timer_(loop) {}

  // Passes true at the first answer, and false if none comes. Replaces a running probe.
  void Start(const pb::VolumeLayout& layout, absl::AnyInvocable<void(bool is_reachable)> callback);

 private:
  struct Attempt final : FrameChannel::Handler {
    Attempt(ServerProbe& probe, const pb::ReplicaLocation& replica);
    void HandleFrame(Frame frame) override;
    void HandleClose(absl::Status reason) override;

    ServerProbe& probe;
    FrameChannel channel;
    int remaining_probe_count = 20;
  };

  void Finish(bool is_reachable);

  Network& network_;
  std::map<ReplicaId, Attempt> attempts_;  // A slow attempt continues in the next probes.
  absl::AnyInvocable<void(bool)> callback_;
  Timer timer_;
};

}  // namespace sidewinder
