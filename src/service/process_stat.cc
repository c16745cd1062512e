#include "service/process_stat.h"

#include <fmt/format.h>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "base/status_macros.h"
#include "service/files.h"

namespace sidewinder {

absl::StatusOr<ProcessStat> ReadProcessStat(pid_t process_id) {
  // Field numbers, as in proc(5). Field 2 is the name in parentheses, which may contain spaces.
  constexpr size_t kStateField = 3;
  constexpr size_t kThreadCountField = 20;
  constexpr size_t kStartTimeField = 22;
  const std::string path = fmt::format("/proc/{}/stat", process_id);
  SW_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  const std::vector<std::string> fields =
      absl::StrSplit(text.substr(text.rfind(')') + 1), ' ', absl::SkipEmpty());
  ProcessStat stat;
  if (fields.size() <= kStartTimeField - kStateField ||
      !absl::SimpleAtoi(fields[kThreadCountField - kStateField], &stat.thread_count) ||
      !absl::SimpleAtoi(fields[kStartTimeField - kStateField], &stat.start_time))
    return absl::DataLossError("cannot parse " + path);
  stat.state = fields[0][0];
  return stat;
}

}  // namespace sidewinder
