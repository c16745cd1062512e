#include "replica/damage_tracker.h"

#include <xxhash.h>

#include "base/coverage.h"
#include "base/damage.h"
#include "protocol/messages.h"
#include "replica/replica_table.h"

namespace sidewinder {
namespace {

// A pass takes time in proportion to the ranges of the changed replicas, and a failing disk or a host can add
// more with each request.
constexpr Duration kMinDamagePassInterval = 10ms;
constexpr Duration kDamagePassPausePerRange = 10us;
constexpr Duration kMaxDamagePassInterval = 1s;
// Of each kind, for one layer and for all layers of a replica. Further damage is widened, and stays
// unverified.
constexpr size_t kMaxLayerRangeCount = 2048;
constexpr size_t kMaxReplicaRangeCount = 32768;
// A bad sector can stall a disk for seconds, so the retries back off.
constexpr Duration kMinReadErrorRetryDelay = 1s;
constexpr Duration kMaxReadErrorRetryDelay = 60s;
// For this long, a new read error does not count as the damage of a peer that has copied it.
constexpr Duration kReadErrorProbation = 10s;
constexpr uint64_t kMaxVerifiedLength = 256 * kKiB;
constexpr int kMaxReportedSnapshotCount = 1024;  // etcd stores the report.
constexpr uint64_t kAllocationQueryLength = kGiB;

void AddRanges(RangeSet& target, const RangeSet& source) {
  for (const ByteRange run : source.GetRuns()) target.Add(run);
}

// Closes the smallest gaps.
std::vector<ByteRange> WidenRanges(RangeSet ranges, size_t max_range_count) {
  const std::vector<ByteRange> runs = ranges.GetRuns();
  if (runs.size() <= max_range_count) return runs;
  std::vector<ByteRange> gaps;
  for (size_t index = 1; index < runs.size(); ++index)
    gaps.push_back({runs[index - 1].end(), runs[index].offset - runs[index - 1].end()});
  std::ranges::stable_sort(gaps, {}, &ByteRange::length);
  for (const ByteRange gap : std::span(gaps).first(runs.size() - max_range_count)) ranges.Add(gap);
  return ranges.GetRuns();
}

uint64_t HashRanges(const RangeSet& ranges, uint64_t seed) {
  const std::vector<ByteRange> runs = ranges.GetRuns();
  return XXH3_64bits_withSeed(runs.data(), runs.size() * sizeof(ByteRange), seed);
}

}  // namespace

DamageTracker::DamageTracker(EventLoop& loop, Store& store, ReplicaTable& replicas, MergePacer& pacer,
                             HeadHandler head_handler)
    : loop_(loop),
      store_(store),
      snapshots_(store.GetSnapshotStore()),
      replicas_(replicas),
      pacer_(pacer),
      head_handler_(std::move(head_handler)) {
  replicas.snapshots().SetDamageTracker(*this);
}

void DamageTracker::LoadStoredDamage() {
  for (const auto& [replica_id, replica] : replicas_.replicas()) {
    pb::RangeList cover;
    *cover.mutable_runs() = replica->metadata().damaged_runs();
    for (const ByteRange range : DecodeRanges(cover).value_or(std::vector<ByteRange>())) {
      AddUnverifiedRange({replica_id}, range);
      for (const SnapshotInfo& info : snapshots_.ListSnapshots(replica_id))
        AddUnverifiedRange({replica_id, info.label.snapshot_id}, range);
    }
  }
}

std::optional<SnapshotState> DamageTracker::FindLayerState(SnapshotKey key) const {
  if (!replicas_.replicas().contains(key.replica_id)) return std::nullopt;
  if (key.snapshot_id == 0) return SnapshotState::kConfirmed;
  // This takes constant time for the usual case, unlike a list.
  if (snapshots_.GetSnapshotAllocation(key, {0, kSectorSize}).ok()) return SnapshotState::kConfirmed;
  for (const SnapshotInfo& info : snapshots_.ListSnapshots(key.replica_id)) {
    if (info.label.snapshot_id == key.snapshot_id) return info.state;
  }
  if (std::ranges::count(snapshots_.ListUnappliedSnapshots(key.replica_id), key.snapshot_id) == 0)
    return std::nullopt;
  return SnapshotState::kSealed;
}

std::map<SnapshotKey, RangeSet> DamageTracker::ListStoreSuspects() const {
  std::map<SnapshotKey, RangeSet> suspects = snapshots_.GetSuspectSnapshotRanges();
  for (auto& [replica_id, ranges] : store_.GetSuspectRanges()) suspects[{replica_id}] = std::move(ranges);
  return suspects;
}

void DamageTracker::AddStoreSuspects() {
  auto previous_suspects = std::exchange(store_suspects_, ListStoreSuspects());
  for (auto [key, ranges] : store_suspects_) {
    ranges.Remove(previous_suspects[key]);
    SuspectRelatedLayers(key.replica_id, std::move(ranges));
  }
}

void DamageTracker::InheritDamage(SnapshotKey parent, SnapshotKey child) {
  const auto layer = layers_.find(parent);
  if (layer == layers_.end()) return;
  for (const RangeSet* ranges : {&layer->second.damaged_ranges, &layer->second.unverified_ranges}) {
    for (const ByteRange range : ranges->GetRuns()) AddUnverifiedRange(child, range);
  }
}

void DamageTracker::ApplyResult(ReplicaId replica_id, const FrameHeader& request,
                                const absl::Status& status) {
  const SnapshotKey key = GetRequestKey(replica_id, request);
  const ByteRange range = request.range();
  if (request.IsProtection()) return;
  if (request.type == FrameType::kSeal) {
    for (const SnapshotInfo& info : snapshots_.ListSnapshots(replica_id)) {
      if (info.state == SnapshotState::kSealed) InheritDamage(key, {replica_id, info.label.snapshot_id});
    }
    return;
  }
  if (!request.IsWrite()) return static_cast<void>(RecordRead(key, range, status));
  if (!status.ok()) return;
  const bool had_damage = ClearRange(key, range);
  if (request.IsUnreadableWrite()) {
    layers_[key].damaged_ranges.Add(range);
    changed_replica_ids_.insert(replica_id);
    ScheduleAdvance();
  } else if (request.IsSnapshotRepair() && had_damage) {
    // Any layer may inherit the repaired sectors.
    for (auto& [other_key, layer] : layers_) {
      for (const ByteRange run : layer.damaged_ranges.GetRuns(range)) layer.unverified_ranges.Add(run);
    }
  }
}

bool DamageTracker::RecordRead(SnapshotKey key, ByteRange range, const absl::Status& status) {
  if (status.ok()) return ClearRange(key, range);
  const std::vector<ByteRange> damaged_ranges = GetDamagedRanges(status);
  if (damaged_ranges.empty()) return false;
  LayerDamage& layer = layers_[key];
  const std::vector<ByteRange> known_ranges = layer.damaged_ranges.GetRuns(range);
  RangeSet new_ranges(damaged_ranges);
  new_ranges.Remove(RangeSet(known_ranges));
  new_ranges.Remove(RangeSet(layer.unverified_ranges.GetRuns(range)));
  ClearRange(key, range);
  for (const ByteRange run : damaged_ranges) {
    layer.damaged_ranges.Add(run);
    if (MayDamageBeTemporary(status)) layer.temporary_ranges.Add(run);
  }
  const bool has_changed = known_ranges != damaged_ranges;
  if (MayDamageBeTemporary(status)) {
    if (has_changed) {
      layer.probation_end_time = loop_.GetTime() + kReadErrorProbation;
      retry_delay_ = kMinReadErrorRetryDelay;
    }
    retry_time_ = std::min(retry_time_, loop_.GetTime() + retry_delay_);
  }
  SuspectRelatedLayers(key.replica_id, std::move(new_ranges));
  changed_replica_ids_.insert(key.replica_id);
  ScheduleAdvance();
  return has_changed;
}

bool DamageTracker::ClearRange(SnapshotKey key, ByteRange range) {
  const auto entry = layers_.find(key);
  if (entry == layers_.end()) return false;
  LayerDamage& layer = entry->second;
  layer.temporary_ranges.Remove(range);
  const bool had_damage = layer.damaged_ranges.Remove(range) > 0;
  if (layer.unverified_ranges.Remove(range) > 0 || had_damage) {
    changed_replica_ids_.insert(key.replica_id);
    ScheduleAdvance();
  }
  return had_damage;
}

void DamageTracker::AddUnverifiedRange(SnapshotKey key, ByteRange range) {
  LayerDamage& layer = layers_[key];
  RangeSet ranges({&range, 1});
  ranges.Remove(RangeSet(layer.damaged_ranges.GetRuns(range)));
  AddRanges(layer.unverified_ranges, ranges);
  changed_replica_ids_.insert(key.replica_id);
  ScheduleAdvance();
}

// A clone's owner cannot reach another copy of its source, but the source's owner repairs the shared sectors.
void DamageTracker::SuspectRelatedLayers(ReplicaId replica_id, RangeSet ranges) {
  const std::vector<ByteRange> runs = WidenRanges(std::move(ranges), kMaxStoredRangeCount);
  for (size_t depth = 0; depth < SnapshotStore::kMaxAncestorCount && !runs.empty(); ++depth) {
    const absl::StatusOr<LocalReplica*> replica = replicas_.FindReplica(replica_id);
    if (!replica.ok()) return;
    for (const ByteRange run : runs) AddUnverifiedRange({replica_id}, run);
    for (const SnapshotInfo& info : snapshots_.ListSnapshots(replica_id)) {
      for (const ByteRange run : runs) AddUnverifiedRange({replica_id, info.label.snapshot_id}, run);
    }
    replica_id = (*replica)->metadata().origin().parent_replica_id();
  }
}

void DamageTracker::ScheduleAdvance() {
  if (std::exchange(is_advance_due_, true)) return;
  timer_.Start(std::max<Duration>(next_advance_time_ - loop_.GetTime(), 0s), [this] { Advance(); });
}

void DamageTracker::Advance() {
  is_advance_due_ = false;
  next_advance_time_ = loop_.GetTime() + kMinDamagePassInterval;
  RemoveObsoleteLayers();
  if (loop_.GetTime() >= retry_time_) {
    retry_time_ = MonotonicTime::max();
    retry_delay_ = std::min(2 * retry_delay_, kMaxReadErrorRetryDelay);
    for (auto& [key, layer] : layers_) AddRanges(layer.unverified_ranges, layer.temporary_ranges);
  }
  for (const ReplicaId replica_id : std::exchange(changed_replica_ids_, {})) {
    next_advance_time_ += kDamagePassPausePerRange * LimitRanges(replica_id);
    StoreCover(replica_id);
  }
  StartVerification();
  if (!is_advance_due_ && !(layers_.empty() && changed_replica_ids_.empty()))
    timer_.Start(kMaxDamagePassInterval, [this] { Advance(); });
}

int DamageTracker::LimitRanges(ReplicaId replica_id) {
  const auto first = layers_.lower_bound({replica_id});
  const auto end = layers_.upper_bound({replica_id, UINT64_MAX});
  const size_t layer_count = std::max<size_t>(std::distance(first, end), 1);
  const size_t max_count = std::min(kMaxLayerRangeCount, kMaxReplicaRangeCount / layer_count);
  size_t range_count = 0;
  for (auto entry = first; entry != end; ++entry) {
    LayerDamage& layer = entry->second;
    const std::vector<ByteRange> runs = layer.damaged_ranges.GetRuns();
    layer.is_full = runs.size() >= max_count;
    for (const ByteRange run : std::span(runs).subspan(std::min(runs.size(), max_count))) {
      layer.damaged_ranges.Remove(run);
      layer.temporary_ranges.Remove(run);
      layer.unverified_ranges.Add(run);
    }
    const std::vector<ByteRange> unverified_runs = WidenRanges(layer.unverified_ranges, max_count);
    layer.unverified_ranges = RangeSet(unverified_runs);
    range_count += runs.size() + unverified_runs.size();
  }
  return static_cast<int>(range_count);
}

void DamageTracker::RemoveObsoleteLayers() {
  std::erase_if(layers_, [this](const auto& entry) {
    const auto& [key, layer] = entry;
    if (FindLayerState(key)) return layer.damaged_ranges.IsEmpty() && layer.unverified_ranges.IsEmpty();
    changed_replica_ids_.insert(key.replica_id);
    return true;
  });
}

void DamageTracker::StoreCover(ReplicaId replica_id) {
  const absl::StatusOr<LocalReplica*> replica = replicas_.FindReplica(replica_id);
  if (!replica.ok()) return;
  if (storing_replica_ids_.contains(replica_id) || !(*replica)->CheckUpdateCapacity().ok())
    return static_cast<void>(changed_replica_ids_.insert(replica_id));
  RangeSet ranges;
  for (auto entry = layers_.lower_bound({replica_id});
       entry != layers_.end() && entry->first.replica_id == replica_id; ++entry) {
    AddRanges(ranges, entry->second.damaged_ranges);
    AddRanges(ranges, entry->second.unverified_ranges);
  }
  const pb::RangeList cover = EncodeRanges(WidenRanges(std::move(ranges), kMaxStoredRangeCount));
  if (std::ranges::equal(cover.runs(), (*replica)->metadata().damaged_runs())) return;
  storing_replica_ids_.insert(replica_id);
  // After a failure, the replica's next update has the cover too.
  (*replica)->SetDamagedRuns(cover, scope_.Bind([this, replica_id](const absl::Status&) {
    storing_replica_ids_.erase(replica_id);
    if (changed_replica_ids_.contains(replica_id)) ScheduleAdvance();
  }));
}

std::optional<ByteRange> DamageTracker::SelectUnverifiedRange(SnapshotKey key, LayerDamage& layer) {
  for (const ByteRange run : layer.unverified_ranges.GetRuns()) {
    for (uint64_t offset = run.offset; offset < run.end(); offset += kAllocationQueryLength) {
      const ByteRange window = run.Intersect({offset, kAllocationQueryLength});
      const std::vector<ByteRange> allocated_ranges =
          key.snapshot_id == 0 ? store_.GetAllocatedRanges(key.replica_id, window)
                               : snapshots_.GetSnapshotAllocation(key, window).value_or(std::vector{window});
      const uint64_t hole_end = allocated_ranges.empty() ? window.end() : allocated_ranges.front().offset;
      if (hole_end > offset) ClearRange(key, {offset, hole_end - offset});
      if (!allocated_ranges.empty())
        return window.Intersect({std::max(hole_end, offset), kMaxVerifiedLength});
    }
  }
  return std::nullopt;
}

// The layers take turns, so that one whose reads fail delays no other for long.
void DamageTracker::StartVerification() {
  auto entry = layers_.upper_bound(last_verified_key_);
  for (size_t count = 0; count < layers_.size() && !is_verifying_; ++count, ++entry) {
    if (entry == layers_.end()) entry = layers_.begin();
    auto& [key, layer] = *entry;
    if (layer.unverified_ranges.IsEmpty() || layer.is_full ||
        FindLayerState(key) != SnapshotState::kConfirmed)
      continue;
    const std::optional<ByteRange> range = SelectUnverifiedRange(key, layer);
    if (!range) continue;
    is_verifying_ = true;
    last_verified_key_ = key;
    pacer_.AcquireBudget(range->length, scope_.Bind([this, key = key, range] { ReadLayer(key, *range); }));
  }
}

void DamageTracker::ReadLayer(SnapshotKey key, ByteRange range) {
  auto finish = scope_.Bind([=, this](const absl::StatusOr<Buffer>& data) {
    CountRareBranch("replica.damage_verified");
    is_verifying_ = false;
    if (RecordRead(key, range, data.status()) && key.snapshot_id == 0) head_handler_(key.replica_id, range);
    pacer_.ReleaseBudget(range.length);
    if (data.ok() || !GetDamagedRanges(data.status()).empty()) StartVerification();
  });
  if (key.snapshot_id != 0)
    return snapshots_.ReadSnapshot(key, range, TrafficClass::kBackground, std::move(finish));
  store_.Read(key.replica_id, range, TrafficClass::kBackground, std::move(finish));
}

bool DamageTracker::IsDisproved(SnapshotKey key, RangeSet suspect_ranges) const {
  const auto known = store_suspects_.find(key);
  if (known == store_suspects_.end() || layers_.contains(key)) return false;
  suspect_ranges.Remove(known->second);
  return suspect_ranges.IsEmpty();
}

std::map<SnapshotKey, RangeSet> DamageTracker::ListSnapshotDamage() const {
  std::map<SnapshotKey, RangeSet> damage = snapshots_.GetSuspectSnapshotRanges();
  std::erase_if(damage, [this](const auto& entry) { return IsDisproved(entry.first, entry.second); });
  for (const auto& [key, layer] : layers_) {
    if (key.snapshot_id != 0 && !(layer.damaged_ranges.IsEmpty() && layer.unverified_ranges.IsEmpty()) &&
        FindLayerState(key) == SnapshotState::kConfirmed)
      AddRanges(damage[key], layer.damaged_ranges);
  }
  return damage;
}

void DamageTracker::AddToReport(pb::DiskReport& report) const {
  report.set_tracks_damage(true);
  for (const auto& [replica_id, ranges] : store_.GetSuspectRanges()) {
    if (snapshots_.GetInheritedBytes(replica_id) == 0 || !IsDisproved({replica_id}, ranges))
      report.add_damaged_replica_ids(replica_id);
  }
  if (layers_.empty()) return;
  std::map<SnapshotKey, RangeSet> unknown_ranges = ListStoreSuspects();
  for (const auto& [key, ranges] : store_suspects_) unknown_ranges[key].Remove(ranges);
  for (const auto& [key, layer] : layers_) AddRanges(unknown_ranges[key], layer.unverified_ranges);
  std::map<ReplicaId, pb::DamageSummary> summaries;
  for (auto& [key, ranges] : unknown_ranges) {
    static const LayerDamage kNoDamage;
    const LayerDamage& layer = layers_.contains(key) ? layers_.at(key) : kNoDamage;
    ranges.Remove(layer.damaged_ranges);
    if ((layer.damaged_ranges.IsEmpty() && ranges.IsEmpty()) ||
        FindLayerState(key) != SnapshotState::kConfirmed)
      continue;
    const bool is_settled =
        ranges.IsEmpty() && (layer.temporary_ranges.IsEmpty() || loop_.GetTime() >= layer.probation_end_time);
    const uint64_t digest = HashRanges(layer.damaged_ranges, is_settled ? 0 : key.replica_id);
    pb::DamageSummary& summary = summaries[key.replica_id];
    summary.set_replica_id(key.replica_id);
    if (key.snapshot_id == 0) {
      summary.set_head_digest(digest);
    } else {
      summary.add_snapshot_ids(key.snapshot_id);
      summary.add_snapshot_digests(digest);
      if (!layer.temporary_ranges.IsEmpty()) summary.set_may_snapshot_damage_end(true);
    }
  }
  int snapshot_count = 0;
  for (auto& [replica_id, summary] : summaries) {
    if (snapshot_count + summary.snapshot_ids_size() > kMaxReportedSnapshotCount) {
      summary.clear_snapshot_ids();
      summary.clear_snapshot_digests();
    }
    snapshot_count += summary.snapshot_ids_size();
    *report.add_damage_summaries() = std::move(summary);
  }
}

}  // namespace sidewinder
