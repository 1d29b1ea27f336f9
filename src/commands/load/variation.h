#pragma once

#include <map>
#include <span>
#include <vector>

#include "absl/random/bit_gen_ref.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

// Real traffic does not repeat, so nothing may gain from having seen a request before.
void VaryWeights(v1::CandidatesRequest& request, absl::BitGenRef random);

// Changes a little of all else that belongs to one user. It borrows from the other requests of the same
// `count`, so the values are real ones, which a server cannot tell from the user's own. Thread-safe.
class Variation {
 public:
  // `requests` must outlive it.
  explicit Variation(std::span<const v1::CandidatesRequest> requests);

  // `request` must be a copy of one of them.
  void Apply(v1::CandidatesRequest& request, absl::BitGenRef random) const;

 private:
  std::map<uint32_t, std::vector<const v1::CandidatesRequest*>> by_count_;
};

}  // namespace genpin
