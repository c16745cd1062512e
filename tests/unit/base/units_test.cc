#include "base/units.h"

#include <gmock/gmock.h>

#include "base/types.h"

namespace sidewinder {
namespace {

TEST(UnitsTest, ParsesBinarySizes) {
  EXPECT_EQ(ParseSize("4096").value(), 4096);
  EXPECT_EQ(ParseSize("64K").value(), 64 * kKiB);
  EXPECT_EQ(ParseSize("50GiB").value(), 50 * kGiB);
  EXPECT_EQ(ParseSize("50gb").value(), 50 * kGiB);
  EXPECT_EQ(ParseSize("1.5 TiB").value(), 1536 * kGiB);
  EXPECT_EQ(ParseRate("100MiB/s").value(), 100 * kMiB);
}

TEST(UnitsTest, ParsesRatesInBits) {
  for (const char* text : {"10Gb/s", "10Gb", "10 Gbps", "10Gbit/s", "10gbit", "10 Gbits/s", "10000Mb/s"})
    EXPECT_EQ(ParseRate(text).value_or(0), 1'250'000'000) << text;
  for (const char* text : {"8Gib/s", "8Gibit/s", "1GB/s", "1GBps", "1g"})
    EXPECT_EQ(ParseRate(text).value_or(0), kGiB) << text;
  EXPECT_EQ(ParseRate("2.5Gbit/s").value(), 312'500'000);
  EXPECT_EQ(ParseRate("80bit/s").value(), 10);
  EXPECT_EQ(ParseSize("10Gb").value(), 10 * kGiB);
}

TEST(UnitsTest, RejectsAmbiguousAndInvalidRates) {
  for (const char* text : {"10gb/s", "10mbps", "10kb", "10b/s", "10gib/s"})
    EXPECT_THAT(ParseRate(text).status().ToString(), testing::HasSubstr("bits or bytes")) << text;
  for (const char* text : {"", "/s", "Gb/s", "1bit/s", "1KMbit", "1Xbit", "1ibit", "99999Ebit"})
    EXPECT_FALSE(ParseRate(text).ok()) << text;
}

TEST(UnitsTest, RejectsInvalidSizes) {
  for (const char* text : {"", "G", "-1", "1X", "1.5", "1..5G", ".5G", "1e3", "8E", "1GG", " 1", "1 ", "0x10",
                           "99999999999999999999E", "1G/s"}) {
    EXPECT_THAT(ParseSize(text).status().ToString(), testing::HasSubstr('"' + std::string(text) + '"'));
  }
}

TEST(UnitsTest, ParsesDurationsOnlyWithUnit) {
  EXPECT_EQ(ParseDuration("300ms").value(), 300ms);
  EXPECT_EQ(ParseDuration("1.7s").value(), 1700ms);
  EXPECT_EQ(ParseDuration("7d").value(), 168h);
  for (const char* text : {"", "60", "0", "-1s", "1M", "infs", "3651d"}) {
    EXPECT_FALSE(ParseDuration(text).ok()) << text;
  }
}

TEST(UnitsTest, FormatsForDisplay) {
  EXPECT_EQ(FormatSize(512), "512 B");
  EXPECT_EQ(FormatSize(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(FormatSize(kGiB - 1), "1 GiB");
  EXPECT_EQ(FormatSize(UINT64_MAX), "16 EiB");
  EXPECT_EQ(FormatDuration(300ms), "300ms");
  EXPECT_EQ(FormatDuration(1700ms), "1.7s");
  EXPECT_EQ(FormatDuration(125s), "2m05s");
}

TEST(UnitsTest, ValidatesNames) {
  EXPECT_TRUE(ValidateName("volume", "vm-1_disk.0").ok());
  EXPECT_TRUE(ValidateName("volume", std::string(63, 'a')).ok());
  EXPECT_FALSE(ValidateName("volume", std::string(64, 'a')).ok());
  for (const char* name : {"", "..", "-a", "a/b", "a b", "a\n", "é"}) {
    EXPECT_FALSE(ValidateName("volume", name).ok()) << name;
  }
}

}  // namespace
}  // namespace sidewinder
