#include "runtime/resumption_cache.h"

namespace sidewinder {

std::shared_ptr<const ResumptionKey> ResumptionCache::FindKey(const std::string& name,
                                                              MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  RemoveExpiredKeys(current_time);
  const auto position = keys_.find(name);
  return position != keys_.end() ? position->second : nullptr;
}

void ResumptionCache::StoreKey(const std::string& name, ResumptionKey key, const ResumptionKey* replaced_key,
                               MonotonicTime current_time) {
  const std::lock_guard lock(mutex_);
  RemoveExpiredKeys(current_time);
  std::shared_ptr<const ResumptionKey>& stored_key = keys_[name];
  if (stored_key && stored_key.get() != replaced_key) return;
  stored_key = std::make_shared<const ResumptionKey>(std::move(key));
  entries_.push_back({name, current_time + kKeyLifetime, stored_key});
}

void ResumptionCache::RemoveExpiredKeys(MonotonicTime current_time) {
  for (; !entries_.empty() && entries_.front().expiry_time <= current_time; entries_.pop_front()) {
    const auto position = keys_.find(entries_.front().name);
    if (position != keys_.end() && position->second == entries_.front().key) keys_.erase(position);
  }
}

}  // namespace sidewinder
