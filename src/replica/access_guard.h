#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/types.h"
#include "proto/access.pb.h"
#include "proto/data.pb.h"
#include "protocol/snapshot_order.h"

namespace sidewinder {

class ReplicaTable;

// The authenticated host at the other end of one connection.
class HostPeer {
 public:
  virtual ~HostPeer() = default;

  // Returns nothing unless a controller has signed the grant for this host.
  virtual std::optional<pb::AccessGrant> VerifyGrant(const std::string& signed_grant) = 0;
  virtual void ReportRefusal(const std::string& reason) = 0;
};

// Confines one connection to the replica for which it has presented a grant, and reports each refusal.
// Requests of a stream need no check of that grant, because a grant to another host ends the stream.
class AccessGuard {
 public:
  enum class Access {
    kAllowed,
    kDenied,      // Says nothing about the replica.
    kNotFound,    // The granted volume has no such replica on this disk.
    kSuperseded,  // The volume has been detached or taken over.
  };

  // `peer` is null in plaintext, which allows everything.
  AccessGuard(std::unique_ptr<HostPeer> peer, const ReplicaTable& replica_table)
      : peer_(std::move(peer)), replica_table_(replica_table) {}

  // Only the first call has an effect, so a host pays for each verification with a TLS handshake.
  void PresentGrant(const pb::GrantProof& proof);

  // For a request that names a replica, and would store `generation` on it.
  Access CheckReplicaAccess(ReplicaId replica_id, uint64_t generation);
  // For a request about the whole disk.
  Access CheckDiskAccess();

  bool RequiresSnapshotOrders() const { return peer_ != nullptr; }
  // For a request of a stream that creates a copy of a snapshot. Returns the description to store.
  absl::StatusOr<pb::SnapshotDescription> AuthorizeCopy(pb::SnapshotDescription requested,
                                                        CopyCreation creation);

  const std::optional<pb::AccessGrant>& grant() const { return grant_; }

 private:
  absl::StatusOr<pb::SnapshotDescription> VerifyOrder(const pb::SnapshotDescription& requested,
                                                      CopyCreation creation);

  const std::unique_ptr<HostPeer> peer_;
  const ReplicaTable& replica_table_;
  bool has_presented_grant_ = false;
  ReplicaId replica_id_ = 0;
  std::optional<pb::AccessGrant> grant_;
};

}  // namespace sidewinder
