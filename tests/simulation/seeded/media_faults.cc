#include <spdlog/spdlog.h>

#include "store/layout.h"
#include "tests/simulation/seeded/fault_generator.h"
#include "tests/simulation/seeded/fault_rules.h"

namespace sidewinder {

std::optional<ByteRange> FaultGenerator::DrawWrittenBlock(DiskLocation disk, ByteRange area) {
  const auto extents = disk.server.medium(disk.disk_index).TakeSnapshot().RemoveRange(area);
  if (extents.empty()) return std::nullopt;
  const ByteRange range = extents[random_.DrawIndex(extents.size())].range;
  const uint64_t offset = AlignDown(range.offset + random_.DrawIndex(range.length), kBlockSize);
  spdlog::info("{} gets a bad block at offset={}", MakeDiskSubject(disk.server.name(), disk.disk_index),
               offset);
  return ByteRange{offset, kBlockSize};
}

FaultGenerator::DiskLocation FaultGenerator::GetCorruptDisk() {
  if (!corrupt_disk_) {
    corrupt_disk_.emplace(DrawDisk());
    corrupt_area_ = DrawArea();
    has_scattered_damage_ = random_.DrawBool(0.3);
    world_.corruption().SetCorruptDisk(
        MakeDiskSubject(corrupt_disk_->server.name(), corrupt_disk_->disk_index));
    world_.corruption().check_evidence = [this] {
      if (world_.corruption().HasSilentLoss() && AreMarksNeeded(world_) && !CanExposeLostRecords(world_))
        world_.AbandonRun();
    };
  }
  return *corrupt_disk_;
}

ByteRange FaultGenerator::DrawArea() {
  const uint64_t size = world_.config().medium.size;
  const uint64_t data_offset = ChooseLayout(size).GetExtentOffset(0);
  const uint64_t position = random_.DrawInteger(0, 9);
  if (position < 5) return {data_offset, size / 2 - data_offset};
  world_.corruption().RecordMetadataDamage();
  // The checksums and the second copy of the extent table are in the highest extents.
  return position < 7 ? ByteRange{size / 2, size / 2}
                      : ByteRange{kHeaderAreaSize, data_offset - kHeaderAreaSize};
}

bool FaultGenerator::FlipBits() {
  const DiskLocation disk = GetCorruptDisk();
  SimulatedMedium& medium = disk.server.medium(disk.disk_index);
  for (uint64_t count = random_.DrawElement({1, 4, 30}); count > 0; --count) {
    const std::optional<ByteRange> block =
        DrawWrittenBlock(disk, has_scattered_damage_ ? DrawArea() : corrupt_area_);
    if (!block) return false;
    const uint64_t offset = block->offset + random_.DrawIndex(kBlockSize);
    const Buffer byte = medium.ReadBytes({offset, 1});
    byte.data()[0] ^= 1U << random_.DrawIndex(8);
    medium.WriteBytes(offset, byte.span());
  }
  return true;
}

bool FaultGenerator::AddUnreadableBlock() {
  const DiskLocation disk = GetCorruptDisk();
  const std::optional<ByteRange> block =
      DrawWrittenBlock(disk, has_scattered_damage_ ? DrawArea() : corrupt_area_);
  if (!block) return false;
  const bool is_transient = random_.DrawBool();
  const ByteRange range{block->offset,
                        is_transient ? random_.DrawElement({kBlockSize, 64 * kKiB}) : kBlockSize};
  disk.server.defects(disk.disk_index).AddBadRange(range, OperationFilter::kReads);
  if (!is_transient) return true;
  ++world_.corruption().transient_range_count;
  ScheduleEnd([this, disk, range] {
    --world_.corruption().transient_range_count;
    disk.server.defects(disk.disk_index).RecordWrite(range);
  });
  return true;
}

bool FaultGenerator::AddUnwritableBlock() {
  const DiskLocation disk = GetCorruptDisk();
  const std::optional<ByteRange> block = DrawWrittenBlock(disk, {kMiB, world_.config().medium.size - kMiB});
  if (block) disk.server.defects(disk.disk_index).AddBadRange(*block, OperationFilter::kWrites);
  return block.has_value();
}

bool FaultGenerator::MisplaceWrites() {
  const DiskLocation disk = GetCorruptDisk();
  const double probability = random_.DrawElement({0.03, 0.3, 1.0});
  ByteRange area = corrupt_area_;
  if (has_scattered_damage_) {
    area = random_.DrawBool() ? DrawArea() : ByteRange{0, world_.config().medium.size};
    if (area.offset == 0) world_.corruption().RecordMetadataDamage();
  }
  if (random_.DrawIndex(2) == 0) {
    disk.server.SetDiskFault(disk.disk_index, LostWriteFault{probability, area});
  } else {
    disk.server.SetDiskFault(disk.disk_index, MisdirectedWriteFault{probability, area});
  }
  ScheduleEnd([disk] { disk.server.ClearDiskFaults(disk.disk_index); });
  return true;
}

bool FaultGenerator::RestartCorruptServer() {
  if (!corrupt_disk_) return false;
  corrupt_disk_->server.Crash();
  corrupt_disk_->server.Start();
  return true;
}

bool FaultGenerator::RemoveDevice() {
  const DiskLocation disk = DrawDisk();
  if (!disk.server.IsRunning()) return false;
  disk.server.RemoveDevice(disk.disk_index);
  ScheduleEnd([disk] { disk.server.defects(disk.disk_index).Clear(); });
  return true;
}

bool FaultGenerator::MakeDisksReadOnly() {
  return InjectDiskFault(ReadOnlyFault{}, /*keeps_disk_healthy=*/false, DrawFaultDuration());
}

}  // namespace sidewinder
