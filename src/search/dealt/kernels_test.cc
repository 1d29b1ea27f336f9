#include "search/dealt/kernels.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "search/codes/test_targets.h"
#include "search/dealt/query_kernels.h"

namespace genpin {
namespace {

std::vector<int16_t> StepsOf(std::span<const double> coordinates) {
  std::vector<int16_t> steps(coordinates.size());
  std::ranges::transform(coordinates, steps.begin(), StepOf);
  return steps;
}

using Pairs = std::vector<uint32_t>;

// A tile of random codes, a crowd of random queries, and bars that lose some of those and not all.
class Scene {
 public:
  Scene(size_t axes, size_t queries, uint64_t seed)
      : random_(seed),
        memory_((sizeof(LaneTile) / sizeof(Codes)) + axes + 64),
        weights_(axes),
        weight_rows_(queries * axes) {
    for (Codes& codes : std::span(memory_).subspan(sizeof(LaneTile) / sizeof(Codes)))
      codes = {.high = AnyBits(), .low = AnyBits()};
    MakeTile();
    MakeRules();
    crowd.axes = axes;
    crowd.size = queries;
    crowd.rules = &rules_;
    crowd.weights = weights_.data();
    crowd.weight_rows = weight_rows_.data();
    coordinates = Gaussians(queries, axes, seed).cast<double>();
    // These would saturate the sieve's sums.
    for (size_t axis = 0; axis < axes; axis += kSieveSums)
      coordinates(0, static_cast<Eigen::Index>(axis)) = 3;
    for (size_t query = 0; query < queries; ++query) AddQuery(query);
  }

  // From nearly all items to none.
  void AddFilters() {
    for (size_t query = 0; query < crowd.size; ++query) {
      own_[query] = hidden;
      for (size_t i = random_() % 12; i > 0; --i) {
        for (uint64_t& word : own_[query].words) word |= random_();
      }
      for (const uint64_t word : own_[query].words) shown_[query] += std::popcount(~word);
    }
    crowd.hidden = own_.data();
    crowd.shown = shown_.data();
  }

  LaneTile& tile() { return *reinterpret_cast<LaneTile*>(memory_.data()); }
  int CutOf(size_t query, size_t item) {
    const size_t lane = item / kLaneItems;
    return rules_.table
        .cuts[std::clamp(crowd.windows[query][tile().slots[lane]] - tile().classes[lane], 0, kDepths - 1)];
  }

  Crowd crowd{};
  RowMajor<double> coordinates;
  Bits hidden;

 private:
  Bits AnyBits() {
    Bits bits;
    std::ranges::generate(bits.words, std::ref(random_));
    return bits;
  }

  void MakeTile() {
    hidden = AnyBits();
    for (uint64_t& word : hidden.words) word &= random_();
    const size_t parts = tile().part_count = 1 + (random_() % 5);
    for (size_t i = 0; i < parts; ++i) {
      const uint8_t least = random_() % 30;
      tile().all_parts[i] = {static_cast<uint8_t>((7 * i) + 3), least,
                             static_cast<uint8_t>(least + (random_() % 20))};
    }
    for (size_t lane = 0; lane < kTileLanes; ++lane) {
      const LaneTile::Part& part = tile().all_parts[random_() % parts];
      tile().slots[lane] = part.slot;
      tile().classes[lane] = part.least_class + (random_() % 10);
    }
  }

  void MakeRules() {
    for (int depth = 0; depth < kDepths; ++depth) {
      for (size_t shape = 0; shape < kShapeCount; ++shape) {
        const int bar = kShapes[shape].look.MeanShortfall() * (64 + depth) / 256;
        rules_.table.starts[shape][depth] = std::max(1, kShapes[shape].Highest() - bar);
      }
      if (depth > 120) rules_.table.starts[kShapeCount - 1][depth] = 0;
      rules_.table.cuts[depth] = std::max(0, 20 - (depth / 6));
      rules_.shapes[depth] = depth / 10;
      rules_.least_shapes[depth] = depth > 120 ? kShapeCount - 1 : depth / 14;
    }
    rules_.sweep_depth = 130;
    for (int shape = 0; shape < kShapeCount - 1; ++shape) {
      const int floor = rules_.floors[shape] = std::max(0, std::min(121, 14 * (shape + 1)) - kSpread);
      std::fill_n(rules_.table.starts[shape].begin(), floor, rules_.table.starts[shape][floor]);
    }
    std::iota(rules_.most_blind.begin(), rules_.most_blind.end(), 0);
  }

