#include "protocol/frame_channel.h"

#include <map>
#include <vector>

#include "gmock/gmock.h"
#include "protocol/messages.h"
#include "tests/support/fixture.h"

namespace sidewinder {
namespace {

// Keeps what is sent, so that a test can feed it back to the same channel.
struct LoopbackConnection : Connection {
  void SetReceiver(Receiver* new_receiver) override { receiver = new_receiver; }
  void Send(Buffer buffer) override { SendCopy(buffer.span()); }
  void SendCopy(std::span<const uint8_t> data) override {
    bytes.insert(bytes.end(), data.begin(), data.end());
  }
  size_t GetUnsentByteCount() const override { return bytes.size(); }
  void SetReceivePaused(bool) override {}
  bool HasUnreadBytes() const override { return has_unread_bytes; }

  bool has_unread_bytes = false;
  Receiver* receiver = nullptr;
  std::vector<uint8_t> bytes;
};

class FrameChannelTest : public testing::Test, public FrameChannel::Handler {
 protected:
  void HandleFrame(Frame frame) override { frames_.push_back(std::move(frame)); }
  void HandleClose(absl::Status reason) override { close_reason_ = std::move(reason); }

  void DeliverInSegments(size_t segment_size) {
    const std::span<const uint8_t> bytes = connection_->bytes;
    for (size_t offset = 0; offset < bytes.size(); offset += segment_size) {
      connection_->receiver->HandleBytes(
          bytes.subspan(offset, std::min(segment_size, bytes.size() - offset)));
    }
  }

  LoopbackConnection* connection_ = new LoopbackConnection;
  FrameChannel channel_{std::unique_ptr<Connection>(connection_), *this};
  std::vector<Frame> frames_;
  absl::Status close_reason_;
};

TEST_F(FrameChannelTest, ReassemblesFramesFromAnySegmentation) {
  const std::vector<uint8_t> data(kSectorSize, 0xab);
  channel_.Send({.type = FrameType::kWrite, .offset = kMiB, .length = kSectorSize}, Buffer::CopyFrom(data));
  channel_.Send({.type = FrameType::kGetProgress, .request_id = 7});
  for (size_t segment_size = 1; segment_size <= connection_->bytes.size(); ++segment_size) {
    frames_.clear();
    DeliverInSegments(segment_size);
    ASSERT_EQ(frames_.size(), 2U);
    EXPECT_EQ(frames_[0].header.offset, kMiB);
    EXPECT_THAT(data, testing::ElementsAreArray(frames_[0].payload.data(), frames_[0].payload.size()));
    EXPECT_EQ(frames_[1].header.request_id, 7U);
  }
}

TEST_F(FrameChannelTest, FrameHasWaitedOnlyIfTheSocketWasEmptied) {
  channel_.Send({.type = FrameType::kWrite, .length = kBlockSize}, Buffer::AllocateZeroed(kBlockSize));
  for (const bool has_unread_bytes : {false, true}) {
    connection_->has_unread_bytes = has_unread_bytes;
    DeliverInSegments(kSectorSize);
    EXPECT_EQ(frames_.back().has_waited_for_bytes, !has_unread_bytes);
  }
}

TEST_F(FrameChannelTest, ParsesFramesOfVersion1) {
  std::ranges::copy(ReadFixture("wire-v1.bin.gz"), std::back_inserter(connection_->bytes));
  DeliverInSegments(connection_->bytes.size());
  ASSERT_EQ(close_reason_, absl::OkStatus());
  std::map<FrameType, Frame> requests;
  std::map<FrameType, Frame> replies;
  for (const Frame& frame : frames_) (frame.header.IsReply() ? replies : requests)[frame.header.type] = frame;
  ASSERT_EQ(requests.size(), 12U);
  ASSERT_EQ(replies.size(), 12U);

  pb::OpenRequest open_request;
  ASSERT_TRUE(ParseMessage(requests[FrameType::kOpen].payload, open_request));
  EXPECT_EQ(open_request.max_protocol_version(), 1U);
  pb::OpenReply open_reply;
  ASSERT_TRUE(ParseMessage(replies[FrameType::kOpen].payload, open_reply));
  const FrameHeader& write_reply = replies[FrameType::kWrite].header;
  EXPECT_EQ(write_reply.mark.mount_id, open_reply.mount_history().rbegin()->mount_id());
  EXPECT_EQ(write_reply.sequence, 0x100'0001U);
  EXPECT_EQ(write_reply.range(), (ByteRange{kMiB, kBlockSize}));
  EXPECT_EQ(requests[FrameType::kWriteZeroes].header.range(), (ByteRange{2 * kMiB, 2 * kBlockSize}));
  EXPECT_EQ(replies[FrameType::kRead].payload.data()[0], 'a');
  EXPECT_TRUE(requests[FrameType::kHash].header.IsBackground());
  EXPECT_EQ(ParseRanges(replies[FrameType::kGetAllocation].payload).value().at(0).offset, kMiB);
}

TEST_F(FrameChannelTest, StopsAtARangeThatOverflows) {
  channel_.Send({.type = FrameType::kRead, .offset = ~uint64_t{511}, .length = kBlockSize});
  channel_.Send({.type = FrameType::kGetProgress});
  DeliverInSegments(10);
  EXPECT_TRUE(frames_.empty());
  EXPECT_THAT(close_reason_.ToString(), testing::HasSubstr("length=4096"));
}

TEST(RangeListTest, RoundTripsAndRefusesOverflow) {
  const std::vector<ByteRange> ranges = {{0, kSectorSize}, {kGiB, kMiB}};
  pb::RangeList range_list = EncodeRanges(ranges);
  EXPECT_EQ(ParseRanges(SerializeMessage(range_list)).value(), ranges);
  range_list.add_runs(~uint64_t{0});
  EXPECT_FALSE(DecodeRanges(range_list).ok());
}

TEST(ReplyStatusTest, ReplacesBytesThatAreNotPrintableAscii) {
  constexpr uint8_t kPayload[] = {'a', '\n', 0xc3};
  const Frame reply{{.status = FrameStatus::kIoError}, Buffer::CopyFrom(kPayload)};
  EXPECT_EQ(GetReplyStatus(reply).message(), "a??");
}

}  // namespace
}  // namespace sidewinder
