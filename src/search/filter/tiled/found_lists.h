// A shard is scanned in many slices, and by many threads. A long list's values are looked up once for all of
// them, and what was found lives as long as the list does. The sources, vectors, tiers and bands of a request
// each have a copy of its filter, and equal lists count as one.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "absl/synchronization/mutex.h"
#include "absl/types/span.h"
#include "search/filter/filter.h"

namespace genpin {

// Where the items lie that have one of a list's values, in one ValuePlaces.
struct FoundList {
  // A shorter list is looked up again for each slice.
  static constexpr size_t kLeastValues = 16;
  static constexpr size_t kMostPlacesForAValue = 32;
  static constexpr size_t kMostPlaces = 1 << 17;

  // Some of the places that the ValuePlaces has.
  struct Span {
    uint32_t first;
    uint32_t end;
  };

  std::vector<uint32_t> places;  // ascending
  std::vector<Span> others;      // of common values, and of those that have too many places
};

// Those of one request's filters. Thread-safe.
class FoundLists {
 public:
  // A list's address, and a number that only one ValuePlaces ever has.
  using Key = std::pair<const Value*, uint64_t>;

  // Call for each filter before this is shared. They must outlive it.
  void MakeRoomFor(const Filter& filter);
  // It never holds more. At 0, no list is long.
  size_t most_bytes() const { return most_bytes_; }

  // Calls `find` and keeps its result, unless another caller has set about that. It waits for nobody.
  void Ensure(Key key, absl::FunctionRef<FoundList()> find);
  // Null if that has not ended, or its result has had to make room.
  std::shared_ptr<const FoundList> Get(Key key) const;

 private:
  Key Canonical(Key key) const;

  absl::flat_hash_set<absl::Span<const Value>> distinct_;
  absl::flat_hash_map<const Value*, const Value*> originals_;  // of the lists that repeat one of those
  size_t most_bytes_ = 0;
  mutable absl::Mutex mutex_;
  size_t bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  absl::flat_hash_map<Key, std::shared_ptr<const FoundList>> found_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
