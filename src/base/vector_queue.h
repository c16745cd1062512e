#pragma once

#include <algorithm>
#include <utility>

#include "absl/container/inlined_vector.h"

namespace sidewinder {

// A contiguous FIFO queue. Unlike std::deque, it uses no memory outside the object while it holds one element
// at a time. Any change invalidates pointers to the elements.
template <typename Element>
class VectorQueue {
 public:
  Element* begin() { return elements_.data() + front_index_; }
  Element* end() { return elements_.end(); }
  const Element* begin() const { return elements_.data() + front_index_; }
  const Element* end() const { return elements_.end(); }
  bool empty() const { return elements_.empty(); }
  size_t size() const { return elements_.size() - front_index_; }

  template <typename... Arguments>
  Element& Append(Arguments&&... arguments) {
    return elements_.emplace_back(std::forward<Arguments>(arguments)...);
  }

  void Clear() {
    elements_.clear();
    front_index_ = 0;
  }

  void RemoveFront() {
    if (size() == 1) [[likely]]
      return Clear();
    [[maybe_unused]] const Element removed = std::move(elements_[front_index_++]);
    if (front_index_ < size()) return;
    elements_.erase(elements_.begin(), begin());
    front_index_ = 0;
  }

  // Requires that an element remains.
  template <typename Predicate>
  void RemoveIf(Predicate predicate) {
    elements_.erase(std::remove_if(begin(), end(), predicate), end());
  }

 private:
  size_t front_index_ = 0;  // The elements before it have been removed.
  absl::InlinedVector<Element, 1> elements_;
};

}  // namespace sidewinder
