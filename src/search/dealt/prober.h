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
  void ScanLists(size_t first, size_t end);
  void Run();

  const Crowds& crowds_;
  SureTests& next_;
  ScanStats& stats_;
  const Strips* strips_ = nullptr;
  ByQuery<ProbeTerms> terms_;
  ByQuery<const Eligibility*> eligible_{};
  std::vector<Probe> probes_;
  std::vector<uint16_t> passed_;
  size_t waiting_ = 0;
};

}  // namespace genpin
