#include "server/fault_request.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(FaultRequestTest, ZeroMeansNoCapAndNoDuration) {
  pb::DiskFaultRequest request;
  request.mutable_slow()->set_median_microseconds(20'000);
  request.mutable_slow()->set_p99_microseconds(300'000);
  const absl::StatusOr<FaultCommand> command = DecodeFaultRequest(request);
  ASSERT_TRUE(command.ok());
  const auto& fault = std::get<SlowFault>(std::get<DiskFault>(command->action));
  EXPECT_EQ(fault.p99, 300ms);
  EXPECT_FALSE(fault.maximum);
  EXPECT_FALSE(command->duration);
}

TEST(FaultRequestTest, RefusesValuesOutOfRange) {
  pb::DiskFaultRequest request;
  EXPECT_TRUE(absl::IsInvalidArgument(DecodeFaultRequest(request).status()));
  request.mutable_hang()->set_probability(2);
  EXPECT_TRUE(absl::IsInvalidArgument(DecodeFaultRequest(request).status()));
  request.mutable_bad_range()->set_offset(UINT64_MAX);
  request.mutable_bad_range()->set_length(2);
  EXPECT_TRUE(absl::IsInvalidArgument(DecodeFaultRequest(request).status()));
  request.mutable_freeze();
  request.set_duration_microseconds(UINT64_MAX);
  EXPECT_TRUE(absl::IsInvalidArgument(DecodeFaultRequest(request).status()));
}

}  // namespace
}  // namespace sidewinder
