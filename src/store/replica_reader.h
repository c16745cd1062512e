#pragma once

#include "store/store_state.h"

namespace sidewinder {

// Reads a replica in one disk round: the valid units from the disk, the cached blocks on top of them, and
// zeroes elsewhere.
class ReplicaReader {
 public:
  ReplicaReader(EventLoop& loop, Disk& disk, StoreState& state) : loop_(loop), disk_(disk), state_(state) {}

  void ReadRange(ReplicaNumber replica_number, ByteRange range, TrafficClass traffic_class,
                 ResultCallback<Buffer> callback);

 private:
  struct Assembly;

  // Handles a range that is exactly what one disk read returns, without a copy.
  bool TryReadInPlace(ReplicaNumber replica_number, ByteRange range, TrafficClass traffic_class,
                      ResultCallback<Buffer>& callback);
  void ReadPart(const std::shared_ptr<Assembly>& assembly, ByteRange part, ExtentIndex extent);
  void ReadExtent(ExtentIndex extent, ByteRange disk_range, TrafficClass traffic_class,
                  ResultCallback<Buffer> callback);

  EventLoop& loop_;
  Disk& disk_;
  StoreState& state_;
  CallbackScope scope_;
};

}  // namespace sidewinder
