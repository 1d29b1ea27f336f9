#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/id_marks.h"

namespace genpin {

// An id that is in both lists is removed.
struct IdChanges {
  std::vector<int64_t> added;
  std::vector<int64_t> removed;
};

// An immutable set of item ids, such as the takedown list. A set that is made from another shares most
// of its memory.
class IdSet {
 public:
  class Cursor;

  explicit IdSet(std::span<const int64_t> ids = {})
      : base_(std::make_shared<Base>(Ids(ids.begin(), ids.end()))) {}

  // It is quickest for an id that is not there.
  bool contains(int64_t id) const {
    return (base_->marks.MayHold(id) || (!flipped_.empty() && flipped_marks_.MayHold(id))) && Holds(id);
  }
  void Prefetch(int64_t id) const { base_->marks.Prefetch(id); }
  size_t size() const { return size_; }
  std::vector<int64_t> Sorted() const;

  // Copies the ids that have changed lately. Once they are a 64th of the set, it copies the set.
  IdSet With(const IdChanges& changes) const { return WithEach({{&changes}}); }
  // The same for several changes, in this order.
  IdSet WithEach(std::span<const IdChanges* const> changes) const;
  // Exactly the ids that differ, in no order. Walks both sets only if they share no memory.
  IdChanges Since(const IdSet& earlier) const;

 private:
  using Ids = absl::flat_hash_set<int64_t>;
  struct Base {
    Ids ids;
    IdMarks marks{ids};
  };

  bool Holds(int64_t id) const;
  template <typename Visit>
  void ForEach(Visit visit) const;

  std::shared_ptr<const Base> base_;
  Ids flipped_;  // the ids about which `base_` is wrong
  IdMarks flipped_marks_;
  size_t size_ = base_->ids.size();
};

// Goes through a set a part at a time, in no order. The set must outlive it.
class IdSet::Cursor {
 public:
  explicit Cursor(const IdSet& set)
      : set_(set), in_base_(set.base_->ids.begin()), in_flipped_(set.flipped_.begin()) {}

  // Fewer than `most` only at the end.
  std::vector<int64_t> Take(size_t most);

 private:
  const IdSet& set_;
  Ids::const_iterator in_base_;
  Ids::const_iterator in_flipped_;
};

}  // namespace genpin
