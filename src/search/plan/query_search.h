// One query of a SearchBatch over all of its rounds: what each asks for, and whether its hits settle the
// answer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/id_set.h"
#include "search/plan/certificate.h"
#include "search/plan/searcher.h"
#include "search/plan/selection_plan.h"
#include "search/plan/setback.h"

namespace genpin {

// The spans must outlive the batch, or last until the query is answered or dropped.
struct Query {
  std::span<const float> vector;  // [dim], finite
  uint32_t count = 200;           // 1 to 2,000
  std::span<const int64_t> excluded;
  const Selection* selection = nullptr;  // checked against the searcher's schema
};

// What the queries of a batch search. It must outlive them.
struct SearchedCatalog {
  bool TakenDown(int64_t id) const { return taken_down != nullptr && taken_down->contains(id); }
  size_t takedowns() const { return taken_down == nullptr ? 0 : taken_down->size(); }

  const Searcher& searcher;
  const std::shared_ptr<const IdSet> taken_down;  // may be null
  const SampleMask::Mask in_sample = searcher.MaskFor(taken_down);
};

// All scores here are of the query's direction.
class QuerySearch {
 public:
  QuerySearch(const SearchedCatalog& catalog, const Query& query, bool exact);

  // `prepared` is for the sample. So many shards are expected to answer.
  QueryHeader Plan(std::span<const float> unit, const PreparedQueries::Query& prepared, uint32_t shards);
  // The query's entry in SectionId::kSelection for that round, if it has one.
  std::string ForReplicas() const { return selection_ ? selection_->ForReplicas() : ""; }
  // Of that round, if it has a Selection.
  std::optional<ScanPrice> Price() const {
    if (!selection_) return std::nullopt;
    return selection_->Price(catalog_.searcher.sample(), catalog_.searcher.shards());
  }

  // Takes the hits and the joint extent of all replies, which covered so many shards. Leaves the answer in
  // `hits`, best first, unless it returns a setback. The next Plan then allows for that.
  std::optional<Setback> Settle(std::vector<Hit>& hits, const Extent& extent, uint32_t shards);

 private:
  uint32_t wanted() const { return std::max<uint32_t>(count_, kLeastAnswer); }
  bool Excludes(int64_t id) const { return excluded_.contains(id) || (selection_ && selection_->Seen(id)); }
  bool excludes_any() const { return !excluded_.empty() || (selection_ && selection_->any_seen()); }

  Sample::Cut CutAt(Sample::Goal goal, std::span<const float> unit, const PreparedQueries::Query& prepared,
                    bool after_exclusions);
  // Whether the cut, which took no notice of the exclusions, will do in spite of them.
  bool Bears(const Sample::Cut& cut, Sample::Goal goal) const;
  // Leaves the answer, and gives the certificate all that ranks above its last. False if that cannot be
  // known.
  bool Choose(std::vector<Hit>& hits, Certificate& certificate);

  const SearchedCatalog& catalog_;
  uint32_t count_;
  absl::flat_hash_set<int64_t> excluded_;
  std::optional<SelectionPlan> selection_;
  double surplus_ = 1;  // ask for this many times the wanted items
  uint32_t limit_;
  Caution caution_;               // of the next round
  std::optional<float> reached_;  // by a whole answer of the last round, which could not be certified
  uint64_t most_head_ = kMostHead;
  QueryHeader sent_;
};

}  // namespace genpin
