#pragma once

#include "policy/volume_record.h"

// etcd's side of the membership protocol. mirror/membership/witnesses.h states the contracts and status
// codes.
//
// Invariants: the stored set contains the true in-sync set, the stored version only rises, and only the owner
// changes it, in the last generation granted.
namespace sidewinder {

// The attach transaction: raises the generation, and returns and clears the clean flag. Changes nothing
// if it returns `conflicting_generation`.
absl::StatusOr<pb::Grant> GrantVolume(pb::VolumeRecord& volume, const pb::AcquireVolumeRequest& request,
                                      uint64_t unix_milliseconds);

// Adds to an unclean grant the marks of `server`'s disks, which stand in for those that the last owner did
// not report. Call it for each server of the layout.
void AddDiskMarks(pb::Grant& grant, const pb::ServerRecord& server);

absl::StatusOr<pb::MembershipRecord> FetchMembership(const pb::VolumeRecord& volume, const std::string& host,
                                                     uint64_t generation);

// A record that names a replica which the verification after a restore of etcd has missed makes `volume`
// unverified again. StoreMembership then returns Unavailable, so the caller must store `volume` in any case.
absl::Status StoreMembership(pb::VolumeRecord& volume, const std::string& host,
                             const pb::MembershipRecord& record);
absl::Status StoreDetachReport(pb::VolumeRecord& volume, const std::string& host,
                               const pb::MembershipRecord& record);

// True if the owner has reported a larger size than the layout's. The verification after a restore of etcd
// misses a resize whose labels are on servers that it did not list.
bool HasSizeClaim(const pb::VolumeRecord& volume);
// Grows `volume` to that size, but not beyond `proven_size_bytes`. Returns whether it has grown.
bool AdoptClaimedSize(pb::VolumeRecord& volume, uint64_t proven_size_bytes);

// States the volume's present owner.
pb::AccessGrant MakeAccessGrant(const pb::VolumeRecord& volume);

// True if the record shows that no host but the owner can write.
bool AreOtherHostsFenced(const pb::VolumeRecord& volume);

}  // namespace sidewinder
