#pragma once

#include <future>
#include <map>
#include <string>

#include "runtime/address_cache.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

// Resolves addresses without blocking its event loop. Each distinct address has at most one lookup in
// progress, on a thread of its own. An address that was resolved before is answered from that result while it
// is refreshed, so a DNS outage does not delay a reconnect.
class Resolver {
 public:
  using Result = AddressCache::Result;
  using Callback = absl::AnyInvocable<void(const std::string& address, const Result& result)>;

  Resolver(UringEventLoop& loop, std::shared_ptr<AddressCache> cache, Callback callback)
      : loop_(loop), cache_(std::move(cache)), callback_(std::move(callback)) {}

  // Causes at least one callback for `address`, inside this call if the result is known.
  void Resolve(const std::string& address);

 private:
  std::future<void> StartLookup(const std::string& address);

  UringEventLoop& loop_;
  const std::shared_ptr<AddressCache> cache_;
  Callback callback_;
  std::map<std::string, std::future<void>> lookups_;  // In progress. Destroying one joins its thread.
  CallbackScope scope_;
};

}  // namespace sidewinder
