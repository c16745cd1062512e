// Assignment handling around a mirror that never gets its grant. The simulation covers serving mirrors.
#include "attachment/attachment.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulated/simulated_network.h"

namespace sidewinder {
namespace {

class MemoryStateFile final : public AttachmentStateFile {
 public:
  const pb::StoredAttachment& content() const override { return content_; }
  void StoreAssignment(const pb::Assignment& assignment) override {
    *content_.mutable_assignment() = assignment;
  }
  void StoreGuests(const pb::StoredGuests& guests) override { *content_.mutable_guests() = guests; }
  void StoreWriters(const pb::StoredWriters& writers) override { *content_.mutable_writers() = writers; }
  void StoreWritingVm(const pb::WritingVm& vm) override { *content_.mutable_writing_vm() = vm; }
  std::optional<pb::MirrorState> LoadState() override { return std::nullopt; }
  void StoreState(const pb::MirrorState&) override { ADD_FAILURE() << "the mirror has no grant"; }
  void EraseState() override {}
  WriteMark LoadMark(ReplicaId) override { return {}; }
  void StoreMark(int, ReplicaId, WriteMark) override {}

 private:
  pb::StoredAttachment content_;
};

struct MockClient : ControlPlane, MigrationClient {
  MOCK_METHOD(void, AcquireVolume, (uint64_t, uint64_t, ResultCallback<pb::Grant>), (override));
  MOCK_METHOD(void, FetchRecord, (uint64_t, ResultCallback<pb::MembershipRecord>), (override));
  MOCK_METHOD(void, ReportRecord, (const pb::MembershipRecord&, StatusCallback), (override));
  MOCK_METHOD(void, ReportDetach, (const pb::MembershipRecord&, StatusCallback), (override));
  MOCK_METHOD(void, FetchBackfillOrder, (const pb::SnapshotDescription&, ResultCallback<pb::BackfillOrder>),
              (override));
  MOCK_METHOD(void, ReadFromOwner, (std::span<const ByteRange>, ResultCallback<BufferList>), (override));
  MOCK_METHOD(void, ExchangePeerState, (pb::PeerState, ResultCallback<pb::PeerState>), (override));
  MOCK_METHOD(void, RequestHandover, (StatusCallback), (override));
};

struct AttachmentTest : testing::Test, AttachmentHandler {
  absl::Status OpenGuestSockets() override {
    is_listening = socket_status.ok();
    return socket_status;
  }
  void CloseGuestSockets() override { is_listening = false; }
  void HandleResize() override { ++resize_count; }
  void HandleStatusChange() override { ++status_change_count; }
  void HandleMirrorEvent(const MirrorEvent&) override {}
  void HandleRemoved() override { attachment.reset(); }

  // The size is `revision` GiB.
  absl::Status ApplyAssignment(uint64_t sequence, pb::AttachmentMode mode, uint64_t revision = 1) {
    pb::Assignment assignment;
    assignment.set_sequence(sequence);
    assignment.set_mode(mode);
    assignment.mutable_layout()->set_revision(revision);
    assignment.mutable_layout()->set_size_bytes(revision * kGiB);
    absl::Status status = attachment->ApplyAssignment(assignment);
    scheduler.RunFor(10ms);
    return status;
  }

