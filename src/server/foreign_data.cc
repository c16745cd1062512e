#include "server/foreign_data.h"

#include <fcntl.h>
#include <unistd.h>

#include "disk/file_disk.h"
#include "fmt/core.h"
#include "spdlog/spdlog.h"
#include "store/checksum.h"
#include "store/metadata_format.h"

namespace sidewinder {
namespace {

constexpr uint64_t kScanReadSize = 4 * kMiB;
constexpr uint64_t kScanLogInterval = 64 * kGiB;
constexpr Duration kMinScanRetryDelay = 250ms;
constexpr Duration kMaxScanRetryDelay = 60s;

// The read in flight or the pending retry owns the scan.
struct DiskScan : std::enable_shared_from_this<DiskScan> {
  void ReadFrom(uint64_t offset) {
    // A block device has no holes, and refuses the call.
    const off_t data_offset = lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) return RecheckHeader();
    if (data_offset >= 0) offset = AlignDown(data_offset, kBlockSize);
    if (offset >= disk->GetSize()) return RecheckHeader();
    const ByteRange range{
        offset, std::min(offset < failed_range_end ? kBlockSize : kScanReadSize, disk->GetSize() - offset)};
    if (offset >= next_log_offset) {
      next_log_offset = offset + kScanLogInterval;
      spdlog::info("path={} is formatted if it is blank; reading offset={} of disk_size={}", path.string(),
                   offset, disk->GetSize());
    }
    disk->Read(range, TrafficClass::kMetadata,
               [self = shared_from_this(), range](const absl::StatusOr<Buffer>& data) {
                 data.ok() ? self->CheckData(range.offset, data->span()) : self->ProbeDisk(range);
               });
  }

  // The first block was readable, so its error shows that the whole device fails. It may return as another.
  void ProbeDisk(ByteRange failed_range) {
    disk->Read({0, kBlockSize}, TrafficClass::kMetadata,
               [self = shared_from_this(), failed_range](const absl::StatusOr<Buffer>& data) {
                 data.ok() ? self->RetryRead(failed_range) : self->callback(data.status());
               });
  }

  void RetryRead(ByteRange range) {
    if (range.length > kBlockSize) {
      failed_range_end = range.end();
      return ReadFrom(range.offset);
    }
    read_handler(
        absl::InternalError(fmt::format("the disk has no store, but is not formatted while the {} bytes at "
                                        "offset={} are unreadable; write zeroes "
                                        "to them, or replace the disk",
                                        range.length, range.offset)));
    retry_delay = std::clamp(2 * retry_delay, kMinScanRetryDelay, kMaxScanRetryDelay);
    retry_timer->Start(retry_delay, [self = shared_from_this(), range] { self->ReadFrom(range.offset); });
  }

  void CheckData(uint64_t offset, std::span<const uint8_t> data) {
    static constexpr std::array<uint8_t, kSectorSize> kZeroSector{};
    if (retry_delay != Duration::zero()) read_handler(absl::OkStatus());
    retry_delay = {};
    for (size_t position = 0; position < data.size(); position += kSectorSize) {
      if (std::memcmp(&data[position], kZeroSector.data(), kSectorSize) == 0) continue;
      if (LoadValue<MessageHeader>(data, position).magic == kStoreMagic &&
          offset + position <= ChooseLayout(disk->GetSize()).GetCheckpointOffset(1))
        return RecheckHeader();
      return callback(absl::FailedPreconditionError(fmt::format(
          "the disk holds foreign data at offset={}; to discard that data, write zeroes to the whole disk",
          offset + position)));
    }
    ReadFrom(offset + data.size());
  }

  // The scan can take hours, in which an operator may have copied an image onto the disk.
  void RecheckHeader() {
    disk->Read({0, kHeaderAreaSize}, TrafficClass::kMetadata,
               [self = shared_from_this()](const absl::StatusOr<Buffer>& data) {
                 if (!data.ok() || std::ranges::count(data->span(), 0) == kHeaderAreaSize)
                   return self->callback(data.status());
                 self->callback(absl::FailedPreconditionError(
                     "the disk was written while it was checked; restart the server once that has ended"));
               });
  }

  std::filesystem::path path;
  FileDescriptor file;
  Disk* disk = nullptr;
  Timer* retry_timer = nullptr;
  std::function<void(const absl::Status&)> read_handler;
  StatusCallback callback;
  uint64_t next_log_offset = 0;
  uint64_t failed_range_end = 0;  // Up to here, each read takes one block.
  Duration retry_delay{};
};

}  // namespace

void CheckForeignData(const std::filesystem::path& path, Disk& disk, Timer& retry_timer,
                      std::function<void(const absl::Status&)> read_handler, StatusCallback callback) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen()) return callback(MakeDiskError(errno, fmt::format("open of path={}", path.string())));
  const auto scan = std::make_shared<DiskScan>();
  scan->path = path;
  scan->file = std::move(file);
  scan->disk = &disk;
  scan->retry_timer = &retry_timer;
  scan->read_handler = std::move(read_handler);
  scan->callback = std::move(callback);
  scan->ReadFrom(kHeaderAreaSize);
}

}  // namespace sidewinder
