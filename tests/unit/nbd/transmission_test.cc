#include <gtest/gtest.h>

#include "tests/unit/nbd/nbd_test_export.h"

namespace sidewinder::nbd {
namespace {

using enum Command;
constexpr uint64_t kCookie = 0x0102030405060708;

std::string EncodeRequest(Command command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
  return Encode(RequestHeader{
             .flags = flags, .command = command, .cookie = kCookie, .offset = offset, .length = length}) +
         std::string(command == kWrite ? length : 0, 'w');
}

std::string EncodeReply(Error error = Error::kNone) {
  return Encode(SimpleReply{.error = error, .cookie = kCookie});
}

std::string EncodeChunk(ChunkType type, const std::string& payload) {
  return Encode(ChunkHeader{.type = type, .cookie = kCookie, .length = payload.size()}) + payload;
}

struct TransmissionTest : testing::Test, TestExport {
  void SendRequests(TestClient& client, const std::string& request, size_t repeat_count = 1) {
    for (size_t index = 0; index < repeat_count; ++index) client.SendBytes(request);
    RunEvents();
  }

  // Completes requests until no more arrive, and returns their total length.
  uint64_t DrainDevice(const absl::Status& status = absl::OkStatus()) {
    uint64_t byte_count = 0;
    while (!device.requests.empty()) {
      for (const auto& request : device.requests) byte_count += request.range.length;
      device.CompleteRequests(status);
      RunEvents();
    }
    return byte_count;
  }

