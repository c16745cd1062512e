#include "tests/simulation/world/simulated_server.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "protocol/messages.h"
#include "store/metadata_format.h"
#include "tests/simulation/world/reply_observer.h"
#include "tests/simulation/world/unsigned_grants.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

constexpr double kPromisedBackgroundFraction = 0.2;
// By DiskFault::index().
constexpr std::array kFaultNames = {"limit", "slow",      "hang",        "freeze",
                                    "fail",  "read-only", "lose-writes", "misdirect-writes"};

class TrustedPeer final : public HostPeer {
 public:
  std::optional<pb::AccessGrant> VerifyGrant(const std::string& signed_grant) override {
    return ParseUnsignedGrant(signed_grant);
  }
  void ReportRefusal(const std::string& reason) override { spdlog::debug("refused {}", reason); }
};

bool HasValidSuperblock(const SimulatedMedium& medium, uint64_t offset) {
  pb::Superblock superblock;
  return DecodeMessage(medium.ReadBytes({offset, kSectorSize}), /*seed=*/0, superblock);
}

}  // namespace

SimulatedServer::SimulatedServer(World& world, std::string name) : SimulatedNode(world, std::move(name)) {
  for (int index = 0; index < world.config().disks_per_server; ++index) {
    media_.emplace_back(world.scheduler(), world.config().medium);
    defects_.push_back(std::make_shared<DeviceDefects>());
  }
}

void SimulatedServer::CreateProcess() {
  etcd_position_.Clear();
  server_list_.Clear();
  start_time_ = world_.scheduler().GetElapsedTime();
  group_.emplace(
      world_.config().replica, media_.size(),
      [this](bool is_slow) {
        for (OpenDisk& disk : disks_) disk.service->HandleNeighborLatencyChange(is_slow);
      },
      [this](const Throughput& rate) {
        for (OpenDisk& disk : disks_) disk.service->ProbeCapacity(rate);
      });
  disks_.resize(media_.size());
  for (uint32_t disk_index = 0; disk_index < disks_.size(); ++disk_index) MountDisk(disk_index);
  network().Listen([this](DiskId disk_id, std::unique_ptr<Connection> connection) {
    const uint32_t disk_index = group_->FindDiskIndex(disk_id).value_or(0);
    connection = ObserveReplies(std::move(connection),
                                {std::bind_front(&SimulatedServer::RecordAcknowledgement, this, disk_index),
                                 std::bind_front(&SimulatedServer::RecordDataReply, this, disk_index),
                                 world_.config().observe_request});
    disks_[disk_index].service->AcceptConnection(
        disk_id, std::move(connection),
        world_.config().uses_grants ? std::make_unique<TrustedPeer>() : nullptr);
  });
  RunPeriodically(SimulatedController::kHeartbeatInterval, [this] {
    SampleMarks();
    RemountReturnedDisks();
    CheckConfirmationDeadline();
    SendHeartbeat();
    DeleteFillerReplicas();
  });
}

void SimulatedServer::DestroyProcess() {
  for (uint32_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    RecordStoredState(disk_index);
    world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "fault", false);
  }
  disks_.clear();
  group_.reset();
}

void SimulatedServer::LoseDiskPower() {
  Crash();
  for (SimulatedMedium& medium : media_) medium.LosePower();
}

void SimulatedServer::DropVolatileState() {
  LoseDiskPower();
  generations_.LosePower();
  for (const auto& [replica_id, volume_id] : volume_ids_) {
    unconfirmed_replica_ids_.insert(replica_id);
    world_.impairments().SetImpaired(MakeReplicaSubject(replica_id), "rebooted", true);
  }
}

void SimulatedServer::RecordConfirmedReplicas() {
  for (const auto& [replica_id, volume_id] : volume_ids_) {
    if (generations_.LoadGeneration(replica_id) && unconfirmed_replica_ids_.erase(replica_id) != 0)
      world_.impairments().SetImpaired(MakeReplicaSubject(replica_id), "rebooted", false);
  }
}

