#include "bench/load/load_generator.h"

#include <fmt/format.h>

#include "bench/load/load_worker.h"

namespace sidewinder {
namespace {

Duration GetThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

absl::StatusOr<std::unique_ptr<LoadGenerator>> LoadGenerator::Start(LoadConfig config) {
  if (absl::Status status = ValidateLoadConfig(config); !status.ok()) return status;
  std::unique_ptr<LoadGenerator> generator(new LoadGenerator(std::move(config)));
  if (absl::Status status = generator->OpenFiles(); !status.ok()) return status;
  generator->StartWorkers();
  if (absl::Status status = generator->WaitForConnections(); !status.ok()) return status;
  if (absl::Status status = generator->PrefillVolumes(); !status.ok()) return status;
  generator->start_time_ = MonotonicTime::clock::now();
  generator->SetRate(generator->config_.rate);
  return generator;
}

LoadGenerator::LoadGenerator(LoadConfig config) : config_(std::move(config)), phases_{{.name = "initial"}} {}

LoadGenerator::~LoadGenerator() = default;

absl::Status LoadGenerator::OpenFiles() {
  std::error_code error;
  if (std::filesystem::exists(config_.state_file, error)) {
    absl::StatusOr<CheckersByVolume> checkers = ReadCheckerStateFile(config_.state_file);
    if (!checkers.ok()) return checkers.status();
    checkers_ = *std::move(checkers);
  }
  if (config_.history_file.empty()) return absl::OkStatus();
  history_ = std::make_unique<HistoryWriter>(config_.history_file);
  return history_->Flush();
}

void LoadGenerator::StartWorkers() {
  for (int index = 0; index < config_.thread_count; ++index) {
    workers_.push_back(std::make_unique<LoadWorker>(config_, history_.get(), index));
  }
  const std::vector<double> shares = ComputeVolumeShares(config_);
  for (size_t index = 0; index < shares.size(); ++index) {
    LoadWorker& least_loaded = **std::min_element(
        workers_.begin(), workers_.end(),
        [](const auto& left, const auto& right) { return left->total_share() < right->total_share(); });
    least_loaded.AddVolume(index, shares[index], checkers_[config_.targets[index].name]);
  }
  for (const auto& worker : workers_) worker->Start();
}

absl::Status LoadGenerator::WaitForConnections() {
  absl::Status status;
  const absl::Status wait_status = WaitForVolumes("connecting", [&](VolumeDriver& volume) {
    if (const std::string& failure = volume.last_connection_failure(); !failure.empty()) {
      status.Update(absl::UnavailableError(fmt::format("cannot use volume {}: {}", volume.name(), failure)));
    }
    return status.ok() && !volume.is_connected();
  });
  return status.ok() ? wait_status : status;
}

// As many volumes at a time as there are threads, so that the disks are not overloaded.
absl::Status LoadGenerator::PrefillVolumes() {
  if (!config_.prefills_working_set) return absl::OkStatus();
  for (size_t started_count = 0; const LoadTarget& target : config_.targets) {
    absl::Status status =
        VisitVolume(target.name, [](VolumeDriver& volume) { volume.StartSweep(LoadOperation::kPrefill); });
    if (++started_count % workers_.size() == 0 || started_count == config_.targets.size()) {
      status.Update(WaitForVolumes("prefilling", std::mem_fn(&VolumeDriver::sweep_remaining_bytes)));
    }
    if (!status.ok()) return status;
  }
  return absl::OkStatus();
}

void LoadGenerator::SetRate(double rate) {
  for (const auto& worker : workers_) worker->SetRate(rate);
}

void LoadGenerator::DiscardBacklog() {
  VisitVolumes([](VolumeDriver& volume) { volume.DiscardBacklog(); });
}

void LoadGenerator::StartPhase(std::string name) {
  phases_.push_back({std::move(name), MonotonicTime::clock::now() - start_time_});
  for (const auto& worker : workers_) {
    worker->VisitContext([](WorkerContext& context) { context.phase_latencies.emplace_back(); });
  }
}

absl::Status LoadGenerator::ExpectTakeover(const std::string& name) {
  return VisitVolume(name, [](VolumeDriver& volume) { volume.ExpectTakeover(); });
}

absl::Status LoadGenerator::RedirectVolume(const std::string& name, const std::string& address) {
  return VisitVolume(name, [&](VolumeDriver& volume) { volume.Redirect(address); });
}

RequestLatencies LoadGenerator::TakeIntervalLatencies() {
  RequestLatencies latencies;
  for (const auto& worker : workers_) {
    worker->VisitContext(
        [&](WorkerContext& context) { latencies.Merge(std::exchange(context.interval_latencies, {})); });
  }
  return latencies;
}

LoadReport LoadGenerator::GetReport() {
  LoadReport report{.start_time = start_time_,
                    .elapsed_time = MonotonicTime::clock::now() - start_time_,
                    .phases = phases_};
  for (const auto& worker : workers_) {
    worker->VisitContext([&](WorkerContext& context) {
      report.cpu_time += GetThreadCpuTime();
      report.counters.Merge(context.counters);
      for (size_t index = 0; index < phases_.size(); ++index) {
        report.phases[index].latencies.Merge(context.phase_latencies[index]);
      }
    });
  }
  VisitVolumes([&](VolumeDriver& volume) {
    report.counters.Merge({.outstanding_count = volume.CountOutstandingRequests(),
                           .max_outstanding_age = volume.GetMaxOutstandingAge()});
    for (const auto& [phase_index, latency] : volume.max_latency_by_phase())
      report.phases[phase_index].max_latency_by_volume[volume.name()] = latency;
  });
  for (const LoadPhase& phase : report.phases) report.total.Merge(phase.latencies);
  return report;
}

absl::Status LoadGenerator::ReadBack() {
  VisitVolumes([](VolumeDriver& volume) { volume.StartSweep(LoadOperation::kReadBack); });
  return WaitForVolumes("reading back", std::mem_fn(&VolumeDriver::sweep_remaining_bytes));
}

absl::Status LoadGenerator::Stop() {
  SetRate(0);
  absl::Status status =
      WaitForVolumes("stopping", [](VolumeDriver& volume) { return volume.CountOutstandingRequests(); });
  // Workers without outstanding requests do not access their checkers.
  if (status.ok() && !config_.state_file.empty()) {
    status = WriteCheckerStateFile(config_.state_file, checkers_);
  }
  if (history_) status.Update(history_->Flush());
  return status;
}

void LoadGenerator::VisitVolumes(absl::FunctionRef<void(VolumeDriver&)> visit) {
  for (const auto& worker : workers_) worker->VisitVolumes(visit);
}

absl::Status LoadGenerator::VisitVolume(const std::string& name,
                                        absl::FunctionRef<void(VolumeDriver&)> visit) {
  absl::Status status = absl::NotFoundError(fmt::format("no target has name={}", name));
  VisitVolumes([&](VolumeDriver& volume) {
    if (volume.name() != name) return;
    visit(volume);
    status = absl::OkStatus();
  });
  return status;
}

absl::Status LoadGenerator::WaitForVolumes(std::string_view activity,
                                           absl::FunctionRef<uint64_t(VolumeDriver&)> get_remaining) {
  uint64_t previous_total = 0;
  MonotonicTime deadline;
  for (;; std::this_thread::sleep_for(10ms)) {
    uint64_t total = 0;
    std::string waiting_volume;
    VisitVolumes([&](VolumeDriver& volume) {
      const uint64_t remaining = get_remaining(volume);
      if (remaining > 0) waiting_volume = volume.name() + " " + volume.last_connection_failure();
      total += remaining;
    });
    if (total == 0) return absl::OkStatus();
    const MonotonicTime now = MonotonicTime::clock::now();
    if (std::exchange(previous_total, total) != total) deadline = now + config_.progress_timeout;
    if (now >= deadline) {
      return absl::DeadlineExceededError(fmt::format("progress_timeout={}s expired while {} volume {}",
                                                     ToSeconds(config_.progress_timeout), activity,
                                                     waiting_volume));
    }
  }
}

}  // namespace sidewinder
