#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"
#include "proto/event.pb.h"

namespace sidewinder {

// Admits one event per node and minute. Keeps one entry per name, so names must be authenticated.
// Thread-safe.
class EventLimiter {
 public:
  bool AdmitEvent(const std::string& node_name);
  // Logs the refusal and returns its access_refused event, if that is admitted.
  std::optional<pb::Event> MakeRefusalEvent(const std::string& host, const std::string& reason);

 private:
  std::mutex mutex_;
  std::map<std::string, MonotonicTime> next_times_;
};

}  // namespace sidewinder
