// Tells two towers apart that have the same trained weights, as a faulty export and its repair have.
#pragma once

#include <string>

#include "genpin/internal/manifest.pb.h"
#include "tower/graph/graph.h"

namespace genpin {

// Of the operators, their wiring, all constants, the inputs' types and fixed sizes, and the way in which the
// tower is fed. Metadata, the order of nodes, the size of a batch, and names other than the inputs' do not
// count.
std::string GraphDigest(const Graph& graph, const pb::TowerPorts& ports);

}  // namespace genpin
