#pragma once

#include <cstdint>
#include <span>

#include "absl/container/flat_hash_set.h"

namespace genpin {

// An immutable set of item ids, such as the takedown list.
class IdSet {
 public:
  explicit IdSet(std::span<const int64_t> ids) : ids_(ids.begin(), ids.end()) {}

  bool contains(int64_t id) const { return ids_.contains(id); }
  void Prefetch(int64_t id) const { ids_.prefetch(id); }
  size_t size() const { return ids_.size(); }

 private:
  absl::flat_hash_set<int64_t> ids_;
};

}  // namespace genpin
