#include "policy/snapshot_catalog.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "policy/layout_changes.h"
#include "policy/owner_suspension.h"
#include "policy/ownership.h"
#include "policy/restored_layout.h"
#include "policy/unknown_cuts.h"
#include "protocol/messages.h"
#include "protocol/snapshot_order.h"

namespace sidewinder {
namespace {

constexpr int kMaxClosedRequestCount = 32;
constexpr int kMaxClosedSnapshotCount = 256;

int CountSnapshotIds(const pb::VolumeRecord& volume) {
  return volume.catalog().snapshots_size() + volume.layout().deleted_snapshot_ids_size();
}

pb::SnapshotOrder MakeSnapshotOrder(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot) {
  pb::SnapshotOrder order;
  order.set_volume_id(volume.layout().volume_id());
  pb::SnapshotDescription& description = *order.mutable_description();
  description.set_snapshot_id(snapshot.snapshot_id());
  description.set_size_bytes(snapshot.size_bytes());
  description.set_name(snapshot.name());
  description.set_is_hidden(snapshot.name().empty());
  description.set_request_id(snapshot.request_id());
  description.set_group_request_id(snapshot.group_request_id());
  description.set_create_unix_microseconds(snapshot.created_unix_milliseconds() * 1000);
  description.set_verification_id(volume.layout().verification_id());
  return order;
}

// Returns null if there is none.
template <typename Field, typename Value>
pb::SnapshotRecord* FindMutableSnapshot(pb::VolumeRecord& volume, Field field, const Value& value) {
  auto& snapshots = *volume.mutable_catalog()->mutable_snapshots();
  const auto snapshot = std::ranges::find(snapshots, value, field);
  return snapshot == snapshots.end() ? nullptr : &*snapshot;
}

template <typename List, typename Predicate>
void EraseEntriesIf(List& list, Predicate matches) {
  list.erase(std::remove_if(list.begin(), list.end(), matches), list.end());
}

void AddSnapshotTombstone(pb::VolumeRecord& volume, SnapshotId snapshot_id, uint64_t unix_milliseconds) {
  if (snapshot_id == 0 || ContainsId(volume.layout().deleted_snapshot_ids(), snapshot_id)) return;
  volume.mutable_layout()->add_deleted_snapshot_ids(snapshot_id);
  volume.mutable_catalog()->clear_listings();
  RaiseLayoutRevision(volume, unix_milliseconds);
}

void AddClosedId(IdList& closed_ids, uint64_t id, int max_count) {
  SetIdPresent(closed_ids, id, true);
  if (closed_ids.size() > max_count) closed_ids.erase(closed_ids.begin());
}

void SetCutFields(const pb::VolumeRecord& volume, const pb::SnapshotDescription& cut,
                  pb::SnapshotRecord& snapshot) {
  snapshot.set_snapshot_id(cut.snapshot_id());
  snapshot.set_size_bytes(std::min(cut.size_bytes(), volume.layout().size_bytes()));
}

void AppendIdToSnapshotName(pb::SnapshotRecord& snapshot) {
  const std::string suffix = fmt::format("-{:016x}", snapshot.snapshot_id());
  snapshot.set_name(snapshot.name().substr(0, kMaxNameLength - suffix.size()) + suffix);
}

// Of two snapshots with one name, the earlier one gets its id appended. Without a detected restore of etcd,
// no recorded snapshot loses its name.
void AdoptSnapshot(pb::VolumeRecord& volume, const pb::SnapshotDescription& description) {
  pb::SnapshotRecord snapshot;
  SetCutFields(volume, description, snapshot);
  snapshot.set_name(ValidateName("snapshot", description.name()).ok() ? description.name() : "unnamed");
  snapshot.set_request_id(description.request_id());
  snapshot.set_is_adopted(true);
  snapshot.set_adopted_group_request_id(description.group_request_id());
  snapshot.set_created_unix_milliseconds(description.create_unix_microseconds() / 1000);
  if (pb::SnapshotRecord* other = FindMutableSnapshot(volume, &pb::SnapshotRecord::name, snapshot.name())) {
    const bool is_later = snapshot.created_unix_milliseconds() > other->created_unix_milliseconds();
    AppendIdToSnapshotName(
        is_later && AwaitsSnapshotAdoption(volume) && !IsSnapshotPending(*other) ? *other : snapshot);
  }
  auto& snapshots = *volume.mutable_catalog()->mutable_snapshots();
  *snapshots.Add() = std::move(snapshot);
  std::ranges::stable_sort(snapshots, {}, &pb::SnapshotRecord::created_unix_milliseconds);
}

bool HasUsableCopies(const pb::StoredReplica& stored) {
  return !stored.rolled_back() || stored.is_rollback_unproven();
}

// Returns the complete copies that are neither recorded nor being deleted, the latest cut first.
std::vector<pb::SnapshotDescription> ListUnknownSnapshots(const pb::VolumeRecord& volume,
                                                          const ReplicaListings& listings) {
  std::vector<pb::SnapshotDescription> unknown;
  for (const auto& [replica_id, stored] : listings) {
    // No deletion reaches a replica outside the layout, so only a restore explains a snapshot that is new.
    if (FindReplica(volume, replica_id) == nullptr && !ContainsId(volume.unlisted_replica_ids(), replica_id))
      continue;
    for (const pb::SnapshotCopy& copy : stored.snapshots()) {
      if (HasUsableCopies(stored) && IsCompleteCopy(copy) &&
          ClassifyCut(volume, copy.description()) != CutVerdict::kKnown)
        unknown.push_back(copy.description());
    }
  }
  std::ranges::stable_sort(unknown, std::greater(), [](const pb::SnapshotDescription& description) {
    return std::pair(description.generation(), description.write_sequence());
  });
  return unknown;
}

void RecordUnknownSnapshots(pb::VolumeRecord& volume, const ReplicaListings& listings) {
  for (const pb::SnapshotDescription& description : ListUnknownSnapshots(volume, listings)) {
    volume.mutable_catalog();  // Its listings end the leader's visits.
    pb::CreateSnapshotReply cut;
    *cut.mutable_description() = description;
    RecordCut(volume, description.request_id(), cut);
    if (ClassifyCut(volume, description) == CutVerdict::kRestored &&
        CountSnapshotIds(volume) < kMaxAdoptedSnapshotCount)
      AdoptSnapshot(volume, description);
  }
}

bool HasIntactListing(const ReplicaListings& listings, const pb::ReplicaLocation& replica) {
  const auto listing = listings.find(replica.replica_id());
  return listing != listings.end() && !listing->second.rolled_back();
}

// Precedes UpdateSnapshotHolders. A snapshot whose last holders lack it was deleted after the backup of etcd.
void FinishSnapshotAdoption(pb::VolumeRecord& volume, const ReplicaListings& listings) {
  bool has_lost_replica = false;
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume)) {
    if (HasIntactListing(listings, *replica)) continue;
    if (!ContainsId(volume.layout().lost_replica_ids(), replica->replica_id())) return;
    has_lost_replica = true;
  }
  if (CountSnapshotIds(volume) >= kMaxAdoptedSnapshotCount) return;
  volume.set_adopted_verification_id(volume.layout().verification_id());
  if (has_lost_replica || !volume.has_catalog()) return;
  std::set<uint32_t> listed_ids;
  std::set<SnapshotId> stored_ids{volume.catalog().revert_snapshot_id()};
  for (const auto& [replica_id, stored] : listings) {
    listed_ids.insert(static_cast<uint32_t>(replica_id));
    for (const pb::SnapshotCopy& copy : stored.snapshots())
      stored_ids.insert(copy.description().snapshot_id());
  }
  EraseEntriesIf(*volume.mutable_catalog()->mutable_snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    return !stored_ids.contains(snapshot.snapshot_id()) && !snapshot.holder_ids().empty() &&
           std::ranges::all_of(snapshot.holder_ids(), [&](uint32_t id) { return listed_ids.contains(id); });
  });
}

