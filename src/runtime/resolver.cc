#include "runtime/resolver.h"

#include "base/thread_start.h"

namespace sidewinder {

void Resolver::Resolve(const std::string& address) {
  Entry& entry = entries_[address];
  if (Result numeric_result = ParseNumericAddress(address); numeric_result.ok()) {
    entry.result = std::move(numeric_result);
  } else if (!entry.lookup.valid()) {
    const absl::Status status = TryStartThread([&] { entry.lookup = StartLookup(address); });
    if (!status.ok() && !entry.result.ok())
      return callback_(address, absl::UnavailableError(status.message()));
  }
  if (entry.result.ok()) callback_(address, entry.result);
}

std::future<void> Resolver::StartLookup(const std::string& address) {
  auto handle_result =
      scope_.Bind([this, address](const Result& result) { HandleLookupResult(address, result); });
  return std::async(std::launch::async, [inbox = loop_.inbox(), address, handle_result] {
    inbox->Post(std::bind_front(handle_result, ResolveAddress(address)));
  });
}

void Resolver::HandleLookupResult(const std::string& address, const Result& result) {
  Entry& entry = entries_[address];
  entry.lookup.get();
  if (result.ok() || !entry.result.ok()) entry.result = result;
  callback_(address, entry.result);
}

}  // namespace sidewinder
