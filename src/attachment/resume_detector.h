#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/block_device.h"
#include "base/event_loop.h"
#include "proto/host.pb.h"

namespace sidewinder {

// What the host knows of a process that has just connected.
enum class ClientOrigin {
  kTool,         // Or a process that the daemon cannot see.
  kNewVm,        // The process had no connection, open or lost.
  kReturningVm,  // It may repeat the requests of a lost connection.
};

// Detects that the source of a live migration over NBD has resumed after its destination has written. The
// migration was then undone, and the destination is revoked, since its queued writes would look new.
//
// The sources of a VM are the VMs that the peer showed when it first connected, so no two VMs are sources of
// each other. A source has no write outstanding once its destination runs. So if it is idle when its host
// learns of the destination's first write on the new owner, its next write on that connection shows that it
// has resumed. tests/model/client_fencing_model_test.cc checks these rules.
class ResumeDetector {
 public:
  explicit ResumeDetector(EventLoop& loop) : loop_(loop) {}

  // `is_synchronized` if the peer has answered the exchange that preceded the connection.
  void AddClient(BlockDevice::ClientId client, uint64_t process_id, ClientOrigin origin,
                 bool is_synchronized);
  void RemoveClient(BlockDevice::ClientId client);
  // Call when the peer changes.
  void ResetPeer();

  // The three phases of each write during a migration. A result of true means that the peer needs a new
  // state. The client may have sent the write as early as `input_time`.
  bool StartWrite(BlockDevice::ClientId client, MonotonicTime input_time);
  bool RecordSubmittedWrite(BlockDevice::ClientId client);  // To the local device.
  void FinishWrite(BlockDevice::ClientId client);

  bool HasRevocationSince(MonotonicTime time) const;
  bool IsRevoked(BlockDevice::ClientId client) const;

  // Repeats each revocation until the peer has answered an exchange that started after it.
  void AddToState(pb::PeerState& state, MonotonicTime answered_start_time);
  // Returns the local processes that the peer revokes.
  std::vector<uint64_t> ApplyPeerState(const pb::PeerState& state, bool is_standby);

 private:
  struct Vm {
    std::vector<uint64_t> source_ids;
    bool has_run = false;  // Otherwise it may be waiting for an incoming migration.
    bool has_written = false;
    bool is_revoked = false;
    size_t write_count = 0;
    MonotonicTime resend_deadline;
    std::map<uint64_t, MonotonicTime> destination_times;  // By id, when this host learned of their writes.
  };

  // Returns null for a tool, and after RemoveClient.
  Vm* FindVm(BlockDevice::ClientId client) const;

  EventLoop& loop_;
  std::map<uint64_t, Vm> vms_;  // The connected ones, by process.
  std::map<BlockDevice::ClientId, Vm*> clients_;
  std::vector<uint64_t> peer_vm_ids_;
  std::set<uint64_t> destination_ids_;                  // Those of them that have written.
  std::map<uint64_t, MonotonicTime> revocation_times_;  // By the id of a VM of the peer.
};

}  // namespace sidewinder
