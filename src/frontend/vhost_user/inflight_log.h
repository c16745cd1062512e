#pragma once

#include <vector>

#include "frontend/vhost_user/shared_mapping.h"

namespace sidewinder::vhost_user {

// Records which requests of one queue are in flight, in memory that the front end keeps across a restart of
// this process. Requests complete out of order, so the ring indexes do not show that. The process may be
// killed between any two stores.
class InflightLog {
 public:
  static uint64_t GetSizePerQueue(uint16_t queue_size);
  // The largest queue size whose log fits in `byte_count` bytes.
  static uint64_t GetMaxQueueSize(uint64_t byte_count);

  // `mapping` has GetSizePerQueue(queue_size) bytes for each queue, which are initially zero.
  InflightLog(SharedMapping mapping, uint16_t queue_size, size_t queue_index);

  // Head indexes must be less than this.
  size_t GetCapacity() const { return entry_count_; }

  // True once any process has called Recover.
  bool IsInitialized() const { return header_->version != 0; }

  // Must precede the methods below. Returns the head indexes of the requests in flight, oldest first.
  // A log that is not initialized, as at the destination of a migration, starts with `initial_head_indexes`.
  std::vector<uint16_t> Recover(uint16_t used_index, std::span<const uint16_t> initial_head_indexes = {});

  void RecordStart(uint16_t head_index);
  // To be called before and after the used ring's index is advanced to `used_index`.
  void PrepareCompletion(uint16_t head_index);
  void CommitCompletion(uint16_t head_index, uint16_t used_index);

 private:
  // QueueRegionSplit and DescStateSplit of the specification. A batch is always one request.
  struct Header {
    uint64_t features;
    uint16_t version;
    uint16_t entry_count;
    uint16_t last_batch_head;
    uint16_t used_index;
  };
  struct Entry {
    uint8_t is_in_flight;
    uint8_t unused[7];
    uint64_t sequence;
  };

  SharedMapping mapping_;
  volatile Header* header_;  // Volatile keeps the stores in program order.
  volatile Entry* entries_;
  uint16_t entry_count_;
  uint64_t next_sequence_ = 0;
};

}  // namespace sidewinder::vhost_user
