#include "replica/disk_service.h"

#include "fmt/format.h"
#include "protocol/messages.h"
#include "replica/disk_connection.h"
#include "replica/missing_disk_connection.h"
#include "replica/store_mounter.h"

namespace sidewinder {
namespace {

class DiskServiceImpl final : public DiskService {
 public:
  DiskServiceImpl(EventLoop& loop, Disk& disk, DiskGroup& group, DiskServiceOptions options,
                  StatusCallback mount_callback)
      : loop_(loop),
        group_(group),
        options_(std::move(options)),
        member_(group.GetMember(options_.disk_index)),
        disk_(loop, disk, member_),
        mounter_(loop, disk_, options_.server, options_.bandwidth_bytes_per_second,
                 [this, callback =
                            std::move(mount_callback)](absl::StatusOr<std::unique_ptr<Store>> store) mutable {
                   mount_error_ = store.ok() ? StartServing(*std::move(store)) : store.status();
                   callback(mount_error_);
                 }) {}

  ~DiskServiceImpl() override { member_.disk_id = 0; }

  DiskId GetDiskId() const override { return member_.disk_id; }

  pb::DiskReport GetReport() const override {
    pb::DiskReport report;
    report.set_index(options_.disk_index);
    report.set_device_guest_bytes_total(disk_.GetByteCount(TrafficClass::kGuest));
    report.set_device_background_bytes_total(disk_.GetByteCount(TrafficClass::kBackground));
    report.set_device_metadata_bytes_total(disk_.GetByteCount(TrafficClass::kMetadata));
    report.set_device_errors_total(disk_.GetErrorCount());
    if (IsMounted()) ReportMountedDisk(report);
    const absl::Status error = IsMounted() ? mounted_->prober.GetPersistentError() : mount_error_;
    if (!error.ok()) {
      report.set_state(pb::DiskReport::FAILED);
      report.set_error(std::string(error.message()));
    }
    return report;
  }

  std::vector<pb::StoredReplica> ListReplicas() const override {
    std::vector<pb::StoredReplica> replicas;
    if (!IsMounted()) return replicas;
    for (const auto& [replica_id, replica] : mounted_->replica_table.replicas()) {
      const pb::ReplicaMetadata& metadata = replica->metadata();
      pb::StoredReplica& entry = replicas.emplace_back();
      entry.set_disk_id(GetDiskId());
      entry.set_replica_id(replica_id);
      entry.set_volume_id(metadata.volume_id());
      *entry.mutable_fence() = metadata.fence();
      if (metadata.has_record()) *entry.mutable_record() = metadata.record();
      entry.set_rolled_back(metadata.rolled_back());
      entry.set_open(replica->IsOpen());
    }
    return replicas;
  }

  void AcceptConnection(DiskId disk_id, std::unique_ptr<Connection> connection) override {
    if (IsMounted() && disk_id == GetDiskId()) {
      connections_.AddConnection(std::make_unique<DiskConnection>(std::move(connection), *mounted_));
    } else {
      connections_.AddConnection(
          std::make_unique<MissingDiskConnection>(std::move(connection), group_, disk_id));
    }
  }

  void CreateReplica(ReplicaId replica_id, VolumeId volume_id, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.CreateReplica(replica_id, volume_id, std::move(callback));
  }

  void DeleteReplica(ReplicaId replica_id, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.DeleteReplica(replica_id, std::move(callback));
  }

  void CheckMark(WriteMark mark, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.CheckMark(mark, std::move(callback));
  }

 private:
  bool IsMounted() const { return GetDiskId() != 0; }

  absl::Status StartServing(std::unique_ptr<Store> store) {
    const StoreIdentity identity = store->GetIdentity();
    const uint64_t bandwidth = options_.bandwidth_bytes_per_second != 0 ? options_.bandwidth_bytes_per_second
                                                                        : identity.bandwidth_bytes_per_second;
    mounted_.emplace(loop_, disk_, std::move(store), group_, options_.disk_index, bandwidth);
    if (absl::Status status = mounted_->replica_table.LoadReplicas(); !status.ok()) return status;
    disk_.SetStartHandler([this](TrafficClass traffic_class, uint64_t byte_count) {
      mounted_->prober.HandleOperationStart();
      if (traffic_class == TrafficClass::kBackground)
        mounted_->scheduler.limiter().RecordDeviceBytes(byte_count);
    });
    member_.bandwidth_bytes_per_second = bandwidth;
    member_.disk_id = identity.disk_id;
    return absl::OkStatus();
  }

  void ReportMountedDisk(pb::DiskReport& report) const {
    const StoreUsage usage = mounted_->store->GetUsage();
    report.set_disk_id(GetDiskId());
    report.set_state(mounted_->prober.IsStalled() ? pb::DiskReport::STALLED : pb::DiskReport::UP);
    report.set_capacity_bytes(usage.capacity_bytes);
    report.set_allocated_bytes(usage.allocated_bytes);
    report.set_bandwidth_bytes_per_second(member_.bandwidth_bytes_per_second);
    *report.mutable_mark() = EncodeMark(mounted_->store->GetWriteMark());
    report.set_replica_count(mounted_->replica_table.replicas().size());
    for (const auto& [replica_id, replica] : mounted_->replica_table.replicas()) {
      if (replica->IsOpen()) report.set_open_replica_count(report.open_replica_count() + 1);
      if (replica->metadata().rolled_back()) report.add_rolled_back_replica_ids(replica_id);
    }
    report.set_admitted_resync_count(mounted_->admission.GetAdmittedCount());
    report.set_waiting_resync_count(mounted_->admission.GetWaitingCount());
    report.set_guest_bytes_total(mounted_->guest_byte_count);
    report.set_resync_bytes_total(mounted_->background_byte_count);
    report.set_guest_requests_total(mounted_->guest_request_count);
    report.set_probes_total(mounted_->prober.GetProbeCount());
  }

  void FailUnmounted(StatusCallback callback) {
    loop_.Post(scope_.Bind([this, callback = std::move(callback)]() mutable {
      callback(absl::UnavailableError(fmt::format("disk {} is not mounted", options_.disk_index)));
    }));
  }

  EventLoop& loop_;
  DiskGroup& group_;
  const DiskServiceOptions options_;
  DiskGroup::Member& member_;
  MonitoredDisk disk_;
  StoreMounter mounter_;
  absl::Status mount_error_;
  std::optional<MountedDisk> mounted_;
  ConnectionTable connections_;
  CallbackScope scope_;
};

}  // namespace

std::unique_ptr<DiskService> StartDiskService(EventLoop& loop, Disk& disk, DiskGroup& group,
                                              DiskServiceOptions options, StatusCallback mount_callback) {
  return std::make_unique<DiskServiceImpl>(loop, disk, group, std::move(options), std::move(mount_callback));
}

}  // namespace sidewinder
