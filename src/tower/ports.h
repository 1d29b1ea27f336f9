// Which of a tower's inputs take the history, and which output is the user vector.
#pragma once

#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "genpin/internal/manifest.pb.h"
#include "tower/process/session.h"

namespace genpin {

// What a manifest without ports means.
pb::TowerPorts StandardPorts();

// Completes `stated` from the graph's metadata, and then from names, types and shapes where those leave
// one choice. Inputs named in `features` are left to requests. Complains of every port that is in doubt
// or has the wrong form.
absl::StatusOr<pb::TowerPorts> FindPorts(const TowerSession& session, pb::TowerPorts stated,
                                         const std::set<std::string>& features);

// For the operator to read.
std::string DescribePorts(const pb::TowerPorts& ports);

}  // namespace genpin
