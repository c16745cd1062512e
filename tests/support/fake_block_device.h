#pragma once

#include <deque>
#include <vector>

#include "base/block_device.h"
#include "base/check.h"

namespace sidewinder {

// Records requests and completes them on command. Aborts if a caller breaks the contract of BlockDevice.
class FakeBlockDevice final : public BlockDevice {
 public:
  static constexpr uint8_t kReadByte = 0xab;

  enum class Operation { kRead, kWrite, kWriteZeroes, kGetAllocatedRanges };
  struct Request {
    Operation operation;
    ByteRange range;
    Buffer data;
    StatusCallback complete;
  };

  uint64_t GetSize() const override { return size; }
  bool IsBacklogged() const override { return is_backlogged; }

  void Read(ByteRange range, ResultCallback<BufferList> callback) override {
    SW_CHECK(range.length <= kMaxTransferSize);
    BufferList data;
    for (uint64_t offset = 0; offset < range.length; offset += read_data_.size()) {
      data.push_back(read_data_.Slice(0, std::min(read_data_.size(), range.length - offset)));
    }
    AddRequest({Operation::kRead, range, {}, BindResult(std::move(data), std::move(callback))});
  }
  void Write(uint64_t offset, Buffer data, StatusCallback callback) override {
    SW_CHECK(data.size() <= kMaxTransferSize);
    AddRequest({Operation::kWrite, {offset, data.size()}, data, std::move(callback)});
  }
  void WriteZeroes(ByteRange range, StatusCallback callback) override {
    AddRequest({Operation::kWriteZeroes, range, {}, std::move(callback)});
  }
  void GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) override {
    AddRequest(
        {Operation::kGetAllocatedRanges, range, {}, BindResult(allocated_ranges, std::move(callback))});
  }

  // Completes the requests that are outstanding at the time of the call.
  void CompleteRequests(const absl::Status& status = absl::OkStatus()) {
    for (Request& request : std::exchange(requests, {})) request.complete(status);
  }

  uint64_t size = kGiB;
  bool is_backlogged = false;
  std::vector<ByteRange> allocated_ranges;
  std::deque<Request> requests;

 private:
  template <typename Result>
  static StatusCallback BindResult(Result result, ResultCallback<Result> callback) {
    return [result = std::move(result), callback = std::move(callback)](const absl::Status& status) mutable {
      callback(status.ok() ? absl::StatusOr<Result>(std::move(result)) : status);
    };
  }

  static Buffer MakeReadData() {
    Buffer data = Buffer::Allocate(256 * kKiB);
    std::fill_n(data.data(), data.size(), kReadByte);
    return data;
  }

  void AddRequest(Request request) {
    SW_CHECK(request.range.length > 0 && request.range.IsAligned(kSectorSize) && request.range.FitsIn(size));
    requests.push_back(std::move(request));
  }

  static inline const Buffer read_data_ = MakeReadData();
};

}  // namespace sidewinder
