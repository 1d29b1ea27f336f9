// No sample shows what a graph does with values that the sample lacks, so batches need a proof. It follows
// the batch's axis from the inputs through every operator (journal/bugs/B260-batches-may-mix-users.md).
#pragma once

#include "absl/status/status.h"
#include "genpin/internal/manifest.pb.h"
#include "tower/graph/graph.h"

namespace genpin {

// OK if a request's vector in a batch of equally long histories is the one that it gets alone, whatever the
// requests hold. Otherwise it names the operator that stood in the way, which may well be harmless. `graph`
// is one that the runtime has loaded, with its functions inlined.
absl::Status ProveUsersApart(const Graph& graph, const pb::TowerPorts& ports);

}  // namespace genpin
