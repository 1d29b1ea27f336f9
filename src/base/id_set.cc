#include "base/id_set.h"

#include <algorithm>

namespace genpin {
namespace {

// Keeps the second look-up of `contains` in the cache, and spreads a full copy over many changes.
constexpr size_t kIdsForEachFlipped = 64;

}  // namespace

bool IdSet::Holds(int64_t id) const { return base_->ids.contains(id) != flipped_.contains(id); }

template <typename Visit>
void IdSet::ForEach(Visit visit) const {
  for (const int64_t id : base_->ids) {
    if (!flipped_.contains(id)) visit(id);
  }
  for (const int64_t id : flipped_) {
    if (!base_->ids.contains(id)) visit(id);
  }
}

std::vector<int64_t> IdSet::Sorted() const {
  std::vector<int64_t> ids;
  ids.reserve(size_);
  ForEach([&](int64_t id) { ids.push_back(id); });
  std::ranges::sort(ids);
  return ids;
}

IdSet IdSet::WithEach(std::span<const IdChanges* const> changes) const {
  size_t added = 0;
  size_t removed = 0;
  for (const IdChanges* change : changes) {
    added += change->added.size();
    removed += change->removed.size();
  }
  if (flipped_.size() + added + removed > base_->ids.size() / kIdsForEachFlipped) {
    Ids ids;
    // Changes may repeat ids, of the set and of one another, and a table never shrinks.
    size_t fresh = 0;
    for (const IdChanges* change : changes) {
      fresh = std::max<size_t>(
          fresh, std::ranges::count_if(change->added, [&](int64_t id) { return !contains(id); }));
    }
    ids.reserve(size_ + (fresh > removed ? fresh - removed : 0));
    ForEach([&](int64_t id) { ids.insert(id); });
    for (const IdChanges* change : changes) {
      ids.insert(change->added.begin(), change->added.end());
      for (const int64_t id : change->removed) ids.erase(id);
    }
    IdSet next;
    next.size_ = ids.size();
    next.base_ = std::make_shared<Base>(std::move(ids));
    return next;
  }
  IdSet next = *this;
  const auto set = [&](int64_t id, bool member) {
    if (next.Holds(id) == member) return;
    if (next.flipped_.erase(id) == 0) next.flipped_.insert(id);
    member ? ++next.size_ : --next.size_;
  };
  for (const IdChanges* change : changes) {
    for (const int64_t id : change->added) set(id, true);
    for (const int64_t id : change->removed) set(id, false);
  }
  next.flipped_marks_ = IdMarks(next.flipped_);
  return next;
}

IdChanges IdSet::Since(const IdSet& earlier) const {
  IdChanges changes;
  const auto note = [&](int64_t id) {
    if (contains(id) != earlier.contains(id)) (contains(id) ? changes.added : changes.removed).push_back(id);
  };
  if (base_ == earlier.base_) {
    std::ranges::for_each(flipped_, note);
    std::ranges::for_each(earlier.flipped_, note);
  } else {
    ForEach(note);
    earlier.ForEach(note);
  }
  return changes;
}

std::vector<int64_t> IdSet::Cursor::Take(size_t most) {
  std::vector<int64_t> ids;
  for (; ids.size() < most && in_base_ != set_.base_->ids.end(); ++in_base_) {
    if (!set_.flipped_.contains(*in_base_)) ids.push_back(*in_base_);
  }
  for (; ids.size() < most && in_flipped_ != set_.flipped_.end(); ++in_flipped_) {
    if (!set_.base_->ids.contains(*in_flipped_)) ids.push_back(*in_flipped_);
  }
  return ids;
}

}  // namespace genpin
