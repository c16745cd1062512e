#pragma once

#include "base/buffer.h"
#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Whose work a disk operation is, for accounting at the disk layer.
enum class TrafficClass : uint8_t { kGuest, kBackground, kMetadata };

enum class Durability : uint8_t {
  kDurable,   // On the medium at completion. A failure may affect volatile writes as that of a flush does.
  kVolatile,  // Power loss may drop or tear it, sector by sector, until a later Flush completes.
};

// A block device or one large file. Belongs to one event loop, which no call blocks.
//
// Ranges and buffers are aligned to GetSectorSize(). Operations run and complete in any order and may take
// forever. An operation in flight at power loss, or one that fails, may be applied to any subset of its
// sectors.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual uint64_t GetSize() const = 0;
  virtual uint32_t GetSectorSize() const = 0;  // 512 or 4096.
  // True if operations fail because the device has disappeared. If it returns, it must be opened again.
  virtual bool IsRemoved() const { return false; }
  // True for a file on a device, where the first write to a block also has to allocate it.
  virtual bool IsInFileSystem() const { return false; }
  // While a write waits in a file system, returns when that last completed a write to any disk. Otherwise
  // zero.
  virtual MonotonicTime GetFileSystemProgressTime() const { return {}; }

  virtual void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) = 0;
  // `data` has at most 1024 elements.
  virtual void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
                     StatusCallback callback) = 0;
  // A volatile write of zeroes that frees the space where the medium can: a file gets a hole. On a device
  // without that ability it costs as much as writing the range.
  virtual void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) = 0;
  // Makes durable every write that completed before the call. A failure may affect volatile writes as a
  // power loss does.
  virtual void Flush(StatusCallback callback) = 0;
};

}  // namespace sidewinder
