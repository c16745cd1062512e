#pragma once

#include <map>
#include <mutex>
#include <string>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/time.h"

namespace sidewinder {

// Lets the viewers of one query share a recent response. Builds one response at a time, and keeps it for
// three times its build time, so that one query occupies the controller for at most a quarter of the time.
// Thread-safe.
class ResponseCache {
 public:
  struct Response {
    MonotonicTime time;  // When the build started.
    absl::StatusOr<std::string> json;
  };

  // Calls `build_json` unless a response for `key` is cached.
  Response GetResponse(const std::string& key, absl::FunctionRef<absl::StatusOr<std::string>()> build_json);

 private:
  struct Entry {
    MonotonicTime expiry_time;
    Response response;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace sidewinder
