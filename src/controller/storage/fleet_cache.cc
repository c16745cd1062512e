#include "controller/storage/fleet_cache.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "controller/environment.h"
#include "controller/storage/stored_format.h"
#include "policy/etcd_history.h"

namespace sidewinder {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kWaitTimeout = 1s;
constexpr Duration kSynchronizeTimeout = 500ms;
// Covers a node's longest retry delay and its reconnection, and the TLS handshakes of the whole fleet.
constexpr Duration kMinPresenceDelay = 3500ms;
constexpr Duration kPresenceDelayPerHost = 3ms;
// How long the session may take to delete the inherited presence keys after the delay.
constexpr Duration kInheritedKeyDeletionTimeout = 2s;
constexpr Duration kWatchStallTimeout = 300ms;

}  // namespace

FleetCache::FleetCache(std::string controller_name, EtcdClient& client,
                       std::function<absl::Status(bool)> prepare_load)
    : controller_name_(std::move(controller_name)),
      client_(client),
      prepare_load_(std::move(prepare_load)),
      thread_([this] {
        FollowEtcd();
        return kRetryInterval;
      }) {}

void FleetCache::FollowEtcd() {
  needs_load_ |= loaded_regression_count_ != client_.GetRegressionCount();
  if (revision_ != 0 && !has_diverged_) {
    const absl::StatusOr<bool> has_diverged = HasEtcdDiverged();
    if (!has_diverged.ok()) return;
    has_diverged_ = *has_diverged;
    needs_load_ |= *has_diverged;
  }
  const bool is_loaded = !needs_load_ || LoadIndex().ok();
  is_load_over_quota_ = !is_loaded && client_.HasSpaceAlarm(kSynchronizeTimeout).value_or(false);
  if (!is_loaded) return;
  const absl::Status status = client_.WatchKeys(revision_, [this](const etcd::WatchResponse& response) {
    {
      const std::lock_guard lock(mutex_);
      const bool had_controller = !index_.controllers().empty();
      for (const auto& event : response.events()) {
        if (event.type() == etcd::WatchResponse::Event::PUT) {
          index_.PutEntry(event.kv());
        } else {
          index_.DeleteEntry(event.kv().key());
        }
      }
      const bool has_controller = !index_.controllers().empty();
      if (has_controller != had_controller) StartPresenceDelay();
    }
    const std::lock_guard lock(progress_mutex_);
    revision_ = response.events().rbegin()->kv().mod_revision();
    compactor_.RecordChanges(revision_, response.ByteSizeLong());
    progress_changed_.NotifyAll();
  });
  needs_load_ = absl::IsOutOfRange(status);
}

absl::StatusOr<bool> FleetCache::HasEtcdDiverged() const {
  etcd::TxnRequest request;
  request.add_success()->mutable_request_range()->set_key(MakeClusterKey());
  SW_ASSIGN_OR_RETURN(const etcd::TxnResponse response, client_.RunTransaction(request));
  const pb::EtcdPosition position = ReadIndex(
      [&](const FleetIndex& index) { return MakeEtcdPosition(index.topology().cluster, revision_); });
  for (const etcd::ResponseOp& result : response.responses()) {
    for (const etcd::KeyValue& entry : result.response_range().kvs()) {
      const absl::StatusOr<pb::StoredValue> value = DecodeValue(entry.key(), entry.value());
      return value.ok() && IsPositionLost(position, value->cluster(), INT64_MAX);
    }
  }
  return position.term_id() != 0;
}

absl::Status FleetCache::LoadIndex() {
  const uint64_t regression_count = client_.GetRegressionCount();
  SW_RETURN_IF_ERROR(prepare_load_(has_diverged_ || regression_count != loaded_regression_count_));
  FleetIndex index;
  SW_ASSIGN_OR_RETURN(const int64_t revision,
                      client_.ScanKeys([&](const auto& entry) { index.PutEntry(entry); }));
  spdlog::info("loaded etcd revision {}", revision);
  const std::scoped_lock lock(mutex_, progress_mutex_);
  std::swap(index_, index);
  if (revision_ == 0 || index_.controllers().empty()) StartPresenceDelay();
  inherited_revision_ = revision_ == 0 ? revision : 0;
  revision_ = revision;
  loaded_regression_count_ = regression_count;
  has_diverged_ = false;
  progress_changed_.NotifyAll();
  return absl::OkStatus();
}

void FleetCache::StartPresenceDelay() {
  presence_deadline_ =
      GetMonotonicTime() + kMinPresenceDelay + kPresenceDelayPerHost * std::ssize(index_.topology().hosts);
}