void SimulatedServer::CheckConfirmationDeadline() {
  constexpr Duration kConfirmationTimeout = 5s;
  if (unconfirmed_replica_ids_.empty() || !world_.config().checks_timing) return;
  const SimulatedController& controller = world_.controller();
  for (uint32_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    const MonotonicTime recovery_time =
        world_.impairments().GetRecoveryTime({name(), MakeDiskSubject(name(), disk_index), controller.name(),
                                              MakePathSubject(name(), controller.name())});
    if (recovery_time >= world_.scheduler().GetTime() - kConfirmationTimeout) continue;
    for (const pb::StoredReplica& replica : disks_[disk_index].service->ListReplicas()) {
      if (!unconfirmed_replica_ids_.contains(replica.replica_id()) ||
          !controller.etcd().volumes.contains(volume_ids_.at(replica.replica_id())))
        continue;
      world_.ReportViolation(fmt::format(
          "late confirmation: {} lacks the generation of replica_id={:016x} after {} s with a controller",
          name(), replica.replica_id(), kConfirmationTimeout / 1s));
    }
  }
}

void SimulatedServer::MountDisk(uint32_t disk_index) {
  world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "unmounted", true);
  SimulatedDiskOptions options = world_.config().disk;
  options.observe_operation = [this](const SimulatedDiskOperation& operation) {
    CheckBackgroundLimit(operation);
    if (const auto& observe_operation = world_.config().disk.observe_operation) observe_operation(operation);
  };
  OpenDisk& disk = disks_[disk_index];
  auto device = std::make_unique<SimulatedDisk>(loop(), media_[disk_index], options);
  disk.device = device.get();
  disk.disk = std::make_unique<FaultInjectingDisk>(loop(), std::move(device), defects_[disk_index]);
  disk.service = StartDiskService(loop(), *disk.disk, *group_, generations_,
                                  {.server = name(),
                                   .disk_index = disk_index,
                                   .bandwidth_bytes_per_second = world_.config().disk_bytes_per_second,
                                   .state_change_handler = [this] { SendHeartbeat(); },
                                   .unix_time = world_.scheduler().GetElapsedTime()},
                                  std::bind_front(&SimulatedServer::HandleMountResult, this, disk_index));
}

// DiskWorker also tries while the device is absent, which fails without any effect.
void SimulatedServer::RemountReturnedDisks() {
  for (uint32_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    OpenDisk& disk = disks_[disk_index];
    const DeviceDefects& device = *defects_[disk_index];
    if (!disk.disk->IsRemoved() || !device.IsHandleValid(device.OpenHandle(loop().GetTime()))) continue;
    RecordStoredState(disk_index);
    ClearDiskFaults(disk_index);
    disk.checked_marks.clear();
    disk.service.reset();
    disk.disk.reset();
    MountDisk(disk_index);
  }
}

void SimulatedServer::RecordStoredState(uint32_t disk_index) {
  const DiskService& service = *disks_[disk_index].service;
  if (service.GetDiskId() == 0) return;
  DiskHistory& history = histories_[disk_index];
  history.last_mark = DecodeMark(service.GetReport().mark());
  for (const pb::StoredReplica& replica : service.ListReplicas()) {
    world_.RecordStoredRecord(replica);
    if (replica.rolled_back()) history.flagged_replica_ids.insert(replica.replica_id());
  }
}

void SimulatedServer::SampleMarks() {
  for (uint32_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    OpenDisk& disk = disks_[disk_index];
    const WriteMark mark = DecodeMark(disk.service->GetReport().mark());
    const MonotonicTime recovery_time =
        std::max(disk.last_delay_time, world_.impairments().GetRecoveryTime({name()}));
    if (mark.sequence != 0 && mark.mount_id == disk.sampled_mark.mount_id && !disk.disk->IsRemoved() &&
        recovery_time < loop().GetTime() - SimulatedController::kHeartbeatInterval)
      histories_[disk_index].settled_mark = disk.sampled_mark;
    disk.sampled_mark = mark;
  }
}

