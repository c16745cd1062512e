#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "runtime/tcp_socket.h"

namespace sidewinder {

// The last successful resolution of each HOST:PORT. Thread-safe.
class AddressCache {
 public:
  using Result = absl::StatusOr<std::vector<SocketAddress>>;
  using StoreHandler = std::function<void(const std::string& text)>;

  AddressCache() = default;
  // `store_handler` gets the text of the cache after each change. `text` is an earlier one, whose malformed
  // parts are ignored.
  AddressCache(const std::string& text, StoreHandler store_handler);

  // Does not block. NotFound if `address` is not numeric and was never resolved.
  Result FindAddresses(const std::string& address) const;
  // May block. Returns the cached result if the lookup fails.
  Result RefreshAddresses(const std::string& address);

 private:
  std::string FormatEntries() const;

  const StoreHandler store_handler_;
  mutable std::mutex mutex_;
  std::map<std::string, std::vector<SocketAddress>> entries_;
};

}  // namespace sidewinder
