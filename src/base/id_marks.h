#pragma once

#include <cstdint>
#include <vector>

#include "absl/hash/hash.h"
#include "absl/numeric/int128.h"

namespace genpin {

// Rules out all but about one in 60 of the ids that a set lacks, by one word of memory. It takes two bytes
// for each id of the set. A hash table is eight times as large, and often leaves a branch mispredicted.
class IdMarks {
 public:
  // Nothing may be asked of this one.
  IdMarks() = default;
  template <class Ids>
  explicit IdMarks(const Ids& ids) : words_(1 + (ids.size() / kIdsInAWord)) {
    for (const int64_t id : ids) words_[WordOf(absl::HashOf(id))] |= MarksOf(absl::HashOf(id));
  }

  bool MayHold(int64_t id) const {
    const uint64_t hash = absl::HashOf(id);
    return (MarksOf(hash) & ~words_[WordOf(hash)]) == 0;
  }
  void Prefetch(int64_t id) const { __builtin_prefetch(&words_[WordOf(absl::HashOf(id))]); }

 private:
  static constexpr size_t kIdsInAWord = 4;

  static uint64_t MarksOf(uint64_t hash) {
    return (uint64_t{1} << (hash % 64)) | (uint64_t{1} << (hash / 64 % 64));
  }
  size_t WordOf(uint64_t hash) const { return absl::Uint128High64(absl::uint128(hash) * words_.size()); }

  std::vector<uint64_t> words_;
};

}  // namespace genpin
