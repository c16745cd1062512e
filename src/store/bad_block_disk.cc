#include "store/bad_block_disk.h"

#include "base/coverage.h"
#include "store/run_concurrently.h"
#include "store/spare_exhaustion.h"

namespace sidewinder {
namespace {

// If operations fail at random, whatever their error rate, under one in a million has a good block declared
// bad.
constexpr int kMaxAttemptCount = 4;
constexpr size_t kProbesPerAttempt = 16;
constexpr int kSkippedDiagnosisCount = 7;
constexpr size_t kMaxConcurrency = 64;
constexpr size_t kMaxUnreadableCount = 65536;

bool HasOffsetIn(const absl::btree_set<uint64_t>& offsets, ByteRange range) {
  return offsets.lower_bound(range.offset) != offsets.lower_bound(range.end());
}

}  // namespace

struct BadBlockDisk::Transfer {
  struct Block {
    uint64_t offset = 0;
    uint64_t device_offset = 0;  // Of the last attempt.
    bool is_done = false;
  };

  Transfer(ProbeKind kind, uint64_t offset, Buffer bytes, TrafficClass traffic_class,
           absl::Status first_error, StatusCallback callback)
      : kind(kind),
        offset(offset),
        data(std::move(bytes)),
        traffic_class(traffic_class),
        error(std::move(first_error)),
        attempt_count(error.ok() ? 0 : 1),
        callback(std::move(callback)) {
    for (uint64_t position = 0; position < data.size(); position += kBlockSize)
      blocks.push_back({offset + position, offset + position});
  }

  Buffer GetData(const Block& block) const { return data.Slice(block.offset - offset, kBlockSize); }

  const ProbeKind kind;
  const uint64_t offset;
  const Buffer data;  // The source of a write, or the destination of a read.
  const TrafficClass traffic_class;
  absl::Status error;
  int attempt_count;
  StatusCallback callback;
  std::vector<Block> blocks;  // Those that have not been transferred.
};

void BadBlockDisk::Probe(ProbeKind kind, StatusCallback callback) {
  const bool is_alternate = uses_alternate_probe_block_[static_cast<size_t>(kind)];
  auto finish = [this, kind, is_alternate, callback = std::move(callback)](absl::Status status) mutable {
    if (!status.ok()) uses_alternate_probe_block_[static_cast<size_t>(kind)] = !is_alternate;
    GetSkipCount(kind) = status.ok() ? 0 : kSkippedDiagnosisCount;
    callback(std::move(status));
  };
  if (kind == ProbeKind::kDurableWrite) {
    return device_.Write(is_alternate ? kProbeOffset + kProbeAreaSize - kBlockSize : kProbeOffset,
                         {Buffer::AllocateZeroed(kBlockSize)}, Durability::kDurable, TrafficClass::kMetadata,
                         std::move(finish));
  }
  // Both blocks have been written, so a read of a sparse file reaches the device.
  device_.Read({is_alternate ? kSuperblockCopyOffset : kProbeOffset, kBlockSize}, TrafficClass::kMetadata,
               [finish = std::move(finish)](absl::StatusOr<Buffer> data) mutable { finish(data.status()); });
}

void BadBlockDisk::Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) {
  auto create_transfer = [=](absl::Status error, ResultCallback<Buffer> callback) {
    const Buffer data = Buffer::Allocate(range.length);
    return std::make_shared<Transfer>(ProbeKind::kRead, range.offset, data, traffic_class, std::move(error),
                                      [data, callback = std::move(callback)](absl::Status status) mutable {
                                        status.ok() ? callback(data) : callback(std::move(status));
                                      });
  };
  if (remap_table_.HasRemappedBlock(range)) return TransferBlocks(create_transfer({}, std::move(callback)));
  device_.Read(range, traffic_class,
               [this, create_transfer, callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
                 if (!data.ok()) return DiagnoseFailure(create_transfer(data.status(), std::move(callback)));
                 GetSkipCount(ProbeKind::kRead) = 0;
                 callback(std::move(data));
               });
}

void BadBlockDisk::Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
                         StatusCallback callback) {
  const ByteRange range{offset, GetTotalSize(data)};
  auto create_transfer = [=](absl::Status error, StatusCallback callback) {
    return std::make_shared<Transfer>(ProbeKind::kDurableWrite, offset, JoinBuffers(data), traffic_class,
                                      std::move(error), std::move(callback));
  };
  if (remap_table_.HasRemappedBlock(range) || HasOffsetIn(unreadable_offsets_, range) ||
      HasOffsetIn(incomplete_offsets_, range) || HasOffsetIn(diverted_offsets_, range)) {
    return TransferBlocks(create_transfer({}, std::move(callback)));
  }
  device_.Write(offset, std::move(data), durability, traffic_class,
                [this, create_transfer = std::move(create_transfer),
                 callback = std::move(callback)](absl::Status status) mutable {
                  if (!status.ok()) return DiagnoseFailure(create_transfer(status, std::move(callback)));
                  GetSkipCount(ProbeKind::kDurableWrite) = 0;
                  callback(std::move(status));
                });
}

