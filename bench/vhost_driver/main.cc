// Times a volume through vhost-user-blk with a closed loop of random requests, and checks the reads.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <random>

#include "base/status_macros.h"
#include "bench/load/latency_histogram.h"
#include "bench/load/sector_content.h"
#include "bench/vhost_driver/driver.h"

namespace sidewinder::vhost_user {
namespace {

struct Options {
  std::string socket_path;
  uint16_t queue_depth = 128;
  uint32_t request_size = kBlockSize;
  uint64_t working_set = kGiB;
  double write_fraction = 0.5;
  double duration_seconds = 5;
  bool skips_fill = false;
};

// The working set is divided into blocks of one request each. A slot uses only the blocks whose index is
// congruent to its own, so requests never overlap and each read has exactly one correct result.
class TimedLoad {
 public:
  TimedLoad(const Options& options, DriverQueue& queue)
      : options_(options),
        queue_(queue),
        slots_(options.queue_depth),
        blocks_per_slot_(
            std::max<uint64_t>(options.working_set / options.request_size / options.queue_depth, 1)),
        last_write_ids_(blocks_per_slot_ * options.queue_depth) {}

  absl::Status FillWorkingSet() {
    uint64_t next_block_index = 0;
    return RunClosedLoop([&](uint16_t slot) {
      if (next_block_index < last_write_ids_.size())
        StartRequest(slot, next_block_index++, /*is_write=*/true);
    });
  }

  absl::Status RunAndReport() {
    latencies_ = {};
    const MonotonicTime start_time = current_time_;
    const std::clock_t start_cpu_time = std::clock();
    std::mt19937_64 random(std::random_device{}());
    std::bernoulli_distribution is_write(options_.write_fraction);
    SW_RETURN_IF_ERROR(RunClosedLoop([&](uint16_t slot) {
      if (ToSeconds(current_time_ - start_time) < options_.duration_seconds)
        StartRequest(slot, random() % blocks_per_slot_ * slots_.size() + slot, is_write(random));
    }));
    const double seconds = ToSeconds(current_time_ - start_time);
    fmt::print(
        R"({{"iops": {:.0f}, "mean_ms": {:.4f}, "p99_ms": {:.4f}, "max_ms": {:.4f}, "cpu_cores": {:.2f}}})"
        "\n",
        latencies_.count() / seconds, ToMilliseconds(latencies_.GetMean()),
        ToMilliseconds(latencies_.GetPercentile(99)), ToMilliseconds(latencies_.max()),
        (std::clock() - start_cpu_time) / seconds / CLOCKS_PER_SEC);
    return absl::OkStatus();
  }

 private:
  struct Slot {
    uint64_t block_index;
    bool is_write;
    MonotonicTime start_time;
  };

  // Offers each free slot to `use_slot`, until no request is in flight.
  absl::Status RunClosedLoop(absl::FunctionRef<void(uint16_t)> use_slot) {
    for (uint16_t slot = 0; slot < options_.queue_depth; ++slot) use_slot(slot);
    while (in_flight_count_ > 0) {
      std::optional<DriverQueue::Completion> completion = queue_.TakeCompletion();
      if (!completion) {
        queue_.SubmitRequests();
        completion = queue_.WaitForCompletion();
      }
      if (!completion) return absl::DeadlineExceededError("the device completes no requests");
      SW_RETURN_IF_ERROR(FinishRequest(*completion));
      use_slot(completion->slot);
    }
    return absl::OkStatus();
  }

  std::span<Sector> GetSectors(uint16_t slot) const {
    return {reinterpret_cast<Sector*>(queue_.GetData(slot).data()), options_.request_size / kSectorSize};
  }

  void StartRequest(uint16_t slot, uint64_t block_index, bool is_write) {
    slots_[slot] = {block_index, is_write, current_time_};
    ++in_flight_count_;
    uint64_t sector_index = block_index * GetSectors(slot).size();
    queue_.AddRequest(slot, is_write ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_IN, sector_index,
                      options_.request_size);
    if (!is_write) return;
    last_write_ids_[block_index] = ++write_count_;
    for (Sector& sector : GetSectors(slot)) FillSector(run_tag_, sector_index++, write_count_, sector);
  }

  absl::Status FinishRequest(DriverQueue::Completion completion) {
    const Slot& slot = slots_[completion.slot];
    --in_flight_count_;
    current_time_ = std::chrono::steady_clock::now();
    latencies_.Record(current_time_ - slot.start_time);
    uint64_t sector_index = slot.block_index * GetSectors(completion.slot).size();
    if (completion.status != VIRTIO_BLK_S_OK)
      return absl::InternalError(
          fmt::format("request at sector={} has status={}", sector_index, completion.status));
    if (slot.is_write || last_write_ids_[slot.block_index] == 0) return absl::OkStatus();
    for (const Sector& sector : GetSectors(completion.slot)) {
      if (DecodeSector(run_tag_, sector_index, sector) != last_write_ids_[slot.block_index])
        return absl::DataLossError(fmt::format("wrong data at sector={}: {}", sector_index,
                                               DescribeSector(run_tag_, sector_index, sector)));
      ++sector_index;
    }
    return absl::OkStatus();
  }

  const Options options_;
  DriverQueue& queue_;
  std::vector<Slot> slots_;
  const uint64_t blocks_per_slot_;
  std::vector<WriteId> last_write_ids_;
  const uint64_t run_tag_ = std::random_device{}();
  WriteId write_count_ = 0;
  size_t in_flight_count_ = 0;
  MonotonicTime current_time_ = std::chrono::steady_clock::now();
  LatencyHistogram latencies_;
};

absl::Status RunDriver(const Options& options) {
  Driver driver(/*queue_count=*/1, options.request_size);
  SW_RETURN_IF_ERROR(driver.Connect(options.socket_path));
  TimedLoad load(options, driver.GetQueue(0));
  if (!options.skips_fill) SW_RETURN_IF_ERROR(load.FillWorkingSet());
  return load.RunAndReport();
}

}  // namespace
}  // namespace sidewinder::vhost_user

int main(int argc, char** argv) {
  using sidewinder::vhost_user::DriverQueue;
  sidewinder::vhost_user::Options options;
  CLI::App app(
      "Overwrites the start of a volume through vhost-user-blk, then times checked random I/O on it");
  app.option_defaults()->always_capture_default();
  const CLI::AsSizeValue binary_size(/*kb_is_1000=*/false);
  app.add_option("socket", options.socket_path, "The volume's vhost-user socket")->required();
  app.add_option("--queue-depth", options.queue_depth, "Requests in flight")
      ->check(CLI::Range(1, +DriverQueue::kSlotCount));
  app.add_option("--request-size", options.request_size, "A multiple of 512")
      ->transform(binary_size)
      ->check(CLI::Range(512, 32 << 20));
  app.add_option("--working-set", options.working_set, "Bytes to use")->transform(binary_size);
  app.add_option("--write-fraction", options.write_fraction, "Fraction of requests that write")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--seconds", options.duration_seconds, "Length of the timed part")
      ->check(CLI::PositiveNumber);
  app.add_flag("--skip-fill", options.skips_fill, "Keep the existing data, whose reads are not checked");
  CLI11_PARSE(app, argc, argv);
  const absl::Status status = RunDriver(options);
  if (!status.ok()) fmt::print(stderr, "{}\n", status.ToString());
  return status.ok() ? 0 : 1;
}
