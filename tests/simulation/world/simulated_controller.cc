#include "tests/simulation/world/simulated_controller.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "policy/etcd_history.h"
#include "policy/grants.h"
#include "policy/layout_changes.h"
#include "policy/ownership.h"
#include "policy/placement.h"
#include "policy/server_loss.h"
#include "policy/server_record.h"
#include "protocol/messages.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

constexpr Duration kPresenceTimeout = 3500ms;
constexpr Duration kRepairInterval = 500ms;
constexpr Duration kInventoryTimeout = 200ms;

}  // namespace

void SimulatedController::StartTerm(bool is_restore) {
  const uint64_t term_id = BeginTerm(etcd_.cluster, is_restore, world_.scheduler().random().DrawBits());
  SetTermStart(etcd_.cluster, term_id, ++etcd_.revision);
  if (is_restore) world_.impairments().SetImpaired(name(), "restore", true);
}

void SimulatedController::CreateProcess() {
  StartTerm(std::exchange(is_restore_declared_, false));
  planner_.emplace(world_.config().control, loop().GenerateRandom());
  for (auto& [node, heartbeat_time] : heartbeat_times_) heartbeat_time = loop().GetTime();
  RunPeriodically(kRepairInterval, [this] { RunRepairs(); });
}

uint64_t SimulatedController::GetUnixMilliseconds() const {
  return (world_.scheduler().GetElapsedTime() + clock_offset_) / 1ms;
}

Topology SimulatedController::BuildTopology() const {
  Topology topology{.cluster = etcd_.cluster};
  for (const auto& [name, server] : etcd_.servers)
    topology.servers[name] = std::make_shared<pb::ServerRecord>(server);
  for (const SimulatedHost& host : world_.hosts()) {
    auto registration = std::make_shared<pb::HostRegistration>();
    registration->set_name(host.name());
    topology.hosts[host.name()] = std::move(registration);
  }
  for (const auto& [node, heartbeat_time] : heartbeat_times_) {
    if (world_.scheduler().GetTime() - heartbeat_time > kPresenceTimeout) continue;
    (topology.hosts.contains(node) ? topology.host_presence_counts : topology.server_presence_counts)[node] =
        1;
  }
  for (const auto& [volume_id, volume] : etcd_.volumes) topology.CountVolume(volume, 1);
  return topology;
}

pb::HeartbeatReply SimulatedController::HandleServerHeartbeat(const pb::ServerHeartbeat& heartbeat) {
  heartbeat_times_[heartbeat.registration().name()] = loop().GetTime();
  pb::ServerRecord& server = etcd_.servers[heartbeat.registration().name()];
  ApplyServerHeartbeat(server, heartbeat);
  if (ShowsUnrecordedRestore(heartbeat.etcd_position(), etcd_.cluster, ++etcd_.revision)) {
    CountRareBranch("world.position_shows_restore");
    StartTerm(/*is_restore=*/true);
  }

  pb::HeartbeatReply reply;
  *reply.mutable_etcd_position() = MakeEtcdPosition(etcd_.cluster, etcd_.revision);
  *reply.mutable_stored_marks() = server.marks();
  *reply.mutable_generations() =
      FindUnconfirmedGenerations(heartbeat.report(), etcd_.cluster.restore_id(), [this](VolumeId volume_id) {
        return etcd_.volumes.contains(volume_id) ? &etcd_.volumes.at(volume_id) : nullptr;
      });
  for (const auto& [volume_id, volume] : etcd_.volumes) {
    if (world_.config().uses_grants && volume.generation() != 0 &&
        HasReplicaOn(volume, heartbeat.registration().name()))
      *reply.mutable_grants()->add_grants() = MakeAccessGrant(volume);
  }
  return reply;
}

void SimulatedController::HandleHostHeartbeat(SimulatedHost& host, const pb::HostStatus& status) {
  heartbeat_times_[host.name()] = loop().GetTime();
  for (const auto& [volume_id, volume] : etcd_.volumes) {
    if (!IsVerified(volume)) continue;
    const auto attachment = std::ranges::find(
        status.attachments(), volume_id,
        [](const pb::AttachmentStatus& entry) { return entry.assignment().layout().volume_id(); });
    if (attachment != status.attachments().end()) {
      HandleAttachmentStatus(host, *attachment);
    } else if (host.name() == volume.owner_host() || host.name() == volume.standby_host()) {
      SendAssignment(host, volume);
    }
  }
}