void UpdateSnapshotHolders(pb::VolumeRecord& volume, const ReplicaListings& listings) {
  const auto replicas = ListStoredReplicas(volume);
  // A rolled-back disk may be an old copy of one that still has its snapshots.
  const auto is_outdated = [&](uint32_t holder_id) {
    return std::ranges::none_of(replicas, [&](const pb::ReplicaLocation* replica) {
      const auto listing = listings.find(replica->replica_id());
      return static_cast<uint32_t>(replica->replica_id()) == holder_id &&
             (listing == listings.end() || listing->second.rolled_back());
    });
  };
  std::map<SnapshotId, pb::SnapshotRecord*> snapshots;
  for (pb::SnapshotRecord& snapshot : *volume.mutable_catalog()->mutable_snapshots()) {
    EraseEntriesIf(*snapshot.mutable_holder_ids(), is_outdated);
    snapshots[snapshot.snapshot_id()] = &snapshot;
  }
  std::map<SnapshotId, uint64_t> allocated_bytes;
  for (const auto& [replica_id, stored] : listings) {
    for (const pb::SnapshotCopy& copy : stored.snapshots()) {
      const auto entry = snapshots.find(copy.description().snapshot_id());
      if (entry == snapshots.end() || !IsCompleteCopy(copy) || !HasUsableCopies(stored)) continue;
      if (std::ranges::count(entry->second->holder_ids(), static_cast<uint32_t>(replica_id)) == 0)
        entry->second->add_holder_ids(static_cast<uint32_t>(replica_id));
      if (stored.rolled_back()) continue;
      uint64_t& max_bytes = allocated_bytes[entry->first];
      entry->second->set_allocated_bytes(max_bytes = std::max(max_bytes, copy.allocated_bytes()));
    }
  }
  const auto is_rolled_back = [&](uint32_t holder_id) {
    return std::ranges::any_of(listings, [&](const auto& listing) {
      return static_cast<uint32_t>(listing.first) == holder_id && listing.second.rolled_back();
    });
  };
  for (const auto& [snapshot_id, snapshot] : snapshots) {
    if (allocated_bytes.contains(snapshot_id))
      EraseEntriesIf(*snapshot->mutable_holder_ids(), is_rolled_back);
    std::ranges::sort(*snapshot->mutable_holder_ids());
  }
}

