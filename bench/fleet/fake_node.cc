#include "bench/fleet/fake_node.h"

#include "base/status_macros.h"
#include "base/write_mark.h"
#include "controller/environment.h"
#include "controller/events.h"
#include "policy/placement.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

using Controller = pb::NodeService::Stub;
using ReplicaReport = pb::AttachmentStatus::Replica;

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kSlowReportLatency = 1s;
constexpr uint64_t kRequestsPerHeartbeat = 66;  // 2 million IOPS over 60,000 volumes.

void AdvanceCounters(pb::RequestCounters& counters) {
  counters.set_request_count(counters.request_count() + kRequestsPerHeartbeat);
  counters.set_byte_count(counters.request_count() * 16 * kKiB);
  counters.mutable_latency_bucket_counts()->Resize(18, 0);
  counters.set_latency_bucket_counts(4, counters.request_count());
}

// Constant, and different for most volumes, so that the order of a sorted list can be checked.
pb::VolumeActivity MakeActivity(VolumeId volume_id) {
  pb::VolumeActivity activity;
  activity.set_write_iops(volume_id % 100'000);
  activity.set_write_bytes_per_second(activity.write_iops() * 16 * kKiB);
  activity.set_mean_latency_microseconds(volume_id % 999'983);
  return activity;
}

}  // namespace

FakeNode::FakeNode(std::string name, std::string failure_domain, const TlsConfig& tls,
                   std::vector<std::string> controllers, FleetCounters& counters)
    : failure_domain_(std::move(failure_domain)),
      counters_(counters),
      name_(std::move(name)),
      tls_(tls),
      controllers_(std::move(controllers)),
      client_(std::make_shared<FailoverClient>(RpcTransport(tls_), controllers_, Role::kController)) {}

void FakeNode::StartHeartbeats(const std::string& control_address) {
  control_address_ = control_address;
  thread_.emplace([this] { return RunOnce(); });
  ScheduleReport();
}

void FakeNode::ResetConnections() {
  // gRPC 1.51 can lose the certificates of a transport whose last channel closes while another opens. In a
  // real
  // node, the server keeps them in use.
  client_ = std::make_shared<FailoverClient>(RpcTransport(tls_), controllers_, Role::kController);
  ScheduleReport();
}

void FakeNode::ScheduleReport() {
  if (change_count_++ == 0) ++counters_.pending_count;
  thread_->WakeUp();
}

Duration FakeNode::RunOnce() {
  const int change_count = change_count_;
  const MonotonicTime start_time = MonotonicTime::clock::now();
  const absl::StatusOr<pb::HeartbeatReply> reply = SendReports();
  counters_.slow_report_count += MonotonicTime::clock::now() - start_time > kSlowReportLatency;
  if (!reply.ok()) return kRetryInterval;
  if (change_count > 0 && (change_count_ -= change_count) == 0) --counters_.pending_count;
  ++counters_.heartbeat_count;
  etcd_position_ = reply->etcd_position();
  return reply->interval_milliseconds() * 1ms;
}

void FakeServer::AddDisks(int disk_count, uint64_t capacity_bytes) {
  for (int index = 0; index < disk_count; ++index) {
    pb::DiskReport& disk = *report_.add_disks();
    disk.set_index(index);
    disk.set_disk_id(GenerateId(GetThreadRandom()));
    disk.set_path("/dev/disk/by-id/wwn-" + std::to_string(disk.disk_id()));
    disk.set_state(pb::DiskReport::UP);
    disk.set_capacity_bytes(capacity_bytes);
    disk.mutable_mark()->set_mount_id(MakeMountId(1, disk.disk_id()));
  }
}

grpc::Status FakeServer::CreateReplica(grpc::ServerContext*, const pb::ReplicaRequest* request,
                                       pb::ReplicaReply*) {
  const std::lock_guard lock(mutex_);
  pb::StoredReplica& replica = replicas_[request->replica_id()];
  replica.set_replica_id(request->replica_id());
  replica.set_disk_id(request->disk_id());
  replica.set_volume_id(request->volume_id());
  replica.set_label(request->label());
  return grpc::Status::OK;
}

grpc::Status FakeServer::DeleteReplica(grpc::ServerContext*, const pb::ReplicaRequest* request,
                                       pb::ReplicaReply*) {
  const std::lock_guard lock(mutex_);
  replicas_.erase(request->replica_id());
  return grpc::Status::OK;
}

grpc::Status FakeServer::ListReplicas(grpc::ServerContext*, const pb::ListReplicasRequest*,
                                      pb::ListReplicasReply* reply) {
  const std::lock_guard lock(mutex_);
  for (const auto& [replica_id, replica] : replicas_) *reply->add_replicas() = replica;
  return grpc::Status::OK;
}

grpc::Status FakeServer::GetServerReport(grpc::ServerContext*, const pb::GetServerReportRequest*,
                                         pb::ServerReport* reply) {
  const std::lock_guard lock(mutex_);
  *reply = report_;
  return grpc::Status::OK;
}

absl::StatusOr<pb::HeartbeatReply> FakeServer::SendReports() {
  pb::ServerHeartbeat heartbeat;
  heartbeat.mutable_registration()->set_name(name());
  heartbeat.mutable_registration()->set_control_address(control_address_);
  heartbeat.mutable_registration()->set_failure_domain(failure_domain_);
  heartbeat.mutable_registration()->set_data_address(control_address_);
  *heartbeat.mutable_etcd_position() = etcd_position_;
  {
    // As under guest load, every heartbeat has new marks for etcd.
    const std::lock_guard lock(mutex_);
    for (auto& disk : *report_.mutable_disks())
      disk.mutable_mark()->set_sequence(disk.mark().sequence() + 1000);
    *heartbeat.mutable_report() = report_;
  }
  return CallController(&Controller::SendServerHeartbeat, heartbeat);
}

grpc::Status FakeHost::ApplyAssignment(grpc::ServerContext*, const pb::ApplyAssignmentRequest* request,
                                       pb::AttachmentStatus* reply) {
  const pb::VolumeLayout& layout = request->assignment().layout();
  pb::AcquireVolumeRequest acquire;
  acquire.mutable_caller()->set_host(name());
  acquire.mutable_caller()->set_volume(layout.name());
  acquire.mutable_caller()->set_volume_id(layout.volume_id());
  acquire.set_session_id(layout.volume_id());
  const absl::StatusOr<pb::Grant> grant = CallController(&Controller::AcquireVolume, acquire);
  if (!grant.ok()) return ToGrpcStatus(grant.status());

  const std::lock_guard lock(mutex_);
  Volume& volume = volumes_[layout.volume_id()];
  const bool is_new_layout =
      volume.status.generation() == 0 || layout.revision() > volume.status.assignment().layout().revision();
  if (layout.revision() >= volume.status.assignment().layout().revision())
    *volume.status.mutable_assignment() = request->assignment();
  if (volume.status.generation() == 0) {
    volume.status.set_generation(grant->generation());
    *volume.status.mutable_activity() = MakeActivity(layout.volume_id());
    *volume.report.mutable_caller() = acquire.caller();
  }
  if (is_new_layout) CommitMembership(volume);
  *reply = volume.status;
  return grpc::Status::OK;
}

grpc::Status FakeHost::GetHostStatus(grpc::ServerContext*, const pb::GetHostStatusRequest*,
                                     pb::HostStatus* reply) {
  const std::lock_guard lock(mutex_);
  for (const auto& [volume_id, volume] : volumes_) *reply->add_attachments() = volume.status;
  return grpc::Status::OK;
}

int FakeHost::SetReplicasInSync(const std::string& server, bool is_in_sync) {
  const std::lock_guard lock(mutex_);
  int changed_count = 0;
  for (auto& [volume_id, volume] : volumes_) {
    const pb::VolumeLayout& layout = volume.status.assignment().layout();
    for (const pb::ReplicaLocation& replica : layout.replicas()) {
      const bool is_affected = is_in_sync ? replica.replica_id() == volume.ejected_replica_id
                                          : IsInSync(volume.report.record(), replica.replica_id());
      if (replica.server() != server || !is_affected) continue;
      ++changed_count;
      volume.ejected_replica_id = is_in_sync ? 0 : replica.replica_id();
      volume.status.set_ejection_count(volume.status.ejection_count() + !is_in_sync);
      *pending_events_.add_events() = MakeEvent({.kind = is_in_sync ? "replica_rejoined" : "replica_ejected",
                                                 .volume = layout.name(),
                                                 .server = server,
                                                 .host = name()});
      CommitMembership(volume);
    }
  }
  return changed_count;
}

void FakeHost::CommitMembership(Volume& volume) {
  pb::MembershipRecord& record = *volume.report.mutable_record();
  volume.status.clear_replicas();
  for (const pb::ReplicaLocation& location : volume.status.assignment().layout().replicas()) {
    const bool is_in_sync =
        volume.ejected_replica_id == 0
            ? !location.retiring()
            : location.replica_id() != volume.ejected_replica_id && IsInSync(record, location.replica_id());
    counters_.moved_replica_count +=
        location.retiring() && volume.ejected_replica_id == 0 && IsInSync(record, location.replica_id());
    ReplicaReport& replica = *volume.status.add_replicas();
    replica.set_replica_id(location.replica_id());
    replica.set_state(is_in_sync ? ReplicaReport::IN_SYNC : ReplicaReport::STALE);
    replica.set_is_connected(is_in_sync);
  }
  record.set_generation(volume.status.generation());
  record.set_proposal_number(record.proposal_number() + 1);
  record.set_ejection_count(volume.status.ejection_count());
  record.clear_in_sync_replica_ids();
  for (const auto& replica : volume.status.replicas()) {
    if (replica.state() == ReplicaReport::IN_SYNC) record.add_in_sync_replica_ids(replica.replica_id());
  }
  volume.status.set_state(record.in_sync_replica_ids_size() == 2 ? pb::AttachmentStatus::HEALTHY
                                                                 : pb::AttachmentStatus::DEGRADED);
  pending_records_.push_back(volume.report);
  ScheduleReport();
}

absl::Status FakeHost::SendPendingReports() {
  std::unique_lock lock(mutex_);
  const std::vector<pb::ReportRecordRequest> records = pending_records_;
  pb::ReportEventsRequest events = pending_events_;
  lock.unlock();
  for (const auto& record : records) {
    const absl::Status status = CallController(&Controller::ReportRecord, record).status();
    if (!absl::IsFailedPrecondition(status)) SW_RETURN_IF_ERROR(status);  // A retry may be outdated.
  }
  events.set_node(name());
  if (!events.events().empty())
    SW_RETURN_IF_ERROR(CallController(&Controller::ReportEvents, events).status());
  lock.lock();
  pending_records_.erase(pending_records_.begin(), pending_records_.begin() + records.size());
  pending_events_.mutable_events()->DeleteSubrange(0, events.events_size());
  return absl::OkStatus();
}

absl::StatusOr<pb::HeartbeatReply> FakeHost::SendReports() {
  SW_RETURN_IF_ERROR(SendPendingReports());
  pb::HostHeartbeat heartbeat;
  heartbeat.mutable_registration()->set_name(name());
  heartbeat.mutable_registration()->set_control_address(control_address_);
  heartbeat.mutable_registration()->set_failure_domain(failure_domain_);
  heartbeat.mutable_registration()->set_socket_directory("/run/sidewinder/sockets");
  *heartbeat.mutable_etcd_position() = etcd_position_;
  {
    const std::lock_guard lock(mutex_);
    for (auto& [volume_id, volume] : volumes_) {
      AdvanceCounters(*volume.status.mutable_reads());
      AdvanceCounters(*volume.status.mutable_writes());
      *heartbeat.mutable_status()->add_attachments() = volume.status;
    }
  }
  return CallController(&Controller::SendHostHeartbeat, heartbeat);
}

}  // namespace sidewinder
