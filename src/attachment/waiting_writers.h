#pragma once

#include <map>
#include <optional>

#include "attachment/client_state_file.h"
#include "base/block_device.h"
#include "base/event_loop.h"

namespace sidewinder {

// The NBD processes of both hosts whose first write waits for a handover. Such a process may have further
// writes that it has not sent, or sends again after a reconnect, and those look new. If the other host starts
// to write during that wait, the migration was abandoned. The process is then superseded until it
// disconnects.
//
// A write that a client repeats after an outage of this daemon has an unknown age. If the other host's client
// has written since, either the migration has ended after that, or its source has resumed. The handover waits
// for that client's next write or the operator to tell which. A tool's write also runs once that client has
// disconnected. A VM's does not, since a resumed source can exit too.
class WaitingWriters {
 public:
  // Longer than an ordinary handover, during which two clients may both write. The first write of a
  // migration's destination needs no such time, since its source has completed its writes by then.
  static constexpr Duration kMinWaitDuration = 500ms;

  WaitingWriters(EventLoop& loop, ClientStateFile& state_file, ProcessRevoker revoke_process)
      : loop_(loop),
        state_file_(state_file),
        revoke_process_(std::move(revoke_process)),
        stored_(state_file.content().writers()),
        client_timer_(loop) {}

  void AddClient(BlockDevice::ClientId client, uint64_t process_id, bool is_vm);
  void RemoveClient(BlockDevice::ClientId client);
  // For a client that disconnects. The writes that it sent during a stall may precede the peer's wait, unless
  // a write has completed since.
  void BackdateFinalWrites(BlockDevice::ClientId client);
  // False ends the waits. Superseded processes stay so.
  void SetMigrating(bool is_migrating);
  // Supersedes every waiting process, and revokes those that have not reconnected and may have a write.
  void SupersedeAll();
  bool IsSuperseded(BlockDevice::ClientId client) const;
  std::vector<uint64_t> ListSupersededProcesses() const;
  // Returns why a handover could let a write of an abandoned migration run, or an empty string.
  std::string_view GetWaitReason(MonotonicTime peer_reply_time) const;

  // Returns the current time, or just after a stall of this thread in a migration, the start of that stall.
  // An NBD client may have sent what its session reads now since then.
  MonotonicTime GetInputTime() const;
  // The same, but it also allows for a delay of this thread that is too short to count as a stall.
  MonotonicTime GetMinInputTime() const { return std::min(GetInputTime(), previous_store_time_); }
  // Precedes each write outside a migration.
  void RecordUntrackedWrite() { untracked_write_time_ = loop_.GetTime(); }
  // During a migration, no write has arrived after the result, in an earlier daemon either.
  MonotonicTime GetWriteTimeBound() const;
  // Returns true if the write supersedes a process of the peer. Must be followed by FinishWrite.
  bool StartWrite(BlockDevice::ClientId client, bool is_held, bool is_destination);
  void FinishWrite(BlockDevice::ClientId client);

  void AddToState(pb::PeerState& state) const;
  void ApplyPeerState(const pb::PeerState& state);

 private:
  struct Client {
    uint64_t process_id = 0;
    bool is_vm = false;
    MonotonicTime connect_time;
    std::optional<MonotonicTime> outage_time;  // Set if it may have reconnected for an older request.
    std::optional<MonotonicTime> write_time;
  };

  struct PeerWriter {
    MonotonicTime start_time;
    bool is_destination = false;
  };

  // Repeats during a migration, so that the next daemon knows when each process lost its connection.
  void StoreClients();
  void StoreWriteDeadline(MonotonicTime deadline);
  void EraseStoredClient(uint64_t process_id);
  bool IsConnected(uint64_t process_id) const;
  // Makes room for an entry in a table of `stored_`.
  void EvictAbsentProcess(auto& entries);
  // Returns -1 if the process of `client` has no entry.
  int FindWriterIndex(BlockDevice::ClientId client) const;
  void EraseWriter(int index);
  std::vector<uint64_t> ListSupersededPeerWriters() const;

  EventLoop& loop_;
  ClientStateFile& state_file_;
  ProcessRevoker revoke_process_;
  pb::StoredWriters stored_;
  const MonotonicTime start_time_ = loop_.GetTime();
  MonotonicTime untracked_write_time_ = start_time_;
  bool is_migrating_ = false;
  std::map<BlockDevice::ClientId, Client> clients_;
  Timer client_timer_;
  std::optional<MonotonicTime> store_time_;  // Of the last StoreClients, while it repeats.
  MonotonicTime previous_store_time_;  // A late StoreClients can precede the input that waited meanwhile.
  MonotonicTime stall_start_time_;
  MonotonicTime stall_end_time_;                        // Includes the time to read the sockets.
  std::optional<MonotonicTime> peer_write_time_;        // Of its connected clients.
  std::optional<MonotonicTime> peer_write_time_bound_;  // Of any client.
  std::map<uint64_t, PeerWriter> peer_writers_;         // By writer id.
  size_t write_count_ = 0;
  MonotonicTime first_write_time_;  // Since `write_count_` was last 0.
  MonotonicTime last_write_time_;
  MonotonicTime vm_write_time_;  // Of the last write of a VM.
  MonotonicTime finish_time_;    // Of the last write of any client.
};

}  // namespace sidewinder
