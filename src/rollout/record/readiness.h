#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "rollout/record/cluster_state.h"

namespace genpin {

// Ends the reason for a wait whose cause may lie with the controller's own network.
inline constexpr char kUnanswered[] = ": no answer to a probe";

// How many live nodes of each group must be ready. It is never less than one.
enum class Quorum : uint8_t { kOne, kHalf, kAll };

// Who is not ready on `generation`, and the first problem that one of them reports, in words that
// complete "waiting for ...". Empty if every group has its quorum.
std::string Lacking(const std::vector<Group>& groups, const pb::GenerationRef& generation, Quorum quorum);

// Whether `reason` is what Lacking made of the nodes' statuses.
bool IsLacking(std::string_view reason);

}  // namespace genpin
