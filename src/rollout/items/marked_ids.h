// A set of ids with a few flags each, in 9 bytes for an id. Controllers hold millions, and have little
// memory.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

namespace genpin {

class MarkedIds {
 public:
  struct [[gnu::packed]] Entry {
    int64_t id;
    uint8_t marks;

    bool HasAny(uint8_t wanted) const { return (marks & wanted) != 0; }
  };

  // Sort must follow before any other call.
  void Add(int64_t id, uint8_t marks = 0) {
    if (entries_.size() == entries_.capacity() && entries_.size() >= sorted_ + (sorted_ / 2)) Sort();
    entries_.push_back({id, marks});
  }

  // An id that was added several times gets all of its marks.
  void Sort() {
    const auto by_id = [](const Entry& one, const Entry& other) { return one.id < other.id; };
    const auto added = entries_.begin() + static_cast<ptrdiff_t>(sorted_);
    std::sort(added, entries_.end(), by_id);
    std::inplace_merge(entries_.begin(), added, entries_.end(), by_id);
    sorted_ = 0;
    for (const Entry entry : entries_) {
      if (sorted_ == 0 || entries_[sorted_ - 1].id != entry.id) entries_[sorted_++] = entry;
      entries_[sorted_ - 1].marks |= entry.marks;
    }
    entries_.resize(sorted_);
  }

  bool empty() const { return entries_.empty(); }
  bool contains(int64_t id) const { return Find(id) < entries_.size(); }
  std::span<const Entry> entries() const { return entries_; }  // ascending

  bool HasAny(int64_t id, uint8_t marks) const {
    const size_t at = Find(id);
    return at < entries_.size() && entries_[at].HasAny(marks);
  }
  // Passes over an id that is not in the set. Threads may call it at once.
  void Mark(int64_t id, uint8_t marks) {
    if (const size_t at = Find(id); at < entries_.size()) std::atomic_ref(entries_[at].marks).fetch_or(marks);
  }
  void Unmark(uint8_t marks) {
    for (Entry& entry : entries_) entry.marks &= ~marks;
  }

  template <typename Predicate>
  void EraseIf(Predicate goes) {
    sorted_ -= std::erase_if(entries_, goes);
    if (entries_.size() < entries_.capacity() / 4) entries_.shrink_to_fit();
  }

 private:
  size_t Find(int64_t id) const {
    const auto found = std::ranges::partition_point(entries_, [&](const Entry& one) { return one.id < id; });
    return found != entries_.end() && found->id == id ? found - entries_.begin() : entries_.size();
  }

  std::vector<Entry> entries_;
  size_t sorted_ = 0;
};

}  // namespace genpin
