#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/vector_queue.h"

namespace sidewinder {

// An ordered map for outstanding requests: keys are added in ascending order, and mostly removed in that
// order, which takes constant time. Values do not move. Any change invalidates the iterators.
template <typename Value>
class SequenceMap {
 public:
  using Entry = std::pair<uint64_t, std::unique_ptr<Value>>;

  struct Iterator {
    const Entry* entry;
    const Entry* end;

    const Entry& operator*() const { return *entry; }
    void operator++() {
      entry = std::find_if(entry + 1, end, [](const Entry& next) { return next.second != nullptr; });
    }
    bool operator==(const Iterator&) const = default;
  };

  Iterator begin() const { return {entries_.begin(), entries_.end()}; }
  Iterator end() const { return {entries_.end(), entries_.end()}; }
  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  const Entry& front() const { return *entries_.begin(); }

  // `key` must exceed every earlier key.
  void Append(uint64_t key, std::unique_ptr<Value> value) {
    entries_.Append(key, std::move(value));
    ++size_;
  }

  // Returns null if `key` is absent.
  Value* Find(uint64_t key) const {
    const Entry* entry = entries_.begin() + CountLowerEntries(key);
    return entry != entries_.end() && entry->first == key ? entry->second.get() : nullptr;
  }

  // Returns the first entry with a higher key.
  Iterator FindAfter(uint64_t key) const {
    Iterator iterator{entries_.begin() + CountLowerEntries(key + 1), entries_.end()};
    if (iterator != end() && !iterator.entry->second) ++iterator;
    return iterator;
  }

  // `key` must be present.
  std::unique_ptr<Value> Extract(uint64_t key) {
    Entry* entry = entries_.begin() + CountLowerEntries(key);
    SW_CHECK(entry != entries_.end() && entry->first == key && entry->second);
    std::unique_ptr<Value> value = std::move(entry->second);
    --size_;
    while (!entries_.empty() && !front().second) entries_.RemoveFront();
    if (entries_.size() > 2 * size_) [[unlikely]]
      entries_.RemoveIf([](const Entry& other) { return !other.second; });
    return value;
  }

 private:
  size_t CountLowerEntries(uint64_t key) const {
    if (empty() || key <= front().first) [[likely]]
      return 0;
    return std::ranges::lower_bound(entries_, key, {}, &Entry::first) - entries_.begin();
  }

  // A removed entry has a null value. At most half are removed ones, and never the first.
  VectorQueue<Entry> entries_;
  size_t size_ = 0;
};

}  // namespace sidewinder
