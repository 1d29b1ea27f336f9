// The requests that `publish` tries a tower on.
#pragma once

#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "tower/tower.h"

namespace genpin {

// Draws valid requests from a file, in a mixed order. If `tower` is given, it must answer every request of
// the file, and the error names the first that it fails on.
absl::StatusOr<std::vector<v1::CandidatesRequest>> ReadSample(const Path& path, const Tower* tower = nullptr);

// A sample may be the trainer's own rows, which end in padding. That would be taken for each user's newest
// view, so this drops it, whatever its weights are.
void DropPadding(const Tower& tower, std::span<v1::CandidatesRequest> sample);

}  // namespace genpin
