#pragma once

#include <map>

#include "attachment/client_state_file.h"
#include "base/block_device.h"
#include "base/event_loop.h"

namespace sidewinder {

// The NBD processes of both hosts whose first write waits for a handover. Such a process may have further
// writes that it has not sent, or sends again after a reconnect, and those look new. If the other host starts
// to write during that wait, the migration was abandoned. The process is then superseded until it
// disconnects.
class WaitingWriters {
 public:
  // Longer than an ordinary handover, during which two clients may both write.
  static constexpr Duration kMinWaitDuration = 500ms;

  WaitingWriters(EventLoop& loop, ClientStateFile& state_file)
      : loop_(loop), state_file_(state_file), stored_(state_file.content().writers()) {}

  void AddClient(BlockDevice::ClientId client, uint64_t process_id) { process_ids_[client] = process_id; }
  void RemoveClient(BlockDevice::ClientId client);
  // For the end of a migration. Superseded processes stay so.
  void ForgetWaits();
  bool IsSuperseded(BlockDevice::ClientId client) const;

  // Returns true if the write supersedes a process of the peer. Must be followed by FinishWrite.
  bool StartWrite(BlockDevice::ClientId client, bool is_held);
  void FinishWrite(BlockDevice::ClientId client);

  void AddToState(pb::PeerState& state) const;
  void ApplyPeerState(const pb::PeerState& state);

 private:
  // Returns -1 if the process of `client` has no entry.
  int FindWriterIndex(BlockDevice::ClientId client) const;
  void EraseWriter(int index);
  std::vector<uint64_t> ListSupersededPeerWriters() const;

  EventLoop& loop_;
  ClientStateFile& state_file_;
  pb::StoredWriters stored_;
  std::map<BlockDevice::ClientId, uint64_t> process_ids_;
  std::map<uint64_t, MonotonicTime> peer_start_times_;  // By writer id.
  size_t write_count_ = 0;
  MonotonicTime first_write_time_;  // Since `write_count_` was last 0.
  MonotonicTime last_write_time_;
};

}  // namespace sidewinder
