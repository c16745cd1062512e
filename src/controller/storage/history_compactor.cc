#include "controller/storage/history_compactor.h"

#include "base/types.h"

namespace sidewinder {
namespace {

// About a minute of the heartbeats of 300 servers, which outlasts a scan of all keys or a watch's failover.
constexpr uint64_t kRetainedHistoryBytes = 16 * kMiB;
constexpr Duration kCompactionRetryInterval = 5s;

}  // namespace

HistoryCompactor::HistoryCompactor(EtcdClient& client)
    : client_(client), thread_([this] { return CompactIfDue(); }) {}

void HistoryCompactor::RecordChanges(int64_t revision, uint64_t byte_count) {
  byte_count_since_checkpoint_ += byte_count;
  if (byte_count_since_checkpoint_ < kRetainedHistoryBytes) return;
  target_revision_ = checkpoint_revision_;
  checkpoint_revision_ = revision;
  byte_count_since_checkpoint_ = 0;
  thread_.WakeUp();
}

Duration HistoryCompactor::CompactIfDue() {
  const int64_t revision = target_revision_;
  if (revision != compacted_revision_ && client_.CompactHistory(revision).ok())
    compacted_revision_ = revision;
  return kCompactionRetryInterval;
}

}  // namespace sidewinder