Duration FleetCache::GetRemainingPresenceDelay() const {
  const std::lock_guard lock(mutex_);
  const Duration delay = presence_deadline_ - GetMonotonicTime();
  if (delay <= -kInheritedKeyDeletionTimeout) return 0s;
  const Topology& topology = index_.topology();
  for (const auto& [key, mod_revision] : index_.GetPresenceKeys(controller_name_)) {
    const std::optional<Identity> node =
        mod_revision <= inherited_revision_ ? ParsePresenceKey(key) : std::nullopt;
    if (!node) continue;
    const auto& counts =
        node->role == Role::kServer ? topology.server_presence_counts : topology.host_presence_counts;
    if (counts.at(node->name) == 1) return std::max<Duration>(delay, 1ms);
  }
  if (delay <= 0s) return 0s;
  for (const auto& [name, server] : topology.servers) {
    if (!topology.IsServerUp(name) && !server->lost()) return delay;
  }
  for (const auto& [name, host] : topology.hosts) {
    if (!topology.IsHostUp(name)) return delay;
  }
  return 0s;
}

std::vector<std::string> FleetCache::ListOwnPresenceKeys() const {
  const std::lock_guard lock(mutex_);
  const int64_t omitted_revision = GetMonotonicTime() < presence_deadline_ ? inherited_revision_ : 0;
  std::vector<std::string> keys;
  for (const auto& [key, mod_revision] : index_.GetPresenceKeys(controller_name_)) {
    if (mod_revision > omitted_revision) keys.push_back(key);
  }
  return keys;
}

// The entries are presence keys with an empty controller name, which etcd never holds.
void FleetCache::SetLocalPresence(const std::vector<Identity>& nodes) {
  const std::lock_guard lock(mutex_);
  for (const auto& [key, mod_revision] : FleetIndex::RevisionsByKey(index_.GetPresenceKeys("")))
    index_.DeleteEntry(key);
  etcd::KeyValue entry;
  entry.set_value(EncodeValue({}));
  for (const Identity& node : nodes) {
    entry.set_key(MakePresenceKey(node, ""));
    index_.PutEntry(entry);
  }
}

bool FleetCache::IsLoaded() const {
  return revision_ != 0 && !has_diverged_ && loaded_regression_count_ == client_.GetRegressionCount();
}

absl::Status FleetCache::CheckReady(bool needs_fleet) const {
  if (std::unique_lock lock(progress_mutex_);
      !progress_changed_.WaitFor(lock, kWaitTimeout, [&] { return IsLoaded(); })) {
    if (const std::vector<std::string> members = ListRefusedEtcdMembers(); !members.empty()) {
      return absl::UnavailableError(
          fmt::format("the controller has not loaded the cluster's state; check that etcd is running, and "
                      "etcd_endpoints: {}",
                      fmt::join(members, "; ")));
    }
    return absl::UnavailableError(
        is_load_over_quota_
            ? "the controller cannot start, because etcd is over its quota (ETCD_FULL); compact and "
              "defragment etcd, then run `etcdctl alarm disarm`"
            : "the controller has not loaded the cluster's state; check that etcd is running");
  }
  return ReadIndex([=](const FleetIndex& index) { return index.CheckFormat(needs_fleet); });
}

int64_t FleetCache::GetRevision() const {
  const std::lock_guard lock(progress_mutex_);
  return revision_;
}

bool FleetCache::WaitForRevision(int64_t revision) const {
  std::unique_lock lock(progress_mutex_);
  const int64_t initial_revision = revision_;
  const auto is_reached = [&] { return revision_ >= revision; };
  if (progress_changed_.WaitFor(lock, kWatchStallTimeout, is_reached)) return true;
  // The watched member has stopped silently. The other waiters must not interrupt the next watch too.
  if (revision_ == initial_revision && GetMonotonicTime() >= next_interrupt_time_) {
    next_interrupt_time_ = GetMonotonicTime() + kWaitTimeout;
    client_.InterruptWatch();
  }
  return progress_changed_.WaitFor(lock, kWaitTimeout - kWatchStallTimeout, is_reached);
}

bool FleetCache::SynchronizeWithEtcd() const {
  if (const std::lock_guard lock(progress_mutex_); !unsynchronized_time_)
    unsynchronized_time_ = GetMonotonicTime();
  const absl::StatusOr<int64_t> revision = client_.ReadRevision(kSynchronizeTimeout);
  if (!revision.ok() || !WaitForRevision(*revision)) return false;
  const std::lock_guard lock(progress_mutex_);
  unsynchronized_time_.reset();
  return true;
}

Duration FleetCache::GetUnsynchronizedDuration() const {
  const std::lock_guard lock(progress_mutex_);
  return unsynchronized_time_ ? GetMonotonicTime() - *unsynchronized_time_ : Duration::zero();
}

absl::Status FleetCache::CheckEtcdWritable() const {
  if (!is_load_over_quota_ && !SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  SW_ASSIGN_OR_RETURN(const bool is_full, client_.HasSpaceAlarm(EtcdClient::kDefaultTimeout));
  return is_full ? absl::ResourceExhaustedError("etcd is over its quota and refuses writes")
                 : absl::OkStatus();
}

}  // namespace sidewinder
