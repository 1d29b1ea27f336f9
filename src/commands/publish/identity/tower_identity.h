// Tells one model's tower from another's, by its weights and by what it answers. Its files cannot, since the
// run's name is in them, and nor can its graph or the way it is fed, since many ways give the same vectors.
#pragma once

#include <span>
#include <vector>

#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/publishing.pb.h"
#include "tower/tower.h"

namespace genpin {

// Every tower here must have been opened as an export, so that its weights are described.
std::vector<pb::TowerWeights> WeightsOf(const Tower& tower);
uint64_t BlankBytesOf(std::span<const pb::TowerWeights> weights);

// Whether the two have tensors of the same forms, and training has moved some of them.
bool IsTrainedOn(std::span<const pb::TowerWeights> before, std::span<const pb::TowerWeights> after);

// `manifest` must have the tower's known answers.
pb::TowerTraits TraitsOf(const Tower& tower, const pb::Manifest& manifest);

// Each is closer than the one before.
enum class Likeness : uint8_t {
  kOther,
  kUnknown,          // nothing is left of the earlier tower
  kTrainedInPart,    // training has left some of its answers as they were
  kVariant,          // one checkpoint, with a further layer or feature, or with a faulty export repaired
  kCalibratedAgain,  // one checkpoint, quantised with other scales
  kSame,
};
Likeness LikenessTo(const pb::TowerTraits& earlier, const Tower& tower);

}  // namespace genpin
