#include "tests/simulation/overload/overload_case.h"

#include <fmt/format.h>

#include "base/send_window.h"
#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

struct Resource {
  uint64_t request_size;
  double requests_per_second;  // At 100%.
};
// By Bottleneck.
constexpr std::array<Resource, 6> kResources{{{4 * kKiB, 400},
                                              {256 * kKiB, 280},
                                              {64 * kKiB, 1000},
                                              {64 * kKiB, 500},
                                              {64 * kKiB, 1000},
                                              {64 * kKiB, 500}}};
constexpr Duration kStep = 1ms;

class OverloadRun {
 public:
  explicit OverloadRun(const OverloadCase& overload_case)
      : case_(overload_case),
        resource_(kResources[static_cast<size_t>(case_.bottleneck)]),
        world_({.seed = case_.seed,
                .disks_per_server = case_.disk_count,
                .host_count = 1,
                .volume_count = case_.busy_volume_count + 1,
                .volume_size = 128 * kMiB,
                .medium = {.size = 16 * kGiB},
                .network = {.window_bytes = SendWindow::kMaxSize},
                .checks_timing = false}) {}

  OverloadResult Run() {
    FillReadRanges();
    ApplyLimits(case_.starts_unlimited ? 10 : 1);
    CreateLoads();
    if (case_.starts_unlimited) {
      RunLoads(1s);
      ApplyLimits(1);
    }
    RunLoads(1s);
    const size_t initial_count = CountFinishedRequests();
    const double initial_backlog = CountBacklog();
    const Duration measured_time = case_.duration / (case_.frozen_server_index ? 2 : 1) - 1s;
    RunLoads(measured_time);
    goodput_ = (CountFinishedRequests() - initial_count) / ToSeconds(measured_time) / GetCapacity();
    offered_load_ = goodput_ + (CountBacklog() - initial_backlog) / ToSeconds(measured_time) / GetCapacity();
    if (case_.frozen_server_index) {
      world_.servers()[*case_.frozen_server_index].SetFault(FreezeFault{});
      RunLoads(case_.duration / 2);
    }
    for (Duration time{}; time < 300s && std::ranges::any_of(loads_, &QueuedLoad::GetBacklog); time += 100ms)
      RunLoads(100ms, /*is_active=*/false);
    return CheckTargets();
  }

 private:
  bool IsHostLimited() const {
    return case_.bottleneck == Bottleneck::kHostCpu || case_.bottleneck == Bottleneck::kHostLink;
  }

  // In requests per second. A write loads both replicas, and a read loads either.
  double GetCapacity() const {
    const double fast_rate = resource_.requests_per_second;
    const double slow_rate = IsHostLimited() ? fast_rate : fast_rate * case_.capacity_percent / 100;
    return std::min(slow_rate / std::max(case_.write_fraction, 1e-9),
                    (fast_rate + slow_rate) / (1 + case_.write_fraction));
  }

  void FillReadRanges() {
    for (Guest& guest : world_.guests()) {
      guest.SubmitRequest(*guest.attachments().front(), GuestRequest::Kind::kWrite,
                          {0, QueuedLoad::kReadRangeSize});
    }
    world_.RunFor(20s);
  }

  void ApplyLimits(double factor) {
    const double rate = resource_.requests_per_second * factor;
    if (IsHostLimited()) return LimitNode(world_.hosts()[0], 2 * rate);
    LimitNode(world_.servers()[0], rate);
    LimitNode(world_.servers()[1], rate * case_.capacity_percent / 100);
  }

  void LimitNode(SimulatedNode& node, uint64_t requests_per_second) {
    const uint64_t bytes_per_second = requests_per_second * resource_.request_size;
    switch (case_.bottleneck) {
      case Bottleneck::kDiskIops:
        return world_.FindServer(node.name())
            .SetFault(LimitFault{.operations_per_second = requests_per_second,
                                 .burst_allowance = case_.burst_allowance});
      case Bottleneck::kDiskBandwidth:
        return world_.FindServer(node.name())
            .SetFault(
                LimitFault{.bytes_per_second = bytes_per_second, .burst_allowance = case_.burst_allowance});
      case Bottleneck::kServerCpu:
      case Bottleneck::kHostCpu:
        return node.loop().SetCpuCost({5us, 500ns, Duration(1s) * kKiB / bytes_per_second});
      case Bottleneck::kServerLink:
      case Bottleneck::kHostLink:
        return world_.network().LimitNode(node.name(), bytes_per_second);
    }
  }

  // The first load is the quiet one.
  void CreateLoads() {
    const double share =
        resource_.requests_per_second * case_.capacity_percent / 100 / world_.guests().size();
    const QueuedLoad::Config quiet{kBlockSize, 0.65, 1024, std::min(50.0, share / 5)};
    const size_t max_depth = BlockDevice::kMaxClientByteCount / resource_.request_size;
    const QueuedLoad::Config busy{resource_.request_size, case_.write_fraction,
                                  std::min(case_.load_factor > 0 ? 1024 : case_.depth, max_depth),
                                  case_.load_factor * GetCapacity() / case_.busy_volume_count};
    for (Guest& guest : world_.guests())
      loads_.emplace_back(world_.scheduler(), guest, loads_.empty() ? quiet : busy);
  }

