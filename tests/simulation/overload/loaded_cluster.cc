#include "tests/simulation/overload/loaded_cluster.h"

#include <cmath>

#include "store/disk_area.h"

namespace sidewinder {
namespace {

constexpr uint64_t kLoadedDiskSize = 16 * kGiB;

}  // namespace

LoadedCluster::LoadedCluster(const WorldConfig& config, uint64_t volume_size)
    : layout_(ChooseLayout(kLoadedDiskSize)), world_(CompleteConfig(config, volume_size)) {
  for (Guest& guest : world_.guests()) {
    for (uint64_t offset = 0; offset < volume_size; offset += kMiB)
      guest.SubmitRequest(*guest.attachments().front(), GuestRequest::Kind::kWrite, {offset, kMiB});
  }
  world_.RunFor(10s);  // The checkpoint of the prefill ends.
}

WorldConfig LoadedCluster::CompleteConfig(WorldConfig config, uint64_t volume_size) {
  config.volume_size = volume_size;
  config.medium = {.size = kLoadedDiskSize};
  config.checks_timing = false;
  config.disk.observe_operation = std::bind_front(&LoadedCluster::RecordDeviceOperation, this);
  config.observe_request = std::bind_front(&LoadedCluster::RecordMessage, this);
  return config;
}

void LoadedCluster::ShareDevice(uint64_t operations_per_second) {
  const LimitFault device{.operations_per_second = operations_per_second};  // Its copies share one queue.
  for (SimulatedServer& server : world_.servers()) server.SetFault(device);
}

void LoadedCluster::StartLoads(QueuedLoad::Config config) {
  const auto get_weight = [](const Guest& guest) { return 1 / std::sqrt(guest.volume_id()); };
  double weight_sum = 0;
  for (const Guest& guest : world_.guests()) weight_sum += get_weight(guest);
  const double total_rate = config.requests_per_second;
  for (Guest& guest : world_.guests()) {
    config.requests_per_second = total_rate * get_weight(guest) / weight_sum;
    loads_.emplace_back(world_.scheduler(), guest, config);
  }
}

StepResult LoadedCluster::RunStep(std::string name, Duration duration) {
  const WorkCounts initial_work = GetTotalWork();
  const size_t initial_count = CountFinishedRequests();
  for (Duration time{}; time < duration; time += 1ms) {
    for (QueuedLoad& load : loads_) load.Advance(/*is_active=*/true);
    world_.RunFor(1ms);
  }
  const double finished_count = CountFinishedRequests() - initial_count;
  StepResult step{std::move(name), finished_count / ToSeconds(duration), GetTotalWork()};
  for (size_t index = 0; index < initial_work.size(); ++index) {
    double& work = step.work_per_request[index];
    work = (work - initial_work[index]) / std::max(finished_count, 1.0);
  }
  return step;
}

void LoadedCluster::RecordDeviceOperation(const SimulatedDiskOperation& operation) {
  using Kind = SimulatedDiskOperation::Kind;
  AddWork(WorkKind::kDeviceOperations);
  if (operation.kind == Kind::kFlush || operation.kind == Kind::kWriteZeroes) return;
  AddWork(WorkKind::kDeviceKibibytes, static_cast<double>(operation.range.length) / kKiB);
  const DiskArea area = FindDiskArea(layout_, reserved_area_, operation.range.offset);
  if (area == DiskArea::kJournal && operation.kind == Kind::kWrite) AddWork(WorkKind::kJournalWrites);
  if (area == DiskArea::kJournalMarkers) AddWork(WorkKind::kJournalMarkers);
  if (area == DiskArea::kProbeArea) AddWork(WorkKind::kProbes);
}

void LoadedCluster::RecordMessage(const FrameHeader& request) {
  AddWork(WorkKind::kMessages);
  AddWork(WorkKind::kMessageKibibytes, static_cast<double>(sizeof(request) + request.payload_size) / kKiB);
  if (request.type == FrameType::kGetProgress || request.type == FrameType::kWatchReadLatency)
    AddWork(WorkKind::kPolls);
  if (request.type == FrameType::kStoreRecord) AddWork(WorkKind::kRecords);
}

WorkCounts LoadedCluster::GetTotalWork() {
  WorkCounts work = observed_work_;
  for (const Guest& guest : world_.guests()) {
    work[static_cast<size_t>(WorkKind::kHedges)] +=
        world_.FindOwner(guest.volume_id())->product().GetCounters().mirror.hedged_read_count;
  }
  Duration cpu_time{};
  for (SimulatedNode& node : world_.servers()) cpu_time += node.loop().charged_cpu_time();
  for (SimulatedNode& node : world_.hosts()) cpu_time += node.loop().charged_cpu_time();
  work[static_cast<size_t>(WorkKind::kCpuMilliseconds)] = 1000 * ToSeconds(cpu_time);
  return work;
}

size_t LoadedCluster::CountFinishedRequests() const {
  size_t count = 0;
  for (const QueuedLoad& load : loads_) count += load.GetFinishedCount();
  return count;
}

Duration LoadedCluster::GetLongestWait() {
  Duration wait{};
  for (QueuedLoad& load : loads_) wait = std::max(wait, load.GetLongestWait());
  return wait;
}

int LoadedCluster::CountUnhealthyVolumes() {
  return std::ranges::count_if(world_.guests(),
                               [this](const Guest& guest) { return !world_.IsSettled(guest.volume_id()); });
}

int LoadedCluster::CountEjections() const {
  return std::ranges::count(world_.mirror_events(), MirrorEvent::Kind::kEjected, &MirrorEvent::kind);
}

int LoadedCluster::CountFalseEjections(const std::string& impaired_server) const {
  std::set<ReplicaId> impaired_replica_ids;
  for (const MirrorEvent& event : world_.mirror_events()) {
    if (event.kind == MirrorEvent::Kind::kEjected && event.server == impaired_server)
      impaired_replica_ids.insert(event.replica_id);
  }
  return CountEjections() - impaired_replica_ids.size();
}

}  // namespace sidewinder
