#pragma once

#include "protocol/frame.h"
#include "protocol/messages.h"
#include "replica/local_replica.h"
#include "replica/snapshot_table.h"

namespace sidewinder {

// Runs a read, hash or write request on the store, as an operation that an open or deletion of `replica`
// waits for. `callback` takes absl::StatusOr<Buffer>: the data read, or an empty buffer for a write.
template <typename Callback>
void StartStoreOperation(Store& store, LocalReplica& replica, Frame request, Callback callback) {
  replica.BeginOperation();
  auto finish = [&replica, callback = std::move(callback)](absl::StatusOr<Buffer> data) {
    callback(std::move(data));
    replica.EndOperation();
  };

  const FrameHeader& header = request.header;
  if (header.IsSnapshotAccess() || header.type == FrameType::kSeal) [[unlikely]]
    return StartSnapshotOperation(store.GetSnapshotStore(), replica.id(), std::move(request),
                                  std::move(finish));
  const TrafficClass traffic_class = header.IsBackground() ? TrafficClass::kBackground : TrafficClass::kGuest;
  if (header.IncludesFailedWrites())
    return store.ReadWithFailedWrites(replica.id(), header.range(), std::move(finish));
  if (header.type == FrameType::kHash && !header.IsProtection())
    return store.ReadAndScrub(replica.id(), header.range(), traffic_class, std::move(finish));
  if (header.type == FrameType::kRead)
    return store.Read(replica.id(), header.range(), traffic_class, std::move(finish));

  StatusCallback finish_write = [&replica, is_write = header.IsWrite(),
                                 finish = std::move(finish)](const absl::Status& status) {
    if (status.ok() && is_write) replica.RecordWriteSuccess();
    status.ok() ? finish(Buffer()) : finish(status);
  };
  if (header.IsProtection()) return store.ProtectRange(replica.id(), header.range(), std::move(finish_write));
  replica.RecordWrite(header.range(), header.sequence);
  // No guest reads an out-of-sync replica, and its resync repeats each write that did not finish.
  const bool is_out_of_sync = !IsInSync(replica.metadata().record(), replica.id());
  const StoreWriteOptions options{header.sequence, traffic_class, /*tolerates_torn_blocks=*/is_out_of_sync};
  if (header.IsUnreadableWrite()) {
    store.WriteUnreadable(replica.id(), header.range(), options, std::move(finish_write));
  } else if (header.type == FrameType::kWrite) {
    store.Write(replica.id(), header.offset, std::move(request.payload), options, std::move(finish_write));
  } else {
    store.WriteZeroes(replica.id(), header.range(), options, std::move(finish_write));
  }
}

}  // namespace sidewinder
