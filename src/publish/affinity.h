// Whether a tower's vectors mean anything to an index. Names and checksums cannot show that.
#pragma once

#include <span>

#include "genpin/v1/candidates.pb.h"
#include "index/local_index.h"

namespace genpin {

struct Affinity {
  size_t users = 0;  // who watched an item that is in the index
  // How often such a user's own item scores above a random item. Ties count half, so chance is 0.5.
  double wins = 0;
};

// Users share their topics, so a wrong pair does not average out to 0.5 however many there are.
inline constexpr double kLeastAffinity = 0.65;

// `vectors` [requests, dim] are the tower's.
Affinity MeasureAffinity(const LocalIndex& index, std::span<const v1::CandidatesRequest> requests,
                         std::span<const float> vectors);

}  // namespace genpin
