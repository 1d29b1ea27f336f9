// One request of a SearchBatch, ready to be scanned, and the hits found for it so far.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/synchronization/mutex.h"
#include "io/sections/sections.h"
#include "search/codes/messages.h"
#include "search/codes/prepared_queries.h"
#include "search/filter/scan_selection.h"
#include "search/filter/tiled/found_lists.h"
#include "search/scan/boosted_queries.h"
#include "search/scan/codebook.h"
#include "search/scan/kept_rows.h"
#include "search/scan/rank_counters.h"
#include "search/scan/selected_hits.h"
#include "search/scan/sibling_queries.h"

namespace genpin {

// Thread-safe, so that several threads can scan different runs for it, of any shards of one generation.
// It holds at most one and a half times as many hits as the request's limits allow.
class ScanJob {
 public:
  // Null if the request is malformed. Keeps no pointer into it.
  static std::unique_ptr<ScanJob> Parse(std::string_view request, size_t dim, const Sections& sections = {},
                                        const Schema& schema = {});

  // The request's queries, and then one more for each further Tier and BoostBand of theirs, whose hits go to
  // the query that has it. That may be more than kMostQueries.
  size_t size() const { return headers_.size(); }
  // What it takes with as many hits as it may hold.
  size_t most_bytes() const { return most_bytes_; }
  // Adds to that, before the job is shared.
  void CountForEach(size_t bytes) { most_bytes_ += size() * bytes; }
  // As RankCounters::SetTakedowns, before the job is shared.
  void SetTakedowns(const std::shared_ptr<const IdSet>& ids, bool as_named);

  // Rotates and rounds the queries for all shards of a generation. Only the first call for a codebook does
  // anything. A generation has at most two: a lossy one, and one that is not.
  void Prepare(const Codebook& codebook);

  // What a back end derives from the request for all shards of a generation. Only the first call makes it,
  // and all must name the same type.
  template <class T>
  const T& Derived(absl::FunctionRef<std::unique_ptr<T>()> make) {
    std::call_once(deriving_, [&] { derived_ = make(); });
    return *static_cast<const T*>(derived_.get());
  }

  const QueryHeader& header(size_t i) const { return headers_[i]; }
  const float* vector(size_t i) const { return &vectors_[i * dim_]; }
  const PreparedQueries::Query& prepared(const Codebook& codebook, size_t i) const {
    return (codebook.lossy() ? lossy_ : guaranteed_).queries[i];
  }
  // The conditions that a back end must test, before it adds a hit. Add tests the others, and once more
  // the ranges whose masks MayBeRough.
  const Filter& masked(size_t i) const {
    if (i >= asked_) return parts_[i - asked_].masked;
    return selections_[i] == nullptr ? no_filter_ : selections_[i]->masked;
  }
  // For the long lists of those.
  FoundLists* found_lists() { return &found_lists_; }
  // Add tests this too. A back end may spare itself the scores of those items, if it passes them over.
  BloomFilter seen(size_t i) const {
    const ScanSelection* const own = selections_[WholeOf(i)].get();
    return own == nullptr ? BloomFilter() : BloomFilter(own->seen);
  }
  // What a product must reach. It rises once there are more hits than the limit.
  float threshold(size_t i) const { return thresholds_[i].load(std::memory_order_relaxed); }

  using Found = FoundHit;
  // This and PassOver do nothing for a SliceAttempt that has lost.
  void Add(std::span<const Found> found, const Attributes& attributes, Floats rows);
  // Adds to Extent::passed_over.
  void PassOver(size_t query, uint64_t items);

  // For the runs that have been scanned.
  std::string Reply(HitsForm form = HitsForm::kPacked);
  // After that, `sections` and the vectors and counts that queries ask for. The shards must still be there.
  Sections WithReplySections(Sections sections);

 private:
  using Selections = std::vector<std::unique_ptr<ScanSelection>>;
  struct Part {
    uint32_t query;
    float floor;
    Filter masked;
    uint32_t band = 0;
  };

  static std::vector<Part> Split(const Selections& selections, const BoostedQueries& boosts);
  ScanJob(Selections selections, std::vector<Part> parts, size_t dim);
  uint32_t WholeOf(uint32_t query) const { return query < asked_ ? query : parts_[query - asked_].query; }
  uint32_t BandOf(uint32_t query) const { return query < asked_ ? 0 : parts_[query - asked_].band; }
  void DropOutscored(std::span<Found> found, Floats rows) const;
  void DropSeen(std::span<Found> found);
  void DropOutOfRange(std::span<Found> found, const Attributes& attributes) const;
  // Gives the hits of boosted queries their whole scores, and drops those that another part or sibling owns.
  void AddBoosts(std::span<Found> found, const Attributes& attributes, Floats rows) const;
  // The score that one of the request's queries keeps hits from. Only boosts make it differ from threshold().
  float least(size_t query) const { return least_[query].load(std::memory_order_relaxed); }
  void RaiseLeast(size_t query, float score);
  void Keep(std::span<const Found> found, Floats rows);
  void Trim(size_t query) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t dim_;
  const size_t asked_;
  const Selections selections_;  // null if a query has none
  const bool judges_;            // whether any of those tests hits
  const bool sees_;              // or has a Bloom filter
  HitJudge judge_;
  uint64_t ranged_ = 0;  // a bit for each attribute that a masked condition has a range on
  const std::vector<Part> parts_;
  SiblingQueries siblings_;
  BoostedQueries boosts_;
  std::vector<QueryHeader> headers_;
  size_t most_bytes_;
  hwy::AlignedVector<float> vectors_;
  const Filter no_filter_;
  FoundLists found_lists_;
  struct Preparation {
    std::once_flag once;
    PreparedQueries queries;
  };
  Preparation guaranteed_;
  Preparation lossy_;
  std::once_flag deriving_;
  std::shared_ptr<const void> derived_;
  std::vector<std::atomic<float>> thresholds_;
  std::vector<std::atomic<float>> least_;
  std::vector<std::atomic<uint64_t>> passed_over_;
  absl::Mutex mutex_;
  std::vector<std::vector<Hit>> hits_ ABSL_GUARDED_BY(mutex_);
  KeptRows rows_ ABSL_GUARDED_BY(mutex_);
  RankCounters counters_ ABSL_GUARDED_BY(mutex_);
  std::vector<int64_t> last_kept_ ABSL_GUARDED_BY(mutex_);  // the id of the hit that set the threshold
};

}  // namespace genpin
