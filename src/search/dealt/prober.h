// The scan under --mean-recall, for a query that wants only the items of some depth or more.
#pragma once

#include <span>
#include <vector>

#include "search/dealt/sure_tests.h"

namespace genpin {

// One thread's working memory.
class Prober {
 public:
  // All three outlive this. `next` gets what passes.
  Prober(const Crowds& crowds, SureTests& next, ScanStats& stats)
      : crowds_(crowds), next_(next), stats_(stats) {}

  // Probes the lists that begin in these tiles, for the members that are in no crowd.
  void Scan(const DealtShard& shard, size_t first_tile, size_t end_tile, std::span<const ScanReader> readers);

 private:
  // Runs the block that waits while it fetches the next, which then waits.
  void Advance();

  const Crowds& crowds_;
  SureTests& next_;
  ScanStats& stats_;
  const DealtShard* shard_ = nullptr;
  ByQuery<ProbeTerms> terms_;
  ByQuery<const Eligibility*> eligible_{};
  ProbeBlock waiting_;
  ProbeBlock coming_;
  std::vector<ProbedItem> passed_;
};

}  // namespace genpin
