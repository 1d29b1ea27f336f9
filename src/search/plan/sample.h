// A random sample of the catalog, in which a gateway finds each query's threshold. If the k-th best of
// a 32nd of the items scores t, then about 32 k items reach t, whatever the catalog and the query are like.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "search/signatures/prepared_query.h"

namespace genpin {

// Immutable and thread-safe.
class Sample {
 public:
  static absl::StatusOr<Sample> Build(const Items& items, const Hyperplanes& planes, float cosine_spread);

  size_t size() const { return ids_.size(); }

  // A little under the score of the `rank`-th best eligible item, or kNoThreshold if there are fewer. The
  // search is a hasty one, and what it misses only lowers the result.
  float ScoreAt(size_t rank, std::span<const float> unit, const Picks& picks,
                absl::FunctionRef<bool(int64_t id)> eligible) const;

 private:
  class Search;

  Sample(Tiles tiles, std::vector<int64_t> ids, float cosine_spread);

  Tiles tiles_;
  std::vector<int64_t> ids_;
  float cosine_spread_;
  Looks looks_;
  std::vector<uint32_t> run_of_tile_;
};

}  // namespace genpin
