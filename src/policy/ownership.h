#pragma once

#include <optional>

#include "policy/volume_record.h"

// Which hosts hold a volume. The record is the desired state; MakeAssignment derives what to send to a host.
namespace sidewinder {

enum class AttachKind {
  kGuest,     // Requires a detached volume, or one that is attached for repair.
  kTakeover,  // Replaces the owner and the standby.
  kStandby,   // Requires an owner with guests on another host, and no standby.
  kRepair,    // Requires a detached volume.
};

absl::Status AssignHost(pb::VolumeRecord& volume, const std::string& host, AttachKind kind,
                        uint64_t unix_milliseconds);

// Has no effect without a standby. Cancels a handover.
void RemoveStandby(pb::VolumeRecord& volume, uint64_t unix_milliseconds);

// Starts the transition DETACH, unless there is no owner. Then call RemoveAssignment on the owner.
void BeginDetach(pb::VolumeRecord& volume, uint64_t unix_milliseconds);

// Removes the standby and begins the owner's detach, or only that of `host` if it is not empty. Returns the
// affected hosts. Ignores a repair attachment and a `request_id` that was already applied.
std::vector<std::string> ApplyDetachRequest(pb::VolumeRecord& volume, const std::string& host,
                                            uint64_t request_id, uint64_t unix_milliseconds);

// Starts the transition HANDOVER if `host` is the standby and no transition runs. Then send the owner its
// assignment, and wait for its state STANDBY. PermissionDenied if `host` is neither owner nor standby.
absl::Status BeginHandover(pb::VolumeRecord& volume, const std::string& host, uint64_t unix_milliseconds);

// Ends the transition that began at `assignment_sequence`, if it still runs. The standby becomes the owner.
// Safe even if the owner has not stopped: the volume is then unclean, and the next owner fences it.
void FinishTransition(pb::VolumeRecord& volume, uint64_t assignment_sequence, uint64_t unix_milliseconds);

// Returns nothing if `host` must not hold the volume. Leaves `peer_address` empty.
std::optional<pb::Assignment> MakeAssignment(const pb::VolumeRecord& volume, const std::string& host);

// What a host's report of one attachment requires of the controller.
enum class AttachmentAction {
  kNone,
  kStoreStatus,     // StoreStatus would change the record.
  kSendAssignment,  // A call to the host was lost, or a transition is unfinished.
  kRemove,          // Call RemoveAssignment with the record's sequence.
  kDeclareRestore,  // The host is ahead of `volume`. Conclusive only if `volume` was read after the report.
};

AttachmentAction CompareAttachment(const pb::VolumeRecord& volume, const std::string& host,
                                   const pb::AttachmentStatus& status);

void RaiseAssignmentSequence(pb::VolumeRecord& volume, uint64_t unix_milliseconds);

// Ignores a report that is not of the owner's current generation. For an owner in an older generation it
// raises the layout revision: its mirror then repeats its report, is denied, and attaches again.
void StoreStatus(pb::VolumeRecord& volume, const std::string& host, const pb::AttachmentStatus& status);

// Whether to remove an attachment of a volume that etcd lacks. One that can still serve stays, because etcd
// may have been restored from a snapshot that precedes the volume.
bool IsAttachmentDefunct(const pb::AttachmentStatus& status);

}  // namespace sidewinder