  Scheduler scheduler;
  SimulatedLoop loop{scheduler};
  SimulatedNetwork network{scheduler};
  NetworkNode node{network, loop, "host0"};
  LaggingServers lagging_servers;
  CopyPacer copy_pacer;
  MemoryStateFile state_file;
  testing::NiceMock<MockClient> client;
  std::unique_ptr<Attachment> attachment = std::make_unique<Attachment>(
      MirrorConfig(),
      AttachmentEnvironment{loop, node, lagging_servers, copy_pacer, state_file, client, client, *this});
  absl::Status socket_status;
  bool is_listening = false;
  int resize_count = 0;
  int status_change_count = 0;
};

TEST_F(AttachmentTest, RepairBecomesGuestWithoutSecondAttach) {
  EXPECT_CALL(client, AcquireVolume).Times(1);
  ASSERT_TRUE(ApplyAssignment(1, pb::ATTACHMENT_MODE_REPAIR).ok());
  EXPECT_FALSE(is_listening);
  ASSERT_TRUE(ApplyAssignment(2, pb::ATTACHMENT_MODE_GUEST).ok());
  EXPECT_TRUE(is_listening);
}

TEST_F(AttachmentTest, OrdersModeAndLayoutIndependently) {
  EXPECT_CALL(client, AcquireVolume).Times(0);
  ASSERT_TRUE(ApplyAssignment(5, pb::ATTACHMENT_MODE_STANDBY, 2).ok());
  ASSERT_TRUE(ApplyAssignment(4, pb::ATTACHMENT_MODE_GUEST, 3).ok());
  ASSERT_TRUE(ApplyAssignment(6, pb::ATTACHMENT_MODE_STANDBY, 1).ok());
  EXPECT_EQ(attachment->GetStatus().state(), pb::AttachmentStatus::STANDBY);
  EXPECT_EQ(attachment->device().GetSize(), 3 * kGiB);
  EXPECT_EQ(resize_count, 2);
}

TEST_F(AttachmentTest, ThrottledWriteDoesNotUndoHandover) {
  pb::Assignment assignment;
  assignment.mutable_layout()->set_revision(1);
  assignment.mutable_layout()->set_size_bytes(kGiB);
  assignment.mutable_layout()->set_iops_limit(1);
  ASSERT_TRUE(attachment->ApplyAssignment(assignment).ok());
  for (int index = 0; index < 3; ++index)
    attachment->device().WriteZeroes({0, kBlockSize}, [](const absl::Status&) {});
  ASSERT_TRUE(ApplyAssignment(2, pb::ATTACHMENT_MODE_STANDBY).ok());
  scheduler.RunFor(5s);
  EXPECT_EQ(attachment->router().ServePeerExchange({}).held_writes_size(), 0);
}

TEST_F(AttachmentTest, StandbyThatHasMissedADetachFailsItsWaitingWrite) {
  pb::Assignment assignment;
  assignment.set_sequence(1);
  assignment.set_mode(pb::ATTACHMENT_MODE_STANDBY);
  assignment.set_peer_host("host1");
  assignment.mutable_layout()->set_revision(1);
  assignment.mutable_layout()->set_size_bytes(kGiB);
  ASSERT_TRUE(attachment->ApplyAssignment(assignment).ok());
  absl::Status write_status;
  attachment->router().RegisterClient(this, 7, ClientKind::kUnknown);
  attachment->device().SelectClient(this);
  attachment->device().WriteZeroes({0, kBlockSize},
                                   [&](const absl::Status& status) { write_status = status; });
  assignment.set_sequence(3);
  assignment.set_return_sequence(3);
  assignment.set_mode(pb::ATTACHMENT_MODE_GUEST);
  assignment.clear_peer_host();
  ASSERT_TRUE(attachment->ApplyAssignment(assignment).ok());
  scheduler.RunFor(10ms);
  EXPECT_TRUE(absl::IsFailedPrecondition(write_status));
}

TEST_F(AttachmentTest, RefusesDelayedRemoval) {
  ASSERT_TRUE(ApplyAssignment(5, pb::ATTACHMENT_MODE_GUEST).ok());
  EXPECT_TRUE(absl::IsFailedPrecondition(attachment->StartRemoval(4)));
  EXPECT_TRUE(is_listening);
}

TEST_F(AttachmentTest, RemovalClosesSocketsAtOnceAndWaitsBrieflyForOpen) {
  ASSERT_TRUE(ApplyAssignment(1, pb::ATTACHMENT_MODE_GUEST).ok());
  ASSERT_TRUE(attachment->StartRemoval(2).ok());
  EXPECT_FALSE(is_listening);
  EXPECT_TRUE(absl::IsUnavailable(ApplyAssignment(3, pb::ATTACHMENT_MODE_GUEST)));
  EXPECT_NE(attachment, nullptr);
  scheduler.RunFor(2s);
  EXPECT_EQ(attachment, nullptr);
}

TEST_F(AttachmentTest, DeniedAttachRemovesAttachment) {
  EXPECT_CALL(client, AcquireVolume).WillOnce([&](uint64_t, uint64_t, ResultCallback<pb::Grant> callback) {
    loop.Post([callback = std::move(callback)]() mutable { callback(absl::PermissionDeniedError("")); });
  });
  ASSERT_TRUE(ApplyAssignment(1, pb::ATTACHMENT_MODE_GUEST).ok());
  EXPECT_EQ(attachment, nullptr);
}

TEST_F(AttachmentTest, ReportsAndRetriesSocketError) {
  socket_status = absl::InternalError("cannot bind");
  EXPECT_EQ(ApplyAssignment(1, pb::ATTACHMENT_MODE_GUEST), socket_status);
  EXPECT_EQ(attachment->GetStatus().wait_reason(), "cannot bind");
  socket_status = absl::OkStatus();
  scheduler.RunFor(1s);
  EXPECT_TRUE(is_listening);
}

TEST_F(AttachmentTest, UnchangedStatusRequestsNoHeartbeat) {
  ASSERT_TRUE(ApplyAssignment(1, pb::ATTACHMENT_MODE_STANDBY).ok());
  ASSERT_TRUE(ApplyAssignment(1, pb::ATTACHMENT_MODE_STANDBY).ok());
  scheduler.RunFor(60s);
  EXPECT_EQ(status_change_count, 1);
}

}  // namespace
}  // namespace sidewinder
