#pragma once

#include <functional>

#include "proto/host.pb.h"

namespace sidewinder {

// Holds what a host must remember of a volume's clients across a restart of its daemon.
class ClientStateFile {
 public:
  virtual ~ClientStateFile() = default;
  // Also holds the assignment and the mirror's state.
  virtual const pb::StoredAttachment& content() const = 0;
  virtual void StoreGuests(const pb::StoredGuests& guests) = 0;
  virtual void StoreWriters(const pb::StoredWriters& writers) = 0;
  virtual void StoreWritingVm(const pb::WritingVm& vm) = 0;
};

// Refuses a client process from now on. The file's tables are bounded, so this precedes the eviction of an
// entry, which would otherwise lift a restriction.
using ProcessRevoker = std::function<void(uint64_t guest_id)>;

}  // namespace sidewinder
