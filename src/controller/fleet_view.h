#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

namespace sidewinder {

enum class Freshness {
  kCached,        // From memory, without a call to etcd or a node. Lags by about one heartbeat.
  kSynchronized,  // Catches up with etcd, and asks no node.
  kLive,          // Catches up with etcd and asks the nodes, for a few seconds at most.
};

// A volume's record, and its owner's answer just now if there was one.
struct LiveVolume {
  SharedVolume record;
  std::unique_ptr<pb::AttachmentStatus> status;
};

// The read-only queries of the admin API. They fail only if the cache is not ready or a name is unknown.
// Thread-safe.
class FleetView {
 public:
  explicit FleetView(const ControllerContext& context)
      : policy_(context.policy),
        cache_(context.cache),
        nodes_(context.nodes),
        foreign_nodes_(context.foreign_nodes),
        session_(context.session) {}

  // Never asks the nodes.
  absl::StatusOr<pb::admin::ClusterStatus> GetStatus(Freshness freshness) const;
  absl::StatusOr<pb::admin::Volume> GetVolume(const std::string& name, Freshness freshness) const;
  absl::StatusOr<pb::admin::ListVolumesReply> ListVolumes(const pb::admin::ListVolumesRequest& request,
                                                          Freshness freshness) const;
  absl::StatusOr<pb::admin::ListServersReply> ListServers(const pb::admin::ListServersRequest& request,
                                                          Freshness freshness) const;
  absl::StatusOr<pb::admin::ListHostsReply> ListHosts(Freshness freshness) const;
  absl::StatusOr<pb::admin::ListEventsReply> ListEvents(const pb::admin::ListEventsRequest& request,
                                                        Freshness freshness) const;

  // Returns once a node without a presence key is known to be down. Fails instead of waiting for long.
  absl::Status WaitForPresence() const;
  // Shows the servers that do not answer now as down. Heartbeats time out only after some seconds, which is
  // too late for a decision about a volume's last replica. Likewise shows the disk of an in-sync replica of
  // `volumes` as stalled unless it completes a probe now.
  void ProbeServers(Topology& topology, const std::vector<SharedVolume>& volumes = {}) const;
  // Returns a topology of only the servers of `volume`. Those with an in-sync replica are probed.
  Topology ProbeVolumeServers(const SharedVolume& volume) const;
  // Returns whether `node` is down: it does not answer, and no controller gets its heartbeats. Waits for them
  // to time out.
  absl::StatusOr<bool> ConfirmNodeDown(const Identity& node) const;
  // Calls each owner once.
  std::vector<LiveVolume> QueryOwners(const std::vector<SharedVolume>& volumes,
                                      const Topology& topology) const;

 private:
  // Returns whether the cache is known to be current.
  absl::StatusOr<bool> PrepareCache(Freshness freshness) const;

  const ControlPolicy& policy_;
  const FleetCache& cache_;
  NodeClient& nodes_;
  ForeignNodeLog& foreign_nodes_;
  ControllerSession& session_;
};

}  // namespace sidewinder
