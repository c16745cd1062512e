#include "policy/layout_changes.h"
#include "policy/replica_loss.h"
#include "protocol/messages.h"
#include "tests/simulation/seeded/fault_generator.h"
#include "tests/simulation/seeded/fault_rules.h"
#include "tests/simulation/world/final_checks.h"

namespace sidewinder {

bool FaultGenerator::TakeOverVolume() {
  if (AreMarksNeeded(world_)) return false;
  const SimulatedHost& host = world_.hosts()[random_.DrawIndex(world_.hosts().size())];
  const VolumeId volume_id = DrawVolume();
  // An owner that the controller reaches detaches cleanly, and needs no fence.
  if (const std::string& owner = world_.GetVolumeRecord(volume_id).owner_host();
      !owner.empty() && owner != host.name() && random_.DrawBool(0.6)) {
    const auto set_blocked = std::bind_front(&World::SetBlocked, &world_, std::cref(world_.controller()),
                                             std::cref(world_.FindHost(owner)));
    set_blocked(true);
    ScheduleEnd(std::bind_front(set_blocked, false));
  }
  world_.admin().AttachVolume(volume_id, host.name(), AttachKind::kTakeover);
  return true;
}

bool FaultGenerator::TakeOverIsolatedVolume() {
  const VolumeId volume_id = DrawVolume();
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(volume_id);
  const SimulatedHost& successor = world_.hosts()[random_.DrawIndex(world_.hosts().size())];
  if (AreMarksNeeded(world_) || volume.owner_host().empty() || volume.owner_host() == successor.name())
    return false;
  const SimulatedHost& owner = world_.FindHost(volume.owner_host());
  const auto& replicas = volume.layout().replicas();
  const SimulatedServer& isolated_server =
      world_.FindServer(replicas[static_cast<int>(random_.DrawIndex(replicas.size()))].server());
  const Duration duration = random_.DrawDuration(3s, 12s);
  const auto cut_path = [&](const SimulatedNode& first, const SimulatedNode& second) {
    const auto set_blocked = [this, &first, &second](bool is_blocked) {
      world_.SetBlocked(first, second, is_blocked);
      world_.SetBlocked(second, first, is_blocked);
    };
    set_blocked(true);
    ScheduleEnd(duration + random_.DrawLogDuration(1ms, 2s), std::bind_front(set_blocked, false));
  };
  cut_path(owner, world_.controller());
  cut_path(isolated_server, world_.controller());
  cut_path(successor, isolated_server);
  for (const SimulatedServer& server : world_.servers()) {
    if (&server != &isolated_server) cut_path(owner, server);
  }
  world_.admin().AttachVolume(volume_id, successor.name(), AttachKind::kTakeover);
  return true;
}

bool FaultGenerator::ChangeFencingMode() {
  if (world_.config().quorum_volume_count == 0) return false;
  const VolumeId volume_id = DrawVolume();
  world_.admin().SetFencingMode(volume_id, !world_.GetVolumeRecord(volume_id).layout().is_quorum_requested());
  return true;
}

bool FaultGenerator::DetachVolume() {
  const VolumeId volume_id = DrawVolume();
  const bool is_forced = !AreMarksNeeded(world_) && random_.DrawBool(0.2);
  world_.admin().DetachVolume(volume_id, is_forced);
  ScheduleEnd(
      [this, volume_id] { world_.admin().AttachVolume(volume_id, DrawHost().name(), AttachKind::kGuest); });
  return true;
}

bool FaultGenerator::MigrateVolume() {
  const VolumeId volume_id = DrawVolume();
  world_.admin().AttachVolume(volume_id, DrawHost().name(), AttachKind::kStandby);
  ScheduleEnd([this, volume_id] { world_.admin().DetachStandby(volume_id); });
  return true;
}

bool FaultGenerator::MoveReplica() {
  const VolumeId volume_id = DrawVolume();
  const auto& replicas = world_.GetVolumeRecord(volume_id).layout().replicas();
  world_.controller().MoveReplica(
      volume_id, replicas[static_cast<int>(random_.DrawIndex(replicas.size()))].replica_id());
  return true;
}

bool FaultGenerator::ChangeReplicaCount() {
  const VolumeId volume_id = DrawVolume();
  world_.admin().SetReplicaCount(volume_id,
                                 GetReplicaCount(world_.GetVolumeRecord(volume_id).layout()) == 2 ? 3 : 2);
  return true;
}

bool FaultGenerator::DrainServer() {
  const auto set_draining = [this, &server = DrawServer()](bool is_draining) {
    world_.admin().DrainServer(server.name(), /*is_cancellation=*/!is_draining);
  };
  set_draining(true);
  ScheduleEnd(std::bind_front(set_draining, false));
  return true;
}

bool FaultGenerator::ResizeVolume() {
  const VolumeId volume_id = DrawVolume();
  const uint64_t growth = random_.DrawElement({kSectorSize, 20 * kKiB, kMiB, kGiB});
  world_.controller().ResizeVolume(volume_id,
                                   world_.GetVolumeRecord(volume_id).layout().size_bytes() + growth);
  return true;
}

bool FaultGenerator::ScrubVolume() {
  StartCheckedScrub(world_, DrawVolume(), [](const absl::Status&) {});
  return true;
}

bool FaultGenerator::DeclareServerLost() {
  SimulatedServer& server = DrawServer();
  // Without --allow-data-loss the command must be harmless at any time, even if the server returns.
  if (random_.DrawBool(0.25)) {
    if (random_.DrawBool()) StopNode(server, /*loses_power=*/true);
    world_.admin().DeclareServerLost(server.name(), /*allows_data_loss=*/false);
    return true;
  }
  if (random_.DrawBool()) return LoseServerAndHosts(server);
  // First makes it the survivor of an ejection that etcd does not learn of.
  SimulatedHost& host = DrawHost();
  const auto set_isolated = [this, &host, &server](bool is_isolated) {
    world_.SetBlocked(host, world_.controller(), is_isolated);
    for (const SimulatedServer& other : world_.servers()) {
      if (&other != &server) world_.SetBlocked(host, other, is_isolated);
    }
  };
  set_isolated(true);
  const Duration duration = random_.DrawDuration(500ms, 2s);
  loop_.ScheduleIo(duration, [this, &server] {
    if (!resume_condition_) LoseServerAndHosts(server);
  });
  ScheduleEnd(duration, std::bind_front(set_isolated, false));
  return true;
}

// The server returns with empty disks, or with intact ones if the operator was mistaken.
bool FaultGenerator::LoseServerAndHosts(SimulatedServer& server) {
  if (!CanDeclareLost(world_, server.name())) return false;
  for (SimulatedHost& host : world_.hosts()) StopNode(host, /*loses_power=*/true);
  const bool keeps_disks = random_.DrawBool(0.4);
  for (int disk_index = 0; disk_index < world_.config().disks_per_server && !keeps_disks; ++disk_index)
    world_.ReplaceDisk(server, disk_index, {});
  if (random_.DrawBool(0.3)) {
    StopNode(server, /*loses_power=*/true);
    // It would also accept the loss of every replica that the restored etcd does not know.
    if (world_.controller().AreVolumesVerified())
      world_.admin().DeclareServerLost(server.name(), /*allows_data_loss=*/true);
    return true;
  }
  // Earlier releases flagged every replica of the server.
  for (const Guest& guest : world_.guests()) {
    world_.controller().UpdateVolume(guest.volume_id(),
                                     [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
                                       for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
                                         if (replica.server() == server.name())
                                           AcceptReplicaLoss(volume, replica.replica_id(), unix_milliseconds);
                                       }
                                     });
  }
  return StopNode(server, /*loses_power=*/true);
}

}  // namespace sidewinder