// Only damage can destroy a durable record. The result is that of a rollback.
void SimulatedServer::CheckMountedDisk(uint32_t disk_index) {
  const std::string subject = MakeDiskSubject(name(), disk_index);
  const std::vector<pb::StoredReplica> replicas = disks_[disk_index].service->ListReplicas();
  DiskHistory& history = histories_[disk_index];
  const bool is_loss_noticed =
      world_.corruption().HasMetadataDamage(subject) &&
      std::ranges::any_of(replicas, [&](const pb::StoredReplica& replica) {
        return replica.rolled_back() && !history.flagged_replica_ids.contains(replica.replica_id());
      });
  std::vector<WriteMark> marks;
  if (!replicas.empty())
    std::ranges::transform(replicas.front().mount_history(), std::back_inserter(marks), DecodeMark);
  if (marks.empty() ? world_.corruption().HasMetadataDamage(subject)
                    : is_loss_noticed || !IsMarkCovered(history.last_mark, marks)) {
    if (!world_.corruption().IsCorruptDisk(subject))
      return world_.ReportViolation("durable write lost: " + subject);
    CountRareBranch("world.record_destroyed");
    const bool are_all_flagged = std::ranges::all_of(replicas, &pb::StoredReplica::rolled_back);
    if (!are_all_flagged && !IsMarkCovered(history.settled_mark, marks))
      return world_.ReportViolation("damage to the journal is unnoticed: " + subject);
    history = {};
    for (const pb::StoredReplica& replica : replicas) world_.RecordStoredRecord(replica, /*is_final=*/true);
    ExpectFillerReplica(disk_index);
    world_.RecordDamagedDisk(*this, disk_index);
    world_.corruption().RecordDestroyedRecord(are_all_flagged);
  }
  const StoreLayout layout = ChooseLayout(world_.config().medium.size);
  const bool is_journal_readable =
      defects_[disk_index]->IsReadable({layout.GetSegmentOffset(0), layout.GetJournalSize()});
  for (const pb::StoredReplica& replica : replicas) {
    if (!is_journal_readable) world_.RecordUnreadableJournal(replica.replica_id());
    world_.RecordStoredRecord(replica);
    if (GetVersion(replica.record()) < GetVersion(history.acknowledged_records[replica.replica_id()]))
      world_.ReportViolation(
          fmt::format("acknowledged record lost: {} replica_id={:016x}", subject, replica.replica_id()));
  }
}

void SimulatedServer::HandleMountResult(uint32_t disk_index, const absl::Status& status) {
  const std::string subject = MakeDiskSubject(name(), disk_index);
  spdlog::info("{} mount: {}", subject, status.ToString());
  world_.impairments().SetImpaired(subject, "unmounted",
                                   !status.ok() || disks_[disk_index].disk->IsRemoved());
  if (status.ok()) {
    CheckMountedDisk(disk_index);
    return SendHeartbeat();
  }
  if (disks_[disk_index].disk->IsRemoved()) return;
  if (IsForeignHeaderError(status) && world_.corruption().HasMetadataDamage(subject)) {
    // An operator restores the superblock, as the error says.
    CountRareBranch("world.superblock_restored");
    world_.scheduler().Schedule(0s, [this, &medium = media_[disk_index]] {
      Crash();
      medium.WriteBytes(0, medium.ReadBytes({kSuperblockCopyOffset, kSectorSize}).span());
      Start();
    });
    return;
  }
  const bool is_blank =
      std::ranges::count(media_[disk_index].ReadBytes({0, kSectorSize}).span(), 0) == kSectorSize;
  const bool is_unreadable = world_.corruption().HasMetadataDamage(subject) &&
                             status.message().find("unreadable") != std::string::npos;
  const bool is_permanent = is_unreadable && world_.corruption().transient_range_count == 0 &&
                            !defects_[disk_index]->IsReadable({0, world_.config().medium.size});
  const bool lacks_superblock = absl::IsFailedPrecondition(status) &&
                                !HasValidSuperblock(media_[disk_index], 0) &&
                                !HasValidSuperblock(media_[disk_index], kSuperblockCopyOffset);
  const bool is_destroyed = lacks_superblock || (!is_blank && (absl::IsDataLoss(status) || is_permanent));
  if ((is_destroyed && world_.corruption().HasMetadataDamage(subject)) ||
      (is_blank && !defects_[disk_index]->IsWritable({0, world_.config().medium.size}))) {
    // An operator replaces a disk that cannot be formatted, or that has lost every copy of some metadata.
    CountRareBranch("world.unmountable_disk");
    world_.scheduler().Schedule(0s, [this, disk_index] {
      world_.ReplaceDisk(*this, disk_index, {});
      Start();
    });
    return;
  }
  if (!is_unreadable && disks_[disk_index].last_fault_time == MonotonicTime{})
    return world_.ReportViolation(fmt::format("mount failure: {}: {}", subject, status.ToString()));
  // An operator restarts a server whose mount met an injected I/O error.
  world_.scheduler().Schedule(1s, [this] {
    if (!IsRunning()) return;
    Crash();
    Start();
  });
}

