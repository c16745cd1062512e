#pragma once

#include <map>
#include <optional>

#include "base/block_device.h"
#include "tests/simulation/checkers/linearizability_checker.h"
#include "tests/simulation/simulated/scheduler.h"

namespace sidewinder {

class SimulatedAttachment;
class World;

struct GuestRequest {
  enum class Kind { kRead, kWrite, kWriteZeroes, kGetAllocation };

  bool IsWrite() const { return kind == Kind::kWrite || kind == Kind::kWriteZeroes; }

  Kind kind{};
  ByteRange range;
  SimulatedAttachment* attachment = nullptr;
  MonotonicTime arrival_time;
  // Both are set when it ends.
  std::optional<absl::Status> status;
  Duration latency{};
};

struct GuestStatistics {
  // Of successful requests.
  uint64_t read_count = 0;
  uint64_t write_count = 0;
  Duration max_latency{};
};

// The client of one volume, connected to every host that exports it. Checks each answer, and the 2 s bound.
class Guest {
 public:
  static constexpr Duration kPromisedLatency = 2s;

  Guest(World& world, VolumeId volume_id);

  void Connect(SimulatedAttachment& attachment);
  void Disconnect(SimulatedAttachment& attachment) { std::erase(attachments_, &attachment); }
  // Ends the attachment's outstanding requests. Their writes have taken effect by now, or never do.
  void AbandonRequests(const SimulatedAttachment& attachment);

  std::shared_ptr<const GuestRequest> SubmitRequest(SimulatedAttachment& attachment, GuestRequest::Kind kind,
                                                    ByteRange range);

  VolumeId volume_id() const { return volume_id_; }
  const std::vector<SimulatedAttachment*>& attachments() const { return attachments_; }
  size_t GetOutstandingCount() const { return requests_.size(); }
  // Returns MonotonicTime::max() if no request is outstanding.
  MonotonicTime GetOldestArrivalTime() const {
    return requests_.empty() ? MonotonicTime::max() : requests_.begin()->second->arrival_time;
  }
  LinearizabilityChecker& checker() { return checker_; }
  GuestStatistics& statistics() { return statistics_; }

 private:
  using RequestId = LinearizabilityChecker::OperationId;

  void DeliverRequest(RequestId request_id);
  void FinishAllocationQuery(RequestId request_id, const absl::StatusOr<std::vector<ByteRange>>& ranges);
  void FinishRequest(RequestId request_id, const absl::Status& status, const Buffer& data = {});
  // False if no healthy replica could answer it, which includes a read of a lost sector.
  bool IsAnswerOwed(const GuestRequest& request);
  void RemoveRequest(RequestId request_id, const absl::Status& status);
  void CheckLatencies();
  void ReportViolation(const std::string& kind, RequestId request_id, const std::string& detail);
  std::string DescribeRequest(RequestId request_id) const;

  World& world_;
  const VolumeId volume_id_;
  SimulatedLoop loop_;
  Timer latency_timer_{loop_};
  LinearizabilityChecker checker_;
  std::vector<SimulatedAttachment*> attachments_;
  std::map<RequestId, std::shared_ptr<GuestRequest>> requests_;
  RequestId last_overdue_request_id_ = 0;
  GuestStatistics statistics_;
};

}  // namespace sidewinder
