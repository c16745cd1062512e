#include "server/foreign_data.h"

#include <fcntl.h>
#include <unistd.h>

#include <bit>

#include "disk/file_disk.h"
#include "fmt/core.h"
#include "store/checksum.h"
#include "store/metadata_format.h"

namespace sidewinder {
namespace {

// Formats keep their signatures near either end, and backups of them at multiples of a power of two.
constexpr uint64_t kEndScanSize = 16 * kMiB;
constexpr uint64_t kMinSampleCount = 1024;
constexpr uint64_t kSampleSize = 64 * kKiB;

}  // namespace

absl::Status CheckForeignData(const std::filesystem::path& path, uint64_t disk_size) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.IsOpen()) return MakeDiskError(errno, fmt::format("open of path={}", path.string()));
  const uint64_t stride = std::max(std::bit_floor(disk_size / kMinSampleCount), kSampleSize);
  const uint64_t tail_offset = AlignDown(disk_size - std::min(disk_size, kEndScanSize), kSampleSize);
  std::vector<uint8_t> sample(kSampleSize);
  for (uint64_t offset = kHeaderAreaSize; offset < disk_size;) {
    // A block device has no holes, and refuses the call.
    const off_t data_offset = lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data_offset < 0 && errno == ENXIO) break;
    if (data_offset >= 0) offset = AlignDown(data_offset, kSampleSize);
    if (pread(file.get(), sample.data(), kSampleSize, static_cast<off_t>(offset)) < 0)
      return MakeDiskError(errno, fmt::format("read of path={} offset={}", path.string(), offset));
    const size_t position =
        AlignDown(std::ranges::find_if(sample, std::identity()) - sample.begin(), kBlockSize);
    if (position < kSampleSize) {
      if (LoadValue<MessageHeader>(sample, position).magic == kStoreMagic &&
          offset + position <= ChooseLayout(disk_size).GetCheckpointOffset(1))
        break;
      return absl::FailedPreconditionError(fmt::format(
          "the disk holds foreign data at offset={}; to discard that data, write zeroes to the whole disk",
          offset + position));
    }
    offset += kSampleSize;
    if (offset > kEndScanSize && offset < tail_offset)
      offset = std::min(AlignUp(offset, stride), tail_offset);
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
