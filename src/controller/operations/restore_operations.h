#pragma once

#include "absl/functional/function_ref.h"
#include "controller/context.h"

// What operators and nodes contribute to the recovery from a restore of etcd. See policy/restore.h.
namespace sidewinder {

// The calls of proto/admin.proto.
absl::Status DeclareRestore(const ControllerContext& context);
absl::Status ConfirmServers(const ControllerContext& context);
absl::Status ConfirmEtcd(const ControllerContext& context);

// Has no effect on a restart after the term `max_term_id`; see policy/etcd_restart.h.
absl::Status EndUnconfirmedRestart(const ControllerContext& context, uint64_t max_term_id);

// If the verification of the volume `name` waits for its owner, lets it end with the volume detached, and
// waits briefly for that. Has no effect if `check_request` fails or `request_id` was applied.
absl::Status AbandonAwaitedOwner(const ControllerContext& context, const std::string& name,
                                 uint64_t request_id, absl::FunctionRef<absl::Status()> check_request);

// The detail of an operator's volume_deleted event, which keeps a later search from recovering the volume.
std::string DescribeDeletedVolume(VolumeId volume_id);
// The details of the stored volume_deleted events.
std::set<std::string> ListDeletionDetails(const FleetIndex& index);

// An error refuses the request.
using VolumeCheck = absl::FunctionRef<absl::Status(const pb::VolumeRecord&)>;

// Deletes only the record of a volume whose verification waits for a server, and which no host has. Its
// replicas become orphans. Returns false for any other volume. A `volume_id` of 0 matches any.
absl::StatusOr<bool> DeleteUnverifiedVolume(const ControllerContext& context, const std::string& name,
                                            VolumeId volume_id, VolumeCheck check);

// Has one volume verified again, after a sign of a restore that its host could have invented.
absl::Status RevokeVerification(const ControllerContext& context, const pb::VolumeLayout& layout);

// See AddSkippedServer.
absl::Status RecordSkippedServers(const ControllerContext& context,
                                  const std::vector<pb::SkippedServer>& servers);

// Checks the `position` of a heartbeat for a restore, and returns the node's next one.
absl::StatusOr<pb::EtcdPosition> ExchangePosition(const ControllerContext& context, const Identity& node,
                                                  const pb::EtcdPosition& position);
// Adopts a list from a lost history, whose servers count as down, and returns the server's next list.
absl::StatusOr<pb::ServerList> ExchangeServerList(const ControllerContext& context,
                                                  const pb::ServerHeartbeat& heartbeat);

}  // namespace sidewinder