void UpdateCatalogListings(pb::VolumeRecord& volume, const ReplicaListings& listings) {
  auto& entries = *volume.mutable_catalog()->mutable_listings();
  EraseEntriesIf(entries, [&](const pb::SnapshotCatalog::Listing& entry) {
    return listings.contains(entry.replica_id()) || !IsReplicaStored(volume, entry.replica_id());
  });
  for (const auto& [replica_id, stored] : listings) {
    uint64_t digest = 0;
    uint64_t allocated_bytes = 0;
    bool has_deleted_copy = false;
    for (const pb::SnapshotCopy& copy : stored.snapshots()) {
      if (IsCompleteCopy(copy)) digest ^= copy.description().snapshot_id();
      allocated_bytes += copy.allocated_bytes();
      has_deleted_copy |= IsCopyUnused(volume, copy);
    }
    if (!IsReplicaStored(volume, replica_id)) continue;
    pb::SnapshotCatalog::Listing& entry = *entries.Add();
    entry.set_replica_id(replica_id);
    entry.set_digest(digest);
    entry.set_has_deleted_copy(has_deleted_copy);
    entry.set_allocated_mib(AlignUp(allocated_bytes, kMiB) / kMiB);
  }
  std::ranges::sort(entries, {}, &pb::SnapshotCatalog::Listing::replica_id);
}

}  // namespace

bool IsSnapshotExpired(const pb::SnapshotRecord& snapshot, uint64_t unix_milliseconds) {
  const auto [earlier, later] = std::minmax({snapshot.created_unix_milliseconds(), unix_milliseconds});
  return !IsSnapshotVisible(snapshot) && later - earlier > kSnapshotRequestLifetime / 1ms;
}

