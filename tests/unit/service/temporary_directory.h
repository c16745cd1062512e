#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/check.h"
#include "service/files.h"

namespace sidewinder {

class TemporaryDirectory {
 public:
  TemporaryDirectory() {
    std::string pattern = std::filesystem::temp_directory_path() / "sidewinder-test-XXXXXX";
    SW_CHECK(mkdtemp(pattern.data()) != nullptr);
    path_ = pattern;
  }
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }

  std::filesystem::path WriteFile(const std::string& name, const std::string& content) const {
    SW_CHECK(ReplaceFile(path_ / name, content).ok());
    return path_ / name;
  }

 private:
  std::filesystem::path path_;
};

}  // namespace sidewinder
