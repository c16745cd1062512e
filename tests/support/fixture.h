#pragma once

#include <zlib.h>

#include <array>
#include <string>

#include "base/check.h"

namespace sidewinder {

// Returns the content of tests/fixtures/`name`, decompressed if it is a gzip file.
inline std::string ReadFixture(const std::string& name) {
  gzFile file = gzopen((FIXTURE_DIRECTORY "/" + name).c_str(), "rb");
  SW_CHECK(file != nullptr);
  std::string content;
  std::array<char, 65536> chunk{};
  for (int length = 0; (length = gzread(file, chunk.data(), chunk.size())) > 0;)
    content.append(chunk.data(), length);
  SW_CHECK(gzclose(file) == Z_OK);
  return content;
}

}  // namespace sidewinder
