#include "replica/disk_service.h"

#include "base/status_macros.h"
#include "fmt/format.h"
#include "protocol/messages.h"
#include "replica/bandwidth_learner.h"
#include "replica/disk_connection.h"
#include "replica/missing_disk_connection.h"
#include "replica/replica_copier.h"
#include "replica/store_mounter.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

// Only a mount shows whether a disk that lacked space or spare blocks has recovered.
constexpr Duration kSpaceRemountInterval = 60s;
constexpr Duration kClusterIdRetryInterval = 60s;

void ReportIntegrity(const Store& store, pb::DiskReport& report) {
  const StoreUsage usage = store.GetUsage();
  report.set_lacks_checksum_space(!usage.has_checksums);
  report.set_remapped_block_count(usage.remapped_block_count);
  report.set_spare_block_count(usage.spare_block_count);
  if (usage.unprotected_bytes == 0) return;
  for (const ReplicaId replica_id : store.ListReplicas()) {
    if (store.GetUnprotectedBytes(replica_id) > 0) report.add_unprotected_replica_ids(replica_id);
  }
}

class DiskServiceImpl final : public DiskService {
 public:
  DiskServiceImpl(EventLoop& loop, Disk& disk, DiskGroup& group, GenerationStore& generations,
                  DiskServiceOptions options, StatusCallback mount_callback)
      : loop_(loop),
        group_(group),
        generations_(generations),
        options_(std::move(options)),
        member_(group.GetMember(options_.disk_index)),
        device_(loop, disk),
        disk_(loop, device_, group, member_),
        mounter_(loop, disk_, device_, options_.server, options_.bandwidth_bytes_per_second,
                 options_.check_blank_disk, options_.check_cluster, options_.allows_read_only_mount,
                 options_.unix_time,
                 [this, callback =
                            std::move(mount_callback)](absl::StatusOr<std::unique_ptr<Store>> store) mutable {
                   mount_error_ = store.ok() ? StartServing(*std::move(store)) : store.status();
                   callback(mount_error_);
                 }) {}

  ~DiskServiceImpl() override { member_.disk_id = 0; }

  DiskId GetDiskId() const override { return member_.disk_id; }

  bool NeedsRemount() const override {
    if (!IsMounted() || !mounter_.IsReadOnly()) return false;
    if (free_space_ && options_.get_free_space() >= *free_space_ + kMiB) return true;
    if (!mounter_.GetSpaceError().ok()) return loop_.GetTime() - mount_time_ >= kSpaceRemountInterval;
    return disk_.GetActivity(ProbeKind::kDurableWrite).consecutive_error_count == 0;
  }

  pb::DiskReport GetReport() const override {
    pb::DiskReport report;
    report.set_index(options_.disk_index);
    report.set_device_guest_bytes_total(disk_.GetByteCount(TrafficClass::kGuest));
    report.set_device_background_bytes_total(disk_.GetByteCount(TrafficClass::kBackground));
    report.set_device_metadata_bytes_total(disk_.GetByteCount(TrafficClass::kMetadata));
    report.set_device_errors_total(disk_.GetErrorCount());
    if (IsMounted()) {
      if (auto summary = mounted_->replica_table.snapshots().SummarizeCopies())
        *report.mutable_snapshots() = *std::move(summary);
      ReportMountedDisk(report);
      ReportIntegrity(*mounted_->store, report);
      mounted_->damage.AddToReport(report);
      ReportTrend(report);
    }
    absl::Status error = IsMounted() ? mounted_->prober.GetPersistentError() : mount_error_;
    if (IsMounted()) error.Update(mounter_.GetSpaceError());
    if (IsMounted()) error.Update(device_.write_error());
    if (!error.ok()) {
      report.set_state(pb::DiskReport::FAILED);
      report.set_error(std::string(error.message()));
      report.set_is_out_of_space(absl::IsResourceExhausted(error));
      report.set_is_read_only(IsMounted() &&
                              disk_.GetActivity(ProbeKind::kRead).consecutive_error_count == 0);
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
      entry.set_label(replica->GetDurableLabel());
      entry.set_may_lack_label_update(replica->MayLackLabelUpdate());
      *entry.mutable_fence() = metadata.fence();
      if (metadata.has_record()) *entry.mutable_record() = metadata.record();
      *entry.mutable_last_in_sync_version() = metadata.last_in_sync_version();
      if (metadata.has_grant()) *entry.mutable_grant() = metadata.grant();
      entry.set_granted_size_bytes(metadata.granted_size_bytes());
      entry.set_rolled_back(metadata.rolled_back());
      entry.set_is_rollback_unproven(metadata.is_rollback_unproven());
      entry.set_is_copy_target(copier_->IsTarget(replica_id));
      entry.set_min_generation(replica->min_generation().value_or(0));
      entry.set_is_unconfirmed(!replica->min_generation());
      entry.set_open(replica->IsOpen());
      entry.set_is_clone(metadata.has_origin() || metadata.copy_source_replica_id() != 0);
      *entry.mutable_snapshots() = mounted_->replica_table.snapshots().ListCopies(replica_id).copies();
      for (const WriteMark mark : mounted_->store->GetMountHistory()) {
        *entry.add_mount_history() = EncodeMark(mark);
      }
    }
    return replicas;
  }

