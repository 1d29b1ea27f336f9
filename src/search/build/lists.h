// The lists of an index. Each part of the catalog has its own, which are numbered in the order of the parts,
// and within one as OrderLists has them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "search/build/partition.h"
#include "search/math/kmeans.h"

namespace genpin {

// Thread-safe. In all calls, `parts` has one for each of the `points`.
class Lists {
 public:
  // By k-means on all cores. Each part gets at most its count, but at least one.
  // A part that has none of these points gets none, and must have none in later calls.
  Lists(MatrixView points, std::span<const Part> parts, std::span<const size_t> counts);

  const Matrix& centroids() const { return centroids_; }

  // Fills `out` with the nearest list of each point's part.
  void Assign(MatrixView points, std::span<const Part> parts, std::span<Nearest> out) const;
  // Likewise, on all cores.
  std::vector<Nearest> AssignAll(MatrixView points, std::span<const Part> parts) const;

 private:
  struct OfPart {
    Centroids centroids;
    std::vector<uint32_t> numbers;  // of each among all
  };

  absl::flat_hash_map<Part, OfPart> parts_;
  Matrix centroids_;
};

}  // namespace genpin
