// A query's vectors. However many it has, it is planned and settled as one search of one ranking, in which
// an item has its highest score. See journal/several-vectors.md.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/codes/siblings.h"
#include "search/plan/boost_plan.h"
#include "search/plan/searcher.h"

namespace genpin {

struct Direction {
  std::span<const float> unit;
  const SampleQuery* prepared = nullptr;  // for the sample
  double length = 0;                      // of its vector
  float scale = 1;
  uint8_t vector = 0;  // its number in the query
  // These are set only among several, by the last cut. Scores are in this direction's own unit.
  float alone = kNoThreshold;    // meets the goal without the others
  float highest = kNoThreshold;  // that its threshold may be
  float sent = kNoThreshold;     // as its threshold
  int16_t end_level = kLevels;
};

// Adds the hits that each reply has for its next query, and returns their joint extent.
Extent GatherHits(std::span<std::string_view> replies, std::vector<Hit>& hits);

// One thread at a time. Scores are in the common unit of siblings.h.
class Directions {
 public:
  // Takes a place from the front of `room`, and a row from that of `units`, for each vector that is no copy
  // of an earlier one. Both must outlive this.
  Directions(std::span<const float> vectors, const Sample& sample, std::span<Direction>& room,
             std::span<float>& units);

  std::span<const Direction> all() const { return all_; }
  // Those of the last Append.
  std::span<const Direction> sent() const { return all_.first(sent_); }
  bool several_vectors() const { return several_vectors_; }  // copies included
  double length() const { return length_; }                  // of the longest
  // From now on each direction's own best items are sought too, as many as this share of a cut's goal.
  void SeekOwnBest(double share) { own_share_ = share; }

  // From now on all scores are whole ones with these boosts, and so length() and every scale are 1. Call it
  // first. The arguments are BoostPlan's.
  void AddBoosts(std::span<const Boost> boosts, const Searcher& searcher, size_t wanted);
  // As BoostPlan::Survey, if there are boosts.
  void SurveyBoosts(const Sample& sample, const BoostPlan::Filtered& filtered = {});
  // After Append, the first one's entry in SectionId::kBoosts, if it needs one.
  std::string BoostsForReplicas(const Sample::Cut& cut);
  // What the boosts add to the replicas' CPU time in that round.
  double boost_seconds() const { return boosts_ ? boosts_->seconds() * static_cast<double>(sent_) : 0; }

  // As Sample::CutAt.
  Sample::Cut CutAt(const Sample& sample, Sample::Goal goal, float share, Sample::IdCheck check,
                    const Eligibility* eligible) {
    return all_.size() == 1 ? OwnCut(all_[0], sample, goal, share, check, eligible)
                            : JointCut(sample, goal, share, check, eligible);
  }

  // Appends a query for each that can matter, and returns the first one's entry in SectionId::kSiblings, if
  // it needs one.
  std::string Append(const QueryHeader& header, const Searcher& searcher, std::string& request);
  // As GatherHits, for all of those queries. Not after SeekOwnBest.
  Extent Gather(std::span<std::string_view> replies, std::vector<Hit>& hits) const;

 private:
  Sample::Cut OwnCut(const Direction& direction, const Sample& sample, Sample::Goal goal, float share,
                     Sample::IdCheck check, const Eligibility* eligible);
  Sample::Cut JointCut(const Sample& sample, Sample::Goal goal, float share, Sample::IdCheck check,
                       const Eligibility* eligible);

  std::span<Direction> all_;  // one of length 0 comes last
  size_t sent_ = 0;
  bool several_vectors_;
  double length_ = 0;
  double own_share_ = 0;
  std::shared_ptr<BoostPlan> boosts_;
};

}  // namespace genpin
