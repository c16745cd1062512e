#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "bench/load/checker_state_file.h"
#include "bench/load/load_config.h"
#include "bench/load/load_report.h"

namespace sidewinder {

class HistoryWriter;
class LoadWorker;
class VolumeDriver;

// Sends requests from its own threads and checks every read. Like QEMU, it reconnects after a lost
// connection and resends the unanswered requests. Not thread-safe.
class LoadGenerator {
 public:
  // Returns once every volume is connected and the load runs, in a phase named "initial".
  static absl::StatusOr<std::unique_ptr<LoadGenerator>> Start(LoadConfig config);
  ~LoadGenerator();  // Abandons outstanding requests.

  void SetRate(double rate);
  void DiscardBacklog();
  void StartPhase(std::string name);

  // Until RedirectVolume, resends the volume's failed requests instead of counting errors.
  absl::Status ExpectTakeover(const std::string& name);
  absl::Status RedirectVolume(const std::string& name, const std::string& address);

  // Returns the latencies of the requests that completed since the previous call.
  RequestLatencies TakeIntervalLatencies();
  LoadReport GetReport();

  // Blocks until every range written so far has been read. Wrong data is counted in the report.
  absl::Status ReadBack();

  // Stops generating requests, waits for the outstanding ones and, if all complete, saves the state file.
  absl::Status Stop();

 private:
  explicit LoadGenerator(LoadConfig config);

  absl::Status OpenFiles();
  void StartWorkers();
  absl::Status WaitForConnections();
  absl::Status PrefillVolumes();
  void VisitVolumes(absl::FunctionRef<void(VolumeDriver&)> visit);
  absl::Status VisitVolume(const std::string& name, absl::FunctionRef<void(VolumeDriver&)> visit);
  // Waits until `get_remaining` is 0 for every volume, for as long as its sum keeps changing.
  absl::Status WaitForVolumes(std::string_view activity,
                              absl::FunctionRef<uint64_t(VolumeDriver&)> get_remaining);

  const LoadConfig config_;
  MonotonicTime start_time_;
  std::vector<LoadPhase> phases_;  // Without latencies, which the workers hold.
  CheckersByVolume checkers_;      // Each is used only by its volume's worker.
  std::unique_ptr<HistoryWriter> history_;
  std::vector<std::unique_ptr<LoadWorker>> workers_;
};

}  // namespace sidewinder
