#include "runtime/address_cache.h"

#include "absl/strings/str_split.h"

namespace sidewinder {

// Each line is "HOST:PORT NUMERIC_ADDRESS".
AddressCache::AddressCache(const std::string& text, StoreHandler store_handler)
    : store_handler_(std::move(store_handler)) {
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, ' ');
    if (const Result addresses = ParseNumericAddress(fields.second); addresses.ok())
      entries_[fields.first].push_back(addresses->front());
  }
}

AddressCache::Result AddressCache::FindAddresses(const std::string& address) const {
  if (Result numeric_result = ParseNumericAddress(address); numeric_result.ok()) return numeric_result;
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(address);
  if (entry == entries_.end()) return absl::NotFoundError("address=" + address + " was never resolved");
  return entry->second;
}

AddressCache::Result AddressCache::RefreshAddresses(const std::string& address) {
  Result result = ResolveAddress(address);
  const std::lock_guard lock(mutex_);
  if (!result.ok()) return entries_.contains(address) ? entries_[address] : result;
  const std::string previous_text = FormatEntries();
  entries_[address] = *result;
  if (const std::string text = FormatEntries(); store_handler_ && text != previous_text) store_handler_(text);
  return result;
}

std::string AddressCache::FormatEntries() const {
  std::string text;
  for (const auto& [name, addresses] : entries_) {
    for (const SocketAddress& address : addresses) text += name + " " + FormatSocketAddress(address) + "\n";
  }
  return text;
}

}  // namespace sidewinder
