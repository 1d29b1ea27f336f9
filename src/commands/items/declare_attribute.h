// `genpin schema`.
#pragma once

#include <string>
#include <vector>

#include "rollout/items/cluster_schema.h"
#include "rollout/operator/operator.h"

namespace genpin {

// With the attributes of the kept generations, which a controller of 0.7.0 does not declare.
absl::StatusOr<ClusterSchema> ReadWholeSchema(Operator& cluster);

// Returns sentences for the operator. Unless `allow_unreadable`, it refuses a type that cannot hold what the
// item log has. Once it returns, no response goes by a value that only a separate spelling got.
absl::StatusOr<std::vector<std::string>> DeclareAttribute(Operator& cluster, const Settlement& settlement,
                                                          bool allow_unreadable);

}  // namespace genpin
