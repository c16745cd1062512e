#include "frontend/nbd/handshake.h"

#include <fmt/core.h>

#include "base/status_macros.h"
#include "protocol/export_volume.h"

namespace sidewinder::nbd {
namespace {

constexpr uint32_t kMaxOptionLength = 64 * kKiB;
constexpr int kMaxOptionCount = 256;

// Reads the fields of an option. A read past the end returns an empty value and flags the data as truncated.
class OptionReader {
 public:
  explicit OptionReader(std::string_view data) : data_(data) {}

  std::string_view ReadBytes(size_t size) {
    if (size > data_.size()) {
      is_truncated_ = true;
      return {};
    }
    return std::exchange(data_, data_.substr(size)).substr(0, size);
  }

  template <typename Integer>
  Integer ReadInteger() {
    BigEndian<Integer> value;
    const std::string_view bytes = ReadBytes(sizeof(value));
    std::copy(bytes.begin(), bytes.end(), AsWritableBytes(value).begin());
    return value;
  }

  std::string_view ReadString() { return ReadBytes(ReadInteger<uint32_t>()); }

  bool is_truncated() const { return is_truncated_; }

  absl::Status CheckFullyRead() const {
    if (!is_truncated_ && data_.empty()) return absl::OkStatus();
    return absl::InvalidArgumentError("option length does not match its fields");
  }

