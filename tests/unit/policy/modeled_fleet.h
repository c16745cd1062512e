#pragma once

#include "policy/automatic_moves.h"
#include "policy/layout_changes.h"
#include "protocol/messages.h"
#include "replica/trend_meter.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {

// Guests, disks and copies as rates, around the shipped TrendMeter and AutomaticMovePlanner. It covers days
// in a second. Each server has one disk of 1 TiB.
class ModeledFleet {
 public:
  static constexpr double kDiskIops = 1000;
  static constexpr uint64_t kCopyBytesPerSecond = 100 * kMiB;
  static constexpr Duration kStep = 10s;

  struct Guest {
    double allocated_bytes = 0;
    double growth_bytes_per_second = 0;
    double iops = 0;  // Its demand on each in-sync replica.
  };

  explicit ModeledFleet(int server_count)
      : fleet_(MakeTestFleet(server_count)), meters_(server_count), latencies_(server_count) {}

  void AddVolume(const std::vector<int>& server_indexes, uint64_t size_bytes, const Guest& guest) {
    pb::VolumeLayout layout;
    layout.set_volume_id(guests.size() + 1);
    layout.set_name(std::to_string(1000 + guests.size()));
    layout.set_size_bytes(size_bytes);
    SetReplicaCount(layout, server_indexes.size());
    for (const int server_index : server_indexes)
      *layout.add_replicas() = MakeTestLocation(++last_replica_id_, server_index);
    fleet_.volumes.push_back(std::make_shared<pb::VolumeRecord>(MakeVolumeRecord(layout, kTestTime)));
    fleet_.topology.CountVolume(*fleet_.volumes.back(), 1);
    guests.push_back(guest);
  }

  void RunFor(Duration duration) {
    for (const Duration end_time = time_ + duration; time_ < end_time; time_ += kStep) {
      ReportDisks(AdvanceVolumes());
      for (const RepairStep& step : planner_.PlanMoves(fleet_, MonotonicTime(time_), GetUnixTime())) {
        EditVolume(step.volume->layout().volume_id() - 1, [&](pb::VolumeRecord& volume) {
          SW_CHECK(ApplyRepairStep(volume, step, GetUnixTime()).ok());
        });
        moves.push_back(step);
      }
    }
  }

  void AttachVolume(size_t index, const std::string& host) {
    EditVolume(index, [&](pb::VolumeRecord& volume) { volume.set_owner_host(host); });
  }

  FleetSnapshot& fleet() { return fleet_; }

  std::vector<Guest> guests;
  Duration device_latency = 1ms;
  std::vector<RepairStep> moves;
  double max_allocated_fraction = 0;  // Of any disk, ever.
  int saturated_disk_count = 0;

 private:
  uint64_t GetUnixTime() const { return kTestTime + time_ / 1ms; }

  void EditVolume(size_t index, auto edit) {
    const auto volume = std::make_shared<pb::VolumeRecord>(*fleet_.volumes[index]);
    fleet_.topology.CountVolume(*volume, -1);
    edit(*volume);
    fleet_.topology.CountVolume(*volume, 1);
    fleet_.volumes[index] = volume;
  }

  static void FinishMove(pb::VolumeRecord& volume) {
    auto& replicas = *volume.mutable_layout()->mutable_replicas();
    replicas.erase(std::ranges::find_if(replicas, &pb::ReplicaLocation::retiring));
    volume.mutable_membership()->clear_in_sync_replica_ids();
    for (const auto& replica : replicas)
      volume.mutable_membership()->add_in_sync_replica_ids(replica.replica_id());
    volume.clear_incomplete_replica_ids();
    RaiseLayoutRevision(volume, 0);
  }

  std::vector<DiskSample> AdvanceVolumes() {
    std::vector<DiskSample> samples(meters_.size(), {kTiB, kCopyBytesPerSecond});
    std::vector<double> demands(meters_.size());
    for (size_t index = 0; index < guests.size(); ++index) {
      Guest& guest = guests[index];
      const SharedVolume volume = fleet_.volumes[index];
      guest.allocated_bytes =
          std::min<double>(guest.allocated_bytes + guest.growth_bytes_per_second * ToSeconds(kStep),
                           volume->layout().size_bytes());
      for (const pb::ReplicaLocation& location : volume->layout().replicas()) {
        const size_t server_index = (location.disk_id() - MakeTestLocation(0, 0).disk_id()) / 100;
        DiskSample::Replica& replica = replicas_[location.replica_id()];
        uint64_t allocated_bytes = guest.allocated_bytes;
        if (ContainsId(volume->incomplete_replica_ids(), location.replica_id())) {
          ++replica.traffic.background_write_count;
          allocated_bytes =
              std::min(allocated_bytes, replica.allocated_bytes + kCopyBytesPerSecond * (kStep / 1s));
          if (allocated_bytes + 1 > guest.allocated_bytes) EditVolume(index, FinishMove);
        }
        replica.traffic.guest_request_count += guest.iops * ToSeconds(kStep);
        replica.traffic.guest_wait_seconds +=
            guest.iops * ToSeconds(kStep) * ToSeconds(latencies_[server_index]);
        replica = {location.replica_id(), volume->layout().size_bytes(), allocated_bytes, replica.traffic,
                   true};
        samples[server_index].replicas.push_back(replica);
        demands[server_index] += guest.iops;
      }
    }
    saturated_disk_count = std::ranges::count_if(demands, [](double demand) { return demand > kDiskIops; });
    for (size_t index = 0; index < demands.size(); ++index)
      latencies_[index] = device_latency + (demands[index] > kDiskIops ? 30ms : 0ms);
    return samples;
  }

  void ReportDisks(const std::vector<DiskSample>& samples) {
    for (size_t index = 0; index < samples.size(); ++index) {
      meters_[index].AddSample(samples[index], MonotonicTime(time_));
      pb::ServerReport& report = *EditServer(fleet_, index).mutable_report();
      report.set_background_fraction(0.2);
      pb::DiskReport& disk = *report.mutable_disks(0);
      disk.set_bandwidth_bytes_per_second(5 * kCopyBytesPerSecond);
      *disk.mutable_trend() = meters_[index].trend();
      disk.clear_allocated_bytes();
      disk.clear_nonempty_replica_ids();
      disk.clear_replica_allocated_mib();
      for (const DiskSample::Replica& replica : samples[index].replicas) {
        disk.set_allocated_bytes(disk.allocated_bytes() + replica.allocated_bytes);
        disk.add_nonempty_replica_ids(replica.id);
        disk.add_replica_allocated_mib(replica.allocated_bytes / kMiB);
      }
      max_allocated_fraction = std::max(max_allocated_fraction, 1.0 * disk.allocated_bytes() / kTiB);
    }
  }

  FleetSnapshot fleet_;
  std::vector<TrendMeter> meters_;
  std::vector<Duration> latencies_;
  std::map<ReplicaId, DiskSample::Replica> replicas_;
  AutomaticMovePlanner planner_{{}, /*seed=*/1};
  ReplicaId last_replica_id_ = 0;
  Duration time_{};
};

}  // namespace sidewinder
