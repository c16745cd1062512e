#pragma once

#include <deque>
#include <map>
#include <optional>

#include "attachment/held_request.h"
#include "base/block_device.h"
#include "base/event_loop.h"

namespace sidewinder {

// What a standby needs from other nodes. Callbacks may outlive the caller.
class MigrationClient {
 public:
  virtual ~MigrationClient() = default;

  // One attempt to read through the host that owns the volume.
  virtual void ReadFromOwner(ByteRange range, ResultCallback<BufferList> callback) = 0;
  // One attempt to ask the controller for ownership, which arrives separately as an assignment.
  virtual void RequestHandover(StatusCallback callback) = 0;
};

// Sends requests to the local mirror while this host owns the volume. Otherwise it is a standby: reads go to
// the owner, and writes wait in order while it requests a handover. The front ends bound its queues.
class MigrationRouter final : public BlockDevice {
 public:
  static constexpr size_t kMaxForwardedReadCount = 8;

  // Starts as a standby.
  MigrationRouter(EventLoop& loop, MigrationClient& client)
      : loop_(loop), client_(client), read_retry_timer_(loop), handover_retry_timer_(loop) {}

  // A device receives every waiting request, forwarded reads included. Null makes the router a standby.
  void SetLocalDevice(BlockDevice* device);
  // `size` must not exceed the size of the local device.
  void SetSize(uint64_t size) { size_ = size; }
  // Fails the requests that no local device has received with Aborted, inside the call.
  void CancelWaitingRequests();

  uint64_t GetSize() const override { return size_; }
  void Read(ByteRange range, ResultCallback<BufferList> callback) override;
  void Write(uint64_t offset, Buffer data, StatusCallback callback) override;
  void WriteZeroes(ByteRange range, StatusCallback callback) override;
  void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) override;

 private:
  struct WaitingRead {
    ByteRange range;
    ResultCallback<BufferList> callback;
  };

  void ForwardReads();
  void HandleForwardedRead(uint64_t read_id, absl::StatusOr<BufferList> data);
  template <typename Function>
  void HoldWrite(StatusCallback callback, Function submit);
  void RequestHandoverIfNeeded();
  // Returns the forwarded reads to `waiting_reads_`.
  void CancelClientCalls();

  EventLoop& loop_;
  MigrationClient& client_;
  BlockDevice* local_device_ = nullptr;
  uint64_t size_ = 0;

  std::deque<WaitingRead> waiting_reads_;
  std::map<uint64_t, WaitingRead> forwarded_reads_;
  uint64_t next_read_id_ = 0;
  std::optional<MonotonicTime> first_failure_time_;  // Since the last forwarded read that was answered.
  std::vector<HeldRequest> waiting_writes_;
  bool is_requesting_handover_ = false;
  Timer read_retry_timer_;
  Timer handover_retry_timer_;
  CallbackScope client_scope_;
  CallbackScope scope_;
};

}  // namespace sidewinder