void SimulatedController::HandleAttachmentStatus(SimulatedHost& host, const pb::AttachmentStatus& status) {
  UpdateVolume(status.assignment().layout().volume_id(), [&](pb::VolumeRecord& volume, uint64_t) {
    switch (CompareAttachment(volume, host.name(), status)) {
      case AttachmentAction::kNone:
        return;
      case AttachmentAction::kStoreStatus:
        return StoreStatus(volume, host.name(), status);
      case AttachmentAction::kSendAssignment:
      case AttachmentAction::kRemove:
        return SendAssignment(host, volume);

      case AttachmentAction::kDeclareRestore:
        spdlog::info("{} is ahead of etcd", host.name());
        return StartTerm(/*is_restore=*/true);
    }
  });
}

void SimulatedController::UpdateVolume(VolumeId volume_id,
                                       absl::FunctionRef<void(pb::VolumeRecord&, uint64_t)> update) {
  pb::VolumeRecord& volume = etcd_.volumes.at(volume_id);
  if (!IsRunning() || !IsVerified(volume)) return;
  const auto get_membership_position = [&] {
    return std::tuple(volume.generation(), volume.clean(), GetVersion(volume.membership()));
  };
  const auto membership_position = get_membership_position();
  const uint64_t sequence = volume.assignment_sequence();
  const uint64_t revision = volume.layout().revision();
  update(volume, GetUnixMilliseconds());

  if (sequence != volume.assignment_sequence()) world_.impairments().RecordIncident(volume.layout().name());
  const bool has_new_assignment =
      sequence != volume.assignment_sequence() || revision != volume.layout().revision();
  const bool has_changed = has_new_assignment || membership_position != get_membership_position();
  if (has_changed) {
    spdlog::info("etcd: {}", DescribeVolumeRecord(volume));
    CountRareBranch("world.etcd_transaction");
  }
  for (const std::string& host : {volume.owner_host(), volume.standby_host()}) {
    if (has_new_assignment && !host.empty()) SendAssignment(world_.FindHost(host), volume);
  }
}

void SimulatedController::SendAssignment(SimulatedHost& host, const pb::VolumeRecord& volume) {
  const VolumeId volume_id = volume.layout().volume_id();
  const uint64_t sequence = volume.assignment_sequence();
  CallNode<absl::Status>(
      host,
      [&host, volume_id, sequence, assignment = MakeAssignment(volume, host.name())](auto reply) {
        reply(assignment ? host.ApplyAssignment(*assignment) : host.RemoveAssignment(volume_id, sequence));
      },
      [this, volume_id, sequence, is_owner = host.name() == volume.owner_host()](const absl::Status& status) {
        if (!status.ok() || !is_owner) return;
        UpdateVolume(volume_id, [&](pb::VolumeRecord& current, uint64_t unix_milliseconds) {
          FinishTransition(current, sequence, unix_milliseconds);
        });
      });
}

void SimulatedController::CallServer(ServerMethod method, const pb::VolumeLayout& layout,
                                     const pb::ReplicaLocation& replica, StatusCallback callback) {
  pb::ReplicaRequest request;
  request.set_disk_id(replica.disk_id());
  request.set_replica_id(replica.replica_id());
  request.set_volume_id(layout.volume_id());
  request.set_label(MakeReplicaLabel(layout, etcd_.cluster.restore_id()));
  request.set_is_replacement(etcd_.volumes.contains(layout.volume_id()));
  if (method == &SimulatedServer::DeleteReplica)
    *request.mutable_membership() = etcd_.volumes.at(layout.volume_id()).membership();
  SimulatedServer& server = world_.FindServer(replica.server());
  CallNode<absl::Status>(server, std::bind_front(method, &server, request), std::move(callback));
}

void SimulatedController::WriteLabels(const LabelUpdate& update,
                                      const std::function<void(const IdList&)>& callback) {
  const auto labelled_ids = std::make_shared<IdList>();
  const auto remaining_count = std::make_shared<size_t>(update.replicas.size());
  for (const pb::ReplicaLocation& replica : update.replicas) {
    CallServer(&SimulatedServer::SetReplicaLabel, update.layout, replica, [=](const absl::Status& status) {
      if (status.ok()) labelled_ids->Add(replica.replica_id());
      if (--*remaining_count == 0 && callback) callback(*labelled_ids);
    });
  }
}

