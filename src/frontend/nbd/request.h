#pragma once

#include <vector>

#include "base/network.h"
#include "frontend/nbd/block_status.h"

// Validation of transmission requests, and encoding of their replies.
namespace sidewinder::nbd {

struct Request {
  Command command{};
  uint16_t flags = 0;
  bool has_structured_reply = false;
  Be64 cookie;
  ByteRange range;
};

Request DecodeRequest(const RequestHeader& header, bool has_structured_replies);

// A request that passes meets the preconditions of BlockDevice, except that its range may be empty.
absl::Status ValidateRequest(const Request& request, const BlockDevice& device, ContextSelection contexts);

// Returns the size of the payload of `request` or of its largest reply.
uint64_t GetBufferSize(const Request& request);

// Sends an error, or a success without a payload.
void SendStatusReply(Connection& connection, const Request& request, const absl::Status& status);
void SendReadReply(Connection& connection, const Request& request, BufferList data);
// Returns the length that the reply describes in all `contexts`.
uint64_t SendBlockStatusReply(Connection& connection, const Request& request, ContextSelection contexts,
                              BlockStatus status);

}  // namespace sidewinder::nbd
