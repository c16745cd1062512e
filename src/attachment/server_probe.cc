#include "attachment/server_probe.h"

namespace sidewinder {

// An open that names no protocol version is refused before the server asks for a grant.
ServerProbe::Attempt::Attempt(ServerProbe& probe, const pb::ReplicaLocation& replica)
    : probe(probe),
      channel(probe.network_.Connect({replica.data_address(), replica.server(), replica.disk_id()}), *this) {
  channel.Send({.type = FrameType::kOpen});
}

void ServerProbe::Attempt::HandleFrame(Frame frame) {
  remaining_probe_count = 0;
  if (frame.header.status == FrameStatus::kUnsupportedVersion)
    probe.timer_.Start(0ns, [&probe = probe] { probe.Finish(/*is_reachable=*/true); });
}

void ServerProbe::Attempt::HandleClose(absl::Status /*reason*/) { remaining_probe_count = 0; }

void ServerProbe::Start(const pb::VolumeLayout& layout, absl::AnyInvocable<void(bool)> callback) {
  constexpr Duration kProbeTimeout = 150ms;
  callback_ = std::move(callback);
  for (auto& [replica_id, attempt] : attempts_) --attempt.remaining_probe_count;
  std::erase_if(attempts_, [](const auto& entry) { return entry.second.remaining_probe_count <= 0; });
  for (const pb::ReplicaLocation& replica : layout.replicas())
    attempts_.try_emplace(replica.replica_id(), *this, replica);
  timer_.Start(kProbeTimeout, [this] { Finish(/*is_reachable=*/false); });
}

void ServerProbe::Finish(bool is_reachable) {
  constexpr Duration kIdleTimeout = 1s;
  timer_.Start(is_reachable ? 0s : kIdleTimeout, [this] { attempts_.clear(); });
  if (callback_) std::exchange(callback_, nullptr)(is_reachable);
}

}  // namespace sidewinder
