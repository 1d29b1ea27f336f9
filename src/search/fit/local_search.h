// Both halves of the search in one process, for publishing, tests and experiments.
#pragma once

#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "search/plan/search_batch.h"
#include "search/scan/scanner.h"

namespace genpin {

struct SearchCost {
  double gateway_seconds = 0;
  double replica_seconds = 0;
  uint64_t queries = 0;  // each counted in every round that it took
  ScanStats scanned;
};

// Thread-safe.
struct LocalSearch {
  // Loads the first `shards` shards of the index in `directory`, or all that it has. Only tests of
  // the theorem for shards that were dealt by runs give a `miss_chance`.
  static absl::StatusOr<LocalSearch> Open(const Path& directory, const pb::SearchSettings& settings,
                                          size_t shards = SIZE_MAX,
                                          double miss_chance = kGuaranteedMissChance);

  // The reply of all the shards at hand, from this thread.
  std::string Scan(std::string_view request, ScanStats& stats, const Sections& sections = {},
                   Sections* replied = nullptr) const;

  // One round of `batch`, on this thread and timed by its CPU clock.
  void RunRound(SearchBatch& batch, absl::FunctionRef<void(size_t, const Answer&)> on_answer,
                SearchCost& cost) const;

  std::unique_ptr<Searcher> searcher;
  std::vector<std::unique_ptr<LoadedShard>> shards;
};

}  // namespace genpin
