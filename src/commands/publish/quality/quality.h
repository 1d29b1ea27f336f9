// How good a generation's answers to the sample are.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "commands/publish/quality/excerpt.h"
#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/publishing.pb.h"
#include "tower/tower.h"

namespace genpin {

inline constexpr double kAnswerLength = 200;

// `user` holds one or more vectors, end to end.
float HighestScore(std::span<const float> user, std::span<const float> item);

// Sample users whose newest view of positive weight is kept from the tower, with all later ones.
struct HeldOut {
  std::vector<int64_t> views;
  // Each one's vectors end to end, which have length 1 as a whole. Empty where the tower fails.
  std::vector<std::vector<float>> users;
  std::vector<bool> again;  // whether the view is of an item that the user had watched before
};

// Takes the same users whatever the tower. It fails on those who lack a feature that it needs.
HeldOut HoldOutNewest(const Tower& tower, std::span<const v1::CandidatesRequest> sample);

// What one generation makes of the sample.
struct Appraisal {
  HeldOut held_out;
  Excerpt catalog;
  std::vector<pb::TowerWeights> weights;
  // For each held-out view, about how many items score higher. Infinite if the catalog lacks it, or the tower
  // fails.
  std::vector<double> ranks;
  double overlap = 0;  // the share of its answer that one user has in common with another
  // It ran on the default of a feature that has been dropped, so it may do better than this shows.
  bool lacks_feature = false;
};

// `catalog` was taken by `plan`, for these users. Uses all cores.
Appraisal Appraise(const Tower& tower, HeldOut held_out, Excerpt catalog, const ExcerptPlan& plan);

// For a controller to go by, if a later generation cannot be compared on its own sample.
pb::AnswerQuality Summarise(const Appraisal& appraisal, const pb::VectorSketch& sketch);

}  // namespace genpin
