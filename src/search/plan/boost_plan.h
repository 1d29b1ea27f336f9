// The gateway's work on one query's boosts, over all of its rounds: it finds thresholds of the whole score in
// the sample, and chooses the bands that replicas scan. See "Boosts" in docs/search-proof.md.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "search/plan/boost_model.h"

namespace genpin {

// One thread at a time. All scores here are whole ones, as the client gets them.
class BoostPlan {
 public:
  struct Vector {
    std::span<const float> unit;
    const SampleQuery* prepared;
    double length;
  };

  // The first two must outlive this. The answer is to have `wanted` items.
  BoostPlan(std::span<const Boost> boosts, const Searcher& searcher, size_t wanted)
      : boosts_(boosts), searcher_(searcher), wanted_(wanted) {}

  // Call it before the first cut, with the query's longest vector and the items that its filter leaves. Only
  // the first call counts. The bands go by nothing else but a round's threshold, so they know nothing of
  // exclusions.
  void Survey(const Vector& longest, const Eligibility* eligible);
  // As Sample::CutAt.
  Sample::Cut CutAt(Sample::Goal goal, const Vector& vector, Sample::IdCheck check,
                    const Eligibility* eligible) const;

  // The query's entry in SectionId::kBoosts, for a round with that threshold and vectors of these lengths.
  std::string ForReplicas(float threshold, std::span<const double> lengths);
  // What the boosts add to the replicas' CPU time in that round, for each vector.
  double seconds() const { return seconds_; }

 private:
  std::span<const Boost> boosts_;
  const Searcher& searcher_;
  size_t wanted_;
  bool surveyed_ = false;
  std::optional<BoostModel> model_;  // absent if the sample has too few eligible items for a threshold
  double seconds_ = 0;
};

}  // namespace genpin
