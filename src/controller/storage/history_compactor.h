#pragma once

#include <atomic>

#include "controller/periodic_thread.h"
#include "controller/storage/etcd_client.h"

namespace sidewinder {

// Keeps between 16 and 32 MiB of etcd's history. etcd's own compaction goes by age or by revision count, and
// neither bounds the size.
class HistoryCompactor {
 public:
  explicit HistoryCompactor(EtcdClient& client);

  // Counts the changes up to `revision`. Never blocks. Only one thread may call it.
  void RecordChanges(int64_t revision, uint64_t byte_count);

 private:
  Duration CompactIfDue();

  EtcdClient& client_;
  int64_t checkpoint_revision_ = 0;
  uint64_t byte_count_since_checkpoint_ = 0;
  std::atomic<int64_t> target_revision_ = 0;
  int64_t compacted_revision_ = 0;  // Belongs to the thread.
  PeriodicThread thread_;
};

}  // namespace sidewinder
