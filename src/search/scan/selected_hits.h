// What a ScanJob does to the hits of a query with a ScanSelection.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/messages.h"
#include "search/filter/scan_selection.h"

namespace genpin {

struct FoundHit {
  static constexpr uint32_t kDropped = UINT32_MAX;  // in place of its query

  uint32_t query;
  Hit hit;
  uint32_t item = 0;  // its number in the shard's attributes and rows
};

// Tests hits by their queries' block lists and caps. It takes many at once, and one attribute at a time, so
// that their trips to memory overlap. Thread-safe once all queries have been added.
class HitJudge {
 public:
  // For the next query. The selection may be null, and outlives this.
  void Add(const ScanSelection* selection);
  // For the next query, which has the same as that one.
  void Repeat(size_t query) { queries_.push_back(queries_[query]); }

  size_t bytes() const { return (queries_.size() * sizeof(Query)) + (marks_.size() * sizeof(uint64_t)); }

  // Drops those that fail, and gives the others their values for the cap.
  void Judge(std::span<FoundHit> found, const Attributes& attributes) const;

 private:
  static constexpr size_t kAtOnce = 256;

  // Each blocked value has set one of the query's marks, so that a bit clears most other values.
  struct Query {
    size_t MarkOf(Value value) const {
      return first_mark + ((static_cast<uint64_t>(value) * 0x9e3779b97f4a7c15) >> shift);
    }

    const ScanSelection* selection = nullptr;
    uint64_t attributes = 0;  // a bit for each that it blocks values of, or caps
    size_t first_mark = 0;
    uint32_t capped = UINT32_MAX;
    int shift = 0;
  };

  void JudgeBy(uint32_t attribute, const Column& column, std::span<FoundHit> some) const;

  std::vector<Query> queries_;
  std::vector<uint64_t> marks_;
  uint64_t attributes_ = 0;  // of all queries
};

// Leaves the best `most` of each value, and all hits without one. Returns how many it has removed.
size_t KeepBestOfEachValue(std::vector<Hit>& hits, uint32_t most);

}  // namespace genpin
