// Tells whether two catalogs give the same ids the same vectors, from 115 kB about each.
//
// With equal ids, or a few hundred more or fewer, one changed vector shows. Otherwise the ids that
// both catalogs sampled are compared: about 4,096 times the share of all ids that they have in common.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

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

// An item that two catalogs have.
struct RowChange {
  int64_t id;
  bool drawn;      // by chance, and not for being watched
  bool identical;  // its vector, in the two
  bool same;       // but for rounding
  // The same two, once a move that it has in common with many others is undone.
  bool identical_if_undone = identical;
  bool same_if_undone = same;
};

// The ids that both have sampled, but for those that are zeros in both.
std::vector<RowChange> CompareSamples(const pb::VectorSketch& a, const pb::VectorSketch& b);

// The share of them that are the same but for rounding, or 0 of none.
double ShareSame(std::span<const RowChange> rows);
// From this share on, two catalogs count as having the same vectors.
inline constexpr double kSameVectors = 0.995;

// Of the items whose vectors in `changed` are not those in `before`, whether `later` gives most the changed
// ones.
bool RepeatsChange(const pb::VectorSketch& before, const pb::VectorSketch& changed,
                   const pb::VectorSketch& later);

// The sketch as it was before all its vectors were shifted or scaled alike, if it was then like `earlier`.
pb::VectorSketch MovedBack(pb::VectorSketch sketch, const pb::VectorSketch& earlier);

// Whether the one may be the other in a narrower type.
bool SameButForRounding(std::span<const float> a, std::span<const float> b);

}  // namespace genpin
