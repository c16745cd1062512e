#pragma once

#include <atomic>
#include <future>
#include <random>
#include <thread>

#include "absl/functional/function_ref.h"
#include "bench/load/volume_driver.h"

namespace sidewinder {

// One thread that generates the arrivals of its volumes and polls their connections.
class LoadWorker {
 public:
  LoadWorker(const LoadConfig& config, HistoryWriter* history, int worker_index);
  ~LoadWorker();

  // Requires that Start has not been called.
  void AddVolume(size_t target_index, double share, ReadChecker& checker);
  double total_share() const { return total_share_; }
  void Start();

  // These block until the thread has executed them. Only one other thread may call them.
  void SetRate(double rate);
  void VisitContext(absl::FunctionRef<void(WorkerContext&)> visit);
  void VisitVolumes(absl::FunctionRef<void(VolumeDriver&)> visit);

 private:
  void RunOnThread(absl::FunctionRef<void()> function);
  void RunEventLoop();
  void HandleEventsUntil(MonotonicTime deadline);
  void GenerateArrivals(MonotonicTime now);
  void ScheduleArrivalAfter(MonotonicTime time);

  WorkerContext context_;
  std::vector<std::unique_ptr<VolumeDriver>> volumes_;
  std::vector<double> shares_;
  double total_share_ = 0;

  std::mt19937_64 random_;
  std::discrete_distribution<size_t> volume_distribution_;
  MonotonicTime next_arrival_time_ = MonotonicTime::max();

  const int wakeup_descriptor_;
  std::atomic<std::packaged_task<void()>*> pending_task_ = nullptr;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace sidewinder
