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

// The read in flight owns the scan.
struct DiskScan : std::enable_shared_from_this<DiskScan> {
  void ReadFrom(uint64_t offset) {
    // A block device has no holes, and refuses the call.
    const off_t data_offset = lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) return callback(absl::OkStatus());
    if (data_offset >= 0) offset = AlignDown(data_offset, kBlockSize);
    if (offset >= disk->GetSize()) return callback(absl::OkStatus());
    const ByteRange range{offset, std::min(kScanReadSize, disk->GetSize() - offset)};
    if (read_size % kScanLogInterval < kScanReadSize) {
      spdlog::info("path={} is formatted if it is blank; reading offset={} of disk_size={}", path.string(),
                   offset, disk->GetSize());
    }
    read_size += kScanReadSize;
    disk->Read(range, TrafficClass::kMetadata,
               [self = shared_from_this(), offset](const absl::StatusOr<Buffer>& data) {
                 data.ok() ? self->CheckData(offset, data->span()) : self->callback(data.status());
               });
  }

  void CheckData(uint64_t offset, std::span<const uint8_t> data) {
    static constexpr std::array<uint8_t, kSectorSize> kZeroSector{};
    for (size_t position = 0; position < data.size(); position += kSectorSize) {
      if (std::memcmp(&data[position], kZeroSector.data(), kSectorSize) == 0) continue;
      if (LoadValue<MessageHeader>(data, position).magic == kStoreMagic &&
          offset + position <= ChooseLayout(disk->GetSize()).GetCheckpointOffset(1))
        return callback(absl::OkStatus());
      return callback(absl::FailedPreconditionError(fmt::format(
          "the disk holds foreign data at offset={}; to discard that data, write zeroes to the whole disk",
          offset + position)));
    }
    ReadFrom(offset + data.size());
  }

  std::filesystem::path path;
  FileDescriptor file;
  Disk* disk = nullptr;
  StatusCallback callback;
  uint64_t read_size = 0;
};

}  // namespace

void CheckForeignData(const std::filesystem::path& path, Disk& disk, StatusCallback callback) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen()) return callback(MakeDiskError(errno, fmt::format("open of path={}", path.string())));
  const auto scan = std::make_shared<DiskScan>();
  scan->path = path;
  scan->file = std::move(file);
  scan->disk = &disk;
  scan->callback = std::move(callback);
  scan->ReadFrom(kHeaderAreaSize);
}

}  // namespace sidewinder