  void ProbeIfIdle() override {
    if (IsMounted()) mounted_->prober.ProbeIfIdle();
  }

  void SendProbes(StatusCallback read_callback, StatusCallback write_callback) override {
    mounted_->prober.SendReadProbe(std::move(read_callback));
    mounted_->prober.SendWriteProbe(std::move(write_callback));
  }

  void HandleNeighborLatencyChange(bool is_slow) override {
    if (IsMounted()) mounted_->latency_monitor.HandleNeighborChange(is_slow);
  }

  void ProbeCapacity(const Throughput& rate) override {
    if (IsMounted()) mounted_->reporter.ProbeCapacity(rate, {});
  }

  void AcceptConnection(DiskId disk_id, std::unique_ptr<Connection> connection,
                        std::unique_ptr<HostPeer> peer) override {
    if (IsMounted() && disk_id == GetDiskId()) {
      connections_.AddConnection(
          std::make_unique<DiskConnection>(std::move(connection), std::move(peer), *mounted_));
    } else {
      connections_.AddConnection(
          std::make_unique<MissingDiskConnection>(std::move(connection), group_, disk_id, std::move(peer)));
    }
  }

  void ApplyGrants(const std::map<VolumeId, pb::AccessGrant>& grants) override {
    if (!IsMounted()) return;
    for (const auto& [replica_id, replica] : mounted_->replica_table.replicas()) {
      const auto grant = grants.find(replica->metadata().volume_id());
      if (grant != grants.end()) replica->StoreGrant(grant->second);
    }
  }

  void ConfirmGenerations(const GenerationMap& generations) override {
    if (!IsMounted()) return;
    for (const auto& [replica_id, replica] : mounted_->replica_table.replicas()) {
      const auto entry = generations.find(replica->metadata().volume_id());
      if (entry != generations.end()) replica->ConfirmGeneration(entry->second);
    }
  }

  void StoreClusterId(ClusterId cluster_id) override {
    if (!IsMounted() || mounted_->store->GetIdentity().cluster_id != 0 ||
        loop_.GetTime() < cluster_id_retry_time_)
      return;
    cluster_id_retry_time_ = loop_.GetTime() + kClusterIdRetryInterval;
    mounted_->store->StoreClusterId(
        cluster_id, [disk_index = options_.disk_index](const absl::Status& status) {
          if (!status.ok())
            spdlog::warn("disk {} has not stored its cluster_id: {}", disk_index, status.ToString());
        });
  }

  void CreateReplica(const pb::ReplicaRequest& request, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.CreateReplica(
        request, DeferCallback([this, request, callback = std::move(callback)](absl::Status status) mutable {
          if (status.ok())
            mounted_->damage.InheritDamage({request.parent_replica_id(), request.parent_snapshot_id()},
                                           {request.replica_id()});
          callback(std::move(status));
        }));
  }

  void DeleteReplica(const pb::ReplicaRequest& request, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.DeleteReplica(request, DeferCallback(std::move(callback)));
  }

  void SetReplicaLabel(const pb::ReplicaRequest& request, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.SetReplicaLabel(request, DeferCallback(std::move(callback)));
  }

  void CopyReplica(const pb::CopyReplicaRequest& request, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    copier_->CopyReplica(request.source_replica_id(), request.target().replica_id(),
                         DeferCallback(std::move(callback)));
  }

  void DeleteSnapshot(const pb::DeleteSnapshotRequest& request, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.DeleteSnapshot(request, DeferCallback(std::move(callback)));
  }

