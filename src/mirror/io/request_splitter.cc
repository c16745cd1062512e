#include "mirror/io/request_splitter.h"

namespace sidewinder {
namespace {

// Cuts at multiples of `max_length`, so that the inner fragments are aligned on the disk.
std::vector<ByteRange> SplitRange(ByteRange range, uint64_t max_length) {
  std::vector<ByteRange> fragments;
  for (uint64_t offset = AlignDown(range.offset, max_length); offset < range.end(); offset += max_length) {
    fragments.push_back(range.Intersect({offset, max_length}));
  }
  return fragments;
}

}  // namespace

void SubmitGuestRead(ReadPath& read_path, ByteRange range, MonotonicTime arrival_time,
                     ResultCallback<BufferList> callback) {
  if (range.length <= kMaxDataLength) return read_path.Read(range, arrival_time, std::move(callback));
  struct SplitRead {
    size_t remaining_count;
    BufferList buffers;
    ResultCallback<BufferList> callback;
    absl::Status status;
  };
  const std::vector<ByteRange> fragments = SplitRange(range, kMaxDataLength);
  auto read = std::make_shared<SplitRead>(
      SplitRead{fragments.size(), BufferList(fragments.size()), std::move(callback)});
  for (size_t index = 0; index < fragments.size(); ++index) {
    read_path.Read(fragments[index], arrival_time, [read, index](absl::StatusOr<BufferList> data) {
      read->status.Update(data.status());
      if (data.ok()) read->buffers[index] = std::move(data->front());
      if (--read->remaining_count > 0) return;
      if (!read->status.ok()) return read->callback(read->status);
      read->callback(std::move(read->buffers));
    });
  }
}

void SubmitGuestWrite(WritePath& write_path, ByteRange range, Buffer data, MonotonicTime arrival_time,
                      StatusCallback callback) {
  const uint64_t max_length = data.empty() ? kMaxZeroLength : kMaxDataLength;
  if (range.length <= max_length)
    return write_path.SubmitPaced(range, std::move(data), arrival_time, std::move(callback));
  struct SplitWrite {
    size_t remaining_count;
    StatusCallback callback;
    absl::Status status;
  };
  const std::vector<ByteRange> fragments = SplitRange(range, max_length);
  auto write = std::make_shared<SplitWrite>(SplitWrite{fragments.size(), std::move(callback)});
  for (const ByteRange& fragment : fragments) {
    Buffer slice = data.empty() ? Buffer() : data.Slice(fragment.offset - range.offset, fragment.length);
    write_path.SubmitPaced(fragment, std::move(slice), arrival_time, [write](const absl::Status& status) {
      write->status.Update(status);
      if (--write->remaining_count == 0) write->callback(write->status);
    });
  }
}

}  // namespace sidewinder
