#include "disk/file_disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <liburing.h>

#include <deque>

#include "base/check.h"
#include "disk/in_flight_limit.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxZeroBufferSize = kMiB;
constexpr Duration kResubmitDelay = 1ms;
// A device can return under the same inode while its old descriptor fails for good.
constexpr Duration kDeadDescriptorTimeout = 5s;
constexpr int kPunchHoleMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

enum class Opcode : uint8_t { kRead, kWrite, kDurableWrite, kPunchHole, kFlush };
constexpr const char* kOpcodeNames[] = {"read", "write", "durable write", "fallocate", "fdatasync"};

// Runs the operations of one file. They keep it alive, since the kernel may finish them after the disk is
// gone.
class FileQueue : public std::enable_shared_from_this<FileQueue> {
 public:
  FileQueue(UringEventLoop& loop, DiskFile file) : loop_(loop), file_(std::move(file)) { UpdateThreadPin(); }

  const DiskFile& file() const { return file_; }
  // A disk that has only lost its path is not removed: closing it could destroy the last copy of a volume.
  bool IsRemoved() const {
    if (is_read_only_ && IsDiskAtPath(file_.identity, file_.path) &&
        FileDescriptor(open(file_.path.c_str(), O_RDWR | O_CLOEXEC)).IsOpen())
      return true;
    if (first_read_error_time_ && loop_.GetTime() - *first_read_error_time_ >= kDeadDescriptorTimeout)
      return true;
    return last_error_ == ENODEV || last_error_ == ENXIO;
  }

  MonotonicTime GetFileSystemProgressTime() const {
    return file_.file_system_progress != nullptr && in_flight_write_count_ > 0
               ? file_.file_system_progress->GetTime()
               : MonotonicTime{};
  }

  // `is_deferrable` is set for an operation that requests rarely wait for.
  void StartOperation(Opcode opcode, ByteRange range, BufferList buffers, StatusCallback callback,
                      bool is_deferrable = false) {
    SW_CHECK(range.FitsIn(file_.size) && range.IsAligned(file_.sector_size));
    auto operation = std::make_unique<FileOperation>();
    operation->queue = shared_from_this();
    operation->opcode = opcode;
    operation->is_deferrable = is_deferrable || opcode == Opcode::kWrite;
    operation->range = range;
    operation->buffers = std::move(buffers);
    operation->callback = std::move(callback);
    for (const Buffer& buffer : operation->buffers)
      operation->vectors.push_back({buffer.data(), buffer.size()});
    Submit(std::move(operation));
  }

  // Drops the operations that have not been submitted, and every callback.
  void Close() {
    is_closed_ = true;
    UpdateThreadPin();
    waiting_operations_.clear();
    interrupted_operations_.clear();
    resubmit_timer_.Cancel();
  }

 private:
  struct FileOperation final : UringEventLoop::Operation {
    void HandleCompletion(int result) override {
      std::unique_ptr<FileOperation> self(this);
      if (thread_pin || !follower_token.expired()) return queue->Complete(std::move(self), result);
      const std::shared_ptr<TaskInbox> inbox = queue->inbox_;
      inbox->Post(BindCompletion(std::move(self), result));
    }

    // Removes the transferred prefix after a short read or write.
    void Advance(size_t byte_count) {
      range = {range.offset + byte_count, range.length - byte_count};
      auto vector = vectors.begin();
      for (; byte_count >= vector->iov_len; ++vector) byte_count -= vector->iov_len;
      *vector = {static_cast<uint8_t*>(vector->iov_base) + byte_count, vector->iov_len - byte_count};
      vectors.erase(vectors.begin(), vector);
    }

    std::shared_ptr<FileQueue> queue;
    Opcode opcode{};
    bool is_deferrable = false;
    ByteRange range;
    BufferList buffers;
    absl::InlinedVector<iovec, 2> vectors;
    StatusCallback callback;
    MonotonicTime submit_time;
    // The first is set by a submission on the loop's own thread, and the second by one on a leader's.
    UringEventLoop::ThreadPin thread_pin;
    std::weak_ptr<const void> follower_token;
  };

  static Task BindCompletion(std::unique_ptr<FileOperation> operation, int result) {
    return [operation = std::move(operation), result]() mutable {
      FileQueue& queue = *operation->queue;
      queue.Complete(std::move(operation), result);
    };
  }

  // Closing the file may block, and so may IsRemoved if it is read-only. A failing device may block any call.
  void UpdateThreadPin() {
    const bool may_block = is_closed_ || is_read_only_ || last_error_ != 0 || !file_.can_share_thread;
    thread_pin_ = may_block ? loop_.PinToOwnThread() : nullptr;
  }

