// The inner loops of the scan of a dealt shard. kernels_portable.cc says what each does in the plainest way,
// and the others do the same faster. All pass the same items, whatever the crowd, so that equal requests get
// equal answers.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "search/codes/ahead.h"
#include "search/codes/code_kernels.h"
#include "search/codes/loss_table.h"
#include "search/dealt/lanes.h"

namespace genpin {

// So many queries visit a tile together.
inline constexpr size_t kCrowd = 128;
// A byte for each of them.
struct alignas(64) CrowdBytes : std::array<uint8_t, kCrowd> {};

inline constexpr int kShapeCount = kShapes.size();
// In place of a shape: the few items that a filter leaves pass unseen, all rows are tested, or none can be a
// hit.
inline constexpr uint8_t kBlind = kShapeCount;
inline constexpr uint8_t kSwept = kShapeCount + 1;
inline constexpr uint8_t kSkipped = kShapeCount + 2;

// The time of a look, in reads of a line.
constexpr int WorkOf(const Shape& shape) { return shape.look.Lines() + (shape.digits > 0 ? 8 : 2); }

// So many depths have starts of their own for one shape. AVX2 takes a shuffle for each 16.
inline constexpr int kSpread = 48;

// The bars that a crowd meets, and which look it takes.
struct alignas(64) LookRules {
  LossTable table;
  // By shape but the last. Up to this depth its starts are all the same, and it is taken at under kSpread
  // more.
  std::array<uint8_t, 64> floors{};
  LossTable::ByDepth shapes;  // by a tile's soft depth
  // By the depth of its deepest lane. Only the last shape may then meet a start of 0, or the last depth.
  LossTable::ByDepth least_shapes;
  // A tile is swept for the queries that have all of its lists this deep.
  uint8_t sweep_depth = UINT8_MAX;
  // By shape, for a filtered query: up to so many eligible items, in fours, cost less than the look.
  std::array<uint8_t, 64> most_blind{};
};

// What a look reads of a query, after one group's rotation: where it is lowest, highest, second lowest...
struct alignas(64) Picks : std::array<Pick, 2 * kShapes[kShapeCount - 1].look.ranks[0]> {
  int16_t sieve_start;  // there is room for it here
};

// The sieve adds weights in bytes, which saturate. Axis i goes to sum i % kSieveSums, and the sums are
// widened after each kSievePiece axes. The rare query whose sums could saturate gets a start that passes all.
inline constexpr size_t kSieveSums = 4;
inline constexpr size_t kSievePiece = 128;

// Some queries, as the tiles of one group and one window need them.
struct Crowd {
  // The depth of each list's longest item, by query and slot, and the other way round.
  alignas(64) std::array<std::array<uint8_t, kWindow>, kCrowd> windows;
  std::array<CrowdBytes, kWindow> depths;
  std::array<Picks, kCrowd> picks;
  // The low and the high byte of each query's start. An item passes the sieve if its cut is 0, or if this
  // and the sum of weight times code reach half of its cut times CutUnit.
  std::array<CrowdBytes, 2> sieve_starts;
  // Under --mean-recall, a query leaves out the tiles whose soft depth is less.
  CrowdBytes least_depths;
  const CrowdBytes* weights;  // by axis, signed
  const int8_t* weight_rows;  // the same, as [size, axes]
  const LookRules* rules;
  size_t axes;
  size_t size;
  // If the queries have masks of their own, those of the present tile, and how many items each leaves.
  const Bits* hidden = nullptr;
  const uint16_t* shown = nullptr;
};

inline int DepthOf(const LaneTile& tile, size_t lane, const Crowd& crowd, size_t query) {
  return std::clamp(crowd.windows[query][tile.slots[lane]] - tile.classes[lane], 0, kDepths - 1);
}

// Which look each query of a crowd takes at a tile.
struct alignas(64) TilePlan {
  void SkipAll() {
    firsts.fill(0);
    lines = work = 0;
  }

  size_t lookers() const { return firsts[kSwept]; }
  std::span<const uint8_t> blind() const { return {&order[firsts[kBlind]], &order[firsts[kSwept]]}; }
  std::span<const uint8_t> swept() const { return {&order[firsts[kSwept]], &order[firsts[kSkipped]]}; }

