#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "control/cluster_state.h"

namespace genpin {

// How many live nodes of each group must be ready. It is never less than one.
enum class Quorum : uint8_t { kOne, kHalf, kAll };

// Who is not ready on `generation`, and the first problem that one of them reports, in words that
// complete "waiting for ...". Empty if every group has its quorum.
std::string Lacking(const std::vector<Group>& groups, const pb::GenerationRef& generation, Quorum quorum);

}  // namespace genpin