  void Submit(std::unique_ptr<FileOperation> operation) {
    // Kernel workers may serialize fallocate across files; see DiskFile::can_share_thread.
    if (operation->opcode == Opcode::kPunchHole && loop_.IsFollowing()) {
      return loop_.PostToOwnThread([this, operation = std::move(operation)]() mutable {
        if (!is_closed_) Submit(std::move(operation));
      });
    }
    if (in_flight_count_ >= in_flight_limit_.count())
      return waiting_operations_.push_back(std::move(operation));
    ++in_flight_count_;
    in_flight_write_count_ += operation->opcode != Opcode::kRead;
    operation->submit_time = loop_.GetTime();
    if (file_.is_memory_backed) return SubmitToLoop(std::move(operation));
    io_uring_sqe entry{};
    PrepareEntry(*operation, entry);
    if (loop_.IsFollowing()) {
      entry.flags |= IOSQE_ASYNC;  // Only a kernel worker enters the file system and the driver.
      operation->follower_token = loop_.GetFollowerToken();
    } else {
      operation->thread_pin = loop_.PinToOwnThread();
    }
    loop_.Submit(entry, operation.release());
  }

  void PrepareEntry(const FileOperation& operation, io_uring_sqe& entry) const {
    const int descriptor = file_.descriptor.get();
    const auto [offset, length] = operation.range;
    const auto& vectors = operation.vectors;
    switch (operation.opcode) {
      case Opcode::kRead:
        return io_uring_prep_readv(&entry, descriptor, vectors.data(), vectors.size(), offset);
      case Opcode::kWrite:
        return io_uring_prep_writev(&entry, descriptor, vectors.data(), vectors.size(), offset);
      case Opcode::kDurableWrite:
        return io_uring_prep_writev2(&entry, descriptor, vectors.data(), vectors.size(), offset, RWF_DSYNC);
      case Opcode::kPunchHole:
        return io_uring_prep_fallocate(&entry, descriptor, kPunchHoleMode, offset, length);
      case Opcode::kFlush:
        return io_uring_prep_fsync(&entry, descriptor, IORING_FSYNC_DATASYNC);
    }
  }

  // tmpfs has no device to wait for, but io_uring would hand each of its operations to a kernel worker.
  void SubmitToLoop(std::unique_ptr<FileOperation> operation) {
    const bool is_deferrable = operation->is_deferrable;
    Task execute = [this, operation = std::move(operation)]() mutable {
      const ssize_t result = ExecuteInMemory(*operation);
      Complete(std::move(operation), result < 0 ? -errno : static_cast<int>(result));
    };
    // Otherwise a chain of write-back's reads and writes would hold up the iteration's replies.
    is_deferrable ? loop_.PostFlush(std::move(execute)) : loop_.Post(std::move(execute));
  }

  ssize_t ExecuteInMemory(const FileOperation& operation) const {
    const int descriptor = file_.descriptor.get();
    const auto [offset, length] = operation.range;
    if (operation.opcode == Opcode::kFlush) return 0;
    if (operation.opcode == Opcode::kPunchHole) return fallocate(descriptor, kPunchHoleMode, offset, length);
    const auto transfer = operation.opcode == Opcode::kRead ? preadv : pwritev;
    return transfer(descriptor, operation.vectors.data(), static_cast<int>(operation.vectors.size()), offset);
  }

  void Complete(std::unique_ptr<FileOperation> operation, int result) {
    const bool is_short = !operation->vectors.empty() && std::cmp_less(result, operation->range.length);
    if ((result < 0 || is_short) && loop_.IsFollowing())
      return loop_.PostToOwnThread(BindCompletion(std::move(operation), result));
    --in_flight_count_;
    if (operation->opcode != Opcode::kRead) RecordWriteResult(result);
    if (is_closed_) return;
    if (is_short && result > 0) {
      operation->Advance(result);
      return Submit(std::move(operation));
    }
    in_flight_limit_.RecordCompletion(loop_.GetTime() - operation->submit_time, !waiting_operations_.empty());
    while (!waiting_operations_.empty() && in_flight_count_ < in_flight_limit_.count()) {
      Submit(std::move(waiting_operations_.front()));
      waiting_operations_.pop_front();
    }
    if (result == -EAGAIN || result == -EINTR) return ResubmitLater(std::move(operation));
    last_error_ = result < 0 ? -result : (is_short ? EIO : 0);
    UpdateThreadPin();
    if (last_error_ == 0) {
      first_read_error_time_.reset();
    } else if (operation->opcode == Opcode::kRead && !first_read_error_time_) {
      first_read_error_time_ = loop_.GetTime();
    }
    if (last_error_ == 0) return operation->callback(absl::OkStatus());
    operation->callback(MakeDiskError(
        last_error_,
        fmt::format("{} of path={} offset={} length={}", kOpcodeNames[static_cast<int>(operation->opcode)],
                    file_.path.string(), operation->range.offset, operation->range.length)));
  }

