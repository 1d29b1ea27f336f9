// Tells whether two catalogs give the same ids the same vectors, from 115 kB about each.
//
// With equal ids, or a few hundred more or fewer, one changed vector shows. Otherwise the ids that
// both catalogs sampled are compared: about 4,096 times the share of all ids that they have in common.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "genpin/internal/publishing.pb.h"

namespace genpin {

class VectorSketcher {
 public:
  VectorSketcher();

  // In any order.
  void Add(int64_t id, std::span<const float> vector);
  void Add(const VectorSketcher& others);
  const pb::VectorSketch& sketch() const { return sketch_; }

 private:
  pb::VectorSketch sketch_;
  std::vector<uint64_t> lowest_hashes_;  // of each bucket's ids
};

// Whether the sketches show an id that has different vectors in the two catalogs.
bool Disagree(const pb::VectorSketch& a, const pb::VectorSketch& b);

// Estimates the share of the ids in both catalogs that have the same vector in both, but for rounding.
// Nothing if they have too few in common to tell.
std::optional<double> UnchangedShare(const pb::VectorSketch& a, const pb::VectorSketch& b,
                                     const absl::flat_hash_set<int64_t>* among = nullptr);

}  // namespace genpin
