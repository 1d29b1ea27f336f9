// The gateway's work on one query's boosts, over all of its rounds: it finds thresholds of the whole score in
// the sample, and chooses the bands that replicas scan. See "Boosts" in docs/search-proof.md.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "search/plan/boost_model.h"

namespace genpin {

// What one query's boosts give the items of the sample. Each vector, band and round meets the same items
// again, so it remembers what took conditions to work out.
class SampledBoosts {
 public:
  SampledBoosts(std::span<const Boost> boosts, const Sample& sample);

  double Of(uint32_t item) const;

 private:
  std::span<const Boost> boosts_;
  const Sample& sample_;
  bool conditional_;
  mutable absl::flat_hash_map<uint32_t, double> known_;
};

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
      : boosts_(boosts), searcher_(searcher), sampled_(boosts, searcher.sample()), wanted_(wanted) {}

  // The items of the sample that the query's filter leaves.
  struct Filtered {
    const Eligibility* eligible = nullptr;
    const LazyMask* mask = nullptr;
    double share = 1;
  };
  // Call it before the first cut, with the query's longest vector. Only the first call counts. The bands go
  // by nothing else but a round's cut, so they know no more of exclusions than that does.
  void Survey(const Vector& longest, const Filtered& filtered);
  // As Sample::CutAt.
  Sample::Cut CutAt(Sample::Goal goal, const Vector& vector, Sample::IdCheck check,
                    const Eligibility* eligible) const;

  // The query's entry in SectionId::kBoosts, for a round with that cut and vectors of these lengths.
  std::string ForReplicas(const Sample::Cut& cut, std::span<const double> lengths);
  // What the boosts add to the replicas' CPU time in that round, for each vector.
  double seconds() const { return seconds_; }

 private:
  BoostModel::Bands BandsFor(const Sample::Cut& cut) const;
  void NoteSpares(float threshold, std::span<Sample::Find> finds) const;

  std::span<const Boost> boosts_;
  const Searcher& searcher_;
  SampledBoosts sampled_;
  size_t wanted_;
  bool surveyed_ = false;
  std::optional<BoostModel> model_;  // absent if the sample has too few eligible items for a threshold
  double seconds_ = 0;
};

}  // namespace genpin