absl::StatusOr<const pb::SnapshotRecord*> FindSnapshotByName(const pb::VolumeRecord& volume,
                                                             const std::string& name) {
  SW_RETURN_IF_ERROR(ValidateName("snapshot", name));
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (snapshot.name() == name && IsSnapshotVisible(snapshot)) return &snapshot;
  }
  return MakeNotFoundError("snapshot", volume.layout().name() + "@" + name);
}

const pb::SnapshotRecord* FindSnapshotByRequest(const pb::VolumeRecord& volume, uint64_t request_id) {
  const auto& snapshots = volume.catalog().snapshots();
  const auto snapshot = std::ranges::find(snapshots, request_id, &pb::SnapshotRecord::request_id);
  return snapshot == snapshots.end() ? nullptr : &*snapshot;
}

void DescribeCatalog(const pb::VolumeRecord& volume, pb::admin::Volume& description) {
  // A restore of etcd can lose the target's name.
  if (IsBeingReverted(volume))
    description.set_revert_snapshot(fmt::format("{:016x}", volume.catalog().revert_snapshot_id()));
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (!IsSnapshotVisible(snapshot)) continue;
    description.set_snapshot_count(description.snapshot_count() + 1);
    description.set_snapshot_bytes(description.snapshot_bytes() + snapshot.allocated_bytes());
    if (snapshot.snapshot_id() == volume.catalog().revert_snapshot_id())
      description.set_revert_snapshot(snapshot.name());
  }
  description.set_revert_error(volume.catalog().revert_error());
}

absl::Status CheckNoSnapshots(const pb::VolumeRecord& volume) {
  const auto snapshot_count = std::ranges::count_if(volume.catalog().snapshots(), IsSnapshotVisible);
  if (snapshot_count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("volume {} has snapshot_count={}; delete its snapshots first, or pass --delete-snapshots",
                  volume.layout().name(), snapshot_count));
}

absl::Status BeginSnapshot(pb::VolumeRecord& volume, const std::string& name, uint64_t request_id,
                           uint64_t unix_milliseconds) {
  const auto& snapshots = volume.catalog().snapshots();
  const pb::VolumeLayout& layout = volume.layout();
  if (const auto other = std::ranges::find(snapshots, name, &pb::SnapshotRecord::name);
      !name.empty() && other != snapshots.end()) {
    return absl::AlreadyExistsError(
        fmt::format("snapshot {}@{} {}", layout.name(), name,
                    IsSnapshotVisible(*other) ? "already exists" : "is being created"));
  }
  SW_RETURN_IF_ERROR(CheckNotReverting(volume));
  if (CountSnapshotIds(volume) >= kMaxSnapshotCount) {
    return absl::ResourceExhaustedError(fmt::format(
        "volume {} has {} snapshots, and {} whose deletion awaits a node; the limit for both is {}",
        layout.name(), snapshots.size(), layout.deleted_snapshot_ids_size(), kMaxSnapshotCount));
  }
  pb::SnapshotRecord& snapshot = *volume.mutable_catalog()->add_snapshots();
  snapshot.set_name(name);
  snapshot.set_request_id(request_id);
  snapshot.set_created_unix_milliseconds(unix_milliseconds);
  snapshot.set_size_bytes(layout.size_bytes());
  return absl::OkStatus();
}

pb::SnapshotOrder MakeCutOrder(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot) {
  pb::SnapshotOrder order = MakeSnapshotOrder(volume, snapshot);
  order.mutable_description()->set_snapshot_id(
      MakeSnapshotIdPrefix(order.volume_id(), snapshot.request_id()));
  order.mutable_description()->set_size_bytes(volume.layout().size_bytes());
  return order;
}

