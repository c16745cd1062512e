#pragma once

#include <string>

#include "base/block_device.h"
#include "base/message_assembler.h"
#include "base/network.h"
#include "frontend/nbd/block_status.h"

namespace sidewinder::nbd {

// The fixed newstyle negotiation of one connection. Its memory use and its output are bounded.
class Handshake {
 public:
  enum class Outcome { kIncomplete, kTransmission, kAborted };

  // Sends the greeting. A client selects the export by `export_name` or by the empty name. A device with a
  // change base also has kChangesExportName.
  Handshake(Connection& connection, std::string_view export_name, const BlockDevice& device);

  // Consumes `input` up to the end of the handshake. After an error the connection must be closed.
  absl::StatusOr<Outcome> ConsumeBytes(std::span<const uint8_t>& input);

  bool has_structured_replies() const { return has_structured_replies_; }
  ContextSelection contexts() const { return contexts_; }

 private:
  enum class Message { kClientFlags, kOptionHeader, kOptionData };

  std::span<uint8_t> GetExpectedMessage();
  absl::Status HandleMessage();
  absl::Status HandleOptionHeader();
  absl::Status HandleOption();
  absl::Status HandleExportName();
  // These return InvalidArgument, NotFound or Unimplemented, which become the error reply.
  absl::Status AnswerOption();
  absl::Status AnswerInfo();
  absl::Status AnswerMetaContext();

  absl::Status CheckExportName(std::string_view name) const;
  void StartTransmission(std::string_view name);
  ExportDescription DescribeExport() const;
  void SendReply(OptionReplyType type, std::span<const uint8_t> prefix = {}, std::string_view text = {});

  Connection& connection_;
  const std::string export_name_;
  const BlockDevice& device_;

  MessageAssembler assembler_;
  Message expected_message_ = Message::kClientFlags;
  Be32 client_flags_;
  OptionHeader option_header_;
  std::string option_data_;
  int option_count_ = 0;

  Outcome outcome_ = Outcome::kIncomplete;
  bool has_structured_replies_ = false;
  ContextSelection contexts_;
};

}  // namespace sidewinder::nbd
