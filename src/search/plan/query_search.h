// One query of a SearchBatch over all of its rounds: what each asks for, and whether its hits settle the
// answer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/id_set.h"
#include "search/plan/certificate.h"
#include "search/plan/directions.h"
#include "search/plan/exclusions.h"
#include "search/plan/forecast.h"
#include "search/plan/searcher.h"
#include "search/plan/selection_plan.h"
#include "search/plan/setback.h"
#include "search/plan/source.h"

namespace genpin {

// The spans must outlive the batch, or last until the query is answered or dropped.
struct Query {
  std::span<const float> vector;  // finite; one to kMaxRequestVectors of `dim` values, end to end
  uint32_t count = 200;           // 1 to 2,000
  std::span<const int64_t> excluded;
  const Selection* selection = nullptr;  // checked against the searcher's schema
  uint32_t min_per_vector = 0;           // not with a cap, nor over `count` in all
  bool item_vectors = false;             // whether the answer is to have them; not with sources
  bool from_tower = true;                // --mean-recall is fitted to such vectors alone
  // If there are any, they are searched in place of this, and `count` is the sum of theirs.
  std::span<Source> sources;
  Earlier earlier;  // if this is itself a source
};

// What the queries of a batch search. It must outlive them.
struct SearchedCatalog {
  bool TakenDown(int64_t id) const { return taken_down != nullptr && taken_down->contains(id); }
  size_t takedowns() const { return taken_down == nullptr ? 0 : taken_down->size(); }

  const Searcher& searcher;
  const std::shared_ptr<const IdSet> taken_down;  // may be null
  const SampleMask::Mask in_sample = searcher.MaskFor(taken_down);
};

class OwnBest;

// All scores here are of the query's direction, or of its longest vector's.
class QuerySearch {
 public:
  QuerySearch(const SearchedCatalog& catalog, const Query& query, Directions directions, bool exact);

  Directions& directions() { return directions_; }
  // Of the sample, those that the last Plan expects in the answer. They hold until this thread's next Plan.
  std::span<const Sample::Find> finds() const { return round_.cut.best; }

  // So many shards are expected to answer.
  QueryHeader Plan(uint32_t shards);
  // In place of Plan, in a round that is only for other sources. The seed decides how many such rounds there
  // are, and so which shards and copies this query's next one meets. Each therefore has its share of the
  // risk.
  void SitOut() { next_most_head_ /= 2; }
  // The query's entry in SectionId::kSelection for that round, if it has one.
  std::string ForReplicas() const { return selection_ ? selection_->ForReplicas() : ""; }
  bool selects() const { return selection_.has_value(); }
  // Of that round, if it has a Selection.
  std::optional<ScanPrice> Price() const {
    if (!selection_) return std::nullopt;
    ScanPrice price = selection_->Price(catalog_.searcher.sample(), catalog_.searcher.shards());
    // With no threshold to share, each vector scores all eligible items.
    if (sent_.threshold == kNoThreshold) price.seconds *= static_cast<double>(directions_.sent().size());
    price.seconds += directions_.boost_seconds();
    return price;
  }

  // Takes its hits from the front of all replies, which covered so many shards. Leaves the answer in `hits`,
  // best first, unless it returns a setback. The next Plan then allows for that.
  std::optional<Setback> Settle(std::span<std::string_view> replies, uint32_t shards, std::vector<Hit>& hits);

 private:
  uint32_t wanted() const { return std::max<uint32_t>(count_, kLeastAnswer); }

  bool capped() const { return selection_ && selection_->capped(); }
  bool tiered() const { return selection_ && selection_->tiered(); }

  // What a cut's goal counts, of the items that pass the filter and are not taken down.
  enum class Counted : uint8_t {
    kAll,
    kCapped,    // those that the cap leaves
    kEligible,  // likewise, of those that are not excluded
  };
  Sample::Cut CutAt(Sample::Goal goal, Counted counted);
  Sample::Cut Search(Sample::Goal goal, Counted counted, bool checks_takedowns);
  // How many of the finds, best first, leave the goal after the exclusions and the cap.
  std::optional<size_t> FindsNeeded(std::span<const Sample::Find> finds, Sample::Goal goal) const;
  AnswerScope ScopeOf(uint32_t shards) const;
  // Under --mean-recall, if the query is like those that it was fitted to.
  std::optional<Sample::Cut> FittedCut(Sample::Goal goal);
  // Whether the cut, which took no notice of the exclusions, will do in spite of them.
  bool Bears(const Sample::Cut& cut, Sample::Goal goal, bool ranks_capped) const;

  struct Round {
    Sample::Cut cut;
    Caution caution = Caution::kAnyLook;
    uint8_t extra_depth = 0;
    // As in RoundTerms.
    bool on_ladder = false;
    bool ranks_capped = false;
  };
  Round NextRound(uint32_t shards);
  // Two kinds of first round. Each gives nothing if exclusions are likely to be too many for it.
  std::optional<Round> PlainRound(Sample::Goal goal, uint32_t shards);
  std::optional<Round> RoundOnLadder(Sample::Goal goal, uint32_t shards);

  // Leaves the answer, and gives the certificate all that ranks above its last. False if that cannot be
  // known.
  bool Choose(std::vector<Hit>& hits, const Extent& extent, Certificate& certificate);
  // How much more to ask for after a round that had only so many of the answer.
  double GrowthAfter(size_t found) const;
  std::optional<Setback> Certify(std::vector<Hit>& hits, const Extent& extent, uint32_t shards,
                                 const OwnBest* own_best);

  const SearchedCatalog& catalog_;
  Directions directions_;
  uint32_t count_;
  bool as_fitted_;
  uint32_t min_per_vector_;  // 0 with one vector
  Exclusions exclusions_;
  std::optional<SelectionPlan> selection_;
  bool much_excluded_ = false;  // of the finds of a flight that was too short
  double surplus_ = 1;          // ask for this many times the wanted items
  uint32_t limit_;
  Caution caution_;               // of the next round
  std::optional<float> reached_;  // by a whole answer of the last round, which could not be certified
  uint64_t next_most_head_ = kMostHead;
  // These are of the last Plan.
  uint64_t most_head_ = 0;
  Round round_;
  QueryHeader sent_;
};

}  // namespace genpin