  absl::StatusOr<std::vector<ByteRange>> CompareSnapshots(
      const pb::CompareSnapshotsRequest& request) override {
    if (!IsMounted()) return absl::UnavailableError("the disk is not mounted");
    return mounted_->replica_table.snapshots().CompareCopies({request.replica_id(), request.snapshot_id()},
                                                             request.base_snapshot_id(), request.offset());
  }

  void CheckMark(const pb::DiskMark& mark, StatusCallback callback) override {
    if (!IsMounted()) return FailUnmounted(std::move(callback));
    mounted_->replica_table.CheckMark(mark, DeferCallback(std::move(callback)));
  }

 private:
  bool IsMounted() const { return GetDiskId() != 0; }

  absl::Status StartServing(std::unique_ptr<Store> store) {
    mount_time_ = loop_.GetTime();
    if (absl::IsResourceExhausted(mounter_.GetSpaceError())) free_space_ = options_.get_free_space();
    disk_.SetStore(*store);
    const StoreIdentity identity = store->GetIdentity();
    const uint64_t bandwidth = options_.bandwidth_bytes_per_second != 0 ? options_.bandwidth_bytes_per_second
                                                                        : identity.bandwidth_bytes_per_second;
    mounted_.emplace(loop_, disk_, std::move(store), group_, generations_, options_.disk_index, bandwidth);
    SW_RETURN_IF_ERROR(mounted_->replica_table.LoadReplicas());
    mounted_->damage.LoadStoredDamage();
    mounted_->prober.SetStateChangeHandler(options_.state_change_handler);
    copier_.emplace(loop_, *mounted_);
    mounted_->scheduler.limiter().PaceSnapshots(mounted_->store->GetSnapshotStore());
    mounted_->store->SetDeferredWorkHandler(
        [this](uint64_t byte_count) { mounted_->scheduler.limiter().RecordDeferredBytes(byte_count); });
    disk_.SetStartHandler([this](TrafficClass traffic_class, uint64_t byte_count) {
      mounted_->prober.HandleOperationStart();
      if (traffic_class == TrafficClass::kBackground)
        mounted_->scheduler.limiter().RecordDeviceBytes(byte_count);
    });
    disk_.AddCompletionHandler([this](const auto& operation, const absl::Status& status) {
      if (status.ok() && operation.kind != OperationKind::kVolatileWrite)
        mounted_->latency_monitor.RecordOperationLatency(loop_.GetTime() - operation.start_time);
    });
    if (options_.bandwidth_bytes_per_second == 0) StartLearningBandwidth(bandwidth);
    return group_.RegisterDisk(options_.disk_index, identity.disk_id, bandwidth);
  }

  void StartLearningBandwidth(uint64_t initial_bandwidth) {
    mounted_->scheduler.limiter().RequireBandwidthChecks(disk_, mounted_->store->GetProbeArea());
    bandwidth_learner_.emplace(loop_, disk_, initial_bandwidth, [this](uint64_t bandwidth) {
      member_.bandwidth_bytes_per_second = bandwidth;
      mounted_->scheduler.limiter().SetDiskBandwidth(bandwidth);
    });
  }

  void ReportMountedDisk(pb::DiskReport& report) const {
    const StoreUsage usage = mounted_->store->GetUsage();
    report.set_disk_id(GetDiskId());
    report.set_state(mounted_->prober.IsStalled() ? pb::DiskReport::STALLED : pb::DiskReport::UP);
    report.set_capacity_bytes(usage.capacity_bytes);
    report.set_allocated_bytes(usage.allocated_bytes);
    report.set_extent_size_bytes(usage.extent_size_bytes);
    report.set_bandwidth_bytes_per_second(member_.bandwidth_bytes_per_second);
    *report.mutable_mark() = EncodeMark(mounted_->store->GetWriteMark());
    report.set_is_mark_volatile(mounter_.IsReadOnly());
    report.set_replica_count(mounted_->replica_table.replicas().size());
    auto& intact_ids = *report.mutable_intact_replicas()->mutable_ids();
    for (const auto& [replica_id, replica] : mounted_->replica_table.replicas()) {
      if (const uint64_t allocated_bytes = mounted_->store->GetAllocatedBytes(replica_id);
          allocated_bytes > 0) {
        report.add_nonempty_replica_ids(static_cast<uint32_t>(replica_id));
        report.add_replica_allocated_mib(AlignUp(allocated_bytes, kMiB) / kMiB);
      }
      if (!replica->min_generation()) report.add_unconfirmed_volume_ids(replica->metadata().volume_id());
      if (replica->metadata().is_rollback_unproven() && report.has_snapshots())
        report.mutable_snapshots()->add_unproven_rollback_replica_ids(static_cast<uint32_t>(replica_id));
      if (replica->IsAbandoned()) report.add_abandoned_replica_ids(replica_id);
      if (replica->IsOpen()) report.set_open_replica_count(report.open_replica_count() + 1);
      (replica->metadata().rolled_back() ? *report.mutable_rolled_back_replica_ids() : intact_ids)
          .Add(replica_id);
    }
    report.set_admitted_resync_count(mounted_->admission.GetAdmittedCount());
    report.set_waiting_resync_count(mounted_->admission.GetWaitingCount());
    report.set_guest_bytes_total(mounted_->guest_byte_count);
    report.set_resync_bytes_total(mounted_->background_byte_count);
    report.set_guest_requests_total(mounted_->guest_request_count);
    report.set_probes_total(mounted_->prober.GetProbeCount());
  }

