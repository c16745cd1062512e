#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <vector>

#include "absl/time/time.h"
#include "base/event_loop.h"
#include "base/types.h"
#include "proto/host.pb.h"

namespace sidewinder {

// Identifies a process within one boot. Before Linux 6.9, all processes outside the daemon's PID namespace
// share the identity {0, 0}.
struct ProcessIdentity {
  uint64_t process_id = 0;  // 0 outside that namespace.
  uint64_t start_time = 0;  // 0 if /proc hides it. Without a `process_id`, the inode number of its pidfd.

  // A process id has at most 22 bits.
  uint64_t Encode() const { return start_time << 22 | process_id; }
  bool operator==(const ProcessIdentity&) const = default;
};

// Returns the process that has connected the Unix socket `descriptor`.
ProcessIdentity GetPeerProcess(int descriptor);

// Remembers the processes that have a connection to one volume, or have lost one without closing it. Such a
// process repeats its requests when it reconnects. The file outlives the attachment and the daemon.
class ClientRegistry {
 public:
  // `run_directory` must be on a memory-backed file system.
  ClientRegistry(const std::filesystem::path& run_directory, VolumeId volume_id);

  // Records a connection under the assignment `sequence`, until the result is destroyed.
  std::shared_ptr<void> AddConnection(ProcessIdentity process, uint64_t sequence);
  // Makes the records of the current connections last as long as their processes. So does the destructor.
  void RetainConnections();

  // Records a lost connection, unless `process` has a record.
  void AddLostConnection(ProcessIdentity process, uint64_t sequence);

  // Records that an earlier release may have served any process under `sequence`.
  void AddUnknownConnections(uint64_t sequence);
  // For a connection that turns out to replace a lost one. If that has no record, an earlier release served
  // it. Returns true, and revokes it, if it may precede `min_sequence`.
  bool RefuseUnknownReconnect(uint64_t guest_id, uint64_t min_sequence);
  // Returns the encoded processes of the lost connections that are not revoked.
  std::vector<uint64_t> ListLostProcesses() const { return ListRetainedProcesses(/*is_revoked=*/false); }
  std::vector<uint64_t> ListRevokedProcesses() const { return ListRetainedProcesses(/*is_revoked=*/true); }

  // True if no connection of the encoded process is lost or replaces a lost one.
  bool IsNewProcess(uint64_t guest_id) const;
  // True if a visible process that still runs has lost a connection, has none open, and is not revoked.
  // Ignores the connections under a lower sequence than `min_sequence`.
  bool HasAbsentProcess(uint64_t min_sequence) const;

  // Revokes the lost connections under a lower `sequence` for good, since a restore of etcd can lower it.
  // Spares a process that has another connection open.
  void RevokeConnectionsBefore(uint64_t sequence);
  // Revokes the lost connections of the encoded process.
  void RevokeProcess(uint64_t guest_id);
  // Returns true if `process` has a revoked connection.
  bool RefuseIfRevoked(ProcessIdentity process);
  // Returns the ids of those that were refused and still run, or have no id and still reconnect.
  std::vector<uint32_t> ListRefusedProcesses() const;
  // Returns true if a process with an id still runs, and has a lost connection that is not revoked.
  bool HasLostClient() const;

 private:
  struct Entry {
    ProcessIdentity process;
    uint64_t sequence = 0;  // 0 once it is revoked.

    bool is_retained = true;  // Its connection was lost.
    bool is_new = false;      // Its connection replaces none that has a record.
    absl::Time refusal_time = absl::InfinitePast();
  };

  std::vector<uint64_t> ListRetainedProcesses(bool is_revoked) const;
  bool HasOpenConnection(ProcessIdentity process) const;
  void StoreEntries() const;

  const std::filesystem::path path_;
  std::list<Entry> entries_;
  CallbackScope scope_;
};

// An earlier release kept no record of its clients. If one may have run, this records each process whose
// command line names a socket in `socket_directory`. `assignments` are those of the state files.
void RecordClientsOfEarlierRelease(const std::filesystem::path& run_directory,
                                   const std::filesystem::path& socket_directory,
                                   const std::vector<pb::Assignment>& assignments);

}  // namespace sidewinder
