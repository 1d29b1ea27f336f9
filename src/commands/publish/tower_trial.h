// Runs a tower on sample requests, to see that gateways can serve it.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/tower/tower.h"

namespace genpin {

struct TowerTrial {
  std::vector<v1::CandidatesRequest> requests;
  std::vector<float> vectors;  // [requests, dim]
  std::vector<pb::TowerAnswer> known_answers;
  double cpu_us = 0;  // for a mean request
};

// Refuses a tower that fails on a request in `histories` or on an empty history, or whose output
// depends on anything but the request. Uses all cores.
absl::StatusOr<TowerTrial> TryTower(const Tower& tower, const Path& graph, const Path& histories);

}  // namespace genpin