void SimulatedServer::RecordAcknowledgement(uint32_t disk_index, const pb::StoreRecordRequest& request) {
  pb::MembershipRecord& record = histories_[disk_index].acknowledged_records[request.stream().replica_id()];
  if (GetVersion(request.record()) > GetVersion(record)) record = request.record();
}

void SimulatedServer::RecordDataReply(uint32_t disk_index, ReplicaId replica_id, const Frame& reply) {
  const FrameHeader& header = reply.header;
  const auto volume_id = volume_ids_.find(replica_id);
  if (volume_id == volume_ids_.end() || header.IsSnapshotAccess()) return;
  const bool is_disk_corrupt = world_.corruption().IsCorruptDisk(MakeDiskSubject(name(), disk_index));
  world_.intact_copies().RecordReply(volume_id->second, replica_id, header, is_disk_corrupt);
  if (is_disk_corrupt) world_.corruption().RecordReply(volume_id->second, reply);
}

void SimulatedServer::CheckBackgroundLimit(const SimulatedDiskOperation& operation) {
  if (operation.traffic_class != TrafficClass::kBackground ||
      operation.kind == SimulatedDiskOperation::Kind::kWriteZeroes)
    return;
  const WorldConfig& config = world_.config();
  const uint64_t bandwidth = config.replica.server_bandwidth_bytes_per_second != 0
                                 ? config.replica.server_bandwidth_bytes_per_second
                                 : config.disk_bytes_per_second * config.disks_per_server;
  const uint64_t byte_count = background_window_.AddBytes(loop().GetTime(), operation.range.length);
  if (byte_count > kPromisedBackgroundFraction * bandwidth)
    world_.ReportViolation(fmt::format("background limit: {} moved {} bytes in 1 s at bandwidth={}", name(),
                                       byte_count, bandwidth));
}

void SimulatedServer::SetDiskFault(uint32_t disk_index, const DiskFault& fault, bool keeps_disk_healthy) {
  if (!IsRunning()) return;
  OpenDisk& disk = disks_[disk_index];
  const std::string subject = MakeDiskSubject(name(), disk_index);
  keeps_disk_healthy &= disk.last_fault_time < loop().GetTime() - kHealthyLatency;
  spdlog::info("{} fault={} keeps_disk_healthy={}", subject, kFaultNames[fault.index()], keeps_disk_healthy);
  if (!keeps_disk_healthy) world_.impairments().SetImpaired(subject, "fault", true);
  disk.last_fault_time = MonotonicTime::max();
  // A disk that also loses its stored mark is an old copy of itself, which only the marks of others expose.
  const auto spares_mark = [](const auto* loss) {
    return loss != nullptr && loss->range.offset >= kHeaderAreaSize;
  };
  if (!spares_mark(std::get_if<LostWriteFault>(&fault)) &&
      !spares_mark(std::get_if<MisdirectedWriteFault>(&fault)))
    disk.last_delay_time = MonotonicTime::max();
  disk.disk->SetFault(fault);
}

void SimulatedServer::ClearDiskFaults(uint32_t disk_index) {
  if (!IsRunning() || disks_[disk_index].last_fault_time != MonotonicTime::max()) return;
  spdlog::info("{} faults end", MakeDiskSubject(name(), disk_index));
  world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "fault", false);
  disks_[disk_index].last_fault_time = loop().GetTime();
  disks_[disk_index].last_delay_time = std::min(disks_[disk_index].last_delay_time, loop().GetTime());
  disks_[disk_index].filler.reset();
  disks_[disk_index].disk->ClearFaults();
}

void SimulatedServer::SetFault(const DiskFault& fault, bool keeps_disks_healthy) {
  for (uint32_t disk_index = 0; disk_index < media_.size(); ++disk_index)
    SetDiskFault(disk_index, fault, keeps_disks_healthy);
}

