#include "runtime/resolver.h"

namespace sidewinder {

void Resolver::Resolve(const std::string& address) {
  Entry& entry = entries_[address];
  if (Result numeric_result = ParseNumericAddress(address); numeric_result.ok()) {
    entry.result = std::move(numeric_result);
  } else if (!entry.lookup.valid()) {
    auto handle_result =
        scope_.Bind([this, address](const Result& result) { HandleLookupResult(address, result); });
    entry.lookup = std::async(std::launch::async, [inbox = loop_.inbox(), address, handle_result] {
      inbox->Post(std::bind_front(handle_result, ResolveAddress(address)));
    });
  }
  if (entry.result.ok()) callback_(address, entry.result);
}

void Resolver::HandleLookupResult(const std::string& address, const Result& result) {
  Entry& entry = entries_[address];
  entry.lookup.get();
  if (result.ok() || !entry.result.ok()) entry.result = result;
  callback_(address, entry.result);
}

}  // namespace sidewinder
