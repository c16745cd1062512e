#pragma once

#include <map>
#include <optional>

#include "attachment/client_kind.h"
#include "attachment/client_state_file.h"
#include "base/block_device.h"
#include "base/event_loop.h"

namespace sidewinder {

// Detects that the source of a live migration over NBD has resumed after its destination has written. The
// destination is then revoked, since its queued writes would look new.
//
// A source completes its writes before its destination runs. So if a VM writes again after a later VM has
// written on the other host, their migration was undone. Assignment sequences order these events, and the
// state file keeps them, so the hosts need no contact at the time.
// tests/model/client_fencing_model_test.cc checks these rules.
class ResumeDetector {
 public:
  ResumeDetector(EventLoop& loop, ClientStateFile& state_file)
      : loop_(loop), state_file_(state_file), stored_(state_file.content().writing_vm()) {}

  struct ClientFacts {
    ClientKind kind = ClientKind::kBootedVm;
    bool is_reconnect = false;
    bool has_later_vm = false;  // Another VM may have first connected to this host after it.
    bool is_on_owner = false;
  };

  // Call when a process starts a new use of the volume, through either front end.
  void ForgetVm(uint64_t process_id);
  // Only for the connections of VMs. The other calls ignore other clients.
  void AddClient(BlockDevice::ClientId client, uint64_t process_id, ClientFacts facts);
  void RemoveClient(BlockDevice::ClientId client);
  void SetMigrating(bool is_migrating);
  // Call when this host gives up the volume, once every received write has started.
  void RecordRelease();

  // The three phases of each write during a migration.
  void StartWrite(BlockDevice::ClientId client);
  // To the local device. Returns true if the VM has resumed with it.
  bool RecordSubmittedWrite(BlockDevice::ClientId client);
  void FinishWrite(BlockDevice::ClientId client);

  // True if a VM may have resumed since `time`.
  bool HasResumedSince(MonotonicTime time) const {
    return stored_.resume().sequence() != 0 && resume_time_ >= time;
  }
  bool IsUnwrittenDestination(BlockDevice::ClientId client) const;
  bool IsRevoked(BlockDevice::ClientId client) const;

  void AddToState(pb::PeerState& state) const { *state.mutable_writing_vm() = stored_; }
  // Returns the local process that the peer's VM revokes.
  std::optional<uint64_t> ApplyPeerState(const pb::PeerState& state);

 private:
  struct Vm {
    // Returns a sequence at which the VM is known to have run, or 0.
    uint64_t GetFirstSequence() const {
      return record.start_sequence() != 0 ? record.start_sequence() : boot_sequence;
    }

    bool MayHaveSuccessor() const { return has_later_vm || !record.precedes_migration(); }

    pb::WritingVm record;
    uint64_t boot_sequence = 0;  // At its reconnect, if it has booted here and has no record.
    bool is_revoked = false;
    // It was busy at the release, so it may be a replaced VM that empties its queue.
    bool is_draining = false;
    bool has_later_vm = false;
    size_t write_count = 0;
    MonotonicTime finish_time;  // Of its last write.
  };

  Vm* FindVm(BlockDevice::ClientId client) const;
  // Sets the `start_sequence` of `vm` if it has none, and stores its record.
  void StoreVm(Vm& vm);
  void StoreRecord(pb::WritingVm record);  // Keeps the latest resume.

  EventLoop& loop_;
  ClientStateFile& state_file_;
  pb::WritingVm stored_;
  MonotonicTime resume_time_ = loop_.GetTime();
  bool is_migrating_ = false;
  bool has_peer_held_write_ = false;
  std::map<uint64_t, Vm> vms_;  // The connected ones, by process.
  std::map<BlockDevice::ClientId, Vm*> clients_;
};

}  // namespace sidewinder