void SimulatedController::CreateVolume(const pb::VolumeLayout& layout) {
  CallServer(
      &SimulatedServer::CreateReplica, layout, layout.replicas(0), [this, layout](const absl::Status&) {
        CallServer(&SimulatedServer::CreateReplica, layout, layout.replicas(1),
                   [this, layout](const absl::Status&) {
                     etcd_.volumes[layout.volume_id()] = MakeVolumeRecord(layout, GetUnixMilliseconds());
                   });
      });
}

void SimulatedController::MoveReplica(VolumeId volume_id, ReplicaId replica_id) {
  UpdateVolume(volume_id, [&](pb::VolumeRecord& volume, uint64_t) {
    const Topology topology = BuildTopology();
    std::mt19937_64 random(loop().GenerateRandom());
    const auto location = Placer(topology, world_.config().control.overcommit_ratio, random)
                              .PlaceReplica(MakeReplacementRequest(volume, replica_id));
    if (location.ok())
      ApplyStep(
          {RepairStep::Kind::kReplace, std::make_shared<pb::VolumeRecord>(volume), *location, replica_id});
  });
}

void SimulatedController::ResizeVolume(VolumeId volume_id, uint64_t size_bytes) {
  if (!IsRunning() || !IsVerified(etcd_.volumes.at(volume_id))) return;
  pb::VolumeRecord grown = etcd_.volumes.at(volume_id);
  grown.mutable_layout()->set_size_bytes(size_bytes);
  WriteLabels(PlanLabels(grown, BuildTopology()), [=, this](const IdList& labelled_ids) {
    UpdateVolume(volume_id, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
      CommitResize(volume, size_bytes, labelled_ids, unix_milliseconds).IgnoreError();
    });
  });
}

void SimulatedController::DeclareServerLost(const SimulatedServer& server, bool allows_data_loss) {
  if (!IsRunning()) return;
  Topology topology = BuildTopology();
  if (!IsAnswering(server)) topology.server_presence_counts.erase(server.name());
  ServerLoss loss(topology, server.name());
  for (const auto& [volume_id, stored] : etcd_.volumes) {
    const SharedVolume volume = std::make_shared<pb::VolumeRecord>(stored);
    if (SimulatedAttachment* owner = world_.FindOwner(volume_id);
        owner != nullptr && IsAnswering(owner->host())) {
      const pb::AttachmentStatus status = owner->product().GetStatus();
      loss.AddVolume(AddOwnerProgress(volume, status), &status);
    } else {
      loss.AddVolume(volume, nullptr);
    }
  }
  if (!loss.CheckApplicable().ok() || !(allows_data_loss || loss.IsSafe())) return;
  CountRareBranch(loss.IsSafe() ? "world.safe_declaration" : "world.risky_declaration");
  loss.ApplyToServer(etcd_.servers[server.name()]);
  for (const UncertainReplica& replica : loss.uncertain_replicas())
    UpdateVolume(replica.volume->layout().volume_id(),
                 std::bind_front(&UncertainReplica::AcceptLoss, &replica));
}

bool SimulatedController::IsAnswering(const SimulatedNode& node) const {
  return node.IsRunning() && world_.network().IsReachable(node.name(), name());
}

void SimulatedController::AuditServer(SimulatedServer& server) {
  if (!IsAnswering(server)) return;
  const pb::ServerReport report = server.GetReport();
  const pb::ListReplicasReply listing = server.ListReplicas();
  for (auto& [volume_id, volume] : etcd_.volumes) {
    for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
      if (!IsVerified(volume) || FindDiskById(report, replica.disk_id()) == nullptr) continue;
      const auto entry =
          std::ranges::find(listing.replicas(), replica.replica_id(), &pb::StoredReplica::replica_id);
      const pb::StoredReplica* stored = entry == listing.replicas().end() ? nullptr : &*entry;
      ApplyReplicaAudit(volume, replica.replica_id(), stored);
      if (stored == nullptr) continue;
      if (IsLabelOutdated(*stored, volume.layout())) WriteLabels({volume.layout(), {replica}});
      if (!IsReplicaAheadOfEtcd(volume, *stored)) continue;
      CountRareBranch("world.audit_detects_restore");
      StartTerm(/*is_restore=*/true);
    }
  }
}