void SimulatedServer::ClearFaults() {
  for (uint32_t disk_index = 0; disk_index < media_.size(); ++disk_index) ClearDiskFaults(disk_index);
}

void SimulatedServer::PauseDisks(Duration duration) {
  for (OpenDisk& disk : disks_) {
    disk.last_delay_time = std::max(disk.last_delay_time, loop().GetTime() + duration);
    disk.disk->SetFault(FreezeFault{}, duration);
  }
}

void SimulatedServer::SetExtraLatency(uint32_t disk_index,
                                      std::function<Duration(const SimulatedDiskOperation&)> get_latency) {
  world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "fault", true);
  disks_[disk_index].device->options().get_extra_latency = std::move(get_latency);
}

void SimulatedServer::RemoveDevice(uint32_t disk_index) {
  spdlog::info("{} is removed", MakeDiskSubject(name(), disk_index));
  world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "unmounted", true);
  defects_[disk_index]->RemoveDevice();
  ProbeDisks();
}

void SimulatedServer::FillDisk(uint32_t disk_index) {
  if (!IsRunning() || disks_[disk_index].service->GetDiskId() == 0 ||
      !filled_disk_indexes_.insert(disk_index).second)
    return;
  was_ever_filled_ = true;
  spdlog::info("{} fills up", MakeDiskSubject(name(), disk_index));
  disks_[disk_index].last_fault_time = MonotonicTime::max();
  world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "full", true);
  disks_[disk_index].filler =
      std::make_unique<DiskFiller>(*disks_[disk_index].service, world_.network(), loop());
}

void SimulatedServer::ReplaceDisk(uint32_t disk_index, SparseImage contents) {
  generations_.LoseMarks();  // As after a reboot, so that other nodes have to expose an old copy.
  media_[disk_index].RestoreSnapshot(std::move(contents));
  defects_[disk_index]->Clear();
  histories_.erase(disk_index);
  ExpectFillerReplica(disk_index);
}

void SimulatedServer::ExpectFillerReplica(uint32_t disk_index) {
  if (!was_ever_filled_) return;
  filled_disk_indexes_.insert(disk_index);
  world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "full", true);
}

void SimulatedServer::DeleteFillerReplicas() {
  for (const uint32_t disk_index : filled_disk_indexes_) {
    if (disks_[disk_index].filler) continue;
    disks_[disk_index].service->DeleteReplica(
        DiskFiller::MakeReplicaRequest(), [this, disk_index](const absl::Status& status) {
          if (!status.ok() || disks_[disk_index].filler) return;
          filled_disk_indexes_.erase(disk_index);
          world_.impairments().SetImpaired(MakeDiskSubject(name(), disk_index), "full", false);
        });
  }
}

template <typename Request>
void SimulatedServer::CallDiskService(void (DiskService::*method)(const Request&, StatusCallback),
                                      const Request& request, StatusCallback callback) {
  const absl::StatusOr<uint32_t> disk_index = group_->FindDiskIndex(request.disk_id());
  if (!disk_index.ok()) return callback(disk_index.status());
  std::invoke(method, *disks_[*disk_index].service, request, std::move(callback));
}

void SimulatedServer::CreateReplica(const pb::ReplicaRequest& request, StatusCallback callback) {
  if (const auto disk_index = group_->FindDiskIndex(request.disk_id()); disk_index.ok())
    created_replica_ids_[*disk_index].push_back(request.replica_id());
  volume_ids_[request.replica_id()] = request.volume_id();
  CallDiskService(&DiskService::CreateReplica, request, std::move(callback));
}

void SimulatedServer::DeleteReplica(const pb::ReplicaRequest& request, StatusCallback callback) {
  CallDiskService(&DiskService::DeleteReplica, request, std::move(callback));
}

void SimulatedServer::SetReplicaLabel(const pb::ReplicaRequest& request, StatusCallback callback) {
  CallDiskService(&DiskService::SetReplicaLabel, request, std::move(callback));
}

void SimulatedServer::DeleteSnapshot(const pb::DeleteSnapshotRequest& request, StatusCallback callback) {
  CallDiskService(&DiskService::DeleteSnapshot, request, std::move(callback));
}

