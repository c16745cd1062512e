#include "service/counter_file.h"

#include <fstream>

#include "gtest/gtest.h"
#include "service/files.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

TEST(CounterFileTest, OnlyTheLastStoredFileIsValid) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "counter";
  EXPECT_EQ(LoadCounterFile(path), std::nullopt);
  ASSERT_TRUE(StoreCounterFile(path, 1).ok());
  const std::string old_content = ReadFile(path).value();
  const std::filesystem::path copy_path = directory.path() / "copy";
  std::filesystem::copy_file(path, copy_path);
  ASSERT_TRUE(StoreCounterFile(path, 2).ok());
  EXPECT_EQ(LoadCounterFile(path), 2);

  const std::string edited_content = ReadFile(path).value().replace(0, 1, "1");
  for (const std::string& content : {edited_content, old_content}) {
    std::ofstream(path) << content;
    EXPECT_EQ(LoadCounterFile(path), std::nullopt) << content;
  }
  std::filesystem::rename(copy_path, path);
  EXPECT_EQ(LoadCounterFile(path), std::nullopt);
}

}  // namespace
}  // namespace sidewinder
