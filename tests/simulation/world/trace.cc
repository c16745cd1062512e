#include "tests/simulation/world/trace.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "policy/volume_record.h"

namespace sidewinder {
namespace {

thread_local const Scheduler* trace_clock = nullptr;

class TraceSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:11.6f} {}\n", trace_clock ? ToSeconds(trace_clock->GetElapsedTime()) : 0, message.payload);
    flush_();  // A failed check aborts the process.
  }
  void flush_() override { std::fflush(stdout); }
};

std::string AbbreviateId(ReplicaId replica_id) { return fmt::format("{:04x}", replica_id >> 48); }

}  // namespace

void ConfigureTrace(spdlog::level::level_enum level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("trace", std::make_shared<TraceSink>()));
  spdlog::set_level(level);
}

void SetTraceClock(const Scheduler* scheduler) { trace_clock = scheduler; }

std::string DescribeMembership(const pb::MembershipRecord& record) {
  std::vector<std::string> members;
  std::ranges::transform(record.in_sync_replica_ids(), std::back_inserter(members), AbbreviateId);
  return fmt::format("version={}.{}.{} in_sync={}", record.generation(), record.incarnation(),
                     record.proposal_number(), fmt::join(members, ","));
}

std::string DescribeVolumeRecord(const pb::VolumeRecord& volume) {
  std::vector<std::string> replicas;
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    replicas.push_back(
        fmt::format("{}@{}/disk{}{}{}", AbbreviateId(replica.replica_id()), replica.server(),
                    replica.disk_index(), replica.retiring() ? "(retiring)" : "",
                    ContainsId(volume.layout().lost_replica_ids(), replica.replica_id()) ? "(lost)" : ""));
  }
  return fmt::format("{} owner={}{} standby={} transition={} generation={} clean={} {} layout={} {}",
                     volume.layout().name(), volume.owner_host(), volume.is_repair() ? "(repair)" : "",
                     volume.standby_host(), pb::VolumeRecord::Transition_Name(volume.transition()),
                     volume.generation(), volume.clean(), DescribeMembership(volume.membership()),
                     fmt::join(replicas, ","), volume.recovery().wait_reason());
}

}  // namespace sidewinder
