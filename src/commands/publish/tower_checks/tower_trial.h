// Loads an export's tower and runs it on sample requests, to see that gateways can serve it.
#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "commands/publish/publish.h"
#include "commands/publish/tower_checks/known_answers.h"
#include "tower/tower.h"

namespace genpin {

struct TowerTrial {
  std::unique_ptr<Tower> tower;
  std::vector<v1::CandidatesRequest> requests;
  std::vector<float> vectors;  // [requests, vectors, dim]
  StandIns stand_ins;
  bool sealed = false;             // a seal proves that the tower and the index are of one checkpoint
  std::vector<std::string> notes;  // sentences for the operator
};

// Refuses a pair whose seal does not hold, or that has none unless the options admit that. Then refuses, with
// all its faults at once, a tower that does not suit the manifest's index, that fails on a request which it
// may get, or whose output depends on anything but the request. Otherwise fills in the manifest's tower
// fields, but for its known answers. Uses all cores.
absl::StatusOr<TowerTrial> TryTower(const PublishOptions& options, pb::Manifest& manifest);

}  // namespace genpin
