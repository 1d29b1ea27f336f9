// Tells one checkpoint's tower from another's. Its files cannot, since the run's name is in them, and a few
// answers cannot, since training may move only the rows of watched items.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "genpin/internal/manifest.pb.h"
#include "tower/tower.h"

namespace genpin {

// Of a tower that was opened as an export.
std::vector<pb::TowerWeights> WeightsOf(const Tower& tower);
uint64_t BlankBytesOf(std::span<const pb::TowerWeights> weights);

// Whether the two may be one tensor at two times. A table grows with the catalog.
bool HaveLikeRows(const pb::TowerWeights& a, const pb::TowerWeights& b);

// Whether each tensor of either has one with like rows in the other.
bool HaveOneForm(std::span<const pb::TowerWeights> a, std::span<const pb::TowerWeights> b);

// Whether a tensor of the one has other values in the other. One that was only added, dropped or recast
// does not count.
bool IsRetrained(std::span<const pb::TowerWeights> before, std::span<const pb::TowerWeights> after);

// Whether they differ only as two quantisations of one checkpoint do: in no matrix, but in scales.
bool IsCalibratedAgain(std::span<const pb::TowerWeights> before, std::span<const pb::TowerWeights> after);

// Whether `after` has tables with a row for about each of so many items, and they have no row of `before`.
bool MovedEveryRow(std::span<const pb::TowerWeights> before, std::span<const pb::TowerWeights> after,
                   uint64_t items);

// The same for the same tensors, in any order and under any names.
std::string WeightsDigest(std::span<const pb::TowerWeights> weights);

}  // namespace genpin
