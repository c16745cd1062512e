#include "store/remap_table.h"

#include "base/check.h"
#include "store/spare_exhaustion.h"

namespace sidewinder {
namespace {

constexpr uint64_t kHeaderSpareCount = (kHeaderAreaSize - kHeaderSpareOffset) / kBlockSize;

uint64_t GetSlotOffset(uint64_t version) { return kRemapTableOffset + version % 2 * kRemapSlotSize; }

}  // namespace

void RemapTable::LoadTable(const Buffer& header_area) {
  pb::RemapTable latest;
  std::optional<uint64_t> min_count;
  for (const uint64_t offset : {GetSlotOffset(0), GetSlotOffset(1)}) {
    pb::RemapTable table;
    const Buffer slot = header_area.Slice(offset, kRemapSlotSize);
    if (!DecodeMessage(slot, checksum_seed_ + offset, table)) {
      // The header area is read before the disk's seed is known.
      unreadable_slot_count_ +=
          Poison(/*checksum_seed=*/0)
              .HasUnreadableSector(slot.span().first(GetMessageReadSize(slot, slot.size())));
      continue;
    }
    min_count = std::min<uint64_t>(min_count.value_or(UINT64_MAX), table.block_pairs_size() / 2);
    if (table.version() > latest.version()) latest = std::move(table);
  }
  stored_count_ = min_count.value_or(0);
  stored_version_ = latest.version();
  required_version_ = stored_version_ == 0 ? 0 : stored_version_ + 1;  // The other slot may be torn.
  used_spare_count_ = latest.used_spare_count();
  for (int index = 0; index + 1 < latest.block_pairs_size(); index += 2)
    spare_offsets_[latest.block_pairs(index) * kBlockSize] = latest.block_pairs(index + 1) * kBlockSize;
}

uint64_t RemapTable::GetFreeSpareCount() const {
  const uint64_t spare_count = kHeaderSpareCount + (area_ == nullptr ? 0 : area_->spare_block_count());
  return spare_count - std::min(spare_count, used_spare_count_);
}

bool RemapTable::HasRemappedBlock(ByteRange range) const {
  const auto entry = spare_offsets_.lower_bound(range.offset);
  return entry != spare_offsets_.end() && entry->first < range.end();
}

uint64_t RemapTable::GetDeviceOffset(uint64_t offset) const {
  const auto entry = spare_offsets_.find(offset);
  return entry == spare_offsets_.end() ? offset : entry->second;
}

uint64_t RemapTable::AllocateSpareBlock() {
  SW_CHECK(GetFreeSpareCount() > 0);
  const uint64_t index = used_spare_count_++;
  if (index < kHeaderSpareCount) return kHeaderSpareOffset + index * kBlockSize;
  return area_->GetSpareBlockOffset(index - kHeaderSpareCount);
}

void RemapTable::RemapBlock(uint64_t offset, uint64_t spare_offset) {
  spare_offsets_[offset] = spare_offset;
  const uint64_t started_version = stored_version_ + (waiters_.expired() ? 0 : 1);
  required_version_ = started_version + 2;
}

void RemapTable::StoreTable(StatusCallback callback) {
  if (stored_version_ >= required_version_) return callback(absl::OkStatus());
  if (const auto waiters = waiters_.lock()) return waiters->push_back(std::move(callback));
  const auto waiters = std::make_shared<Waiters>();
  waiters->push_back(std::move(callback));
  waiters_ = waiters;
  WriteNextCopy(waiters);
}

// One unreadable slot has at most the next version. Either write supersedes that, so the other may meet a bad
// block.
void RemapTable::ReplaceUnreadableSlots(StatusCallback callback) {
  WriteSlot(stored_version_ + 1, [this, callback = std::move(callback)](absl::Status first_status) mutable {
    WriteSlot(stored_version_ + 2, [this, first_status = std::move(first_status),
                                    callback = std::move(callback)](absl::Status status) mutable {
      const bool is_superseded = unreadable_slot_count_ == 1 && (first_status.ok() || status.ok());
      stored_version_ += status.ok() ? 2 : 1;
      status.Update(first_status);
      required_version_ = status.ok() || spare_offsets_.empty() ? stored_version_ : stored_version_ + 1;
      // Without a slot no block can move, so the disk is served read-only as if it had no spare block.
      callback(is_superseded || status.ok() ? absl::OkStatus() : MarkSpareExhaustion(status));
    });
  });
}

void RemapTable::WriteSlot(uint64_t version, StatusCallback callback) {
  pb::RemapTable table;
  table.set_version(version);
  table.set_used_spare_count(used_spare_count_);
  for (const auto& [offset, spare_offset] : spare_offsets_) {
    table.add_block_pairs(offset / kBlockSize);
    table.add_block_pairs(spare_offset / kBlockSize);
  }
  const uint64_t offset = GetSlotOffset(table.version());
  const Buffer bytes = EncodeMessage(table, checksum_seed_ + offset);
  SW_CHECK(bytes.size() <= kRemapSlotSize);
  disk_.Write(offset, {bytes}, Durability::kDurable, TrafficClass::kMetadata, std::move(callback));
}

void RemapTable::WriteNextCopy(std::shared_ptr<Waiters> waiters) {
  WriteSlot(stored_version_ + 1, [this, waiters = std::move(waiters)](const absl::Status& status) {
    if (status.ok()) ++stored_version_;
    if (status.ok() && stored_version_ < required_version_) return WriteNextCopy(waiters);
    if (status.ok()) stored_count_ = spare_offsets_.size();
    waiters_.reset();
    for (StatusCallback& callback : *waiters) callback(status);
  });
}

}  // namespace sidewinder
