#pragma once

#include "policy/volume_health.h"

namespace sidewinder {

// A replica that may hold writes which no other one has, or that no other one can eject.
struct UncertainReplica {
  // Has no effect if an owner has reported a record since the assessment, which ends the uncertainty.
  void AcceptLoss(pb::VolumeRecord& current, uint64_t unix_milliseconds) const;

  SharedVolume volume;  // As assessed.
  ReplicaId replica_id = 0;
  bool has_read_only_peers = false;  // None of them can store its ejection.
};

// One `server declare-lost`: what it risks, and what it changes. On a server that is up, it affects only the
// replicas that the server is known to have lost.
class ServerLoss {
 public:
  // `topology` must outlive this object.
  ServerLoss(const Topology& topology, std::string server);

  // Call for every volume. `owner_status` is live, or null. It matters only with a replica on the server.
  void AddVolume(const SharedVolume& volume, const pb::AttachmentStatus* owner_status);

  absl::Status CheckApplicable() const;
  bool IsSafe() const {
    return report_.lost_volumes().empty() && report_.uncertain_volumes().empty() &&
           !report_.may_hold_unknown_volumes();
  }
  const pb::admin::DeclareServerLostReply& report() const { return report_; }

  void ApplyToServer(pb::ServerRecord& server) const;
  const std::vector<UncertainReplica>& uncertain_replicas() const { return uncertain_replicas_; }
  // The entry for ClusterRecord.skipped_servers, if an attach may skip a replica.
  std::vector<pb::SkippedServer> ListSkippedServers(uint64_t unix_milliseconds) const;
  // Those of the report whose verification after a restore of etcd may end without the server.
  const std::vector<SharedVolume>& unverified_volumes() const { return unverified_volumes_; }

 private:
  const Topology& topology_;
  const std::string server_;
  const bool is_up_;
  pb::admin::DeclareServerLostReply report_;
  std::vector<UncertainReplica> uncertain_replicas_;
  std::vector<SharedVolume> unverified_volumes_;
  std::vector<DiskId> failed_disk_ids_;
};

}  // namespace sidewinder
