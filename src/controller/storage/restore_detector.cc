#include "controller/storage/restore_detector.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "control/volume_record.h"
#include "controller/environment.h"
#include "controller/events.h"

namespace sidewinder {
namespace {

constexpr Duration kStartupDelay = 2s;
// A larger skew between controllers can cause a false detection, which loses nothing.
constexpr uint64_t kMaxClockSkewMilliseconds = 100;

}  // namespace

absl::Status RestoreDetector::RecordRestore(const std::string& reason, uint64_t evidence_unix_milliseconds) {
  const auto raise_epoch = [&](Transaction& transaction) {
    const uint64_t epoch = transaction.value.cluster().restore_epoch();
    if (epoch > evidence_unix_milliseconds) return absl::OkStatus();
    transaction.value.mutable_cluster()->set_restore_epoch(AdvanceCounter(epoch, GetUnixMilliseconds()));
    transaction.events.push_back(MakeEvent({.kind = "etcd_restored", .detail = reason}));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const Transaction result, CommitMutation(client_, MakeClusterKey(), {}, raise_epoch));
  if (!result.events.empty()) spdlog::warn("etcd was restored from a snapshot: {}", reason);
  return absl::OkStatus();
}

absl::StatusOr<bool> RestoreDetector::CheckMark(const std::string& node, const pb::ControlMark& mark,
                                                int64_t known_revision) {
  SW_ASSIGN_OR_RETURN(const Start start, GetStart());
  // Comparing an old mark with the start keeps new writes from overtaking it.
  if (mark.unix_milliseconds() + kMaxClockSkewMilliseconds < start.mark.unix_milliseconds()) {
    known_revision = start.mark.revision();
  } else if (mark.revision() > known_revision) {
    SW_ASSIGN_OR_RETURN(known_revision, client_.ReadRevision());
  }
  if (mark.revision() <= known_revision) return false;
  SW_RETURN_IF_ERROR(RecordRestore(
      fmt::format("{} has seen revision {}, and etcd had {}", node, mark.revision(), known_revision),
      mark.unix_milliseconds()));
  return true;
}

absl::Status RestoreDetector::CheckStartupDelay(uint64_t created_unix_milliseconds) {
  SW_ASSIGN_OR_RETURN(const Start start, GetStart());
  if (created_unix_milliseconds >= start.mark.unix_milliseconds() ||
      GetMonotonicTime() >= start.time + kStartupDelay) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("the controller has just started, and waits for the nodes' heartbeats");
}

absl::StatusOr<RestoreDetector::Start> RestoreDetector::GetStart() {
  if (const std::lock_guard lock(mutex_); start_) return *start_;
  Start start;
  start.mark.set_unix_milliseconds(GetUnixMilliseconds());
  SW_ASSIGN_OR_RETURN(const int64_t revision, client_.ReadRevision());
  start.mark.set_revision(revision);
  start.time = GetMonotonicTime();
  const std::lock_guard lock(mutex_);
  if (!start_) start_ = start;
  return *start_;
}

}  // namespace sidewinder
