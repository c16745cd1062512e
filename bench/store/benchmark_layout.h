#pragma once

#include <functional>
#include <map>
#include <optional>
#include <stdexcept>

#include "runtime/uring_event_loop.h"
#include "store/store.h"

namespace sidewinder {

inline void ThrowIfError(const absl::Status& status) {
  if (!status.ok()) throw std::runtime_error(status.ToString());
}

template <typename Value>
Value GetValueOrThrow(absl::StatusOr<Value> result) {
  ThrowIfError(result.status());
  return *std::move(result);
}

// Passes a callback to `start`, and runs `loop` until it is called.
template <typename Result = absl::Status, typename Start>
Result AwaitResult(UringEventLoop& loop, Start start) {
  std::optional<Result> result;
  start([&](Result value) {
    result = std::move(value);
    loop.Stop();
  });
  loop.Run();
  return *std::move(result);
}

void RunLoopFor(UringEventLoop& loop, Duration duration);

// A way to keep volumes on a disk. Writes are durable.
class BenchmarkLayout {
 public:
  virtual ~BenchmarkLayout() = default;

  virtual void Read(size_t volume_index, ByteRange range, ResultCallback<Buffer> callback) = 0;
  virtual void Write(size_t volume_index, uint64_t offset, Buffer data, StatusCallback callback) = 0;
  // As a host does periodically while both replicas are in sync.
  virtual void ClearIntent(size_t /*volume_index*/) {}
  // Runs `loop` until the snapshot exists.
  virtual void CreateSnapshot(UringEventLoop& /*loop*/, size_t /*volume_index*/) {
    throw std::runtime_error("only layout=journal has snapshots");
  }
};

struct LayoutContext {
  UringEventLoop& loop;
  Disk& disk;
  size_t volume_count = 0;
  uint64_t volume_size = 0;
  bool formats_disk = false;  // Otherwise the layout recovers what the disk holds.
};

// Runs the loop until the layout is ready.
using LayoutFactory = std::function<std::unique_ptr<BenchmarkLayout>(const LayoutContext&)>;
using LayoutFactories = std::map<std::string, LayoutFactory>;

// "journal" is the product's store. "raw" is the roofline: one disk operation per request and no metadata.
LayoutFactories GetStandardLayouts();

// Volume `index` is the replica with id `index` + 1.
std::unique_ptr<Store> OpenStore(const LayoutContext& context);

}  // namespace sidewinder
