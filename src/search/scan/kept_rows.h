// Where the vectors of a ScanJob's hits lie, for the queries that ask for them.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "io/sections/sections.h"
#include "search/codes/hit_rows.h"
#include "search/codes/messages.h"
#include "search/math/floats.h"

namespace genpin {

// One thread at a time. It points into the shards.
class KeptRows {
 public:
  static constexpr size_t BytesForAHit(size_t dim) { return 96 + (2 * HitRowBytes(dim)); }

  void Want(uint32_t query) { rows_[query]; }
  bool any() const { return !rows_.empty(); }

  void Note(uint32_t query, int64_t id, Floats row);
  // Forgets all but those of these hits.
  void Trim(uint32_t query, std::span<const Hit> hits);
  // `hits` are by query.
  void Reply(std::span<const std::vector<Hit>> hits, SectionsBuilder& sections) const;

 private:
  std::map<uint32_t, absl::flat_hash_map<int64_t, Floats>> rows_;
};

}  // namespace genpin
