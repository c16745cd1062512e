#include <gmock/gmock.h>

#include "tests/unit/nbd/nbd_test_export.h"

namespace sidewinder::nbd {
namespace {

using testing::_;
using testing::ElementsAre;
using testing::Pair;
using enum OptionReplyType;

struct HandshakeTest : testing::Test, TestExport {
  std::vector<std::pair<OptionReplyType, std::string>> ExchangeOption(TestClient& client,
                                                                      const std::string& option) {
    client.SendBytes(option);
    RunEvents();
    std::vector<std::pair<OptionReplyType, std::string>> replies;
    while (!client.input.empty()) {
      const auto header = client.TakeMessage<OptionReplyHeader>();
      replies.emplace_back(header.type, client.TakeBytes(header.length));
    }
    return replies;
  }
};

TEST_F(HandshakeTest, ServesExportNameOptionWithPadding) {
  TestClient& client = OpenConnection();
  client.SendBytes(Encode(Be32(kFixedNewstyleFlag)) + EncodeOption(Option::kExportName, "vol0"));
  RunEvents();
  EXPECT_EQ(client.TakeBytes(18), std::string("NBDMAGICIHAVEOPT\0\3", 18));
  EXPECT_EQ(client.TakeBytes(10), std::string("\0\0\0\0\x40\0\0\0\x09\x6d", 10));
  EXPECT_EQ(client.input, std::string(124, '\0'));
}

TEST_F(HandshakeTest, GoReportsBlockSizes) {
  EXPECT_THAT(ExchangeOption(Negotiate(""), EncodeGo("")),
              ElementsAre(Pair(kInfo, _), Pair(kInfo, std::string("\0\3\0\0\2\0\0\0\x10\0\2\0\0\0", 14)),
                          Pair(kAck, "")));
}

TEST_F(HandshakeTest, ContinuesAfterRefusedOptions) {
  TestClient& client = Negotiate("");
  const std::pair<std::string, OptionReplyType> cases[] = {
      {EncodeGo("other"), kErrorUnknownExport},
      {EncodeOption(Option{5}), kErrorUnsupported},
      {EncodeOption(Option::kList, "x"), kErrorInvalid},
      {EncodeOption(Option::kGo, Encode(Be32(UINT32_MAX))), kErrorInvalid},
      {EncodeOption(Option::kListMetaContext, EncodeString("") + Encode(Be32(UINT32_MAX))), kErrorInvalid},
      {EncodeContextOption(Option::kSetMetaContext, "base:allocation"), kErrorInvalid},
  };
  for (const auto& [option, expected_type] : cases) {
    EXPECT_THAT(ExchangeOption(client, option), ElementsAre(Pair(expected_type, _)));
  }
  EXPECT_THAT(ExchangeOption(client, EncodeOption(Option::kList)),
              ElementsAre(Pair(kServer, EncodeString("vol0")), Pair(kAck, "")));
}

TEST_F(HandshakeTest, WildcardListsButDoesNotSelectAllocationContext) {
  TestClient& client = Negotiate(EncodeOption(Option::kStructuredReply));
  EXPECT_THAT(ExchangeOption(client, EncodeContextOption(Option::kListMetaContext, "base:")),
              ElementsAre(Pair(kMetaContext, Encode(Be32(0)) + "base:allocation"), Pair(kAck, "")));
  EXPECT_THAT(ExchangeOption(client, EncodeContextOption(Option::kSetMetaContext, "base:")),
              ElementsAre(Pair(kAck, "")));
}

TEST_F(HandshakeTest, AcknowledgesAbortBeforeClosing) {
  TestClient& client = Negotiate("");
  EXPECT_THAT(ExchangeOption(client, EncodeOption(Option::kAbort)), ElementsAre(Pair(kAck, "")));
  EXPECT_TRUE(client.is_closed);
}

TEST_F(HandshakeTest, ClosesOnUnrecoverableInput) {
  std::string many_options;
  for (int index = 0; index < 1000; ++index) many_options += EncodeOption(Option::kList);
  EXPECT_TRUE(Negotiate(many_options).is_closed);
  EXPECT_TRUE(Negotiate(Encode(OptionHeader{.magic = 1})).is_closed);
  EXPECT_TRUE(Negotiate(Encode(OptionHeader{.length = UINT32_MAX})).is_closed);
  EXPECT_TRUE(Negotiate(EncodeOption(Option::kExportName, "other")).is_closed);
  OpenConnection().SendBytes(Encode(Be32(4)));
  RunEvents();
  EXPECT_EQ(server.GetConnectionCount(), 0);
}

TEST_F(HandshakeTest, TimeoutAppliesOnlyToHandshake) {
  const TestClient& silent_client = OpenConnection();
  const TestClient& idle_client = ConnectSimple();
  scheduler.RunFor(60s);
  EXPECT_TRUE(silent_client.is_closed);
  EXPECT_FALSE(idle_client.is_closed);
}

}  // namespace
}  // namespace sidewinder::nbd
