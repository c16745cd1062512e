#pragma once

#include <algorithm>
#include <filesystem>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/time/time.h"
#include "base/event_loop.h"
#include "base/types.h"
#include "host/client_process.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// Decides which processes may connect to one volume, and write to it.
//
// A connection is open, or lost if the host has ended it. A process with a lost connection repeats its
// requests when it reconnects, and is absent while it has no open one. A revoked process cannot connect or
// write until it exits, or has itself closed every connection. That ends its use of the volume: a later
// connection is a hot plug, whatever the process's command line says.
//
// The records are in a file that outlives the attachment and the daemon, and no connection or write is
// admitted unless that file is current. A `guest_id` is an encoded ProcessIdentity.
class ClientRegistry {
 public:
  // `run_directory` must be on a memory-backed file system.
  ClientRegistry(const std::filesystem::path& run_directory, VolumeId volume_id);

  // Reads the file unless that has been done, and makes it current. Must succeed before the calls below.
  absl::Status SynchronizeFile();

  struct ConnectionContext {
    ClientKind kind = ClientKind::kUnknown;
    uint64_t sequence = 0;  // These two are the assignment's.
    uint64_t return_sequence = 0;
    PeerVmState peer_vm_state = PeerVmState::kNone;
  };

  // Records a connection until the result is destroyed. It replaces a lost one of `process`. Returns
  // PermissionDenied if that is revoked, or is a VM beside a device or another VM, here or on the other host
  // of a migration. Returns Unavailable if the decision needs an answer of that host.
  absl::StatusOr<std::shared_ptr<void>> AddConnection(ProcessIdentity process,
                                                      const ConnectionContext& context);
  // Call when the host ends an open connection, before the result of AddConnection is destroyed.
  void RecordLostConnection(uint64_t guest_id);
  // For a connection that an earlier daemon has not recorded. Has no effect on a process with a record.
  absl::Status AddLostConnection(ProcessIdentity process, ClientKind kind, uint64_t sequence);
  // Records every open connection as lost.
  void RetainConnections();

  // Records the volume's kernel device, or its absence. The device writes as a tool does. Since its user may
  // cache data, it excludes the writes of tools and the connections of VMs.
  void SetDevice(std::optional<uint64_t> guest_id);
  absl::Status CheckNewDevice(uint64_t return_sequence) const;

  // Precedes each write. A VM's write revokes the VMs that connected before it. Any write revokes the absent
  // processes that connected before `return_sequence`, and the writer's predecessors. Returns
  // PermissionDenied if the process is revoked, or is no VM and a VM uses the volume.
  absl::Status AdmitWrite(uint64_t guest_id, uint64_t return_sequence);

  // Revokes the absent processes of a lower `sequence` permanently, since a restore of etcd can lower it.
  void RevokeConnectionsBefore(uint64_t sequence);
  // Has no effect on a process without a record.
  void RevokeProcess(uint64_t guest_id);

  // Returns the process id of a running VM that is not revoked, and is connected or has been since the attach
  // `return_sequence`.
  std::optional<uint64_t> FindCurrentVm(uint64_t return_sequence) const;
  ClientKind GetClientKind(uint64_t guest_id) const;
  bool HasRecord(ProcessIdentity process) const {
    return std::ranges::count(entries_, process, &Entry::process) > 0;
  }
  // False only if no other VM has first connected after this one.
  bool MayHaveLaterVm(uint64_t guest_id) const { return guest_id != latest_vm_id_; }
  // True if an open connection of the process has replaced a lost one.
  bool HasReconnected(uint64_t guest_id) const;
  // Returns the `guest_id` of each lost connection that is not revoked.
  std::vector<uint64_t> ListLostProcesses() const { return ListLostConnections(/*is_revoked=*/false); }
  std::vector<uint64_t> ListRevokedProcesses() const { return ListLostConnections(/*is_revoked=*/true); }
  // Returns the process ids of the revoked processes that were refused and still run. An id is 0 outside the
  // daemon's PID namespace, and is then listed while the process keeps reconnecting.
  std::vector<uint32_t> ListRefusedProcesses() const;
  // Returns true if a process with an id still runs, and has a lost connection that is not revoked.
  bool HasLostClient() const;

 private:
  struct Entry {
    ProcessIdentity process;
    uint64_t sequence = 0;  // Assignment.sequence at the connection, or 0 once it is revoked.
    ClientKind kind = ClientKind::kUnknown;

    // The file omits the rest.
    bool is_lost = true;
    bool has_reconnected = false;
    absl::Time refusal_time = absl::InfinitePast();
  };

  // The predecessor is a replaying tool or a hidden process, and was absent at the successor's first
  // connection. It may have been terminated, with writes that it has yet to repeat.
  struct Succession {
    uint64_t predecessor_id = 0;
    uint64_t successor_id = 0;
  };

  absl::Status LoadEntries();
  absl::Status StoreEntries();
  ClientKind AdjustKind(ProcessIdentity process, ClientKind kind) const;
  void RemoveUnpluggedVmsThatExited();
  // Follows each change of `entries_`.
  void CommitChange();
  absl::Status RefuseIfRevoked(uint64_t guest_id);
  absl::Status CheckNewClient(ProcessIdentity process, const ConnectionContext& context) const;
  absl::Status CheckReturningClient(const Entry& client, const ConnectionContext& context) const;
  bool IsCurrentVm(const Entry& entry, uint64_t return_sequence) const;
  void RecordPredecessors(ProcessIdentity process);
  absl::Status AdmitProcessWrite(uint64_t guest_id, uint64_t return_sequence);
  absl::Status CheckToolWrite(const Entry& writer, uint64_t return_sequence) const;
  std::vector<uint64_t> ListLostConnections(bool is_revoked) const;
  bool IsAbsent(ProcessIdentity process) const;

  const std::filesystem::path path_;
  FileDescriptor file_;
  size_t file_size_ = 0;
  bool is_loaded_ = false;
  bool is_stored_ = false;
  std::list<Entry> entries_;                    // In the order of their first connections, as in the file.
  std::vector<ProcessIdentity> unplugged_vms_;  // Incoming VMs that have closed their connections.
  std::vector<Succession> successions_;
  uint64_t latest_vm_id_ = 0;          // 0 if it is unknown.
  uint64_t replacement_sequence_ = 0;  // At the first connection of the last VM that was not incoming.
  std::optional<uint64_t> device_guest_id_;
  absl::flat_hash_set<uint64_t> admitted_writers_;  // Caches AdmitWrite until the next change.
  CallbackScope scope_;
};

}  // namespace sidewinder
