#include "service/request_meter.h"

#include <gmock/gmock.h>

namespace sidewinder {
namespace {

class RequestMeterTest : public testing::Test {
 protected:
  static constexpr std::string_view kPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  enum FrameType : uint8_t { kData = 0, kHeaders = 1, kReset = 3, kPing = 6 };

  static std::string MakeFrame(FrameType type, uint16_t stream_id, size_t size, bool is_last = false) {
    const std::array<uint8_t, 9> header = {static_cast<uint8_t>(size >> 16),
                                           static_cast<uint8_t>(size >> 8),
                                           static_cast<uint8_t>(size),
                                           type,
                                           is_last,
                                           0,
                                           0,
                                           static_cast<uint8_t>(stream_id >> 8),
                                           static_cast<uint8_t>(stream_id)};
    return std::string(header.begin(), header.end()) + std::string(size, '\0');
  }

  std::unique_ptr<RequestMeter> OpenConnection() {
    auto meter = std::make_unique<RequestMeter>(caller_bytes_);
    EXPECT_TRUE(meter->CountBytes(kPreface));
    return meter;
  }

  std::atomic<size_t> caller_bytes_ = 0;
};

TEST_F(RequestMeterTest, CountsARequestUntilItsLastByteInAnySegmentation) {
  const std::string bytes = std::string(kPreface) + MakeFrame(kHeaders, 1, 10) +
                            MakeFrame(kPing, 0, 8, true) + MakeFrame(kData, 1, 0) +
                            MakeFrame(kData, 1, 30, /*is_last=*/true);
  for (size_t segment_size = 1; segment_size < bytes.size(); ++segment_size) {
    RequestMeter meter(caller_bytes_);
    const std::string_view incomplete(bytes.data(), bytes.size() - 1);
    for (size_t offset = 0; offset < incomplete.size(); offset += segment_size)
      ASSERT_TRUE(meter.CountBytes(incomplete.substr(offset, segment_size)));
    ASSERT_EQ(caller_bytes_, RequestMeter::kConnectionBytes + RequestMeter::kStreamBytes + 40);
    ASSERT_TRUE(meter.CountBytes(bytes.substr(incomplete.size())));
    ASSERT_EQ(caller_bytes_, RequestMeter::kConnectionBytes);
  }
}

TEST_F(RequestMeterTest, ResetEndsOnlyItsOwnRequest) {
  const auto meter = OpenConnection();
  ASSERT_TRUE(
      meter->CountBytes(MakeFrame(kHeaders, 1, 10) + MakeFrame(kHeaders, 3, 20) + MakeFrame(kReset, 1, 4)));
  EXPECT_EQ(caller_bytes_, RequestMeter::kConnectionBytes + RequestMeter::kStreamBytes + 20);
}

TEST_F(RequestMeterTest, BurstOfSmallCallsIsWithinTheLimit) {
  const auto meter = OpenConnection();
  for (uint16_t index = 0; index < 10'000; ++index)
    ASSERT_TRUE(
        meter->CountBytes(MakeFrame(kHeaders, 2 * index + 1, 200) + MakeFrame(kData, 2 * index + 1, 1000)));
}

TEST_F(RequestMeterTest, ConnectionsOfOneCallerShareTheLimit) {
  const std::string frame = MakeFrame(kData, 1, RequestMeter::kMaxCallerBytes / 5);
  auto first_meter = OpenConnection();
  auto second_meter = OpenConnection();
  EXPECT_TRUE(first_meter->CountBytes(frame + frame + frame + frame));
  EXPECT_FALSE(second_meter->CountBytes(frame));
  first_meter.reset();
  second_meter.reset();
  EXPECT_EQ(caller_bytes_, 0);
}

TEST_F(RequestMeterTest, LimitsTheIdleConnectionsOfACaller) {
  std::vector<std::unique_ptr<RequestMeter>> meters(4096);
  for (auto& meter : meters) meter = OpenConnection();
  EXPECT_FALSE(RequestMeter(caller_bytes_).CountBytes(kPreface));
  meters.pop_back();
  EXPECT_TRUE(RequestMeter(caller_bytes_).CountBytes(kPreface));
}

}  // namespace
}  // namespace sidewinder
