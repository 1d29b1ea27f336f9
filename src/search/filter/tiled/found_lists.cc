#include "search/filter/tiled/found_lists.h"

namespace genpin {
namespace {

// A list of creators then has room for a few shards, which is as many as are scanned at once.
constexpr size_t kBytesForAValue = 2 * FoundList::kMostPlacesForAValue * sizeof(uint32_t);
constexpr size_t kBytesForAList = 128;
constexpr size_t kMostBytes = 1 << 20;  // The longest list that a request may have still fits.

}  // namespace

void FoundLists::MakeRoomFor(const Filter& filter) {
  ForEachTest(filter, [&](const Condition& condition) {
    for (const auto list : {absl::MakeConstSpan(condition.any_of), absl::MakeConstSpan(condition.none_of)}) {
      if (list.size() < FoundList::kLeastValues) continue;
      if (const auto [original, is_new] = distinct_.insert(list); is_new) {
        most_bytes_ += kBytesForAValue * list.size();
      } else {
        originals_[list.data()] = original->data();
      }
    }
  });
  most_bytes_ = std::min(most_bytes_, kMostBytes);
}

FoundLists::Key FoundLists::Canonical(Key key) const {
  const auto original = originals_.find(key.first);
  return original == originals_.end() ? key : Key(original->second, key.second);
}

void FoundLists::Ensure(Key key, absl::FunctionRef<FoundList()> find) {
  key = Canonical(key);
  if (const absl::MutexLock lock(mutex_); !found_.try_emplace(key).second) return;
  auto found = std::make_shared<const FoundList>(find());
  const size_t bytes =
      kBytesForAList + std::span(found->places).size_bytes() + std::span(found->others).size_bytes();
  const absl::MutexLock lock(mutex_);
  // Scans go from shard to shard, so most of what it holds is of no more use.
  if (bytes_ + bytes > most_bytes_) {
    found_.clear();
    bytes_ = 0;
  }
  bytes_ += bytes;
  found_[key] = std::move(found);
}

std::shared_ptr<const FoundList> FoundLists::Get(Key key) const {
  const absl::MutexLock lock(mutex_);
  const auto found = found_.find(Canonical(key));
  return found == found_.end() ? nullptr : found->second;
}

}  // namespace genpin
