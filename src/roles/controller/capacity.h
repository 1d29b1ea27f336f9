// Whether the cluster can carry a generation at its present load.
#pragma once

#include <string>
#include <vector>

#include "genpin/internal/manifest.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// CPU for a mean request, as measured at publish.
struct RequestCost {
  double gateway_us = 0;
  double replica_us = 0;  // all shards together
};

struct CostChange {
  RequestCost serving;
  RequestCost staged;
};

RequestCost CostOf(const pb::Manifest& manifest);

double RequestRate(const std::vector<Group>& groups);

// Empty if the staged generation fits, or costs about what the serving one does. Otherwise the
// figures, in words that complete "generation 7 ...".
std::string ExcessCost(const CostChange& cost, const std::vector<Group>& groups);

}  // namespace genpin
