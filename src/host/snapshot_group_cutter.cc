#include "host/snapshot_group_cutter.h"

#include <fmt/core.h>

#include <thread>

#include "base/status_macros.h"

namespace sidewinder {
namespace {

// The timeout doubles after each one, so that a host without idle cores can still finish.
constexpr Duration kFirstHoldTimeout = 4ms;
constexpr Duration kMaxHoldTimeout = 64ms;
constexpr Duration kGroupPollInterval = 10ms;

}  // namespace

absl::Status SnapshotGroupCutter::VisitMember(const pb::CreateSnapshotRequest& member,
                                              absl::FunctionRef<absl::Status(Attachment&)> function) {
  return registry_.VisitVolume(member.volume_id(), [&](ExportedVolume& volume) {
    const absl::Status status = function(volume.attachment());
    if (status.ok()) return status;
    return absl::Status(status.code(),
                        fmt::format("volume {}: {}", volume.attachment().assignment().layout().name(),
                                    std::string(status.message())));
  });
}

absl::StatusOr<SnapshotGroupCutter::CutFutures> SnapshotGroupCutter::AttemptCuts(
    const pb::CreateSnapshotGroupRequest& request, Duration hold_timeout,
    pb::CreateSnapshotGroupReply& reply) {
  using Clock = std::chrono::steady_clock;
  const std::lock_guard lock(attempt_mutex_);
  const auto& members = request.members();
  for (const auto& member : members)
    SW_RETURN_IF_ERROR(VisitMember(member, std::mem_fn(&Attachment::CheckImmediateCut)));
  CutFutures futures;
  std::vector<Clock::time_point> cut_times;
  absl::Status status;
  for (int index = 0; index < members.size() && status.ok(); ++index) {
    std::promise<absl::StatusOr<pb::CreateSnapshotReply>> promise;
    futures.push_back(promise.get_future());
    status = VisitMember(members[index], [&](Attachment& attachment) {
      cut_times.push_back(Clock::now());
      return attachment.StartTentativeCut(
          members[index].description(), hold_timeout,
          [promise = std::move(promise)](auto result) mutable { promise.set_value(std::move(result)); });
    });
  }
  for (int index = 0; index < std::ssize(cut_times); ++index) {
    status.Update(VisitMember(members[index], [&](Attachment& attachment) {
      const bool was_held = attachment.ReleaseCompletions();
      const Duration duration = was_held ? Clock::now() - cut_times[index] : hold_timeout;
      reply.set_hold_microseconds(std::max<uint64_t>(reply.hold_microseconds(), duration / 1us));
      return was_held ? absl::OkStatus()
                      : absl::DeadlineExceededError("the host is too busy to cut all at once");
    }));
  }
  for (const auto& member : members) {
    VisitMember(member, [&](Attachment& attachment) {
      attachment.DecideCut(member.description().request_id(), status.ok());
      return absl::OkStatus();
    }).IgnoreError();  // The member's future shows it.
  }
  SW_RETURN_IF_ERROR(status);
  return futures;
}

absl::StatusOr<pb::CreateSnapshotGroupReply> SnapshotGroupCutter::CreateSnapshots(
    const pb::CreateSnapshotGroupRequest& request, absl::FunctionRef<bool()> is_cancelled) {
  pb::CreateSnapshotGroupReply reply;
  Duration hold_timeout = kFirstHoldTimeout;
  absl::StatusOr<CutFutures> futures = AttemptCuts(request, hold_timeout, reply);
  while (absl::IsUnavailable(futures.status()) || absl::IsDeadlineExceeded(futures.status())) {
    if (absl::IsDeadlineExceeded(futures.status())) hold_timeout *= 2;
    if (hold_timeout > kMaxHoldTimeout || is_cancelled())
      return absl::AbortedError(futures.status().message());
    std::this_thread::sleep_for(kGroupPollInterval);
    futures = AttemptCuts(request, hold_timeout, reply);
  }
  SW_RETURN_IF_ERROR(futures.status());
  for (auto& future : *futures) {
    while (future.wait_for(kGroupPollInterval) != std::future_status::ready) {
      if (is_cancelled()) return absl::CancelledError("the call was cancelled");
    }
    try {
      SW_ASSIGN_OR_RETURN(*reply.add_members(), future.get());
    } catch (const std::future_error&) {
      return absl::AbortedError("a volume was detached during the call");
    }
  }
  return reply;
}

}  // namespace sidewinder