absl::StatusOr<pb::SnapshotOrder> MakeBackfillOrder(const pb::VolumeRecord& volume, SnapshotId snapshot_id) {
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (IsSnapshotPending(snapshot)) {
      if (MakeSnapshotIdPrefix(volume.layout().volume_id(), snapshot.request_id()) ==
          GetSnapshotIdPrefix(snapshot_id))
        return absl::UnavailableError(fmt::format("snapshot_id={:016x} is not recorded yet", snapshot_id));
    } else if (snapshot.snapshot_id() == snapshot_id) {
      pb::SnapshotOrder order = MakeSnapshotOrder(volume, snapshot);
      order.set_is_backfill(true);
      return order;
    }
  }
  return absl::NotFoundError(fmt::format("the volume has no snapshot_id={:016x}", snapshot_id));
}

void RecordCut(pb::VolumeRecord& volume, uint64_t request_id, const pb::CreateSnapshotReply& cut) {
  if (cut.description().request_id() != request_id ||
      ClassifyCut(volume, cut.description()) != CutVerdict::kPending)
    return;
  pb::SnapshotRecord* snapshot = FindMutableSnapshot(volume, &pb::SnapshotRecord::request_id, request_id);
  SetCutFields(volume, cut.description(), *snapshot);
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (ContainsId(cut.confirmed_replica_ids(), replica.replica_id()))
      snapshot->add_holder_ids(static_cast<uint32_t>(replica.replica_id()));
  }
  volume.mutable_catalog()->clear_listings();
}

void RemoveSnapshotsIf(pb::VolumeRecord& volume, absl::FunctionRef<bool(const pb::SnapshotRecord&)> matches,
                       uint64_t unix_milliseconds) {
  if (!volume.has_catalog()) return;
  pb::SnapshotCatalog& catalog = *volume.mutable_catalog();
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (!matches(snapshot)) continue;
    AddSnapshotTombstone(volume, snapshot.snapshot_id(), unix_milliseconds);
    catalog.set_closed_until_unix_milliseconds(
        std::max(catalog.closed_until_unix_milliseconds(),
                 std::min(snapshot.created_unix_milliseconds(), unix_milliseconds)));
    if (AwaitsSnapshotAdoption(volume) && !IsSnapshotPending(snapshot)) {
      // The tombstone does not wait for an unlisted replica outside the layout.
      AddClosedId(*catalog.mutable_closed_snapshot_ids(), snapshot.snapshot_id(), kMaxClosedSnapshotCount);
      if (snapshot.is_adopted()) continue;  // Another cut may be the valid one.
    }
    AddClosedId(*catalog.mutable_closed_request_ids(), snapshot.request_id(), kMaxClosedRequestCount);
  }
  EraseEntriesIf(*volume.mutable_catalog()->mutable_snapshots(), matches);
}

absl::Status RemoveNamedSnapshot(pb::VolumeRecord& volume, const std::string& name,
                                 uint64_t unix_milliseconds) {
  SW_ASSIGN_OR_RETURN(const pb::SnapshotRecord* snapshot, FindSnapshotByName(volume, name));
  if (snapshot->snapshot_id() == volume.catalog().revert_snapshot_id()) return CheckNotReverting(volume);
  RemoveSnapshotsIf(
      volume, [&](const pb::SnapshotRecord& other) { return other.name() == name; }, unix_milliseconds);
  return absl::OkStatus();
}

void RenameOutdatedGroupMember(pb::VolumeRecord& volume, SnapshotId snapshot_id) {
  pb::SnapshotRecord* snapshot = FindMutableSnapshot(volume, &pb::SnapshotRecord::snapshot_id, snapshot_id);
  if (snapshot == nullptr || snapshot->adopted_group_request_id() == 0) return;
  AppendIdToSnapshotName(*snapshot);
  snapshot->clear_adopted_group_request_id();
}

void ApplySnapshotListings(pb::VolumeRecord& volume, const ReplicaListings& listings) {
  RecordUnknownSnapshots(volume, listings);
  if (AwaitsSnapshotAdoption(volume)) FinishSnapshotAdoption(volume, listings);
  EraseEntriesIf(*volume.mutable_unlisted_replica_ids(),
                 [&](ReplicaId replica_id) { return listings.contains(replica_id); });
  if (!volume.has_catalog()) return;
  UpdateSnapshotHolders(volume, listings);
  UpdateCatalogListings(volume, listings);
}

