#pragma once

#include <array>
#include <string>
#include <vector>

namespace sidewinder {

// kJournalWrites, kJournalMarkers and kProbes are parts of kDeviceOperations. kPolls and kRecords are parts
// of kMessages, which counts the hosts' requests to the servers.
enum class WorkKind {
  kDeviceOperations,
  kDeviceKibibytes,
  kJournalWrites,
  kJournalMarkers,
  kProbes,
  kMessages,
  kMessageKibibytes,
  kPolls,
  kRecords,
  kHedges,
  kCpuMilliseconds,
};
inline constexpr std::array kWorkKindNames = {"device_ops", "device_kib", "journal_writes", "markers",
                                              "probes",     "messages",   "message_kib",    "polls",
                                              "records",    "hedges",     "cpu_ms"};

// Indexed by WorkKind.
using WorkCounts = std::array<double, kWorkKindNames.size()>;

// The figures of one step in a series of rising latency or load.
struct StepResult {
  std::string name;
  double goodput = 0;  // Completed guest requests per second.
  WorkCounts work_per_request{};
};

std::string DescribeStep(const StepResult& step);

// Returns one message for each kind of work per request that exceeds its lowest value in an earlier step by
// over 10% plus 0.02, and one if the goodput falls below 90% of an earlier step's. The margins cover random
// arrivals, and periodic work such as polls, which a fast disk does not need at all.
std::vector<std::string> FindWorkAmplification(const std::vector<StepResult>& steps);

}  // namespace sidewinder