void BadBlockDisk::TransferBlocks(const TransferPointer& transfer) {
  ++transfer->attempt_count;
  auto transfer_block = [this, transfer](size_t index, Task done) {
    TransferBlock(*transfer, index, std::move(done));
  };
  RunConcurrently(transfer->blocks.size(), kMaxConcurrency, transfer_block, [this, transfer] {
    std::erase_if(transfer->blocks, std::mem_fn(&Transfer::Block::is_done));
    if (!transfer->blocks.empty()) return DiagnoseFailure(transfer);
    if (transfer->kind == ProbeKind::kRead) return transfer->callback(absl::OkStatus());
    remap_table_.StoreTable(std::move(transfer->callback));
  });
}

void BadBlockDisk::TransferBlock(Transfer& transfer, size_t index, Task done) {
  Transfer::Block& block = transfer.blocks[index];
  block.device_offset = remap_table_.GetDeviceOffset(block.offset);
  const bool starts_preserving = transfer.kind != ProbeKind::kRead && block.device_offset == block.offset &&
                                 (diverted_offsets_.contains(block.offset) ||
                                  (incomplete_offsets_.contains(block.offset) &&
                                   poison_.HasUnreadableSector(transfer.GetData(block).span())));
  if (starts_preserving) block.device_offset = replacement_offsets_.at(block.offset);
  auto finish = [this, &transfer, &block, starts_preserving](const absl::Status& status, Task& done) {
    block.is_done = status.ok();
    if (!status.ok()) {
      transfer.error = status;
    } else if (transfer.kind != ProbeKind::kRead) {
      if (starts_preserving) remap_table_.RemapBlock(block.offset, block.device_offset);
      UpdateIncompleteOffsets(block.offset, transfer.GetData(block));
    } else if (block.device_offset != block.offset) {
      return ReadPreservedSectors(block.offset, transfer.GetData(block), transfer.traffic_class,
                                  std::move(done));
    }
    done();
  };
  auto read_block = [this, &transfer, &block, finish](Task done) {
    device_.Read(
        {block.device_offset, kBlockSize}, transfer.traffic_class,
        [this, &transfer, &block, finish, done = std::move(done)](absl::StatusOr<Buffer> data) mutable {
          if (data.ok()) unreadable_offsets_.erase(block.device_offset);
          if (data.ok() && transfer.kind == ProbeKind::kRead)
            std::ranges::copy(data->span(), transfer.GetData(block).data());
          finish(data.status(), done);
        });
  };
  if (transfer.kind == ProbeKind::kRead) return read_block(std::move(done));
  device_.Write(
      block.device_offset, {transfer.GetData(block)}, Durability::kDurable, transfer.traffic_class,
      [this, &block, finish, read_block, done = std::move(done)](const absl::Status& status) mutable {
        // A write repairs an unreadable block on most devices. If not, the write counts as failed.
        const bool needs_read_back = status.ok() && unreadable_offsets_.contains(block.device_offset) &&
                                     remap_table_.GetFreeSpareCount() > 0;
        needs_read_back ? read_block(std::move(done)) : finish(status, done);
      });
}

bool BadBlockDisk::ReserveReplacement(uint64_t offset) {
  if (remap_table_.GetDeviceOffset(offset) != offset || remap_table_.GetFreeSpareCount() == 0) return false;
  if (!replacement_offsets_.contains(offset))
    replacement_offsets_[offset] = remap_table_.AllocateSpareBlock();
  return true;
}

bool BadBlockDisk::PreserveBlock(uint64_t offset) {
  if (!ReserveReplacement(offset)) return false;
  incomplete_offsets_.insert(offset);
  return true;
}

bool BadBlockDisk::DivertBlock(uint64_t offset) {
  if (!ReserveReplacement(offset)) return false;
  diverted_offsets_.insert(offset);
  return true;
}