  // Heartbeats ask for a report often enough, so the meter needs no timer.
  void ReportTrend(pb::DiskReport& report) const {
    const MonotonicTime current_time = loop_.GetTime();
    if (trend_meter_.IsSampleDue(current_time)) {
      DiskSample sample{
          .capacity_bytes = report.capacity_bytes(),
          .background_bytes_per_second = group_.GetBackgroundLimit(report.bandwidth_bytes_per_second())};
      for (const auto& [replica_id, replica] : mounted_->replica_table.replicas()) {
        // A snapshot empties the head, and frees nothing.
        const uint64_t inherited_bytes = mounted_->store->GetSnapshotStore().GetInheritedBytes(replica_id);
        const uint64_t head_bytes = mounted_->store->GetAllocatedBytes(replica_id);
        const uint64_t max_bytes = inherited_bytes + replica->GetVolumeSize();
        sample.replicas.push_back(
            {replica_id, max_bytes, inherited_bytes + head_bytes, replica->traffic(), replica->IsOpen()});
      }
      for (size_t index = 0; index < kDevicePurposeNames.size(); ++index)
        member_.accounting.AddTotals(static_cast<DevicePurpose>(index), sample.device_totals);
      sample.neighbor_latency = group_.GetUnqueuedDiskLatency(member_);
      trend_meter_.AddSample(sample, current_time);
      member_.unqueued_latency = trend_meter_.HasGuestQueue() ? 0s : trend_meter_.GetDeviceLatency();
    }
    *report.mutable_trend() = trend_meter_.trend();
  }

  // Returns a callback that may be run inside the call that received `callback`.
  StatusCallback DeferCallback(StatusCallback callback) {
    return [this, callback = std::move(callback)](absl::Status status) mutable {
      loop_.Post(scope_.Bind(std::bind_front(std::move(callback), std::move(status))));
    };
  }

  void FailUnmounted(StatusCallback callback) {
    DeferCallback(std::move(callback))(
        absl::UnavailableError(fmt::format("disk {} is not mounted", options_.disk_index)));
  }

  EventLoop& loop_;
  DiskGroup& group_;
  GenerationStore& generations_;
  const DiskServiceOptions options_;
  DiskGroup::Member& member_;
  WriteProtectableDisk device_;
  MonitoredDisk disk_;
  StoreMounter mounter_;
  absl::Status mount_error_;
  MonotonicTime mount_time_;
  MonotonicTime cluster_id_retry_time_;
  std::optional<uint64_t> free_space_;  // At a mount that found the file system full.
  std::optional<MountedDisk> mounted_;
  std::optional<ReplicaCopier> copier_;
  std::optional<BandwidthLearner> bandwidth_learner_;
  mutable TrendMeter trend_meter_;
  ConnectionTable connections_;
  CallbackScope scope_;
};

}  // namespace

std::unique_ptr<DiskService> StartDiskService(EventLoop& loop, Disk& disk, DiskGroup& group,
                                              GenerationStore& generations, DiskServiceOptions options,
                                              StatusCallback mount_callback) {
  return std::make_unique<DiskServiceImpl>(loop, disk, group, generations, std::move(options),
                                           std::move(mount_callback));
}

}  // namespace sidewinder
