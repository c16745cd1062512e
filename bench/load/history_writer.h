#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>
#include <span>

#include "bench/load/load_request.h"

namespace sidewinder {

// Writes one CSV row per attempt of a request. bench/README.md describes the columns. Thread-safe.
class HistoryWriter {
 public:
  explicit HistoryWriter(std::filesystem::path path);

  // `read_values` is empty unless the attempt is a successful read.
  void RecordAttempt(std::string_view volume_name, const LoadRequest& request, int error_number,
                     std::span<const SectorValue> read_values);

  // Fails if opening the file or any write so far has failed.
  absl::Status Flush();

 private:
  const std::filesystem::path path_;
  std::mutex mutex_;
  std::ofstream output_;
};

}  // namespace sidewinder
