#include "base/id_set.h"

#include <algorithm>

namespace genpin {
namespace {

// Keeps the second look-up of `contains` in the cache, and spreads a full copy over many changes.
constexpr size_t kIdsForEachFlipped = 64;

}  // namespace

template <typename Visit>
void IdSet::ForEach(Visit visit) const {
  for (const int64_t id : *base_) {
    if (!flipped_.contains(id)) visit(id);
  }
  for (const int64_t id : flipped_) {
    if (!base_->contains(id)) visit(id);
  }
}

std::vector<int64_t> IdSet::Sorted() const {
  std::vector<int64_t> ids;
  ids.reserve(size_);
  ForEach([&](int64_t id) { ids.push_back(id); });
  std::ranges::sort(ids);
  return ids;
}

IdSet IdSet::With(const IdChanges& changes) const {
  IdSet next = *this;
  const auto flip = [&](int64_t id) {
    if (next.flipped_.erase(id) == 0) next.flipped_.insert(id);
  };
  for (const int64_t id : changes.added) {
    if (next.contains(id)) continue;
    flip(id);
    ++next.size_;
  }
  for (const int64_t id : changes.removed) {
    if (!next.contains(id)) continue;
    flip(id);
    --next.size_;
  }
  if (next.flipped_.size() <= base_->size() / kIdsForEachFlipped) return next;
  auto base = std::make_shared<Ids>(next.size_);
  next.ForEach([&](int64_t id) { base->insert(id); });
  next.base_ = std::move(base);
  next.flipped_ = Ids();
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

}  // namespace genpin
