// The queries of one pass over a dealt shard, from any jobs, gathered into crowds for the kernels.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "search/dealt/dealt_shard.h"
#include "search/dealt/narrow_queries.h"
#include "search/filter/tiled/pass_masks.h"
#include "search/scan/itinerary.h"

namespace genpin {

// A crowd's queries follow one another, and meet the same rules.
struct Crowds {
  struct Member {
    uint32_t reader;
    uint32_t query;  // within its job
    uint32_t alike;  // earlier queries of its job that meet the same rules
    const DealtQueries::Query* derived;
  };
  struct Placed : Crowd {
    size_t first;  // among the members
    bool visits;   // whether any may find an item in the blocks that MoveWindows was last given
  };

  // Some of the readers' queries: the narrow ones, or the others.
  struct Choice {
    bool Has(size_t reader, size_t query) const { return narrow->Has(reader, query) == of_narrow; }

    const NarrowQueries* narrow = nullptr;
    bool of_narrow = false;
  };

  // Takes up to kMostQueries of the chosen queries, after the `skipped` ones that earlier passes took.
  void Gather(const DealtShard& shard, std::span<const ScanReader> readers, Choice choice, size_t skipped);
  // Gets the crowds ready for the tiles of a group. If others will scan more of it, the work is `kept`.
  // Returns how many queries it had to rotate.
  size_t Rotate(uint32_t group, bool kept);
  // And those that may find an item in these `blocks`, for the tiles of a window. Others keep any depths.
  void MoveWindows(size_t first_list, const PassMasks& masks, Blocks blocks);
  // So that NeedOf holds for all members there.
  void ScoreForAll(size_t list) const;
  // The jobs' thresholds rise with their hits.
  void ReadThresholds();

  // What a member's product with a residual from that list's centroid must reach.
  float NeedOf(size_t i, size_t list) const { return ProductUnder(thresholds[i]) - scores[i][list]; }

  std::span<Placed> all() { return std::span(crowds_).first(crowd_count_); }
  // The members after so many probe strips.
  size_t in_crowds() const {
    return crowd_count_ == 0 ? 0 : crowds_[crowd_count_ - 1].first + crowds_[crowd_count_ - 1].size;
  }

  size_t size = 0;
  ByQuery<Member> members;
  ByQuery<const float*> vectors;
  ByQuery<const float*> scores;
  ByQuery<const int16_t*> reaches;
  ByQuery<const int8_t*> bytes;
  ByQuery<float> inverse_scales;
  ByQuery<float> errors;
  ByQuery<int32_t> sums;
  ByQuery<float> thresholds;
  // Of the members that take strict looks, for the present group.
  struct Strict {
    const int8_t* weights;
    SieveTerms sieve;
    float inverse_length;
  };
  ByQuery<Strict> strict;
  ByQuery<const CodedQuery*> coded;

 private:
  void Place(const Member& member, const LookRules& rules);
  void Add(const Member& member, const LookRules* rules);
  const LookRules* RulesOf(size_t reader, size_t query) const {
    return shard_->rules().Of(*readers_[reader].job, query);
  }
  void CodeStrictly(std::span<const double> coordinates, StrictTerms& terms, int8_t* weights) const;
  void FillLoose(Placed& crowd, CrowdBytes* weights);
  void FillStrict(const Placed& crowd);
  void ScoreWindow(size_t reader, size_t first_list);
  void RotateWaiting(uint32_t group);
  size_t RotateJobs(uint32_t group, bool kept);

  const DealtShard* shard_ = nullptr;
  std::span<const ScanReader> readers_;
  Choice choice_;
  const DealtKernels* kernels_ = nullptr;
  // By reader.
  std::vector<const DealtQueries*> derived_;
  std::vector<const RotatedQueries*> rotated_;
  std::vector<RotatedQueries> own_;  // for those that no job keeps
  std::vector<size_t> scored_;       // from the last window of its up to this list

  std::vector<Placed> crowds_;
  size_t crowd_count_ = 0;
  std::vector<CrowdBytes> weights_;  // [crowds, axes]
  // Queries that wait to be rotated, and where each one's terms and weights go.
  std::vector<StepFinder::Query> loose_;
  std::vector<std::pair<Picks*, int8_t*>> loose_places_;
  std::vector<std::pair<StrictTerms*, int8_t*>> strict_places_;
  hwy::AlignedVector<double> units_;  // of the strict ones
  // Working memory.
  hwy::AlignedVector<int16_t> steps_;
  hwy::AlignedVector<double> coordinates_;
  hwy::AlignedVector<uint8_t> weight_rows_;
};

}  // namespace genpin
