// How many items score above a threshold, if the scores of each list are Gaussian.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "search/index/formats.h"
#include "search/index/query_code.h"

namespace genpin {

// A promise is the longest length times the centroid's score plus this many of each spread.
inline constexpr float kPromising = 1.8F;
// Directions lie on a sphere, so their best scores fall short of a Gaussian's by about this factor.
inline constexpr float kNarrower = 0.85F;

inline constexpr float kLeftOut =
    -std::numeric_limits<float>::infinity();  // the promise of a list that is missing

// Writes to `promises` [queries, places] about the score that each list's best items reach. Lists fall
// into `groups` groups, a multiple of kBlockSize, and `tops` [queries, groups] gets each one's highest.
void RankLists(const RoutingTable& table, std::span<const QueryCode* const> queries, size_t groups,
               float* promises, float* tops);

// Lists that stand for all: a run of the table, in whole blocks.
struct ListSample {
  size_t first = 0;
  size_t count = 0;
  float weight = 1;  // how many lists each stands for
};

struct Tail {
  float items = 0;
  float density = 0;  // items for each unit of score, at the threshold
  float inside = 0;   // the sum, over the items, of the share of their list that is above it too
};

// The lists as one query sees them: each of the most promising, and a sample of the rest. Keep one for
// many queries.
class Outlook {
 public:
  // Takes every list whose promise reaches `cut`.
  void Survey(const RoutingTable& table, const QueryHeader& query, const float* promises, float cut,
              const ListSample& sample);

  // No threshold outside these is worth asking for.
  float lowest() const { return lowest_; }
  float highest() const { return highest_; }

  // The items expected above `threshold`.
  Tail Above(float threshold) const;

  // Works out how deep each list lies for `threshold`, and the hits that it is expected to hold.
  void Sound(float threshold);
  // The hits in the lists that lay deeper than `depth`.
  float Beyond(float depth) const;

  enum Column : uint8_t {
    kCosine,  // the mean and the deviation of the directions' scores
    kCosineDeviation,
    kMean,  // the same of the items' scores
    kDeviation,
    kItems,
    kInverseLongest,
    kListHandicap,
    kListContenders,
    kDepth,  // from Sound
    kHits,
    kColumns,
  };
  struct Columns {
    float* operator[](Column column) const { return values + column * count; }

    float* values = nullptr;
    size_t count = 0;  // in whole blocks
  };

 private:
  std::vector<uint32_t> near_;
  std::vector<float> storage_;
  Columns columns_;
  float lowest_ = 0;
  float highest_ = 0;
};

}  // namespace genpin