  void RunLoads(Duration duration, bool is_active = true) {
    for (Duration time{}; time < duration; time += kStep) {
      for (QueuedLoad& load : loads_) load.Advance(is_active);
      world_.RunFor(kStep);
      elapsed_time_ += kStep;
      if (world_.mirror_events().size() > event_count_) CollectEjections();
    }
  }

  void CollectEjections() {
    for (; event_count_ < world_.mirror_events().size(); ++event_count_) {
      const MirrorEvent& event = world_.mirror_events()[event_count_];
      if (event.kind != MirrorEvent::Kind::kEjected) continue;
      if (ejection_count_++ == 0) first_ejection_time_ = elapsed_time_;
      const bool is_frozen = case_.frozen_server_index && elapsed_time_ > case_.duration / 2 &&
                             event.server == world_.servers()[*case_.frozen_server_index].name();
      if (!is_frozen && (case_.capacity_percent >= 50 || event.server != "server1") &&
          false_ejection_.empty())
        false_ejection_ = fmt::format("at {} ms {}: {}", elapsed_time_ / 1ms, event.server, event.detail);
    }
  }

  size_t CountFinishedRequests() const {
    // Only with requests of the same size does the quiet volume take a share of the capacity.
    size_t count = 0;
    for (const QueuedLoad& load : loads_) count += load.GetFinishedCount();
    return count - (resource_.request_size == kBlockSize ? 0 : loads_.front().GetFinishedCount());
  }

  size_t CountBacklog() const {
    size_t count = 0;
    for (const QueuedLoad& load : loads_) count += load.GetBacklog();
    return count;
  }

  double GetHedgedFraction() {
    double read_count = 0;
    double hedged_count = 0;
    for (const Guest& guest : world_.guests()) {
      const MirrorCounters counters = world_.FindOwner(guest.volume_id())->product().GetCounters().mirror;
      read_count += counters.read_count;
      hedged_count += counters.hedged_read_count;
    }
    return hedged_count / std::max(read_count, 1.0);
  }

  OverloadResult CheckTargets() {
    OverloadResult result;
    const auto check_target = [&](bool is_met, const std::string& target) {
      if (!is_met) result.missed_targets.push_back(target);
    };
    double busy_wait = 0;
    double queue_time = 0;
    for (QueuedLoad& load : loads_) {
      if (&load == &loads_.front()) continue;
      busy_wait = std::max(busy_wait, ToSeconds(load.GetWaitQuantile(1)));
      queue_time = std::max(queue_time, load.max_backlog() * case_.busy_volume_count /
                                            (resource_.requests_per_second * case_.capacity_percent / 100));
    }
    const double max_busy_wait = std::max(2.0, 1.25 * queue_time) + (case_.frozen_server_index ? 1.5 : 0);
    const Duration quiet_p99 = loads_.front().GetWaitQuantile(0.99);
    const Duration quiet_wait = loads_.front().GetWaitQuantile(1);
    check_target(world_.violation().empty(), world_.violation());
    check_target(std::ranges::none_of(loads_, &QueuedLoad::GetBacklog), "backlog drains");
    check_target(false_ejection_.empty(), "false ejection " + false_ejection_);
    check_target(goodput_ >= 0.9 * (case_.load_factor > 0 ? std::min(offered_load_, 1.0) : 1), "goodput");
    check_target(busy_wait <= max_busy_wait, "busy wait");
    check_target(quiet_wait < 2s, "quiet wait");
    if (case_.capacity_percent <= 10) {
      check_target(ejection_count_ > 0 || busy_wait < 2 || case_.write_fraction == 0,
                   "slow replica is ejected");
    } else if (!case_.frozen_server_index && !case_.starts_unlimited) {
      check_target(quiet_p99 < 300ms, "quiet p99");
    }
    result.description = fmt::format(
        "{:14} {:3}% {:9} writes={:4} goodput={:4.2f} quiet_p99_ms={:4} quiet_max_ms={:4} "
        "busy_max_s={:.1f}/{:.1f} "
        "hedged={:.2f} ejections={} first_ms={}",
        kBottleneckNames[static_cast<size_t>(case_.bottleneck)], case_.capacity_percent,
        case_.load_factor > 0 ? fmt::format("{}x", case_.load_factor) : fmt::format("depth{}", case_.depth),
        case_.write_fraction, goodput_, quiet_p99 / 1ms, quiet_wait / 1ms, busy_wait, max_busy_wait,
        GetHedgedFraction(), ejection_count_, first_ejection_time_ / 1ms);
    return result;
  }

  const OverloadCase case_;
  const Resource resource_;
  World world_;
  std::deque<QueuedLoad> loads_;
  Duration elapsed_time_{};
  size_t event_count_ = 0;
  int ejection_count_ = 0;
  Duration first_ejection_time_{};
  std::string false_ejection_;  // The first.
  double goodput_ = 0;          // As a fraction of the capacity.
  double offered_load_ = 0;     // Likewise. Random arrivals deviate from the load factor.
};

}  // namespace

OverloadResult RunOverloadCase(const OverloadCase& overload_case) { return OverloadRun(overload_case).Run(); }

}  // namespace sidewinder
