#include "experiments/in_place_store/durable_array.h"

#include <cstring>

#include "store/checksum.h"

namespace sidewinder {
namespace {

constexpr size_t kWordsPerPage = kBlockSize / sizeof(uint32_t);

}  // namespace

DurableArray::DurableArray(const LayoutContext& context, uint64_t offset, size_t word_count)
    : loop_(context.loop), disk_(context.disk), offset_(offset), words_(AlignUp(word_count, kWordsPerPage)) {
  const ByteRange range{offset, GetEndOffset() - offset};
  if (context.formats_disk) {
    ThrowIfError(AwaitResult(context.loop, [&](auto done) {
      disk_.Write(offset, {Buffer::AllocateZeroed(range.length)}, Durability::kDurable,
                  TrafficClass::kMetadata, done);
    }));
  } else {
    const Buffer bytes = GetValueOrThrow(AwaitResult<absl::StatusOr<Buffer>>(
        context.loop, [&](auto done) { disk_.Read(range, TrafficClass::kMetadata, done); }));
    std::memcpy(words_.data(), bytes.data(), bytes.size());
  }
  durable_words_ = words_;
}

void DurableArray::PersistWord(size_t index, Task on_durable) {
  const size_t page = index / kWordsPerPage;
  const auto [waiters, was_idle] = waiters_by_busy_page_.try_emplace(page);
  waiters->second.push_back(std::move(on_durable));
  if (was_idle) loop_.Post([this, page] { WritePage(page); });
}

void DurableArray::WritePage(size_t page) {
  const size_t first_index = page * kWordsPerPage;
  const Buffer bytes = Buffer::CopyFrom({reinterpret_cast<const uint8_t*>(&words_[first_index]), kBlockSize});
  auto finish_write =
      [=, this, waiters = std::exchange(waiters_by_busy_page_[page], {})](absl::Status status) mutable {
        ThrowIfError(status);
        for (size_t index = 0; index < kWordsPerPage; ++index) {
          durable_words_[first_index + index] =
              words_[first_index + index] & LoadValue<uint32_t>(bytes.span(), index * sizeof(uint32_t));
        }
        for (Task& waiter : waiters) waiter();
        if (!waiters_by_busy_page_[page].empty()) return WritePage(page);
        waiters_by_busy_page_.erase(page);
      };
  disk_.Write(offset_ + page * kBlockSize, {bytes}, Durability::kDurable, TrafficClass::kMetadata,
              std::move(finish_write));
}

}  // namespace sidewinder