  void AddQuery(size_t query) {
    const size_t depth = query == 0 ? 60 : random_() % 200;
    for (size_t slot = 0; slot < kWindow; ++slot)
      crowd.depths[slot][query] = crowd.windows[query][slot] = depth + (random_() % 10);
    const std::span weights = std::span(weight_rows_).subspan(query * crowd.axes);
    crowd.least_depths[query] = query % 3 == 2 ? random_() % 100 : 0;
    PickAxes(StepsOf(RowOf(coordinates, query)), crowd.picks[query], weights.data());
    for (size_t axis = 0; axis < crowd.axes; ++axis) weights_[axis][query] = weights[axis];
    crowd.sieve_starts[0][query] = crowd.picks[query].sieve_start;
    crowd.sieve_starts[1][query] = static_cast<uint16_t>(crowd.picks[query].sieve_start) >> 8U;
  }

  std::mt19937_64 random_;
  std::vector<Codes, hwy::AlignedAllocator<Codes>> memory_;
  std::vector<CrowdBytes> weights_;
  std::vector<int8_t> weight_rows_;
  LookRules rules_;
  std::array<Bits, kCrowd> own_;
  std::array<uint16_t, kCrowd> shown_{};
};

struct Outcome {
  TilePlan plan;
  Pairs looked;
  Pairs sieved;
};

Outcome Visit(const DealtKernels& kernels, Scene& scene) {
  const auto room = std::make_unique<VisitRoom>();
  const auto sorted = [&](size_t count) {
    Pairs pairs(room->pairs.begin(), room->pairs.begin() + count);
    std::ranges::sort(pairs);
    return pairs;
  };
  Outcome outcome{};
  const auto* const start = reinterpret_cast<const char*>(&scene.tile());
  Fetching fetching{.stream = {start, start}};
  kernels.plan(scene.tile(), scene.crowd, outcome.plan);
  kernels.look(scene.tile(), scene.hidden, scene.crowd, outcome.plan, *room, fetching);
  outcome.looked = sorted(kernels.list(outcome.plan.lookers(), *room));
  outcome.sieved =
      sorted(kernels.sieve(scene.tile(), scene.crowd, outcome.plan, outcome.looked.size(), *room, fetching));
  return outcome;
}

// As shapes.h has it.
bool PassesSieve(Scene& scene, size_t query, size_t item) {
  int sum = 0;
  for (size_t axis = 0; const double coordinate : RowOf(scene.coordinates, query)) {
    const Codes& codes = scene.tile().codes()[axis++];
    const auto bit = [&](const Bits& line) {
      return static_cast<int>(line.words[item / 64] >> item % 64 & 1U);
    };
    sum += WeightOf(StepOf(coordinate)) * ((4 * bit(codes.high)) + (2 * bit(codes.low)) - 3);
  }
  const int cut = scene.CutOf(query, item);
  return cut == 0 || sum >= cut * CutUnit(scene.crowd.axes);
}

void ExpectAsDefined(Scene& scene) {
  const Outcome plain = Visit(kPortableDealtKernels, scene);
  const Outcome here = Visit(DealtKernelsHere(), scene);
  ASSERT_EQ(here.plan.firsts, plain.plan.firsts);
  for (size_t i = 0; i < plain.plan.firsts.back(); ++i) ASSERT_EQ(here.plan.order[i], plain.plan.order[i]);
  EXPECT_EQ(here.plan.lines, plain.plan.lines);
  EXPECT_EQ(here.plan.work, plain.plan.work);
  ASSERT_EQ(here.looked, plain.looked);
  ASSERT_EQ(here.sieved, plain.sieved);
  for (const uint32_t pair : plain.looked) {
    const size_t query = plain.plan.order[pair / kTileItems];
    const bool passes = PassesSieve(scene, query, pair % kTileItems);
    // All pass where the sums could saturate.
    if (passes || query > 0) {
      ASSERT_EQ(std::ranges::binary_search(here.sieved, pair), passes) << pair;
    }
  }
}

TEST(DealtKernels, AllPassTheSameItems) {
  OnEveryTarget([] {
    for (uint64_t seed = 0; const size_t axes : {128, 160, 288}) {
      for (const size_t queries : {1, 3, 64, 65, 128}) {
        SCOPED_TRACE(testing::Message() << axes << " axes, " << queries << " queries");
        Scene scene(axes, queries, ++seed);
        ExpectAsDefined(scene);
        scene.AddFilters();
        ExpectAsDefined(scene);
      }
    }
  });
}

TEST(DealtKernels, ALookPassesTheItemsWithinItsBar) {
  Scene scene(128, kCrowd, 1);
  const Outcome outcome = Visit(kPortableDealtKernels, scene);
  const LaneTile& tile = scene.tile();
  Pairs expected;
  for (uint32_t shape = 0, pair = 0; shape < kShapeCount; ++shape) {
    for (const Look& look = kShapes[shape].look; pair < outcome.plan.firsts[shape + 1] * kTileItems; ++pair) {
      const size_t query = outcome.plan.order[pair / kTileItems];
      const size_t item = pair % kTileItems;
      const auto bit = [&](const Bits& line) {
        return static_cast<int>(line.words[item / 64] >> item % 64 & 1U);
      };
      int shortfall = 0;
      for (int pick = 0; pick < 2 * look.ranks[0]; ++pick) {
        const Codes& codes = tile.codes()[scene.crowd.picks[query][pick] / kAxisWords];
        const int weight = look.HighWeight(pick / 2);
        shortfall += (weight * (bit(codes.high) ^ (pick % 2))) + (weight / 2 * (bit(codes.low) ^ (pick % 2)));
      }
      const int depth =
          scene.crowd.windows[query][tile.slots[item / kLaneItems]] - tile.classes[item / kLaneItems];
      const int start = scene.crowd.rules->table.starts[shape][std::clamp(depth, 0, kDepths - 1)];
      if (bit(scene.hidden) == 0 && (start == 0 || start + shortfall <= kShapes[shape].Highest()))
        expected.push_back(pair);
    }
  }
  EXPECT_EQ(outcome.looked, expected);
  EXPECT_GT(outcome.looked.size(), outcome.sieved.size());
  EXPECT_GT(outcome.sieved.size(), 100);
}

TEST(DealtKernels, TurnBytes) {
  constexpr size_t kStride = 96;
  std::vector<uint8_t> rows(kCrowd * kStride);
  std::ranges::generate(rows, std::mt19937(1));
  OnEveryTarget([&] {
    std::array<CrowdBytes, 32> turned{};
    DealtKernelsHere().turn(rows.data(), kStride, 100, turned.data());
    for (size_t row = 0; row < 100; ++row) {
      for (size_t i = 0; i < turned.size(); ++i) ASSERT_EQ(turned[i][row], rows[(row * kStride) + i]);
    }
  });
}

TEST(PickAxes, GoesByStepAndThenByAxis) {
  OnEveryTarget([] {
    for (const size_t axes : {128, 160, 1024}) {
      const RowMajor<double> coordinates = 2 * Gaussians(1, axes, axes).cast<double>();
      std::vector<size_t> order(axes);
      std::iota(order.begin(), order.end(), 0);
      std::ranges::stable_sort(order, {}, [&](size_t axis) { return StepOf(Flat(coordinates)[axis]); });
      Picks picks;
      std::vector<int8_t> weights(axes);
      PickAxes(StepsOf(Flat(coordinates)), picks, weights.data());
      for (size_t i = 0; i < picks.size(); ++i)
        ASSERT_EQ(picks[i], kAxisWords * order[i % 2 == 0 ? i / 2 : axes - 1 - (i / 2)]);
    }
  });
}

}  // namespace
}  // namespace genpin
