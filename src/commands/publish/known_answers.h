// What a manifest says that its tower answers. The manifest is stored and copied to every node, so the
// requests are made up: items of the catalog, and constants for the features that the tower reads.
#pragma once

#include <span>

#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/publishing.pb.h"
#include "search/tower/tower.h"

namespace genpin {

// `sample` only shows how many values a feature has for each view. Leaves out requests that the tower fails
// on.
void AddKnownAnswers(const Tower& tower, const pb::VectorSketch& catalog,
                     std::span<const v1::CandidatesRequest> sample, pb::Manifest& manifest);

// The share of that manifest's known answers that `tower` gives. It may have a feature more or less.
double SameAnswers(const Tower& tower, const pb::Manifest& manifest);

}  // namespace genpin
