#pragma once

#include <map>

#include "controller/periodic_thread.h"
#include "proto/host.grpc.pb.h"
#include "proto/node.grpc.pb.h"
#include "proto/server.grpc.pb.h"
#include "service/failover_client.h"

// Nodes without a data path. Each has its own certificate and connections, and makes the calls of a real
// node.
namespace sidewinder {

struct FleetCounters {
  std::atomic<uint64_t> heartbeat_count = 0;
  std::atomic<uint64_t> slow_report_count =
      0;  // Heartbeats that took over 1 s, with the reports before them.
  std::atomic<uint64_t> moved_replica_count = 0;
  std::atomic<uint64_t> failed_call_count = 0;
  std::atomic<uint64_t> denied_call_count = 0;  // Each would have stopped a real volume.
  std::atomic<int64_t> pending_count = 0;       // Nodes with a change that no controller has accepted.
};

class FakeNode {
 public:
  FakeNode(std::string name, std::string failure_domain, const TlsConfig& tls,
           std::vector<std::string> controllers, FleetCounters& counters);
  virtual ~FakeNode() = default;

  const std::string& name() const { return name_; }
  virtual grpc::Service& GetService() = 0;

  // The node must then run until the process ends.
  void StartHeartbeats(const std::string& control_address);
  // Closes the connections to the controllers, and sends a heartbeat at once.
  void ResetConnections();

 protected:
  virtual absl::StatusOr<pb::HeartbeatReply> SendReports() = 0;

  // Starts SendReports at once, and counts the node as pending until that succeeds.
  void ScheduleReport();

  template <typename Method, typename Request>
  auto CallController(Method method, const Request& request) {
    auto reply = client_.load()->Call(method, request, 3s);
    counters_.failed_call_count += !reply.ok();
    counters_.denied_call_count += absl::IsPermissionDenied(reply.status());
    return reply;
  }

  const std::string failure_domain_;
  FleetCounters& counters_;
  std::mutex mutex_;  // Guards the state of the subclass.
  std::string control_address_;
  pb::EtcdPosition etcd_position_;

 private:
  Duration RunOnce();

  const std::string name_;
  const TlsConfig tls_;
  const std::vector<std::string> controllers_;
  std::atomic<std::shared_ptr<FailoverClient>> client_;
  std::atomic<int> change_count_ = 0;
  std::optional<PeriodicThread> thread_;
};

class FakeServer final : public FakeNode, private pb::ServerService::Service {
 public:
  using FakeNode::FakeNode;
  grpc::Service& GetService() override { return *this; }
  void AddDisks(int disk_count, uint64_t capacity_bytes);

 private:
  grpc::Status CreateReplica(grpc::ServerContext*, const pb::ReplicaRequest* request,
                             pb::ReplicaReply*) override;
  grpc::Status ListReplicas(grpc::ServerContext*, const pb::ListReplicasRequest*,
                            pb::ListReplicasReply* reply) override;
  grpc::Status DeleteReplica(grpc::ServerContext*, const pb::ReplicaRequest* request,
                             pb::ReplicaReply*) override;
  grpc::Status SetReplicaLabel(grpc::ServerContext*, const pb::ReplicaRequest*, pb::ReplicaReply*) override {
    return grpc::Status::OK;
  }
  grpc::Status GetServerReport(grpc::ServerContext*, const pb::GetServerReportRequest*,
                               pb::ServerReport* reply) override;
  absl::StatusOr<pb::HeartbeatReply> SendReports() override;

  pb::ServerReport report_;
  std::map<uint64_t, pb::StoredReplica> replicas_;
};

class FakeHost final : public FakeNode, private pb::HostService::Service {
 public:
  using FakeNode::FakeNode;
  grpc::Service& GetService() override { return *this; }

  // Ejects or rejoins this host's replicas on `server`, and returns their count.
  int SetReplicasInSync(const std::string& server, bool is_in_sync);

 private:
  struct Volume {
    pb::AttachmentStatus status;
    pb::ReportRecordRequest report;
    uint64_t ejected_replica_id = 0;
  };

  grpc::Status ApplyAssignment(grpc::ServerContext*, const pb::ApplyAssignmentRequest* request,
                               pb::AttachmentStatus* reply) override;
  grpc::Status GetHostStatus(grpc::ServerContext*, const pb::GetHostStatusRequest*,
                             pb::HostStatus* reply) override;
  absl::StatusOr<pb::HeartbeatReply> SendReports() override;
  absl::Status SendPendingReports();
  // Sets the replicas' states from the layout. A move ends at once, unless a replica is ejected.
  void CommitMembership(Volume& volume);

  std::map<uint64_t, Volume> volumes_;
  std::vector<pb::ReportRecordRequest> pending_records_;
  pb::ReportEventsRequest pending_events_;
};

}  // namespace sidewinder
