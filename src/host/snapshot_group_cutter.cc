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
constexpr Duration kSealPollInterval = 2ms;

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
          members[index], hold_timeout,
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
  if (status.ok()) return futures;
  DecideCuts(request, /*is_accepted=*/false);
  return status;
}

absl::Status SnapshotGroupCutter::WaitForSeals(const pb::CreateSnapshotGroupRequest& request,
                                               absl::FunctionRef<bool()> is_cancelled) {
  for (const auto& member : request.members()) {
    bool is_sealed = false;
    while (true) {
      SW_RETURN_IF_ERROR(VisitMember(member, [&](Attachment& attachment) {
        SW_ASSIGN_OR_RETURN(is_sealed, attachment.IsCutSealed(member.description().request_id()));
        return absl::OkStatus();
      }));
      if (is_cancelled()) return absl::CancelledError("the call was cancelled");
      if (is_sealed) break;
      std::this_thread::sleep_for(kSealPollInterval);
    }
  }
  return absl::OkStatus();
}

void SnapshotGroupCutter::DecideCuts(const pb::CreateSnapshotGroupRequest& request, bool is_accepted) {
  for (const auto& member : request.members()) {
    VisitMember(member, [&](Attachment& attachment) {
      attachment.DecideCut(member.description().request_id(), is_accepted);
      return absl::OkStatus();
    }).IgnoreError();  // The member's future shows it.
  }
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
  const absl::Status seal_status = WaitForSeals(request, is_cancelled);
  DecideCuts(request, seal_status.ok());
  SW_RETURN_IF_ERROR(seal_status);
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
