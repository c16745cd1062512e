#include "tests/simulation/world/guest.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

using Kind = GuestRequest::Kind;

constexpr std::array kKindNames = {"read", "write", "write-zeroes", "allocation query"};

}  // namespace

Guest::Guest(World& world, VolumeId volume_id)
    : world_(world), volume_id_(volume_id), loop_(world.scheduler()), checker_(volume_id) {}

void Guest::Connect(SimulatedAttachment& attachment) {
  if (std::ranges::count(attachments_, &attachment) == 0) attachments_.push_back(&attachment);
}

void Guest::AbandonRequests(const SimulatedAttachment& attachment) {
  for (const auto& [request_id, request] : std::map(requests_)) {
    if (request->attachment == &attachment)
      RemoveRequest(request_id, absl::CancelledError("the guest was disconnected"));
  }
}

std::shared_ptr<const GuestRequest> Guest::SubmitRequest(SimulatedAttachment& attachment, Kind kind,
                                                         ByteRange range) {
  const RequestId request_id = kind == Kind::kWrite         ? checker_.StartWrite(range)
                               : kind == Kind::kWriteZeroes ? checker_.StartWriteZeroes(range)
                                                            : checker_.StartRead(range);
  auto request = std::make_shared<GuestRequest>(GuestRequest{kind, range, &attachment, loop_.GetTime()});
  if (request->IsWrite()) {
    world_.intact_copies().RecordWriteStart(volume_id_, range, request_id);
  }
  requests_.emplace_hint(requests_.end(), request_id, request);
  if (spdlog::should_log(spdlog::level::debug)) spdlog::debug("{} starts", DescribeRequest(request_id));
  attachment.host().loop().ScheduleIo(0s, [this, request_id] { DeliverRequest(request_id); });
  if (!latency_timer_.IsPending()) CheckLatencies();
  return request;
}

void Guest::DeliverRequest(RequestId request_id) {
  if (!requests_.contains(request_id)) return;
  const GuestRequest& request = *requests_.at(request_id);
  request.attachment->host().loop().ChargeGuestRequest();
  BlockDevice& device = request.attachment->device();
  const auto finish_write = [this, request_id](const absl::Status& status) {
    FinishRequest(request_id, status);
  };
  switch (request.kind) {
    case Kind::kRead:
      return device.Read(request.range, [this, request_id](const absl::StatusOr<BufferList>& data) {
        FinishRequest(request_id, data.status(), data.ok() ? JoinBuffers(*data) : Buffer());
      });
    case Kind::kWrite:
      return device.Write(request.range.offset, checker_.BuildWriteData(request_id), finish_write);
    case Kind::kWriteZeroes:
      return device.WriteZeroes(request.range, finish_write);
    case Kind::kGetAllocation:
      return device.GetAllocatedRanges(request.range,
                                       std::bind_front(&Guest::FinishAllocationQuery, this, request_id));
  }
}

void Guest::FinishAllocationQuery(RequestId request_id,
                                  const absl::StatusOr<std::vector<ByteRange>>& ranges) {
  // A range that is reported as a hole is a read of zeroes.
  const bool is_hole = requests_.contains(request_id) && ranges.ok() && ranges->empty();
  FinishRequest(request_id, ranges.status(),
                is_hole ? Buffer::AllocateZeroed(requests_.at(request_id)->range.length) : Buffer());
}

void Guest::FinishRequest(RequestId request_id, const absl::Status& status, const Buffer& data) {
  if (!requests_.contains(request_id)) return;
  const GuestRequest& request = *requests_.at(request_id);
  if (!status.ok()) {
    if (IsAnswerOwed(request)) ReportViolation("I/O error", request_id, status.ToString());
    return RemoveRequest(request_id, status);
  }
  ++(request.IsWrite() ? statistics_.write_count : statistics_.read_count);
  statistics_.max_latency = std::max(statistics_.max_latency, loop_.GetTime() - request.arrival_time);
  if (request.IsWrite()) {
    request.attachment->RecordAcknowledgedWrite(request.arrival_time);
    world_.corruption().RecordAcknowledgedWrite(volume_id_, request.range, request.arrival_time);
    if (request.kind == Kind::kWrite)
      world_.intact_copies().RecordAcknowledgedData(volume_id_, request.range, request_id);
  }
  if (request.kind == Kind::kRead || !data.empty()) {
    const absl::Status result = checker_.FinishRead(request_id, data.span());
    if (!result.ok()) ReportViolation("wrong read", request_id, std::string(result.message()));
  }
  RemoveRequest(request_id, status);
}

bool Guest::IsAnswerOwed(const GuestRequest& request) {
  return request.attachment->IsServiceOwed(request.arrival_time) &&
         (request.kind != Kind::kRead ||
          !world_.corruption().HasLostSector(volume_id_, request.range, request.arrival_time));
}

void Guest::RemoveRequest(RequestId request_id, const absl::Status& status) {
  if (spdlog::should_log(spdlog::level::debug))
    spdlog::debug("{} ends: {}", DescribeRequest(request_id), status.ToString());
  const std::shared_ptr<GuestRequest> request = std::move(requests_.extract(request_id).mapped());
  request->status = status;
  request->latency = loop_.GetTime() - request->arrival_time;
  request->IsWrite() ? checker_.FinishWrite(request_id, status.ok()) : checker_.CancelRead(request_id);
}

void Guest::CheckLatencies() {
  for (auto entry = requests_.upper_bound(last_overdue_request_id_); entry != requests_.end(); ++entry) {
    const auto& [request_id, request] = *entry;
    const Duration remaining_time = request->arrival_time + kPromisedLatency - loop_.GetTime();
    if (remaining_time >= 0s) return latency_timer_.Start(remaining_time + 1ns, [this] { CheckLatencies(); });
    last_overdue_request_id_ = request_id;
    if (world_.config().checks_timing && request->attachment->IsServiceOwed(request->arrival_time))
      ReportViolation("wait over 2 s", request_id, "an in-sync replica was healthy throughout");
  }
}

void Guest::ReportViolation(const std::string& kind, RequestId request_id, const std::string& detail) {
  world_.ReportViolation(fmt::format("{}: {}: {}", kind, DescribeRequest(request_id), detail));
}

std::string Guest::DescribeRequest(RequestId request_id) const {
  const GuestRequest& request = *requests_.at(request_id);
  return fmt::format("{} {} {} offset={} length={}", request.attachment->GetLabel(),
                     kKindNames[static_cast<int>(request.kind)], request_id, request.range.offset,
                     request.range.length);
}

}  // namespace sidewinder