  std::string ExchangeRequest(TestClient& client, const std::string& request,
                              const absl::Status& status = absl::OkStatus()) {
    SendRequests(client, request);
    DrainDevice(status);
    return std::exchange(client.input, "");
  }
};

TEST_F(TransmissionTest, AcknowledgesWriteOnlyAfterDevice) {
  TestClient& client = ConnectStructured();
  SendRequests(client, EncodeRequest(kWrite, 512, 8192, kFuaFlag));
  ASSERT_EQ(device.requests.size(), 1);
  EXPECT_EQ(device.requests[0].range, (ByteRange{512, 8192}));
  EXPECT_EQ(std::ranges::count(device.requests[0].data.span(), 'w'), 8192);
  EXPECT_EQ(client.input, "");
  DrainDevice();
  EXPECT_EQ(client.input, std::string("\x67\x44\x66\x98\0\0\0\0\1\2\3\4\5\6\7\x08", 16));
}

TEST_F(TransmissionTest, ReadReplyFollowsNegotiation) {
  const std::string data(kMiB, static_cast<char>(FakeBlockDevice::kReadByte));
  EXPECT_TRUE(ExchangeRequest(ConnectSimple(), EncodeRequest(kRead, 512, kMiB)) == EncodeReply() + data);
  EXPECT_TRUE(ExchangeRequest(ConnectStructured(), EncodeRequest(kRead, 512, kMiB, kDontFragmentFlag)) ==
              EncodeChunk(ChunkType::kOffsetData, Encode(Be64(512)) + data));
}

TEST_F(TransmissionTest, TrimAndWriteZeroesMayExceedPayloadLimit) {
  TestClient& client = ConnectSimple();
  SendRequests(client, EncodeRequest(kTrim, 0, kGiB) + EncodeRequest(kWriteZeroes, 0, kGiB, kNoHoleFlag) +
                           EncodeRequest(kFlush, 0, 0));
  ASSERT_EQ(device.requests.size(), 2);
  for (const auto& request : device.requests)
    EXPECT_EQ(request.operation, FakeBlockDevice::Operation::kWriteZeroes);
  EXPECT_EQ(client.input, EncodeReply());
}

TEST_F(TransmissionTest, BlockStatusDescribesHolesAndData) {
  TestClient& client = ConnectStructured();
  device.allocated_ranges = {{8192, 512}};
  const std::string first_extent = Encode(Be32(kAllocationContextId)) + Encode(ExtentDescriptor{4096, 3});
  EXPECT_EQ(ExchangeRequest(client, EncodeRequest(kBlockStatus, 4096, 8192)),
            EncodeChunk(ChunkType::kBlockStatus,
                        first_extent + Encode(ExtentDescriptor{512, 0}) + Encode(ExtentDescriptor{3584, 3})));
  EXPECT_EQ(ExchangeRequest(client, EncodeRequest(kBlockStatus, 4096, 8192, kRequestOneFlag)),
            EncodeChunk(ChunkType::kBlockStatus, first_extent));
}

TEST_F(TransmissionTest, BlockStatusListsLittleMoreThanTheLastReplyHeld) {
  TestClient& client = ConnectStructured();
  const auto expect_hole = [&](uint64_t offset, uint32_t length) {
    EXPECT_EQ(ExchangeRequest(client, EncodeRequest(kBlockStatus, offset, 16 * kMiB, kRequestOneFlag)),
              EncodeChunk(ChunkType::kBlockStatus,
                          Encode(Be32(kAllocationContextId)) + Encode(ExtentDescriptor{length, 3})));
  };
  // A few ranges do not shorten the next query, which would take six more round trips for this hole.
  device.allocated_ranges = {{4096, 512}};
  expect_hole(0, 4096);
  device.allocated_ranges = {};
  expect_hole(8192, 16 * kMiB);

  for (uint64_t index = 1; index <= 17; ++index) device.allocated_ranges.push_back({index * 4096, 512});
  expect_hole(0, 4096);
  device.allocated_ranges = {};
  for (const uint32_t length : {256 * kKiB, 512 * kKiB, kMiB}) expect_hole(length, length);
}

TEST_F(TransmissionTest, ContinuesAfterRefusedRequests) {
  TestClient& client = ConnectSimple();
  const std::pair<std::string, Error> cases[] = {
      {EncodeRequest(kRead, kGiB, 512), Error::kInvalid},
      {EncodeRequest(kRead, UINT64_MAX - 511, 1024), Error::kInvalid},
      {EncodeRequest(kRead, 0, 33 * kMiB), Error::kInvalid},
      {EncodeRequest(kRead, 0, 512, kDontFragmentFlag), Error::kInvalid},
      {EncodeRequest(kWrite, kGiB, 512), Error::kNoSpace},
      {EncodeRequest(kWrite, 1, 512), Error::kInvalid},
      {EncodeRequest(kWrite, 0, 33 * kMiB), Error::kInvalid},
      {EncodeRequest(kWriteZeroes, kGiB, 512), Error::kNoSpace},
      {EncodeRequest(kTrim, kGiB, 512), Error::kInvalid},
      {EncodeRequest(kBlockStatus, 0, 512), Error::kInvalid},
      {EncodeRequest(Command{99}, 0, 512), Error::kInvalid},
      {EncodeRequest(kWrite, 0, 0), Error::kNone},
  };
  for (const auto& [request, expected_error] : cases) {
    SendRequests(client, request);
    EXPECT_EQ(std::exchange(client.input, ""), EncodeReply(expected_error));
  }
  EXPECT_TRUE(device.requests.empty());
}

TEST_F(TransmissionTest, AcceptsRequestsInGrownRange) {
  TestClient& client = ConnectSimple();
  device.size = 2 * kGiB;
  EXPECT_EQ(ExchangeRequest(client, EncodeRequest(kWrite, kGiB, 512)), EncodeReply());
}

TEST_F(TransmissionTest, ReportsDeviceErrors) {
  TestClient& client = ConnectStructured();
  const std::string write = EncodeRequest(kWrite, 0, 512);
  EXPECT_EQ(ExchangeRequest(client, write, absl::ResourceExhaustedError("")), EncodeReply(Error::kNoSpace));
  EXPECT_EQ(ExchangeRequest(client, write, absl::AbortedError("")), EncodeReply(Error::kShutdown));
  EXPECT_EQ(ExchangeRequest(client, EncodeRequest(kRead, 0, 512), absl::DataLossError("lost")),
            EncodeChunk(ChunkType::kError, Encode(ErrorPrefix{Error::kIo, 4}) + "lost"));
}

TEST_F(TransmissionTest, DisconnectWaitsForOutstandingRequests) {
  TestClient& client = ConnectSimple();
  EXPECT_EQ(ExchangeRequest(client, EncodeRequest(kWrite, 0, 512) + EncodeRequest(kDisconnect, 0, 0)),
            EncodeReply());
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(server.GetConnectionCount(), 0);
}

TEST_F(TransmissionTest, KernelNeedsNoHandshakeAndHasNoFinalWrites) {
  TestClient& client = OpenConnection(PeerKind::kKernel);
  EXPECT_EQ(ExchangeRequest(client, EncodeRequest(kWrite, 0, 512)), EncodeReply());
  client.undelivered_output = EncodeRequest(kWrite, 0, 1024) + EncodeRequest(kDisconnect, 0, 0);
  client.connection.reset();
  server.CloseDroppedConnections();
  EXPECT_FALSE(server.HasActiveSession());
  EXPECT_EQ(DrainDevice(), 0);
}

TEST_F(TransmissionTest, WritesBeforeDisconnectSurviveHangupAndPrecedeLaterConnection) {
  TestClient& client = ConnectSimple();
  SendRequests(client, EncodeRequest(kWrite, 0, 512), Session::kMaxRequestCount);
  SendRequests(client, EncodeRequest(kTrim, 0, 512));
  client.undelivered_output =
      EncodeRequest(kRead, 0, kMiB) + EncodeRequest(kWrite, 0, 1024) + EncodeRequest(kDisconnect, 0, 0);
  client.connection.reset();
  server.CloseDroppedConnections();
  EXPECT_TRUE(server.HasActiveSession());
  SendRequests(ConnectSimple(), EncodeRequest(kWrite, 0, 4096));
  EXPECT_EQ(device.requests.back().range.length, 4096);
  EXPECT_EQ(DrainDevice(), (Session::kMaxRequestCount + 1) * 512 + 1024 + 4096);
}

TEST_F(TransmissionTest, InvalidMagicClosesConnectionWithOutstandingRequest) {
  TestClient& client = ConnectSimple();
  SendRequests(client, EncodeRequest(kRead, 0, 512) + Encode(RequestHeader{.magic = 1}));
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(DrainDevice(), 512);
  EXPECT_EQ(server.GetConnectionCount(), 0);
}

TEST_F(TransmissionTest, LimitsOutstandingRequests) {
  TestClient& client = ConnectSimple();
  SendRequests(client, EncodeRequest(kWrite, 0, 512), 20000);
  EXPECT_EQ(device.requests.size(), Session::kMaxRequestCount);
  EXPECT_EQ(DrainDevice(), 20000 * 512);
  EXPECT_EQ(client.input.size(), 20000 * sizeof(SimpleReply));
}

TEST_F(TransmissionTest, BackloggedDeviceGetsOneRequestOfEachConnection) {
  device.is_backlogged = true;
  SendRequests(ConnectSimple(), EncodeRequest(kWrite, 0, 512), 100);
  SendRequests(ConnectSimple(), EncodeRequest(kRead, 0, 512), 100);
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(device.requests.size(), 2);
    device.CompleteRequests();
    RunEvents();
  }
  device.is_backlogged = false;
  device.CompleteRequests();
  RunEvents();
  EXPECT_EQ(device.requests.size(), 200 - 8);
}

TEST_F(TransmissionTest, ClientsThatStopReadingHoldBoundedMemoryAndBlockNoOtherClient) {
  constexpr size_t kClientCount = 4;
  constexpr size_t kReadCount = 5;
  event_duration = NbdServer::kStallTimeout / 25;  // The clients resume before they are closed.
  for (size_t index = 0; index < kClientCount; ++index) {
    TestClient& client = ConnectSimple();
    client.keeps_input = false;
    client.connection->SetReceivePaused(true);
    SendRequests(client, EncodeRequest(kRead, 0, 32 * kMiB), kReadCount);
  }
  EXPECT_EQ(DrainDevice(), NbdServer::kMaxSharedBytes);
  EXPECT_EQ(ExchangeRequest(ConnectSimple(), EncodeRequest(kWrite, 0, kMiB)), EncodeReply());

  for (TestClient& client : clients) client.connection->SetReceivePaused(false);
  RunEvents();
  EXPECT_EQ(DrainDevice(), kClientCount * kReadCount * 32 * kMiB - NbdServer::kMaxSharedBytes);
}

TEST_F(TransmissionTest, LargeRequestDoesNotWaitForTheConnectionsOfAnotherProcess) {
  for (int index = 0; index < 8; ++index) SendRequests(ConnectSimple(), EncodeRequest(kRead, 0, 32 * kMiB));
  const size_t request_count = device.requests.size();
  ASSERT_LT(request_count, 8);
  process_id = 1;
  SendRequests(ConnectSimple(), EncodeRequest(kRead, 0, 32 * kMiB), 2);
  EXPECT_EQ(device.requests.size(), request_count + 1);
}

TEST_F(TransmissionTest, LimitsConnections) {
  for (size_t index = 0; index < NbdServer::kMaxConnectionCount; ++index)
    EXPECT_FALSE(ConnectSimple().is_closed);
  EXPECT_TRUE(ConnectSimple().is_closed);
  clients.front().connection.reset();
  EXPECT_FALSE(ConnectSimple().is_closed);
}

TEST_F(TransmissionTest, UnsubmittedWritesOfDroppedConnectionNeverFollowLaterConnection) {
  TestClient& old_client = ConnectSimple();
  SendRequests(old_client, EncodeRequest(kWrite, 0, 512), Session::kMaxRequestCount + 10);
  old_client.connection.reset();
  SendRequests(ConnectSimple(), EncodeRequest(kWrite, 0, 4096));
  EXPECT_EQ(device.requests.back().range.length, 4096);
  device.CompleteRequests();
  RunEvents();
  EXPECT_TRUE(device.requests.empty());
}

}  // namespace
}  // namespace sidewinder::nbd