void DeleteUnknownSnapshots(pb::VolumeRecord& volume, const pb::StoredReplica& stored,
                            uint64_t unix_milliseconds) {
  for (const pb::SnapshotCopy& copy : stored.snapshots()) {
    const SnapshotId snapshot_id = copy.description().snapshot_id();
    if (IsCompleteCopy(copy) && CountSnapshotIds(volume) < kMaxAdoptedSnapshotCount &&
        FindMutableSnapshot(volume, &pb::SnapshotRecord::snapshot_id, snapshot_id) == nullptr)
      AddSnapshotTombstone(volume, snapshot_id, unix_milliseconds);
  }
}

void DropSnapshotTombstones(pb::VolumeRecord& volume, const ReplicaListings& listings,
                            uint64_t unix_milliseconds) {
  std::set<SnapshotId> stored_ids;
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    const auto listing = listings.find(replica.replica_id());
    if (listing == listings.end()) return;
    for (const pb::SnapshotCopy& copy : listing->second.snapshots())
      stored_ids.insert(copy.description().snapshot_id());
  }
  IdList& deleted_ids = *volume.mutable_layout()->mutable_deleted_snapshot_ids();
  const int previous_count = deleted_ids.size();
  EraseEntriesIf(deleted_ids, [&](SnapshotId snapshot_id) { return !stored_ids.contains(snapshot_id); });
  if (deleted_ids.size() != previous_count) RaiseLayoutRevision(volume, unix_milliseconds);
}

void AdoptSnapshots(const pb::VolumeRecord& stored, const FoundVolume& found, pb::VolumeRecord& rebuilt,
                    uint64_t unix_milliseconds) {
  // The layout may be a host's, which must not be able to delete snapshots.
  *rebuilt.mutable_layout()->mutable_deleted_snapshot_ids() = stored.layout().deleted_snapshot_ids();
  ReplicaListings listings;
  bool is_complete = true;
  rebuilt.clear_unlisted_replica_ids();
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(rebuilt)) {
    if (!ContainsId(rebuilt.layout().lost_replica_ids(), replica->replica_id()))
      rebuilt.add_unlisted_replica_ids(replica->replica_id());
    const auto entry = found.replicas.find(replica->replica_id());
    is_complete &= entry != found.replicas.end() && !entry->second.is_rolled_back;
    if (entry == found.replicas.end()) continue;
    *listings[entry->first].mutable_snapshots() = entry->second.snapshots;
    listings[entry->first].set_rolled_back(entry->second.is_rolled_back);
    listings[entry->first].set_is_rollback_unproven(entry->second.is_rollback_unproven);
    // A replica that was lost before the backup has got neither a snapshot nor a deletion since.
    if (stored.has_catalog() && !AwaitsSnapshotAdoption(stored) &&
        ContainsId(stored.layout().lost_replica_ids(), entry->first)) {
      EraseEntriesIf(*listings[entry->first].mutable_snapshots(), [&](const pb::SnapshotCopy& copy) {
        return ClassifyCut(stored, copy.description()) != CutVerdict::kKnown;
      });
    }
  }
  if (rebuilt.has_catalog()) {
    UpdateSnapshotHolders(rebuilt, listings);
    // A pending creation or group may have succeeded, and a snapshot without a copy was deleted.
    EraseEntriesIf(*rebuilt.mutable_catalog()->mutable_snapshots(), [&](const pb::SnapshotRecord& snapshot) {
      return IsSnapshotPending(snapshot) || snapshot.group_request_id() != 0 ||
             (is_complete && snapshot.holder_ids().empty());
    });
  }
  ApplySnapshotListings(rebuilt, listings);
  AdoptRevert(stored, found, rebuilt, unix_milliseconds);
}

}  // namespace sidewinder
