// Chooses the score to ask the shards for and how deep they search for it, and writes the request.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "search/index/estimate.h"
#include "search/index/search.h"
#include "search/index/searcher.h"

namespace genpin {

// Each thread keeps one, for its buffers.
class Planner {
 public:
  // Returns the request for the open searches, which is for all shards but the `missing` ones.
  std::string Plan(const Searcher& searcher, std::span<Search> searches, std::span<const uint32_t> missing);

 private:
  // Sets the search's threshold, and returns its depth.
  float Aim(const Searcher& searcher, Search& search);

  std::vector<float> promises_;
  std::vector<float> tops_;
  Outlook outlook_;
};

}  // namespace genpin
