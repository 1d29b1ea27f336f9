// Chooses the score to ask for and the lists that may hold items above it, and writes the requests.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "index/estimate.h"
#include "index/search.h"
#include "index/searcher.h"

namespace genpin {

// Each thread keeps one, for its buffers.
class Planner {
 public:
  // Returns each shard's request for the open searches. `missing` shards are not asked.
  std::vector<std::string> Plan(const Searcher& searcher, std::span<Search> searches,
                                std::span<const uint32_t> missing);

 private:
  float ChooseProbes(Search& search, std::span<const float> means);
  void WriteRequests(const Search& search, uint32_t number, float depth, std::vector<std::string>& requests);

  const RoutingTable* table_ = nullptr;
  size_t lists_left_ = 0;  // outside the missing shards
  float items_left_ = 0;
  std::vector<float> means_;
  std::vector<float> deviations_;
  Selection near_;
  std::vector<Probe> probes_;  // numbered across the whole table
  size_t probe_count_ = 0;
  size_t queries_left_ = 0;
  std::vector<size_t> written_;  // of each request
};

}  // namespace genpin
