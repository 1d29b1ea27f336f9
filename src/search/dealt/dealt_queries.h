// What the scan of dealt shards derives from one job's queries.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <vector>

#include "absl/base/call_once.h"
#include "search/dealt/candidates.h"
#include "search/dealt/lane_tiles.h"
#include "search/dealt/list_scorer.h"
#include "search/dealt/look_rules.h"
#include "search/dealt/probe_kernels.h"
#include "search/scan/scan_job.h"

namespace genpin {

// A job's queries of one kind, in their order, after one group's rotation.
template <class Terms>
class Rotated {
 public:
  // What it held is lost.
  void Reserve(size_t queries, size_t axes) {
    each_ = kTermBytes + ByteWidth(axes);
    if (queries * each_ <= room_) return;
    room_ = queries * each_;
    // Asking the allocator for the alignment takes several times as long.
    memory_ = std::make_unique_for_overwrite<std::byte[]>(room_ + kLine);
    first_ = memory_.get() + (-std::bit_cast<uintptr_t>(memory_.get()) % kLine);
  }

  Terms& terms(size_t i) const { return *reinterpret_cast<Terms*>(first_ + (i * each_)); }
  // The sieve's, with room for ByteWidth(axes).
  int8_t* weights(size_t i) const { return reinterpret_cast<int8_t*>(first_ + (i * each_) + kTermBytes); }

 private:
  static constexpr size_t kLine = 64;
  static constexpr size_t kTermBytes = (sizeof(Terms) + kLine - 1) / kLine * kLine;
  static_assert(std::is_trivially_copyable_v<Terms> && alignof(Terms) <= kLine);

  size_t room_ = 0;
  size_t each_ = 0;
  std::unique_ptr<std::byte[]> memory_;
  std::byte* first_ = nullptr;
};

struct StrictTerms {
  SieveTerms sieve;
  CodedQuery coded;
};

struct RotatedQueries {
  Rotated<Picks> loose;
  Rotated<StrictTerms> strict;
};

// Thread-safe.
class DealtQueries {
 public:
  struct Query {
    // The depths that an item needs, and that it is at if it has that score.
    int Need(const Residual& item) const;
    int Has(const Residual& item, float score) const;

    // These two may be read only where ScoreLists has been called.
    const float* scores;     // by list: at least the centroid's
    const int16_t* reaches;  // by list
    const int8_t* bytes;     // [ByteWidth(dim)]
    float inverse_scale;     // of the bytes
    Rounding rounding;
    double inverse_length;  // after the map
    float length;           // before it
    uint8_t least_depth;    // as in Crowd
    ProbeTerms probe;
    FineQuery fine;  // but for its `least`
  };

  // Any of the generation's rotations serves.
  DealtQueries(const ScanJob& job, const ListScorer& lists, const Rotation& rotation, const Rulebook& rules);

  const Query& operator[](size_t i) const { return queries_[i]; }

  // Makes all queries' scores and reaches ready from `first` to `end`, and returns how far they now are.
  // A filter may leave few lists to visit, and jobs that come to them together read their centroids once.
  size_t ScoreLists(const ListScorer& lists, size_t first, size_t end) const;

  // Asks for what the next calls of that, and those for the group below, will read.
  void Fetch(uint32_t group) const {
    FetchSoon(scored_.data(), static_cast<ptrdiff_t>(scored_.size() * sizeof(absl::once_flag)));
    __builtin_prefetch(&PlaceOf(group));
  }

  // A group that takes several slices is worth rotating for once. Only the first caller gets a place for
  // that, which lives as long as this does. It fills that, and then calls Keep.
  RotatedQueries* Claim(uint32_t group) const;
  void Keep(uint32_t group) const { PlaceOf(group).kept.store(group, std::memory_order_release); }
  // Null if that has not happened.
  const RotatedQueries* Kept(uint32_t group) const {
    const Place& place = PlaceOf(group);
    return place.kept.load(std::memory_order_acquire) == group ? place.rotated.get() : nullptr;
  }

 private:
  // Of groups that share one, only the first is kept.
  struct Place {
    std::atomic<bool> claimed = false;
    std::atomic<uint32_t> kept = UINT32_MAX;
    std::unique_ptr<RotatedQueries> rotated;
  };
  // What FindReaches takes.
  struct ReachTerms {
    float threshold;
    float offset;
  };

  Place& PlaceOf(uint32_t group) const { return places_[group % places_.size()]; }

  std::vector<Query> queries_;
  std::unique_ptr<float[]> scores_;
  std::unique_ptr<int16_t[]> reaches_;
  hwy::AlignedVector<int8_t> bytes_;
  hwy::AlignedVector<int16_t> shorts_;
  hwy::AlignedVector<uint8_t> probe_tables_;
  ListScorer::Queries rounded_;
  std::vector<ReachTerms> reach_terms_;
  mutable std::vector<absl::once_flag> scored_;  // by panel
  mutable std::array<Place, 2 * kLeastGroups> places_;
};

// No more than the true product of an item whose Score is that.
inline float ProductUnder(float score) {
  return (score * (score > 0 ? 1 - 0x1p-21F : 1 + 0x1p-21F)) - std::numeric_limits<float>::min();
}

}  // namespace genpin
