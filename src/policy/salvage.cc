#include "policy/salvage.h"

#include <fmt/format.h>

#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Whether an attach would accept a replica that `health` has as a source.
bool HasCurrentReplica(const pb::VolumeRecord& volume, const VolumeHealth& health,
                       const std::map<ReplicaId, pb::StoredReplica>& listing) {
  const pb::MembershipRecord* highest = &volume.membership();
  for (const auto& [replica_id, stored] : listing) {
    if (GetVersion(stored.record()) > GetVersion(*highest) &&
        !ContainsId(volume.layout().lost_replica_ids(), replica_id))
      highest = &stored.record();
  }
  return std::ranges::any_of(health.replicas, [&](const ReplicaAssessment& replica) {
    const ReplicaId replica_id = replica.location->replica_id();
    const auto entry = listing.find(replica_id);
    if (!replica.IsSource() || entry == listing.end()) return false;
    const pb::StoredReplica& stored = entry->second;
    const bool is_inconsistent = stored.has_record() && !IsInSync(stored.record(), replica_id) &&
                                 GetVersion(stored.record()) >= GetVersion(*highest);
    return !is_inconsistent &&
           (IsInSync(*highest, replica_id) || ContainsId(highest->suspect_replica_ids(), replica_id));
  });
}

// A resync stores a record without the replica before it changes the replica's data.
bool MayBeHalfResynced(const pb::StoredReplica& stored) {
  return stored.has_record() && !IsInSync(stored.record(), stored.replica_id());
}

bool HasData(const pb::StoredReplica& stored) {
  return IsFromOwner(stored.record()) || (stored.is_clone() && !stored.has_record());
}

auto GetSalvageRank(const pb::VolumeRecord& volume, const pb::StoredReplica& stored) {
  const pb::RecordVersion& earlier = stored.last_in_sync_version();
  const auto in_sync_version =
      IsInSync(stored.record(), stored.replica_id())
          ? GetVersion(stored.record())
          : std::tuple(earlier.generation(), earlier.incarnation(), earlier.proposal_number());
  return std::tuple(in_sync_version, !stored.rolled_back(), HasData(stored),
                    !ContainsId(volume.incomplete_replica_ids(), stored.replica_id()),
                    !MayBeHalfResynced(stored));
}

std::optional<SalvageSource> ChooseLatestReplica(const pb::VolumeRecord& volume,
                                                 const std::map<ReplicaId, pb::StoredReplica>& listing,
                                                 absl::FunctionRef<bool(ReplicaId)> is_candidate) {
  SalvageSource source;
  const pb::StoredReplica* best = nullptr;
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume)) {
    if (!is_candidate(replica->replica_id())) continue;
    const auto entry = listing.find(replica->replica_id());
    if (entry == listing.end()) {
      source.unlisted_servers.push_back(replica->server());
      continue;
    }
    const pb::StoredReplica& stored = entry->second;
    if (HasData(stored) && !MayBeHalfResynced(stored)) source.consistent_servers.push_back(replica->server());
    const bool is_empty_replacement = stored.has_record() && !IsFromOwner(stored.record());
    if (is_empty_replacement ||
        (best != nullptr && GetSalvageRank(volume, stored) <= GetSalvageRank(volume, *best)))
      continue;
    best = &stored;
    source.location = *replica;
    source.record = stored.record();
  }
  if (best == nullptr) return std::nullopt;
  if (!MayBeHalfResynced(*best)) source.consistent_servers.clear();
  return source;
}

}  // namespace

absl::StatusOr<SalvageSource> ChooseSalvageSource(const pb::VolumeRecord& volume, const VolumeHealth& health,
                                                  const std::map<ReplicaId, pb::StoredReplica>& listing) {
  const bool has_current_replica = HasCurrentReplica(volume, health, listing);
  const auto is_candidate = [&](ReplicaId replica_id) {
    return !has_current_replica || (health.has_damage && FindReplica(volume, replica_id) == nullptr);
  };
  if (auto source = ChooseLatestReplica(volume, listing, is_candidate)) return *std::move(source);
  return absl::FailedPreconditionError(
      fmt::format("volume {} has {}", volume.layout().name(),
                  has_current_replica ? "an available replica that is not known to be stale; attach it, and "
                                        "declare the other server lost if the attach waits"
                                      : "no reachable replica to salvage"));
}

absl::StatusOr<SalvageSource> ChooseLostSalvageSource(const pb::VolumeRecord& volume,
                                                      const std::map<ReplicaId, pb::StoredReplica>& listing) {
  const auto is_lost = [&](ReplicaId replica_id) {
    return ContainsId(volume.layout().lost_replica_ids(), replica_id);
  };
  if (auto source = ChooseLatestReplica(volume, listing, is_lost)) return *std::move(source);
  return absl::FailedPreconditionError(fmt::format(
      "volume {} has no replica that was declared lost and whose disk is up", volume.layout().name()));
}

}  // namespace sidewinder
