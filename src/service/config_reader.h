#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace sidewinder {

// Reads typed values from a TOML file. A key is a path, such as "name", "tls.ca_file" or "disks[2].path".
//
// A key without `default_value` is required. A getter that fails records the error and returns a placeholder,
// so read every key, then call Finish() before using any value. Errors name the file, the key and the value.
class ConfigReader {
 public:
  // An unreadable or malformed file is reported by Finish().
  explicit ConfigReader(const std::filesystem::path& path);
  ~ConfigReader();

  bool HasKey(const std::string& key) const;

  std::string GetString(const std::string& key, std::optional<std::string> default_value = {});
  std::string GetChoice(const std::string& key, const std::vector<std::string>& choices,
                        std::optional<std::string> default_value = {});
  bool GetBool(const std::string& key, std::optional<bool> default_value = {});
  int64_t GetInteger(const std::string& key, int64_t minimum, int64_t maximum,
                     std::optional<int64_t> default_value = {});
  double GetNumber(const std::string& key, double minimum, double maximum,
                   std::optional<double> default_value = {});
  // Sizes and rates are integers or strings; see base/units.h.
  uint64_t GetSize(const std::string& key, std::optional<uint64_t> default_value = {});
  uint64_t GetRate(const std::string& key, std::optional<uint64_t> default_value = {});
  Duration GetDuration(const std::string& key, std::optional<Duration> default_value = {});
  // Returns an absolute path. A relative value starts at the directory of the file.
  std::filesystem::path GetPath(const std::string& key,
                                std::optional<std::filesystem::path> default_value = {});
  // HOST:PORT
  std::string GetAddress(const std::string& key, std::optional<std::string> default_value = {});
  // A required, non-empty array of HOST:PORT.
  std::vector<std::string> GetAddresses(const std::string& key);
  // Returns 0 if `key` is absent. Read the elements as "key[0]" or "key[0].field".
  size_t GetArraySize(const std::string& key);

  // Records an error that the caller found. `reason` follows the key and value, as in "must be below 2s".
  void RejectValue(const std::string& key, const std::string& reason);

  // Returns the first recorded error, together with any key that no getter has read.
  absl::Status Finish() const;

 private:
  class Document;
  std::unique_ptr<Document> document_;
};

}  // namespace sidewinder
