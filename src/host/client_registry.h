#pragma once

#include <filesystem>
#include <list>
#include <memory>

#include "base/event_loop.h"

namespace sidewinder {

// Identifies a process within one boot. Both fields are 0 if the daemon cannot see the process.
struct ProcessIdentity {
  uint64_t process_id = 0;
  uint64_t start_time = 0;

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
  // `path` must be on a memory-backed file system.
  explicit ClientRegistry(std::filesystem::path path);

  // Records a connection under the assignment `sequence`, until the result is destroyed.
  std::shared_ptr<void> AddConnection(ProcessIdentity process, uint64_t sequence);
  // Makes the records of the current connections last as long as their processes. So does the destructor.
  void RetainConnections();

  bool HasConnectionBefore(ProcessIdentity process, uint64_t sequence) const;

 private:
  struct Entry {
    ProcessIdentity process;
    uint64_t sequence = 0;

    bool is_retained = true;  // Its connection was lost.
  };

  void StoreEntries() const;

  const std::filesystem::path path_;
  std::list<Entry> entries_;
  CallbackScope scope_;
};

}  // namespace sidewinder
