#pragma once

#include <atomic>
#include <map>
#include <string>
#include <string_view>

#include "base/types.h"

namespace sidewinder {

// Counts the bytes of the incomplete requests on one HTTP/2 connection. gRPC 1.51 buffers a whole request
// before it checks its size or its caller, and its only limit cancels the calls of any caller.
class RequestMeter {
 public:
  // Four times the largest valid request.
  static constexpr size_t kMaxCallerBytes = 64 * kMiB;
  // Bounds the number of calls. In a burst, a client sends the headers of all calls before most of their
  // data.
  static constexpr size_t kStreamBytes = 4 * kKiB;
  // Bounds the number of connections. A host has one to its peer for each volume in migration.
  static constexpr size_t kConnectionBytes = 16 * kKiB;

  // All connections of one caller share `caller_bytes`, which must outlive this object.
  explicit RequestMeter(std::atomic<size_t>& caller_bytes) : caller_bytes_(caller_bytes) {
    caller_bytes_ += kConnectionBytes;
  }
  RequestMeter(const RequestMeter&) = delete;
  RequestMeter& operator=(const RequestMeter&) = delete;
  ~RequestMeter();

  // `bytes` continues what the client has sent. Returns false if the caller exceeds kMaxCallerBytes.
  bool CountBytes(std::string_view bytes);

 private:
  static constexpr size_t kClientPrefaceSize = 24;

  bool BeginFrame();
  void EndFrame();

  std::atomic<size_t>& caller_bytes_;
  bool is_new_ = true;
  std::map<uint32_t, size_t> bytes_by_stream_;
  std::string frame_header_;
  size_t remaining_payload_size_ = kClientPrefaceSize;
  uint32_t ending_stream_id_ = 0;  // The current frame is its last.
};

}  // namespace sidewinder
