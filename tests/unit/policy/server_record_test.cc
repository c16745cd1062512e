#include "policy/server_record.h"

#include "protocol/messages.h"
#include "tests/unit/policy/test_fleet.h"

namespace sidewinder {
namespace {

pb::ServerHeartbeat MakeHeartbeat(DiskId disk_id, WriteMark mark) {
  pb::ServerHeartbeat heartbeat;
  pb::DiskReport& disk = *heartbeat.mutable_report()->add_disks();
  disk.set_disk_id(disk_id);
  *disk.mutable_mark() = EncodeMark(mark);
  return heartbeat;
}

TEST(ServerRecordTest, DelayedHeartbeatOfAnEarlierProcessIsIgnored) {
  pb::ServerRecord server;
  const auto report_disk = [&](DiskId disk_id, Duration start_time, Duration send_time) {
    pb::ServerHeartbeat heartbeat = MakeHeartbeat(disk_id, {});
    heartbeat.mutable_registration()->set_start_unix_microseconds(start_time / 1us);
    heartbeat.set_unix_microseconds(send_time / 1us);
    ApplyServerHeartbeat(server, heartbeat);
    return FindDiskById(server.report(), disk_id) != nullptr;
  };
  EXPECT_TRUE(report_disk(1, 1h, 1h));
  EXPECT_TRUE(report_disk(2, 2h, 2h));
  EXPECT_FALSE(report_disk(1, 1h, 2h - 1s));
  EXPECT_TRUE(report_disk(3, 2h, 2h - 1s)) << "the clock of the registered process was set back";
  EXPECT_TRUE(report_disk(4, 2h - 5s, 2h + 1s)) << "the clock was set back before a restart";
  EXPECT_TRUE(report_disk(5, 1h, 1h)) << "the clock was set back by more than any call is delayed";
}

TEST(ServerRecordTest, KeepsWhatRepairsAndScrubsArePlannedFrom) {
  pb::ServerHeartbeat heartbeat = MakeHeartbeat(1, {});
  pb::DiskReport& disk = *heartbeat.mutable_report()->mutable_disks(0);
  disk.set_remapped_block_count(3);
  disk.set_spare_block_count(2);
  disk.set_lacks_checksum_space(true);
  disk.add_unprotected_replica_ids(7);
  pb::ServerRecord server;
  ApplyServerHeartbeat(server, heartbeat);
  const pb::DiskReport& stored = server.report().disks(0);
  EXPECT_EQ(stored.remapped_block_count(), 3);
  EXPECT_EQ(stored.spare_block_count(), 2);
  EXPECT_TRUE(stored.lacks_checksum_space());
  EXPECT_EQ(stored.unprotected_replica_ids_size(), 1);
}

TEST(ServerRecordTest, MarkOfEarlierMountStaysUntilChecked) {
  pb::ServerRecord server;
  ApplyServerHeartbeat(server, MakeHeartbeat(1000, {1, 30, 0b10}));
  ApplyServerHeartbeat(server, MakeHeartbeat(1000, {1, 50, 0b100}));
  ApplyServerHeartbeat(server, MakeHeartbeat(1000, {1, 40}));
  pb::ServerHeartbeat remounted = MakeHeartbeat(1000, {2, 3});
  ApplyServerHeartbeat(server, remounted);
  EXPECT_EQ(DecodeMark(server.marks(0).mark()), (WriteMark{1, 50, 0b100}));

  *remounted.mutable_checked_marks() = server.marks();
  ApplyServerHeartbeat(server, remounted);
  EXPECT_EQ(DecodeMark(server.marks(0).mark()), (WriteMark{2, 3}));
}

TEST(ServerRecordTest, UnmountedDiskKeepsItsIdUntilAnotherIsMounted) {
  pb::ServerRecord server;
  ApplyServerHeartbeat(server, MakeHeartbeat(1000, {1, 1}));
  ApplyServerHeartbeat(server, MakeHeartbeat(0, {}));
  EXPECT_NE(FindDiskById(server.report(), 1000), nullptr);
  ApplyServerHeartbeat(server, MakeHeartbeat(2000, {1, 1}));
  EXPECT_EQ(FindDiskById(server.report(), 1000), nullptr);
  EXPECT_EQ(server.marks_size(), 2) << "the old disk may return";
}

TEST(ServerRecordTest, OnlyUncleanGrantCarriesDiskMarks) {
  pb::ServerRecord server;
  pb::VolumeRecord volume = MakeTestVolume();
  pb::ServerHeartbeat heartbeat = MakeHeartbeat(1000, {1, 50});
  heartbeat.mutable_report()->mutable_disks(0)->mutable_intact_replicas()->add_ids(
      volume.layout().replicas(0).replica_id());
  ApplyServerHeartbeat(server, heartbeat);
  for (const int expected_mark_count : {0, 1}) {
    pb::Grant grant = AttachTestHost(volume, "host0");
    AddDiskMarks(grant, server);
    EXPECT_EQ(grant.record().marks_size(), expected_mark_count);
  }
}

}  // namespace
}  // namespace sidewinder
