#include "policy/revert.h"

#include <fmt/format.h>

#include "policy/guest_hosts.h"
#include "policy/layout_changes.h"
#include "policy/owner_suspension.h"
#include "policy/ownership.h"
#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// The clients of every earlier attach have caches and unanswered writes from before the revert.
void RevokeClients(pb::VolumeRecord& volume) { AdoptGuestHosts(volume, pb::StoredGrant()); }

// True if `grant` shows an attach for a guest after `sequence`.
bool HasGuestAttachedSince(const pb::StoredGrant& grant, uint64_t sequence) {
  return std::ranges::any_of(grant.guest_hosts(), [&](const pb::StoredGuestHost& host) {
    return std::max(host.min_client_sequence(), host.return_sequence()) > sequence;
  });
}

}  // namespace

absl::Status CheckNotReverting(const pb::VolumeRecord& volume) {
  if (!IsBeingReverted(volume)) return absl::OkStatus();
  const std::string& error = volume.catalog().revert_error();
  return absl::FailedPreconditionError(
      error.empty() ? fmt::format("volume {0} is being reverted; run `sidewinder volume wait {0}` first",
                                  volume.layout().name())
                    : fmt::format("volume {} is partly reverted ({}); repeat the revert, choose another "
                                  "snapshot, or pass --abandon to `snapshot revert`",
                                  volume.layout().name(), error));
}

absl::Status BeginRevert(pb::VolumeRecord& volume, SnapshotId snapshot_id, uint64_t unix_milliseconds) {
  if (const std::string host = GetGuestHost(volume); !host.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("volume {} is attached to {}; detach it first", volume.layout().name(), host));
  }
  pb::SnapshotCatalog& catalog = *volume.mutable_catalog();
  if (std::ranges::any_of(catalog.snapshots(), IsSnapshotPending)) {
    return absl::FailedPreconditionError(fmt::format(
        "a snapshot of volume {} is being created; wait until that has ended", volume.layout().name()));
  }
  if (volume.layout().has_mismatch()) {
    return absl::FailedPreconditionError(
        fmt::format("the replicas of volume {} differ; scrub it with --keep first", volume.layout().name()));
  }
  RaiseAssignmentSequence(volume, unix_milliseconds);
  RevokeClients(volume);
  volume.mutable_layout()->set_revert_sequence(volume.assignment_sequence());
  catalog.set_revert_snapshot_id(snapshot_id);
  catalog.clear_revert_error();
  catalog.clear_revert_label_replica_ids();
  volume.mutable_layout()->set_revert_snapshot_id(snapshot_id);
  volume.mutable_session()->clear_unwritten_assignment_sequence();  // Its repair attachment writes.
  RaiseLayoutRevision(volume, unix_milliseconds);
  return absl::OkStatus();
}

void FinishRevertCopy(pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
  RevokeClients(volume);  // Release 3.0.0 may have started the revert, and revokes none.
  volume.mutable_layout()->clear_revert_snapshot_id();
  volume.mutable_layout()->clear_revert_sequence();
  volume.mutable_catalog()->clear_revert_error();
  for (const pb::ReplicaLocation& replica : volume.layout().replicas())
    volume.mutable_catalog()->add_revert_label_replica_ids(replica.replica_id());
  RaiseLayoutRevision(volume, unix_milliseconds);
}

absl::Status AbandonFailedRevert(pb::VolumeRecord& volume, SnapshotId snapshot_id,
                                 uint64_t unix_milliseconds) {
  if (volume.catalog().revert_snapshot_id() != snapshot_id || volume.catalog().revert_error().empty()) {
    return absl::FailedPreconditionError(
        fmt::format("no revert of volume {} to that snapshot has failed", volume.layout().name()));
  }
  FinishRevertCopy(volume, unix_milliseconds);
  return absl::OkStatus();
}

// A restore of etcd would repeat a revert that the latest label names, over whatever a guest has written
// since.
void RecordRevertLabels(pb::VolumeRecord& volume, const IdList& labelled_ids) {
  if (volume.layout().revert_snapshot_id() != 0) return;
  IdList& replica_ids = *volume.mutable_catalog()->mutable_revert_label_replica_ids();
  const auto is_settled = [&](ReplicaId replica_id) {
    return ContainsId(labelled_ids, replica_id) || FindReplica(volume, replica_id) == nullptr;
  };
  replica_ids.erase(std::remove_if(replica_ids.begin(), replica_ids.end(), is_settled), replica_ids.end());
  const auto is_member = [&](ReplicaId replica_id) {
    return IsInSync(volume.membership(), replica_id) &&
           !ContainsId(volume.layout().lost_replica_ids(), replica_id);
  };
  if (std::ranges::none_of(replica_ids, is_member)) volume.mutable_catalog()->clear_revert_snapshot_id();
}

// Only etcd and the labels count, since a host must not be able to order a revert.
void AdoptRevert(const pb::VolumeRecord& stored, const FoundVolume& found, pb::VolumeRecord& rebuilt,
                 uint64_t unix_milliseconds) {
  const pb::ReplicaLabel& label = found.latest_label;
  const bool is_label_later = label.layout_revision() > stored.layout().revision();
  SnapshotId snapshot_id = is_label_later ? label.revert_snapshot_id() : stored.layout().revert_snapshot_id();
  uint64_t sequence = is_label_later ? label.revert_sequence() : stored.layout().revert_sequence();
  // Release 3.0.0 stores no sequence. Revisions follow the same clock.
  if (sequence == 0) sequence = std::max(label.layout_revision(), stored.layout().revision());
  // No guest is attached until a revert has ended.
  if (HasGuestAttachedSince(found.latest_grant, sequence) ||
      (!rebuilt.is_repair() && found.FindServingAttachment(rebuilt.owner_host()) != nullptr))
    snapshot_id = 0;
  rebuilt.mutable_layout()->set_revert_snapshot_id(snapshot_id);
  rebuilt.mutable_layout()->set_revert_sequence(snapshot_id == 0 ? 0 : sequence);
  if (snapshot_id == 0 && !rebuilt.has_catalog()) return;
  pb::SnapshotCatalog& catalog = *rebuilt.mutable_catalog();
  catalog.set_revert_snapshot_id(snapshot_id);
  catalog.clear_revert_error();
  if (snapshot_id != 0) {
    catalog.clear_revert_label_replica_ids();
    rebuilt.mutable_session()->clear_unwritten_assignment_sequence();
    ApplyDetachRequest(rebuilt, /*host=*/"", /*request_id=*/0, unix_milliseconds);
    rebuilt.set_assignment_sequence(std::max(rebuilt.assignment_sequence(), sequence));
    RevokeClients(rebuilt);
    return;
  }
  for (const auto& [replica_id, replica] : found.replicas) {
    if (replica.label.revert_snapshot_id() == 0) continue;
    SetIdPresent(*catalog.mutable_revert_label_replica_ids(), replica_id, true);
    if (GetGuestHost(rebuilt).empty()) catalog.set_revert_snapshot_id(replica.label.revert_snapshot_id());
  }
}

}  // namespace sidewinder
