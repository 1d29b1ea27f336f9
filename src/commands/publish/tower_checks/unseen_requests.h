// Tries a tower on requests that users will send, and that no sample from training holds.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "tower/complaints.h"
#include "tower/tower.h"

namespace genpin {

// The views of `requests` in a row, repeated or cut to so many, with the first one's other features.
v1::CandidatesRequest Joined(const Tower& tower, std::span<const v1::CandidatesRequest> requests, int views);

// Complains of a tower that fails on an unknown id, an empty or a long history, or a new value of a feature
// that has many. `bounded` names features that the operator knows to get no new values. The tower must have
// answered all of `sample`. Returns sentences about limits that are no faults.
std::vector<std::string> TryUnseenRequests(const Tower& tower, std::span<const v1::CandidatesRequest> sample,
                                           std::span<const std::string> bounded, Complaints& complaints);

}  // namespace genpin
