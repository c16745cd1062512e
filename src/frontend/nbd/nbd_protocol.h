#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string_view>

// Wire layouts and constants of the NBD protocol (NetworkBlockDevice/nbd, doc/proto.md).
namespace sidewinder::nbd {

// An unaligned big-endian integer or enumerator.
template <typename Value>
class BigEndian {
 public:
  BigEndian() = default;
  BigEndian(Value value) : bytes_(Reverse(std::bit_cast<Bytes>(value))) {}
  operator Value() const { return std::bit_cast<Value>(Reverse(bytes_)); }

 private:
  static_assert(std::endian::native == std::endian::little);
  using Bytes = std::array<uint8_t, sizeof(Value)>;

  static Bytes Reverse(Bytes bytes) {
    std::reverse(bytes.begin(), bytes.end());
    return bytes;
  }

  Bytes bytes_{};
};

using Be16 = BigEndian<uint16_t>;
using Be32 = BigEndian<uint32_t>;
using Be64 = BigEndian<uint64_t>;

template <typename Message>
requires(alignof(Message) == 1) std::span<const uint8_t> AsBytes(const Message& message) {
  return {reinterpret_cast<const uint8_t*>(&message), sizeof(message)};
}

inline std::span<const uint8_t> AsBytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

template <typename Message>
requires(alignof(Message) == 1) std::span<uint8_t> AsWritableBytes(Message& message) {
  return {reinterpret_cast<uint8_t*>(&message), sizeof(message)};
}

// Handshake phase.

inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;  // "IHAVEOPT"
inline constexpr uint16_t kFixedNewstyleFlag = 1 << 0;
inline constexpr uint16_t kNoZeroesFlag = 1 << 1;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
};

enum class OptionReplyType : uint32_t {
  kAck = 1,
  kServer = 2,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = 0x80000001,
  kErrorInvalid = 0x80000003,
  kErrorUnknownExport = 0x80000006,
};

struct Greeting {
  Be64 magic = 0x4e42444d41474943;  // "NBDMAGIC"
  Be64 option_magic = kOptionMagic;
  Be16 flags = kFixedNewstyleFlag | kNoZeroesFlag;
};

struct OptionHeader {
  Be64 magic = kOptionMagic;
  BigEndian<Option> option;
  Be32 length;
};

struct OptionReplyHeader {
  Be64 magic = 0x3e889045565a9;
  BigEndian<Option> option;
  BigEndian<OptionReplyType> type;
  Be32 length;
};

struct ExportDescription {
  Be64 size;
  Be16 transmission_flags;
};

struct ExportInfo {
  Be16 type = 0;
  ExportDescription description;
};

struct BlockSizeInfo {
  Be16 type = 3;
  Be32 minimum_size;
  Be32 preferred_size;
  Be32 maximum_payload_size;
};

// Transmission flags.
inline constexpr uint16_t kHasFlags = 1 << 0;
inline constexpr uint16_t kReadOnly = 1 << 1;
inline constexpr uint16_t kSendFlush = 1 << 2;
inline constexpr uint16_t kSendFua = 1 << 3;
inline constexpr uint16_t kSendTrim = 1 << 5;
inline constexpr uint16_t kSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kSendDontFragment = 1 << 7;
inline constexpr uint16_t kCanMultiConn = 1 << 8;
inline constexpr uint16_t kSendFastZero = 1 << 11;

inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
// QEMU's namespace, from its docs/interop/nbd.txt. The bitmap's name follows.
inline constexpr std::string_view kDirtyBitmapContextPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kDirtyBitmapContextId = 2;

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
};

// Command flags.
inline constexpr uint16_t kFuaFlag = 1 << 0;
inline constexpr uint16_t kNoHoleFlag = 1 << 1;
inline constexpr uint16_t kDontFragmentFlag = 1 << 2;
inline constexpr uint16_t kRequestOneFlag = 1 << 3;
inline constexpr uint16_t kFastZeroFlag = 1 << 4;

enum class Error : uint32_t {
  kNone = 0,
  kPermission = 1,
  kIo = 5,
  kInvalid = 22,
  kNoSpace = 28,
  kShutdown = 108
};

enum class ChunkType : uint16_t { kNone = 0, kOffsetData = 1, kBlockStatus = 5, kError = 0x8001 };

struct RequestHeader {
  Be32 magic = kRequestMagic;
  Be16 flags;
  BigEndian<Command> command;
  Be64 cookie;
  Be64 offset;
  Be32 length;
};
static_assert(sizeof(RequestHeader) == 28);

struct SimpleReply {
  Be32 magic = kSimpleReplyMagic;
  BigEndian<Error> error;
  Be64 cookie;
};

inline constexpr uint16_t kDoneFlag = 1;  // On the last chunk of a reply.

struct ChunkHeader {
  Be32 magic = 0x668e33ef;
  Be16 flags = kDoneFlag;
  BigEndian<ChunkType> type;
  Be64 cookie;
  Be32 length;
};
static_assert(sizeof(ChunkHeader) == 20);

struct ErrorPrefix {
  BigEndian<Error> error;
  Be16 message_length;
};

inline constexpr uint32_t kHoleState = 1;
inline constexpr uint32_t kHoleAndZeroState = 3;
inline constexpr uint32_t kDirtyState = 1;

struct ExtentDescriptor {
  Be32 length;
  Be32 state;
};

}  // namespace sidewinder::nbd
