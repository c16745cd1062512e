#pragma once

#include "store/reserved_area.h"
#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/overload/work_counts.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

// A World with prefilled volumes, one QueuedLoad for each, and counts of the work that the loads cause.
class LoadedCluster {
 public:
  // Sets the sizes of the volumes and disks, and disables the timing checks.
  explicit LoadedCluster(const WorldConfig& config, uint64_t volume_size = 6 * kMiB);

  World& world() { return world_; }

  // All disks of all servers then queue at one device.
  void ShareDevice(uint64_t operations_per_second);

  // config.requests_per_second is the total, of which volume i gets a share proportional to 1 / sqrt(i).
  // Call it once.
  void StartLoads(QueuedLoad::Config config);
  StepResult RunStep(std::string name, Duration duration);

  // Counts from when a request was due, and includes the unfinished requests.
  Duration GetLongestWait();
  int CountUnhealthyVolumes();
  // All ejections, except the first of each volume's replica on `impaired_server`.
  int CountFalseEjections(const std::string& impaired_server = "") const;
  int CountEjections() const;

 private:
  WorldConfig CompleteConfig(WorldConfig config, uint64_t volume_size);
  void AddWork(WorkKind kind, double amount = 1) { observed_work_[static_cast<size_t>(kind)] += amount; }
  void RecordDeviceOperation(const SimulatedDiskOperation& operation);
  void RecordMessage(const FrameHeader& request);
  WorkCounts GetTotalWork();
  size_t CountFinishedRequests() const;

  const StoreLayout layout_;
  const ReservedArea reserved_area_{layout_};  // Unallocated, so its blocks count as data.
  WorkCounts observed_work_{};
  World world_;
  std::deque<QueuedLoad> loads_;
};

}  // namespace sidewinder
