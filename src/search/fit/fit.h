// What publish learns from the sample histories. None of it bears on the guarantee.
#pragma once

#include <span>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/progress.h"
#include "genpin/internal/index.pb.h"

namespace genpin {

struct FitOptions {
  bool exact = false;
  float mean_recall = 0;  // in place of the guarantee, if the users are shown to get it
  size_t vectors = 1;     // of each user
};

// Fits the search of the index in `directory` to `user_vectors` [users, vectors, dim], and times it on them.
absl::StatusOr<pb::Calibration> FitSearch(const Path& directory, std::span<const float> user_vectors,
                                          const FitOptions& options, const Progress& progress);

}  // namespace genpin
