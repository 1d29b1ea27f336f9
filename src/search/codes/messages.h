// The bytes between a SearchBatch and a ScanJob. Nothing in them is aligned.
//
// Every shard gets the same request. For each query it has a QueryHeader, and the vector as float32.
// A reply covers any number of shards. For each query it has a HitsHeader, that many ids with their
// scores, and then what the header's flags announce, in their order. A flag is set only for a request that
// asks for it, so earlier releases never meet one.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/raw_bytes.h"
#include "search/codes/chance.h"
#include "search/codes/visits.h"

namespace genpin {

inline constexpr float kNoThreshold = -std::numeric_limits<float>::infinity();
inline constexpr uint32_t kMostQueries = 1U << kQueryBits;  // in one request

// Which bars a query's looks take.
enum class Caution : uint8_t {
  kFirstRound,
  kAnyLook,  // more forgiving ones, for a threshold that may depend on the seed, as a further round's does
  kExact,    // no look is taken
  // Those of the LossTable, and each hit states its chance. Tiles that were not dealt at random take
  // kAnyLook.
  kLoose,
};

// The query has length 1.
struct QueryHeader {
  float threshold = kNoThreshold;  // return the items that score at least this,
  uint32_t limit = 0;              // but no more than the best so many
  // Leave out the tiles whose items would need this level or more. Only --mean-recall lowers it.
  int16_t end_level = kLevels;
  Caution caution = Caution::kFirstRound;
  uint8_t extra_depth = 0;  // under kLoose, each item gets the bars of one that needs so much more depth
};

struct HitsHeader {
  float threshold = 0;  // the request's, or if the limit left hits out, the lowest score that was kept
  uint32_t hits : 28 = 0;
  // In place of the ids, scores, chances and values come a uint32 and so many bytes of packed_hits.h.
  bool packed : 1 = false;
  bool chances : 1 = false;      // a ChanceCode for each hit
  bool values : 1 = false;       // for each hit a byte that says whether it has a value, and an int64
  bool passed_over : 1 = false;  // one uint32
};
static_assert(sizeof(QueryHeader) == 12 && sizeof(HitsHeader) == 8);

struct Hit {
  int64_t id;
  float score;
  ChanceCode chance = kNoChance;  // at least that of losing this item, whatever the seed
  bool has_value = false;
  uint8_t vector = 0;     // at the gateway, which of the request's gave the score
  bool reserved = false;  // at the gateway, whether min_per_vector gave it its place
  int64_t value = 0;      // of the attribute that the query caps, or else as SiblingHits::kAll says
};

// What a reply says of one query besides its hits.
struct Extent {
  float threshold = kNoThreshold;
  // At least the number of items that reach the threshold, but were left out for a reason that may depend on
  // the seed: an exclusion, or the cap of a query that has exclusions.
  uint64_t passed_over = 0;
};

// Leaves the best `count`, best first. Ties go by id, so that an answer does not depend on which replicas
// gave it.
void KeepBest(std::vector<Hit>& hits, size_t count);
// Leaves the same hits in the order that they had, which is faster, and returns the last of them by rank.
// `count` is from 1 to their number.
Hit DropWorst(std::vector<Hit>& hits, size_t count);

enum class HitsForm : uint8_t {
  kUnpacked,  // the only one that gateways before 0.8 read
  kPacked,    // unless they are too few to gain by it
};

// Appends one query's part of a reply. The order of the hits is not kept.
void AppendHits(std::string& reply, std::span<const Hit> hits, const Extent& extent,
                HitsForm form = HitsForm::kPacked);
// Moves one query's hits from the front of a well-formed reply to the end of `hits`.
Extent ConsumeHits(std::string_view& reply, std::vector<Hit>& hits);

// Requests can be joined end to end, up to kMostQueries, and the reply is then their replies end to end. This
// takes that of the first so many queries from the front of `reply`, if it has the form of one.
std::optional<std::string_view> TakeReply(std::string_view& reply, size_t queries);
// Whether `reply` has the form of one to so many queries.
bool WellFormed(std::string_view reply, size_t queries);

}  // namespace genpin
