// How good a generation's answers to the sample are. The controller compares it with the serving one's.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/publishing.pb.h"
#include "search/format/local_index.h"

namespace genpin {

// Users whose newest view was kept from the tower.
struct HeldOut {
  std::vector<int64_t> views;
  std::vector<float> vectors;  // [views, dim]
};

// Estimates from some thousands of items: those that are likeliest to top answers, and a draw of the rest.
// Views that are not in the index are left out. Reads every item once, on all cores.
pb::AnswerQuality MeasureQuality(const LocalIndex& index, const pb::VectorSketch& sketch,
                                 const HeldOut& users);

}  // namespace genpin
