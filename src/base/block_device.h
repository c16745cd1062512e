#pragma once

#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"

namespace sidewinder {

// A volume as a front end sees it. Belongs to one event loop. Overlapping writes take effect in call order.
//
// The caller validates guest input: ranges are non-empty, aligned to kSectorSize and inside GetSize(); reads
// and writes are at most kMaxTransferSize. The caller also bounds its outstanding requests and bytes. A
// callback may start requests, but must not destroy the device. Errors: ResourceExhausted (no space), Aborted
// (detached or fenced), anything else (I/O error).
class BlockDevice {
 public:
  static constexpr uint64_t kMaxTransferSize = 32 * kMiB;
  // Of one client. A busy volume on slow disks needs thousands of requests in flight to keep up with its
  // guest.
  static constexpr size_t kMaxClientRequestCount = 8192;
  static constexpr uint64_t kMaxClientByteCount = 96 * kMiB;

  virtual ~BlockDevice() = default;

  // May grow between calls.
  virtual uint64_t GetSize() const = 0;

  // True while a further request would only wait in a queue. A client with outstanding requests then leaves
  // new ones in the guest, where they cost no CPU time, and asks again after each of its completions.
  virtual bool IsBacklogged() const { return false; }

  virtual void Read(ByteRange range, ResultCallback<BufferList> callback) = 0;
  // `data` must be a private copy of guest memory. Success means durable.
  virtual void Write(uint64_t offset, Buffer data, StatusCallback callback) = 0;
  // Serves discard too. Success means durable.
  virtual void WriteZeroes(ByteRange range, StatusCallback callback) = 0;
  // Returns the sorted, disjoint parts of `range` that may hold non-zero data.
  virtual void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) = 0;

  // These three are for the export of a snapshot. The first two never change.
  virtual bool IsReadOnly() const { return false; }
  // Returns the name of the snapshot to which GetChangedRanges refers, or an empty one.
  virtual std::string_view GetChangeBase() const { return {}; }
  // Returns the sorted, disjoint parts of `range` that may differ from that snapshot.
  virtual void GetChangedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
    callback(std::vector{range});
  }

  // Identifies a connection while it has outstanding requests.
  using ClientId = const void*;
  // For devices that hold requests back. Later requests belong to `client`.
  virtual void SelectClient(ClientId /*client*/) {}
  // Optional, for a connection that may hold further requests back. Its requests can outlast RemoveClient.
  virtual void AddClient(ClientId /*client*/, uint64_t /*process_id*/) {}
  virtual void RemoveClient(ClientId /*client*/) {}
  // The client has announced that it sends no further request.
  virtual void RecordDisconnectRequest(ClientId /*client*/) {}
  // Fails the held requests of `client` with Aborted, inside the call.
  virtual void CancelClientRequests(ClientId /*client*/) {}
};

}  // namespace sidewinder
