#pragma once

#include <optional>

#include "controller/storage/transaction.h"

namespace sidewinder {

// Notices that etcd has lost history, and records that by raising ClusterRecord.restore_epoch. Thread-safe.
class RestoreDetector {
 public:
  explicit RestoreDetector(EtcdClient& client) : client_(client) {}

  // Has no effect if a restore was recorded after `evidence_unix_milliseconds`, the last time at which the
  // lost history is known to have existed.
  absl::Status RecordRestore(const std::string& reason, uint64_t evidence_unix_milliseconds);

  // Records a restore, and returns true, if `node` holds a mark that etcd's history does not include.
  // `known_revision` is any revision of that history.
  absl::StatusOr<bool> CheckMark(const std::string& node, const pb::ControlMark& mark,
                                 int64_t known_revision);

  // A controller that starts on a restored etcd learns of it only from the nodes' marks. So until they have
  // had time to report, this refuses to act on a record that was created before the controller started.
  absl::Status CheckStartupDelay(uint64_t created_unix_milliseconds);

 private:
  // etcd's revision when this controller first reached it.
  struct Start {
    pb::ControlMark mark;
    MonotonicTime time;
  };

  absl::StatusOr<Start> GetStart();

  EtcdClient& client_;
  std::mutex mutex_;
  std::optional<Start> start_;
};

}  // namespace sidewinder