  void RecordWriteResult(int result) {
    --in_flight_write_count_;
    if (file_.file_system_progress != nullptr && result > 0)
      file_.file_system_progress->RecordWrite(loop_.GetTime());
  }

  // A device that keeps refusing therefore looks stalled, not failed.
  void ResubmitLater(std::unique_ptr<FileOperation> operation) {
    interrupted_operations_.push_back(std::move(operation));
    if (resubmit_timer_.IsPending()) return;
    resubmit_timer_.Start(kResubmitDelay, [this] {
      for (auto& interrupted : std::exchange(interrupted_operations_, {})) Submit(std::move(interrupted));
    });
  }

  UringEventLoop& loop_;
  const std::shared_ptr<TaskInbox> inbox_ = loop_.inbox();
  UringEventLoop::ThreadPin thread_pin_;
  const DiskFile file_;
  const bool is_read_only_ = (fcntl(file_.descriptor.get(), F_GETFL) & O_ACCMODE) == O_RDONLY;
  int in_flight_count_ = 0;
  int in_flight_write_count_ = 0;  // Of all operations but reads.
  InFlightLimit in_flight_limit_;
  std::deque<std::unique_ptr<FileOperation>> waiting_operations_;
  std::vector<std::unique_ptr<FileOperation>> interrupted_operations_;
  Timer resubmit_timer_{loop_};
  int last_error_ = 0;                                  // The errno of the last operation.
  std::optional<MonotonicTime> first_read_error_time_;  // Since the last successful operation.
  bool is_closed_ = false;
};

class FileDisk final : public Disk {
 public:
  FileDisk(UringEventLoop& loop, DiskFile file)
      : queue_(std::make_shared<FileQueue>(loop, std::move(file))) {}
  ~FileDisk() override { queue_->Close(); }

  uint64_t GetSize() const override { return queue_->file().size; }
  uint32_t GetSectorSize() const override { return queue_->file().sector_size; }
  bool IsInFileSystem() const override { return queue_->file().file_system_progress != nullptr; }
  bool IsRemoved() const override { return queue_->IsRemoved(); }
  MonotonicTime GetFileSystemProgressTime() const override { return queue_->GetFileSystemProgressTime(); }

  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override {
    Buffer buffer = Buffer::Allocate(range.length);
    queue_->StartOperation(
        Opcode::kRead, range, {buffer},
        [buffer, callback = std::move(callback)](const absl::Status& status) mutable {
          status.ok() ? callback(std::move(buffer)) : callback(status);
        },
        /*is_deferrable=*/traffic_class == TrafficClass::kMetadata);
  }

  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass /*traffic_class*/,
             StatusCallback callback) override {
    const ByteRange range{offset, GetTotalSize(data)};
    queue_->StartOperation(durability == Durability::kDurable ? Opcode::kDurableWrite : Opcode::kWrite, range,
                           std::move(data), std::move(callback));
  }

  void WriteZeroes(ByteRange range, TrafficClass /*traffic_class*/, StatusCallback callback) override {
    queue_->StartOperation(Opcode::kPunchHole, range, {},
                           [this, range, callback = std::move(callback)](const absl::Status& status) mutable {
                             absl::IsUnimplemented(status) ? WriteZeroBuffers(range, std::move(callback))
                                                           : callback(status);
                           });
  }

  void Flush(StatusCallback callback) override {
    queue_->StartOperation(Opcode::kFlush, {}, {}, std::move(callback));
  }

 private:
  // For media that cannot deallocate. One write at a time, so that other operations are not starved.
  void WriteZeroBuffers(ByteRange range, StatusCallback callback) {
    const uint64_t length = std::min(range.length, kMaxZeroBufferSize);
    const ByteRange remainder{range.offset + length, range.length - length};
    queue_->StartOperation(
        Opcode::kWrite, {range.offset, length}, {Buffer::AllocateZeroed(length)},
        [this, remainder, callback = std::move(callback)](const absl::Status& status) mutable {
          if (!status.ok() || remainder.length == 0) return callback(status);
          WriteZeroBuffers(remainder, std::move(callback));
        });
  }

  const std::shared_ptr<FileQueue> queue_;
};

}  // namespace

std::unique_ptr<Disk> CreateFileDisk(UringEventLoop& loop, DiskFile file) {
  return std::make_unique<FileDisk>(loop, std::move(file));
}

absl::Status MakeDiskError(int error_number, std::string_view operation) {
  const std::string message = fmt::format("{}: {}", operation, std::system_category().message(error_number));
  if (error_number == ENOSPC || error_number == EDQUOT) return absl::ResourceExhaustedError(message);
  return error_number == EOPNOTSUPP ? absl::UnimplementedError(message) : absl::InternalError(message);
}

}  // namespace sidewinder