  // The queries by shape, and in their own order within one. After them come any numbers under kCrowd.
  std::array<uint8_t, kCrowd + 64> order;
  std::array<uint8_t, kSkipped + 1> firsts;  // of each shape, in that order
  uint32_t lines;                            // that all looks read
  uint32_t work;                             // and their WorkOf
};

// By density. The fewer the queries, the more lines each look must fetch.
inline constexpr std::array<size_t, 3> kWorkPerFetch{16, 8, 4};

// Memory to fetch, a little at each step.
struct Fetching {
  Ahead::Stream stream;  // It may be empty, but must point into the tiles.
  uint32_t pace = 0;     // bytes for each 256 of work
  uint32_t density = 0;
};

// Fetches as the looks of one shape are taken. A branch or a loop here would cost a fiftieth of the scan.
template <int kWork, size_t kDensity>
class Pacer {
 public:
  explicit Pacer(size_t pace) : step_(std::min(64 * kLines, pace * kWork / 256)) {}

  [[gnu::always_inline]] void Step(const char*& ahead) const {
#pragma GCC unroll 64
    for (size_t i = 0; i < kLines; ++i) __builtin_prefetch(ahead + (64 * i));
    ahead += step_;
  }

 private:
  static constexpr size_t kLines = ((kWork + 4) / kWorkPerFetch[kDensity]) + 1;

  size_t step_;
};

// One thread's working memory, most of which is seldom touched.
struct VisitRoom {
  static constexpr size_t kMostPairs = (kCrowd * kTileItems) + 64;

  // The items that passed each looker's look, in the plan's order.
  std::array<Bits, kCrowd + 4> passed;
  // Each is kTileItems times the looker's place in that order, plus the item.
  std::array<uint32_t, kMostPairs> pairs;
  // For the kernels' own use.
  std::array<uint16_t, (kCrowd * kTileItems / 32) + 64> parts;
  std::array<int16_t, kMostPairs> sums;
  // Of 32 pairs: offsets into turned codes, their bytes and the weights, and the two parts of a depth.
  struct alignas(64) Located {
    std::array<uint16_t, 32> codes, fields, weights, lists, classes;
  };
  std::array<Located, kMostPairs / 32> located;
  std::array<uint32_t, kMostPairs> bits;
  std::array<uint32_t, kMostPairs> firsts;
};

struct DealtKernels {
  // Sets to[i][row] to from[row * stride + i], for i under 32 and `rows` rounded up to 64.
  void (*turn)(const uint8_t* from, size_t stride, size_t rows, CrowdBytes* to);
  void (*plan)(const LaneTile& tile, const Crowd& crowd, TilePlan& plan);
  // Fills `room.passed`, and leaves out the `hidden` items, or the crowd's.
  void (*look)(const LaneTile& tile, const Bits& hidden, const Crowd& crowd, const TilePlan& plan,
               VisitRoom& room, Fetching& fetching);
  // Writes `room.pairs` for the bits of the first so many of `room.passed`, and returns how many.
  size_t (*list)(size_t lookers, VisitRoom& room);
  // Moves to the front those of the first so many `room.pairs` that pass, and returns how many.
  size_t (*sieve)(const LaneTile& tile, const Crowd& crowd, const TilePlan& plan, size_t pairs,
                  VisitRoom& room, Fetching& fetching);
  // That reads a whole tile, so fewer pairs had better be sieved singly.
  size_t least_sieved;
  // Looks that read a tile so many times over last until memory has brought the next. Of shorter ones, some
  // fetches are dropped (codes/touch.h). Zen 3 drops far more than Zen 5.
  float least_reads_to_stream = 2;
};

// For the best instruction set that this machine has.
const DealtKernels& DealtKernelsHere();

extern const DealtKernels kPortableDealtKernels;
extern const DealtKernels kAvx2DealtKernels;
// Needs VBMI2 and GFNI too.
extern const DealtKernels kAvx512DealtKernels;

// What the soft maximum of two depths adds to the greater, by their difference. It is 0 from 63 on.
extern const std::array<uint8_t, 64> kSoftGains;
// By a tile's eligible items, in fours: so many depths less would pass as few of a full tile.
constexpr int FoursOf(int shown) { return std::min(127, (shown + 3) / 4); }
extern const std::array<uint8_t, 128> kThinning;

}  // namespace genpin
