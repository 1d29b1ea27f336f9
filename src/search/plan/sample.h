// A random sample of the catalog, in which a gateway finds each query's threshold. If the k-th best of
// a 32nd of the items scores t, then about 32 k items reach t, whatever the catalog and the query are like.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "search/signatures/messages.h"
#include "search/signatures/prepared_query.h"

namespace genpin {

// Immutable and thread-safe.
class Sample {
 public:
  static absl::StatusOr<Sample> Build(const Items& items, const Hyperplanes& planes, float cosine_spread,
                                      size_t catalog_items);

  size_t size() const { return ids_.size(); }

  struct Cut {
    // A little under the score of the `rank`-th best eligible item, if there are that many. The search is a
    // hasty one, and what it misses only lowers this.
    float threshold = kNoThreshold;
    // The cosine with which `share` of the tiles could reach that.
    float most_needed = kEveryTile;
  };
  Cut CutAt(size_t rank, float share, std::span<const float> unit, const Picks& picks,
            absl::FunctionRef<bool(int64_t id)> eligible) const;

 private:
  class Search;

  Sample(Tiles tiles, std::vector<int64_t> ids, float cosine_spread, size_t catalog_items);

  Tiles tiles_;
  std::vector<int64_t> ids_;
  float cosine_spread_;
  size_t patience_;
  Looks looks_;
  std::vector<uint32_t> run_of_tile_;
};

}  // namespace genpin
