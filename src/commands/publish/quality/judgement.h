// Whether an export is fit to replace the serving generation, by what both make of the same requests. No I/O.
#pragma once

#include "commands/publish/quality/quality.h"
#include "genpin/internal/manifest.pb.h"

namespace genpin {

// Both were appraised by `plan`. `serving` is null if nothing serves, or if its files are lost, and `before`
// is its manifest.
pb::Judgement Judge(const Appraisal& fresh, const Appraisal* serving, const pb::Manifest& before,
                    const ExcerptPlan& plan);

// Whether a doubt names the tower, as only those do that take it for unwritten.
bool DoubtsTower(const pb::Judgement& judgement);

}  // namespace genpin
