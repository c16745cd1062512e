#include "bench/load/nbd_reply_parser.h"

#include <gmock/gmock.h>

namespace sidewinder {
namespace {

constexpr uint64_t kReadCookie = 1;
constexpr uint64_t kWriteCookie = 2;
constexpr uint64_t kReadOffset = kMiB;

template <typename Message>
std::string EncodeMessage(const Message& message) {
  return {nbd::AsBytes(message).begin(), nbd::AsBytes(message).end()};
}

std::string EncodeChunk(uint16_t type, bool is_last, const std::string& payload,
                        uint64_t cookie = kReadCookie) {
  return EncodeMessage(nbd::ChunkHeader{.flags = is_last,
                                        .type = nbd::ChunkType{type},
                                        .cookie = cookie,
                                        .length = static_cast<uint32_t>(payload.size())}) +
         payload;
}

std::string EncodeDataChunk(uint64_t offset, bool is_last, uint64_t cookie = kReadCookie) {
  return EncodeChunk(1, is_last, EncodeMessage(nbd::Be64(offset)) + std::string(kSectorSize, 'x'), cookie);
}

using ParsedReply = std::pair<int, std::string>;  // The error number and the data.

// Parses `stream` in parts of `part_size` bytes, with a read of two sectors and a write outstanding.
absl::StatusOr<std::vector<ParsedReply>> ParseReplies(std::string_view stream, size_t part_size = kMiB) {
  NbdReplyParser parser;
  parser.AddRequest(kReadCookie, {LoadOperation::kRead, {kReadOffset, 2 * kSectorSize}});
  parser.AddRequest(kWriteCookie, {LoadOperation::kWrite, {kReadOffset, kSectorSize}});
  std::vector<ParsedReply> replies;
  const auto record = [&](LoadRequest&, int error_number, std::span<const Sector> sectors) {
    replies.emplace_back(error_number,
                         std::string(reinterpret_cast<const char*>(sectors.data()), sectors.size_bytes()));
  };
  for (size_t offset = 0; offset < stream.size(); offset += part_size) {
    const absl::Status status = parser.Parse(nbd::AsBytes(stream.substr(offset, part_size)), record);
    if (!status.ok()) return status;
  }
  EXPECT_EQ(parser.CountRequests(), 2 - replies.size());
  return replies;
}

TEST(NbdReplyParserTest, AssemblesInterleavedRepliesFromPartsOfAnySize) {
  const std::string hole = EncodeMessage(nbd::Be64(kReadOffset)) + EncodeMessage(nbd::Be32(kSectorSize));
  const std::string stream = EncodeDataChunk(kReadOffset + kSectorSize, false) +
                             EncodeMessage(nbd::SimpleReply{.cookie = kWriteCookie}) +
                             EncodeChunk(2, false, hole) + EncodeChunk(0, true, "");
  const std::string expected_data = std::string(kSectorSize, '\0') + std::string(kSectorSize, 'x');
  for (size_t part_size = 1; part_size <= stream.size(); ++part_size) {
    ASSERT_THAT(ParseReplies(stream, part_size).value(),
                testing::ElementsAre(ParsedReply(0, ""), ParsedReply(0, expected_data)));
  }
}

TEST(NbdReplyParserTest, SimpleReplyToReadHasDataUnlessItFails) {
  const std::string data(2 * kSectorSize, 'x');
  EXPECT_THAT(ParseReplies(EncodeMessage(nbd::SimpleReply{.cookie = kReadCookie}) + data).value(),
              testing::ElementsAre(ParsedReply(0, data)));
  EXPECT_THAT(
      ParseReplies(EncodeMessage(nbd::SimpleReply{.error = nbd::Error::kIo, .cookie = kReadCookie})).value(),
      testing::ElementsAre(ParsedReply(EIO, "")));
}

TEST(NbdReplyParserTest, ReportsErrorChunkAndOmittedData) {
  const std::string error = EncodeMessage(nbd::ErrorPrefix{nbd::Error::kNoSpace, 4}) + "full";
  EXPECT_THAT(
      ParseReplies(EncodeChunk(0x8001, true, error, kWriteCookie) + EncodeDataChunk(kReadOffset, true))
          .value(),
      testing::ElementsAre(testing::Key(ENOSPC), testing::Key(EPROTO)));
}

TEST(NbdReplyParserTest, RejectsMalformedStream) {
  for (const std::string& stream :
       {EncodeMessage(nbd::SimpleReply{.magic = 1, .cookie = kWriteCookie}),
        EncodeMessage(nbd::SimpleReply{.cookie = 3}), EncodeDataChunk(kReadOffset - 1, true),
        EncodeDataChunk(kReadOffset + kSectorSize + 1, true),
        EncodeDataChunk(kReadOffset, true, kWriteCookie), EncodeChunk(1, true, "short"),
        EncodeChunk(2, true, "short"), EncodeChunk(0x8001, true, "short"), EncodeChunk(7, true, "")}) {
    EXPECT_TRUE(absl::IsDataLoss(ParseReplies(stream).status())) << testing::PrintToString(stream);
  }
}

}  // namespace
}  // namespace sidewinder
