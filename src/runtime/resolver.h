#pragma once

#include <future>
#include <map>
#include <string>
#include <vector>

#include "runtime/tcp_socket.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

// Resolves addresses without blocking its event loop. Each distinct address has at most one lookup in
// progress, on a thread of its own. An address that was resolved before is answered from that result while it
// is refreshed, so a DNS outage does not delay a reconnect.
class Resolver {
 public:
  using Result = absl::StatusOr<std::vector<SocketAddress>>;
  using Callback = absl::AnyInvocable<void(const std::string& address, const Result& result)>;

  Resolver(UringEventLoop& loop, Callback callback) : loop_(loop), callback_(std::move(callback)) {}

  // Causes at least one callback for `address`, inside this call if the result is known.
  void Resolve(const std::string& address);

 private:
  struct Entry {
    Result result;
    std::future<void> lookup;  // Valid while in progress. Its destructor joins the thread.
  };

  std::future<void> StartLookup(const std::string& address);
  void HandleLookupResult(const std::string& address, const Result& result);

  UringEventLoop& loop_;
  Callback callback_;
  std::map<std::string, Entry> entries_;
  CallbackScope scope_;
};

}  // namespace sidewinder
