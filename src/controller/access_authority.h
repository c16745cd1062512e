#pragma once

#include "controller/grant_keys.h"
#include "controller/periodic_thread.h"
#include "controller/storage/fleet_cache.h"
#include "policy/grants.h"
#include "service/rpc.h"

namespace sidewinder {

// True for the volume's owner and its standby.
bool IsAssignedHost(const pb::VolumeRecord& volume, const std::string& host);

// Admits the role admin to every `method` of the admin API, and the role orchestrator to those that manage
// volumes or read the cluster's state.
absl::Status RequireApiRole(const grpc::ServerContextBase& call, std::string_view method);

// Signs grants for hosts, and distributes grants and revocations through heartbeats. Also keeps this
// process's RevocationList equal to etcd's. In plaintext there are no grants. Thread-safe.
class AccessAuthority {
 public:
  // `keys` is null in plaintext.
  AccessAuthority(std::unique_ptr<GrantKeys> keys, const FleetCache& cache);

  // Must precede the authorization of a caller. Fails until the cache has been loaded once.
  absl::Status RefreshRevocationList() const;

  std::string SignGrant(const pb::VolumeRecord& volume) const;
  std::string SignSnapshotOrder(const std::string& host, const pb::SnapshotOrder& order) const;

  // Both add what the heartbeat shows to be missing or outdated on its node.
  void AddUpdates(const pb::HostHeartbeat& heartbeat, pb::HeartbeatReply& reply) const;
  void AddUpdates(const pb::ServerHeartbeat& heartbeat, pb::HeartbeatReply& reply) const;

  bool UsesGrants() const { return keys_ != nullptr; }
  // Returns the grants in `status` that a controller has signed for `host`.
  std::vector<pb::AccessGrant> VerifyGrants(const std::string& host, const pb::HostStatus& status) const;

  // A host could invent a position that looks like a restore of etcd. In plaintext, every one is authentic.
  void SignPosition(pb::EtcdPosition& position) const;
  bool IsPositionAuthentic(const pb::EtcdPosition& position) const;
  // Returns the list that a controller has signed in `claim`, or an empty one.
  pb::Revocations VerifyRevocations(const pb::Revocations& claim) const;

 private:
  Duration Refresh();
  void AddRevocations(uint64_t known_version, uint64_t signer_id, pb::HeartbeatReply& reply) const;

  const FleetCache& cache_;
  const std::unique_ptr<GrantKeys> keys_;
  mutable std::mutex position_mutex_;
  mutable pb::EtcdPosition last_signed_position_;
  PeriodicThread thread_;
};

}  // namespace sidewinder