 private:
  std::string_view data_;
  bool is_truncated_ = false;
};

OptionReplyType GetFinalReplyType(const absl::Status& status) {
  if (status.ok()) return OptionReplyType::kAck;
  if (absl::IsNotFound(status)) return OptionReplyType::kErrorUnknownExport;
  if (absl::IsUnimplemented(status)) return OptionReplyType::kErrorUnsupported;
  return OptionReplyType::kErrorInvalid;
}

}  // namespace

Handshake::Handshake(Connection& connection, std::string_view export_name, const BlockDevice& device)
    : connection_(connection), export_name_(export_name), device_(device) {
  connection_.SendCopy(AsBytes(Greeting{}));
}

absl::StatusOr<Handshake::Outcome> Handshake::ConsumeBytes(std::span<const uint8_t>& input) {
  while (outcome_ == Outcome::kIncomplete && assembler_.FillMessage(input, GetExpectedMessage())) {
    SW_RETURN_IF_ERROR(HandleMessage());
  }
  return outcome_;
}

std::span<uint8_t> Handshake::GetExpectedMessage() {
  if (expected_message_ == Message::kClientFlags) return AsWritableBytes(client_flags_);
  if (expected_message_ == Message::kOptionHeader) return AsWritableBytes(option_header_);
  return {reinterpret_cast<uint8_t*>(option_data_.data()), option_data_.size()};
}

absl::Status Handshake::HandleMessage() {
  const Message message = std::exchange(expected_message_, Message::kOptionHeader);
  if (message == Message::kOptionHeader) return HandleOptionHeader();
  if (message == Message::kOptionData) return HandleOption();
  if ((client_flags_ & ~uint32_t{kFixedNewstyleFlag | kNoZeroesFlag}) != 0) {
    return absl::InvalidArgumentError(fmt::format("unknown client_flags={:#x}", uint32_t{client_flags_}));
  }
  return absl::OkStatus();
}

absl::Status Handshake::HandleOptionHeader() {
  const uint32_t length = option_header_.length;
  if (option_header_.magic != kOptionMagic) {
    return absl::InvalidArgumentError(
        fmt::format("invalid option magic={:#x}", uint64_t{option_header_.magic}));
  }
  if (length > kMaxOptionLength) {
    return absl::InvalidArgumentError(fmt::format("option length={} exceeds {}", length, kMaxOptionLength));
  }
  if (++option_count_ > kMaxOptionCount) {
    return absl::InvalidArgumentError(fmt::format("handshake exceeds {} options", kMaxOptionCount));
  }
  option_data_.resize(length);
  expected_message_ = Message::kOptionData;
  return absl::OkStatus();
}

absl::Status Handshake::HandleOption() {
  // The protocol defines no error reply to this option.
  if (option_header_.option == Option::kExportName) return HandleExportName();
  const absl::Status status = AnswerOption();
  SendReply(GetFinalReplyType(status), {}, std::string(status.message()));
  return absl::OkStatus();
}

absl::Status Handshake::HandleExportName() {
  SW_RETURN_IF_ERROR(CheckExportName(option_data_));
  connection_.SendCopy(AsBytes(DescribeExport()));
  if ((client_flags_ & kNoZeroesFlag) == 0) connection_.SendCopy(std::array<uint8_t, 124>{});
  StartTransmission(option_data_);
  return absl::OkStatus();
}

absl::Status Handshake::AnswerOption() {
  const Option option = option_header_.option;
  if ((option == Option::kList || option == Option::kStructuredReply) && !option_data_.empty()) {
    return absl::InvalidArgumentError(fmt::format("option length={} must be 0", option_data_.size()));
  }
  switch (option) {
    case Option::kAbort:
      outcome_ = Outcome::kAborted;
      return absl::OkStatus();
    case Option::kList:
      SendReply(OptionReplyType::kServer, AsBytes(Be32(export_name_.size())), export_name_);
      return absl::OkStatus();
    case Option::kStructuredReply:
      has_structured_replies_ = true;
      return absl::OkStatus();
    case Option::kInfo:
    case Option::kGo:
      return AnswerInfo();
    case Option::kListMetaContext:
    case Option::kSetMetaContext:
      return AnswerMetaContext();
    default:
      return absl::UnimplementedError(
          fmt::format("option={} is not supported", static_cast<uint32_t>(option)));
  }
}

absl::Status Handshake::AnswerInfo() {
  OptionReader reader(option_data_);
  const std::string_view name = reader.ReadString();
  reader.ReadBytes(reader.ReadInteger<uint16_t>() * sizeof(Be16));  // Both information types are always sent.
  SW_RETURN_IF_ERROR(reader.CheckFullyRead());
  SW_RETURN_IF_ERROR(CheckExportName(name));

  SendReply(OptionReplyType::kInfo, AsBytes(ExportInfo{.description = DescribeExport()}));
  SendReply(OptionReplyType::kInfo,
            AsBytes(BlockSizeInfo{.minimum_size = kSectorSize,
                                  .preferred_size = kBlockSize,
                                  .maximum_payload_size = BlockDevice::kMaxTransferSize}));
  if (option_header_.option == Option::kGo) StartTransmission(name);
  return absl::OkStatus();
}

absl::Status Handshake::AnswerMetaContext() {
  const bool is_list = option_header_.option == Option::kListMetaContext;
  if (!is_list) {
    contexts_ = {};  // A failed selection also replaces the previous one.
    if (!has_structured_replies_) return absl::InvalidArgumentError("structured replies are not negotiated");
  }

  OptionReader reader(option_data_);
  const std::string_view name = reader.ReadString();
  const auto query_count = reader.ReadInteger<uint32_t>();
  std::vector<std::string_view> queries;
  for (uint32_t index = 0; index < query_count && !reader.is_truncated(); ++index)
    queries.push_back(reader.ReadString());
  SW_RETURN_IF_ERROR(reader.CheckFullyRead());
  SW_RETURN_IF_ERROR(CheckExportName(name));

  // Returns whether the client has selected the context.
  const auto offer_context = [&](std::string_view context, uint32_t context_id) {
    const auto matches = [&](std::string_view query) {
      return query == context || (is_list && query.ends_with(':') && context.starts_with(query));
    };
    if (!(is_list && queries.empty()) && std::ranges::none_of(queries, matches)) return false;
    SendReply(OptionReplyType::kMetaContext, AsBytes(Be32(is_list ? 0 : context_id)), context);
    return !is_list;
  };
  contexts_.has_allocation |= offer_context(kAllocationContextName, kAllocationContextId);
  if (const std::string_view base = device_.GetChangeBase(); !base.empty()) {
    contexts_.has_dirty_bitmap |=
        offer_context(fmt::format("{}{}", kDirtyBitmapContextPrefix, base), kDirtyBitmapContextId);
  }
  return absl::OkStatus();
}

void Handshake::StartTransmission(std::string_view name) {
  contexts_.is_changes_export = name == kChangesExportName && !device_.GetChangeBase().empty();
  outcome_ = Outcome::kTransmission;
}

absl::Status Handshake::CheckExportName(std::string_view name) const {
  if (name.empty() || name == export_name_ ||
      (name == kChangesExportName && !device_.GetChangeBase().empty()))
    return absl::OkStatus();
  return absl::NotFoundError(fmt::format("this socket serves only export_name={}", export_name_));
}

ExportDescription Handshake::DescribeExport() const {
  // Multi-conn is safe because every acknowledged write is durable and no connection has a cache.
  uint16_t flags =
      kHasFlags | kSendFlush | kSendFua | kSendTrim | kSendWriteZeroes | kCanMultiConn | kSendFastZero;
  if (device_.IsReadOnly()) flags = kHasFlags | kReadOnly | kCanMultiConn;
  if (has_structured_replies_) flags |= kSendDontFragment;
  return {.size = device_.GetSize(), .transmission_flags = flags};
}

void Handshake::SendReply(OptionReplyType type, std::span<const uint8_t> prefix, std::string_view text) {
  connection_.SendCopy(AsBytes(OptionReplyHeader{
      .option = option_header_.option, .type = type, .length = prefix.size() + text.size()}));
  if (!prefix.empty()) connection_.SendCopy(prefix);
  if (!text.empty()) connection_.SendCopy(AsBytes(text));
}

}  // namespace sidewinder::nbd
