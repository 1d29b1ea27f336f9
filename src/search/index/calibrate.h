#pragma once

#include <span>

#include "absl/status/statusor.h"
#include "base/progress.h"
#include "genpin/internal/index.pb.h"
#include "search/index/local_index.h"

namespace genpin {

// Chooses the least search effort that holds the recall floor with slack, on some of `user_vectors`
// [users, dim] and on harder queries made from them, and validates it on the rest against exact
// search. With `exact`, every request scans everything. Uses all cores.
absl::StatusOr<pb::Calibration> Calibrate(const LocalIndex& index, std::span<const float> user_vectors,
                                          bool exact, const Progress& progress);

}  // namespace genpin