void SimulatedController::RunRepairs() {
  for (SimulatedServer& server : world_.servers()) AuditServer(server);
  FleetSnapshot fleet{BuildTopology()};
  for (const auto& [volume_id, volume] : etcd_.volumes)
    fleet.volumes.push_back(std::make_shared<pb::VolumeRecord>(volume));
  for (const RepairStep& step : planner_->PlanRepairs(fleet, loop().GetTime(), GetUnixMilliseconds()))
    ApplyStep(step);
  for (const auto& [replica_id, tombstone] : std::map(etcd_.tombstones)) {
    const pb::VolumeRecord& volume = etcd_.volumes.at(tombstone.volume_id());
    const TombstoneAction action = DecideTombstone(tombstone, &volume, etcd_.cluster.restore_id());
    if (action == TombstoneAction::kDiscard) etcd_.tombstones.erase(replica_id);
    if (action != TombstoneAction::kDeleteReplica) continue;
    CallServer(&SimulatedServer::DeleteReplica, volume.layout(), tombstone.replica(),
               [this, deleted_id = replica_id](const absl::Status& status) {
                 if (status.ok()) etcd_.tombstones.erase(deleted_id);
               });
  }
  if (!AreVolumesVerified()) CollectInventory();
}

void SimulatedController::ApplyStep(const RepairStep& step) {
  auto commit_step = [this, step] {
    UpdateVolume(step.volume->layout().volume_id(),
                 [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
                   const auto tombstones = ApplyRepairStep(volume, step, unix_milliseconds);
                   if (!tombstones.ok()) return;
                   for (const pb::Tombstone& tombstone : *tombstones)
                     etcd_.tombstones[tombstone.replica().replica_id()] = tombstone;
                 });
  };
  if (step.kind != RepairStep::Kind::kReplace) return commit_step();
  const LabelUpdate update = PlanAnnouncement(*step.volume, step.replica, BuildTopology());
  CallServer(&SimulatedServer::CreateReplica, update.layout, step.replica,
             [=, this](const absl::Status& status) {
               if (!status.ok()) return;
               WriteLabels(update, [commit_step](const IdList& labelled_ids) {
                 if (!labelled_ids.empty()) commit_step();
               });
             });
}

void SimulatedController::RestoreEtcd(EtcdContent snapshot) {
  Crash();
  etcd_ = std::move(snapshot);
  is_restore_declared_ = true;
  for (const auto& [volume_id, volume] : etcd_.volumes) {
    spdlog::info("etcd is restored: {}", DescribeVolumeRecord(volume));
    world_.impairments().RecordIncident(volume.layout().name());
  }
  Start();
}

void SimulatedController::CollectInventory() {
  const auto inventory = std::make_shared<FleetInventory>();
  for (SimulatedServer& server : world_.servers()) {
    using Listing = absl::StatusOr<std::pair<pb::ServerReport, pb::ListReplicasReply>>;
    CallNode<Listing>(
        server, [&server](auto reply) { reply(std::pair(server.GetReport(), server.ListReplicas())); },
        [inventory, &server](const Listing& listing) {
          if (listing.ok()) inventory->AddServer(server.GetRegistration(), listing->first, listing->second);
        });
  }
  for (SimulatedHost& host : world_.hosts()) {
    CallNode<absl::StatusOr<pb::HostStatus>>(
        host, [&host](auto reply) { reply(host.GetStatus()); },
        [inventory, &host](const absl::StatusOr<pb::HostStatus>& status) {
          if (status.ok()) inventory->AddHost(host.name(), *status);
        });
  }
  loop().StartTimer(loop().GetTime() + kInventoryTimeout,
                    [this, inventory, restore_id = etcd_.cluster.restore_id()] {
                      if (restore_id == etcd_.cluster.restore_id()) VerifyVolumes(*inventory);
                    });
}

void SimulatedController::VerifyVolumes(const FleetInventory& inventory) {
  const Topology topology = BuildTopology();

  for (auto& [volume_id, volume] : etcd_.volumes) {
    if (IsVerified(volume)) continue;
    WriteLabels(inventory.PlanLabelUpdate(volume, topology));
    const absl::Status status = inventory.VerifyVolume(volume, topology, GetUnixMilliseconds());
    spdlog::info("etcd verification: {}: {}", status.ToString(), DescribeVolumeRecord(volume));
    if (status.ok()) world_.impairments().RecordIncident(volume.layout().name());
  }
  world_.impairments().SetImpaired(name(), "restore", !AreVolumesVerified());
}

}  // namespace sidewinder