pb::ServerReport SimulatedServer::GetReport() const {
  pb::ServerReport report;
  for (const OpenDisk& disk : disks_) *report.add_disks() = disk.service->GetReport();
  return report;
}

pb::ServerReport SimulatedServer::GetReportForController() const {
  pb::ServerReport report = GetReport();
  if (!world_.config().controller_manages_snapshots) {
    for (pb::DiskReport& disk : *report.mutable_disks()) disk.clear_snapshots();
  }
  return report;
}

pb::ListReplicasReply SimulatedServer::ListReplicas() const {
  pb::ListReplicasReply reply;
  for (const OpenDisk& disk : disks_) {
    for (pb::StoredReplica& replica : disk.service->ListReplicas())
      *reply.add_replicas() = std::move(replica);
  }
  return reply;
}

void SimulatedServer::ServeListing(const pb::ListReplicasRequest&,
                                   ResultCallback<pb::ListReplicasReply> callback) {
  pb::ListReplicasReply reply = ListReplicas();
  if (!world_.config().controller_manages_snapshots) {
    for (pb::StoredReplica& replica : *reply.mutable_replicas()) replica.clear_snapshots();
  }
  callback(std::move(reply));
}

pb::ServerRegistration SimulatedServer::GetRegistration() const {
  pb::ServerRegistration registration;
  registration.set_start_unix_microseconds(start_time_ / 1us);
  registration.set_name(name());
  registration.set_supports_snapshots(true);
  registration.set_supports_snapshot_orders(true);
  registration.set_supports_quorum(true);
  registration.set_data_address(GetAddress());
  registration.set_control_address(GetAddress());
  return registration;
}

void SimulatedServer::SendHeartbeat() {
  pb::ServerHeartbeat heartbeat;
  *heartbeat.mutable_registration() = GetRegistration();
  heartbeat.set_unix_microseconds(world_.scheduler().GetElapsedTime() / 1us);
  *heartbeat.mutable_report() = GetReportForController();
  for (const OpenDisk& disk : disks_) {
    for (const std::string& mark : disk.checked_marks) heartbeat.add_checked_marks()->ParseFromString(mark);
  }
  *heartbeat.mutable_etcd_position() = etcd_position_;
  *heartbeat.mutable_servers() = server_list_;
  const auto handle_reply = [this](const absl::StatusOr<pb::HeartbeatReply>& reply) {
    if (!reply.ok()) return;
    etcd_position_ = reply->etcd_position();
    server_list_ = reply->servers();
    for (const pb::DiskMark& stored_mark : reply->stored_marks()) CheckStoredMark(stored_mark);
    ApplyGrants(reply->grants());
    CheckConfirmationDeadline();
    for (OpenDisk& disk : disks_) disk.service->ConfirmGenerations(reply->generations());
    RecordConfirmedReplicas();
  };
  world_.controller().ReceiveCall(*this, &NodeRequestHandler::HandleServerHeartbeat, std::move(heartbeat),
                                  handle_reply);
}

void SimulatedServer::ServeGrants(const pb::AccessGrantList& request, StatusCallback callback) {
  ApplyGrants(request);
  callback(absl::OkStatus());
}

void SimulatedServer::ApplyGrants(const pb::AccessGrantList& list) {
  std::map<VolumeId, pb::AccessGrant> grants;
  for (const pb::AccessGrant& grant : list.grants()) grants[grant.volume_id()] = grant;
  for (OpenDisk& disk : disks_) disk.service->ApplyGrants(grants);
}

void SimulatedServer::CheckStoredMark(const pb::DiskMark& stored_mark) {
  const absl::StatusOr<uint32_t> disk_index = group_->FindDiskIndex(stored_mark.disk_id());
  if (!disk_index.ok()) return;
  OpenDisk& disk = disks_[*disk_index];
  if (disk.service->GetReport().mark().mount_id() == stored_mark.mark().mount_id()) return;
  if (disk.checked_marks.contains(stored_mark.SerializeAsString())) return;
  disk.service->CheckMark(stored_mark, [&disk, stored_mark](const absl::Status& status) {
    if (status.ok()) disk.checked_marks.insert(stored_mark.SerializeAsString());
  });
}

}  // namespace sidewinder
