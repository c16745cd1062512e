#include "dashboard/response_cache.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxEntryCount = 32;
constexpr Duration kMinLifetime = 500ms;

}  // namespace

ResponseCache::Response ResponseCache::GetResponse(
    const std::string& key, absl::FunctionRef<absl::StatusOr<std::string>()> build_json) {
  const std::lock_guard lock(mutex_);
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= start_time; });
  if (const auto entry = entries_.find(key); entry != entries_.end()) return entry->second.response;
  Response response{start_time, build_json()};
  const MonotonicTime end_time = std::chrono::steady_clock::now();
  if (entries_.size() < kMaxEntryCount)
    entries_[key] = {end_time + std::max(kMinLifetime, 3 * (end_time - start_time)), response};
  return response;
}

}  // namespace sidewinder
