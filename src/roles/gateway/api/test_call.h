#pragma once

#include <vector>

#include "roles/gateway/api/candidate_source.h"

namespace genpin {

// A call whose outcomes go nowhere.
struct SilentCall final : Call {
  std::span<const v1::CandidatesRequest* const> requests() const override { return all; }
  void Deliver(v1::ResponseBatch&, Instant) override {}

  std::vector<const v1::CandidatesRequest*> all;
};

}  // namespace genpin
