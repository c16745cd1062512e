#include "controller/storage/fleet_cache.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "controller/environment.h"

namespace sidewinder {
namespace {

constexpr Duration kRetryInterval = 100ms;
constexpr Duration kWaitTimeout = 1s;
constexpr Duration kSynchronizeTimeout = 500ms;
// Covers a node's longest retry delay and its reconnection, and the TLS handshakes of the whole fleet.
constexpr Duration kMinPresenceDelay = 3500ms;
constexpr Duration kPresenceDelayPerHost = 3ms;

}  // namespace

FleetCache::FleetCache(EtcdClient& client, std::function<absl::Status(bool)> prepare_load)
    : client_(client), prepare_load_(std::move(prepare_load)), thread_([this] {
        FollowEtcd();
        return kRetryInterval;
      }) {}

void FleetCache::FollowEtcd() {
  needs_load_ |= loaded_regression_count_ != client_.GetRegressionCount();
  if (needs_load_ && !LoadIndex().ok()) return;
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

absl::Status FleetCache::LoadIndex() {
  const uint64_t regression_count = client_.GetRegressionCount();
  SW_RETURN_IF_ERROR(prepare_load_(regression_count != loaded_regression_count_));
  FleetIndex index;
  SW_ASSIGN_OR_RETURN(const int64_t revision,
                      client_.ScanKeys([&](const auto& entry) { index.PutEntry(entry); }));
  spdlog::info("loaded etcd revision {}", revision);
  const std::scoped_lock lock(mutex_, progress_mutex_);
  std::swap(index_, index);
  if (revision_ == 0 || index_.controllers().empty()) StartPresenceDelay();
  revision_ = revision;
  loaded_regression_count_ = regression_count;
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
  if (delay <= 0s) return 0s;
  const Topology& topology = index_.topology();
  for (const auto& [name, server] : topology.servers) {
    if (!topology.IsServerUp(name) && !server->lost()) return delay;
  }
  for (const auto& [name, host] : topology.hosts) {
    if (!topology.IsHostUp(name)) return delay;
  }
  return 0s;
}

bool FleetCache::IsLoaded() const {
  return revision_ != 0 && loaded_regression_count_ == client_.GetRegressionCount();
}

absl::Status FleetCache::CheckReady() const {
  if (std::unique_lock lock(progress_mutex_);
      !progress_changed_.WaitFor(lock, kWaitTimeout, [&] { return IsLoaded(); })) {
    return absl::UnavailableError(
        "the controller has not loaded the cluster's state; check that etcd is running");
  }
  return ReadIndex(std::mem_fn(&FleetIndex::CheckFormat));
}

int64_t FleetCache::GetRevision() const {
  const std::lock_guard lock(progress_mutex_);
  return revision_;
}

bool FleetCache::WaitForRevision(int64_t revision) const {
  std::unique_lock lock(progress_mutex_);
  const int64_t initial_revision = revision_;
  if (progress_changed_.WaitFor(lock, kWaitTimeout, [&] { return revision_ >= revision; })) return true;
  if (revision_ == initial_revision) client_.InterruptWatch();  // The watched member has stopped silently.
  return false;
}

bool FleetCache::SynchronizeWithEtcd() const {
  const absl::StatusOr<int64_t> revision = client_.ReadRevision(kSynchronizeTimeout);
  return revision.ok() && WaitForRevision(*revision);
}

absl::Status FleetCache::CheckEtcdWritable() const {
  if (!SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  SW_ASSIGN_OR_RETURN(const bool is_full, client_.HasSpaceAlarm(EtcdClient::kDefaultTimeout));
  return is_full ? absl::ResourceExhaustedError("etcd is over its quota and refuses writes")
                 : absl::OkStatus();
}

}  // namespace sidewinder
