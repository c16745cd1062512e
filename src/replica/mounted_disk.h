#pragma once

#include <memory>

#include "replica/damage_tracker.h"
#include "replica/disk_prober.h"
#include "replica/fair_queue.h"
#include "replica/load_reporter.h"
#include "replica/read_latency_monitor.h"
#include "replica/replica_table.h"
#include "replica/resync_admission.h"

namespace sidewinder {

// What the connections of one disk share.
struct MountedDisk {
  MountedDisk(EventLoop& loop, MonitoredDisk& disk, std::unique_ptr<Store> mounted_store, DiskGroup& group,
              GenerationStore& generations, uint32_t disk_index, uint64_t bandwidth)
      : loop(loop),
        group(group),
        store(std::move(mounted_store)),
        prober(loop, disk, *store, group.config()),
        latency_monitor(loop, prober, group, disk_index),
        replica_table(loop, *store, generations),
        scheduler(
            loop, disk, [this] { return store->HasWaitingWrite(); }, group, bandwidth),
        reporter(loop, disk, group, disk_index, store->GetProbeArea()),
        admission(loop, group.config(), [this] { return scheduler.IsContended(); }),
        damage(loop, *store, replica_table, scheduler.limiter(),
               [this](ReplicaId replica_id, ByteRange range) {
                 if (!stream_keys.contains(replica_id)) return;
                 suspect_ranges[replica_id].Add(range);
                 latency_monitor.NotifySubscribers();
               }) {
    store->SetDamageHandler([this] {
      damage.AddStoreSuspects();
      suspect_ranges = store->GetSuspectRanges();
      latency_monitor.NotifySubscribers();
    });
  }

  EventLoop& loop;
  DiskGroup& group;
  const std::unique_ptr<Store> store;
  DiskProber prober;
  ReadLatencyMonitor latency_monitor;
  ReplicaTable replica_table;
  FairQueue scheduler;
  LoadReporter reporter;
  ResyncAdmission admission;
  DamageTracker damage;
  std::map<ReplicaId, FairQueue::StreamKey> stream_keys;
  std::map<ReplicaId, RangeSet> suspect_ranges;  // Those that have not been sent to a host yet.

  // Of successful requests.
  uint64_t guest_request_count = 0;
  uint64_t guest_byte_count = 0;
  uint64_t background_byte_count = 0;
};

}  // namespace sidewinder
