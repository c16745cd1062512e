#include "bench/load/history_writer.h"

#include <fmt/format.h>

namespace sidewinder {

HistoryWriter::HistoryWriter(std::filesystem::path path) : path_(std::move(path)), output_(path_) {
  output_ << "volume,operation,offset,length,due_time,send_time,end_time,errno,values\n";
}

void HistoryWriter::RecordAttempt(std::string_view volume_name, const LoadRequest& request, int error_number,
                                  std::span<const SectorValue> read_values) {
  fmt::memory_buffer row;
  const auto appender = std::back_inserter(row);
  fmt::format_to(appender, "{},{},{},{},{:.6f},{:.6f},{:.6f},{},", volume_name,
                 GetOperationName(request.operation), request.range.offset, request.range.length,
                 ToSeconds(request.due_time.time_since_epoch()),
                 ToSeconds(request.send_time.time_since_epoch()),
                 ToSeconds(MonotonicTime::clock::now().time_since_epoch()), error_number);
  if (!request.IsRead()) fmt::format_to(appender, "{}", request.write_ids.back());
  for (size_t start = 0, end = 0; start < read_values.size(); start = end) {
    while (end < read_values.size() && read_values[end] == read_values[start]) ++end;
    fmt::format_to(appender, "{}{}*{}", start == 0 ? "" : " ", read_values[start], end - start);
  }
  row.push_back('\n');
  const std::lock_guard lock(mutex_);
  output_.write(row.data(), row.size());
}

absl::Status HistoryWriter::Flush() {
  const std::lock_guard lock(mutex_);
  if (output_.flush()) return absl::OkStatus();
  return absl::UnavailableError("cannot write history_file=" + path_.string());
}

}  // namespace sidewinder
