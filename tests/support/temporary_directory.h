#pragma once

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/check.h"

namespace sidewinder {

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path()) {
    std::string pattern = parent / "sidewinder-test-XXXXXX";
    SW_CHECK(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

  std::filesystem::path WriteFile(const std::string& name, const std::string& content) const {
    SW_CHECK(std::ofstream(path_ / name) << content << std::flush);
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace sidewinder
