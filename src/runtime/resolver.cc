#include "runtime/resolver.h"

#include "base/thread_start.h"

namespace sidewinder {

void Resolver::Resolve(const std::string& address) {
  const Result known_result = cache_->FindAddresses(address);
  if (!lookups_.contains(address) && !ParseNumericAddress(address).ok()) {
    const absl::Status status = TryStartThread([&] { lookups_.emplace(address, StartLookup(address)); });
    if (!status.ok() && !known_result.ok())
      return callback_(address, absl::UnavailableError(status.message()));
  }
  if (known_result.ok()) callback_(address, known_result);
}

std::future<void> Resolver::StartLookup(const std::string& address) {
  auto handle_result = scope_.Bind([this, address](const Result& result) {
    lookups_.erase(address);
    callback_(address, result);
  });
  return std::async(std::launch::async, [inbox = loop_.inbox(), cache = cache_, address, handle_result] {
    inbox->Post(std::bind_front(handle_result, cache->RefreshAddresses(address)));
  });
}

}  // namespace sidewinder
