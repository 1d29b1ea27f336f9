// What the sources of a query leave to the next one: items that it must not repeat, and a cap that is partly
// used up. See "Sources" in docs/search-proof.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "search/plan/sample.h"

namespace genpin {

// All sources are planned before any is settled. So while a round is planned, the sample's finds stand in for
// the items that the earlier sources are going to take.
class EarlierItems {
 public:
  bool contains(int64_t id) const { return ids_.contains(id) || expected_.contains(id); }
  // How many have this value of the capped attribute.
  uint32_t WithValue(Value value) const {
    const auto found = by_value_.find(value);
    return found == by_value_.end() ? 0 : found->second;
  }

  // Those that have `most`, ascending.
  std::vector<Value> FullValues(uint32_t most) const {
    std::vector<Value> full;
    for (const auto& [value, count] : by_value_) {
      if (count >= most) full.push_back(value);
    }
    std::ranges::sort(full);
    return full;
  }

  void Expect(std::span<const Sample::Find> finds) {
    for (const Sample::Find& find : finds) expected_.insert(find.id);
  }
  void ExpectNothing() { expected_.clear(); }

  void Add(std::span<const Hit> answer) {
    ids_.reserve(ids_.size() + answer.size());
    for (const Hit& hit : answer) {
      ids_.insert(hit.id);
      if (hit.has_value) ++by_value_[hit.value];
    }
  }

 private:
  absl::flat_hash_set<int64_t> ids_;
  absl::flat_hash_set<int64_t> expected_;
  absl::flat_hash_map<Value, uint32_t> by_value_;
};

// A search's view of those. There are none for a query without sources, or for the first source.
struct Earlier {
  bool contains(int64_t id) const { return items != nullptr && items->contains(id); }
  uint32_t WithValue(Value value) const { return items == nullptr ? 0 : items->WithValue(value); }
  std::vector<Value> FullValues(uint32_t most) const {
    return items == nullptr ? std::vector<Value>() : items->FullValues(most);
  }

  const EarlierItems* items = nullptr;
  uint32_t most = 0;  // that there will be
};

}  // namespace genpin
