#include "policy/serial_assignment.h"

#include <gmock/gmock.h>

#include "protocol/disk_serial.h"

namespace sidewinder {
namespace {

TEST(SerialAssignmentTest, ExistingVolumeKeepsItsSerialUnlessItCollides) {
  const auto make_volume = [](VolumeId volume_id, const std::string& name) {
    auto volume = std::make_shared<pb::VolumeRecord>();
    volume->mutable_layout()->set_volume_id(volume_id);
    volume->mutable_layout()->set_name(name);
    return volume;
  };
  const auto volume = make_volume(1, "customer-database-volume-1");
  std::vector<SharedVolume> host_volumes = {volume, make_volume(2, "customer-database")};
  ResolveDiskSerialCollision(*volume, host_volumes, 7);
  EXPECT_EQ(GetDiskSerial(volume->layout()), "customer-database-vo");

  host_volumes.push_back(make_volume(3, "customer-database-volume-2"));
  ResolveDiskSerialCollision(*volume, host_volumes, 7);
  EXPECT_THAT(GetDiskSerial(volume->layout()), testing::MatchesRegex("customer-[+][0-9a-f]{10}"));
  EXPECT_EQ(volume->layout().revision(), 7);
}

}  // namespace
}  // namespace sidewinder