void BadBlockDisk::ReadPreservedSectors(uint64_t offset, const Buffer& block, TrafficClass traffic_class,
                                        Task done) {
  if (!poison_.HasUnreadableSector(block.span())) return done();
  ReadOriginalBlock(
      offset, traffic_class,
      [this, offset, block, done = std::move(done)](const absl::StatusOr<Buffer>& original) mutable {
        for (uint64_t position = 0; original.ok() && position < kBlockSize; position += kSectorSize) {
          if (poison_.IsUnreadable(block.span().subspan(position)))
            std::copy_n(original->data() + position, kSectorSize, block.data() + position);
        }
        if (original.ok()) {
          incomplete_offsets_.erase(offset);
          std::ranges::copy(ComputeSectorChecksums(original->span()), original_checksums_[offset].begin());
        }
        done();
      });
}

void BadBlockDisk::UpdateIncompleteOffsets(uint64_t offset, const Buffer& block) {
  if (poison_.HasUnreadableSector(block.span())) {
    incomplete_offsets_.insert(offset);
  } else {
    incomplete_offsets_.erase(offset);
  }
}

void BadBlockDisk::DiagnoseFailure(const TransferPointer& transfer) {
  const auto is_known = [this](const Transfer::Block& block) { return IsUnreadable(block.offset); };
  if (transfer->kind == ProbeKind::kRead && std::ranges::all_of(transfer->blocks, is_known))
    return PoisonBlocks(*transfer);
  if (int& skip_count = GetSkipCount(transfer->kind); skip_count > 0) {
    --skip_count;
    return transfer->callback(transfer->error);
  }
  // A full file system refuses every new block, but not the probe block.
  if (absl::IsResourceExhausted(transfer->error)) return transfer->callback(transfer->error);
  const auto probe_status = std::make_shared<absl::Status>();
  auto send_probe = [this, kind = transfer->kind, probe_status](size_t, Task done) {
    Probe(kind, [probe_status, done = std::move(done)](const absl::Status& status) mutable {
      probe_status->Update(status);
      done();
    });
  };
  // Most errors are those of a dead device, which one probe reveals.
  const size_t probe_count = transfer->attempt_count == 1 ? 1 : kProbesPerAttempt;
  RunConcurrently(probe_count, probe_count, send_probe, [this, transfer, probe_status] {
    if (!probe_status->ok()) return transfer->callback(transfer->error);
    if (transfer->attempt_count < kMaxAttemptCount) return TransferBlocks(transfer);
    transfer->kind == ProbeKind::kRead ? PoisonBlocks(*transfer) : MoveBlocks(transfer);
  });
}

void BadBlockDisk::PoisonBlocks(Transfer& transfer) {
  CountRareBranch("store.unreadable_block");
  for (const Transfer::Block& block : transfer.blocks) {
    poison_.FillUnreadableSectors(transfer.GetData(block).span());
    if (unreadable_offsets_.size() < kMaxUnreadableCount) unreadable_offsets_.insert(block.device_offset);
  }
  transfer.callback(absl::OkStatus());
}

void BadBlockDisk::MoveBlocks(const TransferPointer& transfer) {
  std::vector<uint64_t> spare_offsets;
  for (const Transfer::Block& block : transfer->blocks) {
    if (!replacement_offsets_.contains(block.device_offset)) {
      if (remap_table_.GetFreeSpareCount() == 0)
        return transfer->callback(MarkSpareExhaustion(transfer->error));
      CountRareBranch("store.remapped_block");
      replacement_offsets_[block.device_offset] = remap_table_.AllocateSpareBlock();
    }
    spare_offsets.push_back(replacement_offsets_[block.device_offset]);
  }
  auto write_spare_block = [this, transfer, spare_offsets](size_t index, Task done) {
    Transfer::Block& block = transfer->blocks[index];
    const uint64_t spare_offset = spare_offsets[index];
    device_.Write(spare_offset, {transfer->GetData(block)}, Durability::kDurable, transfer->traffic_class,
                  [this, &error = transfer->error, &block, spare_offset,
                   done = std::move(done)](const absl::Status& status) mutable {
                    block.is_done = status.ok();
                    if (block.is_done) {
                      remap_table_.RemapBlock(block.offset, spare_offset);
                    } else if (absl::IsResourceExhausted(status)) {
                      error = status;  // The next attempt takes the same spare block.
                    } else {
                      replacement_offsets_.erase(block.device_offset);  // The spare block may be bad too.
                    }
                    done();
                  });
  };
  RunConcurrently(transfer->blocks.size(), kMaxConcurrency, write_spare_block, [this, transfer] {
    std::erase_if(transfer->blocks, std::mem_fn(&Transfer::Block::is_done));
    transfer->blocks.empty() ? remap_table_.StoreTable(std::move(transfer->callback))
                             : DiagnoseFailure(transfer);
  });
}

}  // namespace sidewinder
