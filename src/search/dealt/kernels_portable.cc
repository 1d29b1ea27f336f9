#include <algorithm>
#include <bit>
#include <cmath>

#include "search/dealt/kernels.h"

namespace genpin {
namespace {

int Less(int depth, int less) { return std::max(0, depth - less); }
int Capped(int depth) { return std::min(depth, kDepths - 1); }

void Turn(const uint8_t* from, size_t stride, size_t rows, CrowdBytes* to) {
  for (size_t row = 0; row < rows; ++row) {
    for (size_t i = 0; i < 32; ++i) to[i][row] = from[(row * stride) + i];
  }
}

void Plan(const LaneTile& tile, const Crowd& crowd, TilePlan& plan) {
  const LookRules& rules = *crowd.rules;
  std::array<uint8_t, kCrowd> shapes{};
  for (size_t query = 0; query < crowd.size; ++query) {
    int soft = 0;
    int most = 0;
    int least = UINT8_MAX;
    for (const LaneTile::Part& part : tile.parts()) {
      const int list = crowd.depths[part.slot][query];
      const int own = Less(list, part.lag);
      most = std::max(most, Less(list, part.least_class));
      least = std::min(least, Less(list, part.least_class));
      const int gain = std::min<int>({soft, own, kSoftGains[std::min(63, std::abs(soft - own))]});
      soft = std::min(UINT8_MAX, std::max(soft, own) + gain);
    }
    if (soft < crowd.least_depths[query]) most = 0;
    const int fours = FoursOf(crowd.shown == nullptr ? kTileItems : crowd.shown[query]);
    soft = Less(soft, kThinning[fours]);
    if (fours == 0) most = 0;
    shapes[query] =
        most == 0 ? kSkipped : std::max(rules.shapes[Capped(soft)], rules.least_shapes[Capped(most)]);
    if (most > 0 && fours <= rules.most_blind[shapes[query]]) shapes[query] = kBlind;
    if (shapes[query] < kBlind && std::min(least, soft) >= rules.sweep_depth) shapes[query] = kSwept;
  }
  plan = {};
  for (uint8_t shape = 0, size = 0; shape <= kSwept; plan.firsts[++shape] = size) {
    for (size_t query = 0; query < crowd.size; ++query) {
      if (shapes[query] != shape) continue;
      plan.order[size++] = query;
      if (shape >= kBlind) continue;
      plan.lines += kShapes[shape].look.Lines();
      plan.work += WorkOf(kShapes[shape]);
    }
  }
}

// A counter for each item of a tile, with a line for each digit.
class LineCounters {
 public:
  LineCounters(int digits, const std::array<uint8_t, kTileLanes>& starts) : count_(digits) {
    for (int digit = 0; digit < digits; ++digit) {
      auto* const lanes = reinterpret_cast<uint8_t*>(digits_[digit].words.data());
      for (size_t lane = 0; lane < kTileLanes; ++lane) lanes[lane] = -((starts[lane] >> digit) & 1);
    }
  }

  // Adds `weight`, a power of two, for each item whose bit is not the `expected` one.
  void Add(const Bits& line, bool expected, unsigned weight) {
    Bits carry = line;
    for (uint64_t& word : carry.words) word ^= expected ? ~uint64_t{0} : 0;
    for (int digit = std::countr_zero(weight); digit < count_; ++digit) {
      for (size_t i = 0; i < carry.words.size(); ++i) {
        digits_[digit].words[i] ^= carry.words[i];
        carry.words[i] &= ~digits_[digit].words[i];
      }
    }
    for (size_t i = 0; i < carry.words.size(); ++i) over_.words[i] |= carry.words[i];
  }

  const Bits& over() const { return over_; }

 private:
  int count_;
  std::array<Bits, 8> digits_;
  Bits over_;
};

void LookAt(const LaneTile& tile, const Bits& hidden, const Crowd& crowd, const TilePlan& plan,
            VisitRoom& room, Fetching& /*fetching*/) {
  for (size_t shape = 0, i = 0; i < plan.firsts[kBlind]; ++i) {
    while (i >= plan.firsts[shape + 1]) ++shape;
    const size_t query = plan.order[i];
    std::array<uint8_t, kTileLanes> starts;
    for (size_t lane = 0; lane < kTileLanes; ++lane)
      starts[lane] = crowd.rules->table.starts[shape][DepthOf(tile, lane, crowd, query)];
    LineCounters counters(kShapes[shape].digits, starts);
    const Look& look = kShapes[shape].look;
    for (int pick = 0; pick < 2 * look.ranks[0]; ++pick) {
      const Codes& codes = tile.codes()[crowd.picks[query][pick] / kAxisWords];
      const int weight = look.HighWeight(pick / 2);
      counters.Add(codes.high, pick % 2 == 1, weight);
      if (weight > 1) counters.Add(codes.low, pick % 2 == 1, weight / 2);
    }
    const auto over = std::bit_cast<std::array<uint8_t, kTileLanes>>(counters.over());
    auto passed = std::bit_cast<std::array<uint8_t, kTileLanes>>(hidden);
    for (size_t lane = 0; lane < kTileLanes; ++lane)
      passed[lane] = ~(passed[lane] | (starts[lane] == 0 ? 0 : over[lane]));
    room.passed[i] = std::bit_cast<Bits>(passed);
  }
  for (size_t i = 0; crowd.hidden != nullptr && i < plan.lookers(); ++i) {
    for (size_t word = 0; word < kTileItems / 64; ++word) {
      uint64_t& passed = room.passed[i].words[word];
      passed = (i < plan.firsts[kBlind] ? passed : UINT64_MAX) & ~crowd.hidden[plan.order[i]].words[word];
    }
  }
}

size_t List(size_t lookers, VisitRoom& room) {
  size_t count = 0;
  for (uint32_t first = 0; first < lookers * kTileItems; first += 64) {
    for (uint64_t word = room.passed[first / kTileItems].words[first % kTileItems / 64]; word != 0;
         word &= word - 1) {
      room.pairs[count++] = first + std::countr_zero(word);
    }
  }
  return count;
}

size_t SieveAll(const LaneTile& tile, const Crowd& crowd, const TilePlan& plan, size_t pairs, VisitRoom& room,
                Fetching& /*fetching*/) {
  const auto lost = [&](uint32_t pair) {
    const size_t query = plan.order[pair / kTileItems];
    const size_t item = pair % kTileItems;
    const int cut = crowd.rules->table.cuts[DepthOf(tile, item / kLaneItems, crowd, query)];
    if (cut == 0) return false;
    const auto bit = [&](const Bits& line) {
      return static_cast<int>((line.words[item / 64] >> item % 64) & 1U);
    };
    int sum = static_cast<int16_t>(crowd.sieve_starts[0][query] | crowd.sieve_starts[1][query] << 8U);
    for (size_t axis = 0; axis < crowd.axes; ++axis) {
      const Codes& codes = tile.codes()[axis];
      sum += static_cast<int8_t>(crowd.weights[axis][query]) * ((2 * bit(codes.high)) + bit(codes.low));
    }
    return 2 * sum < cut * CutUnit(crowd.axes);
  };
  return std::remove_if(room.pairs.data(), room.pairs.data() + pairs, lost) - room.pairs.data();
}

}  // namespace

const std::array<uint8_t, 64> kSoftGains = [] {
  std::array<uint8_t, 64> gains{};
  for (int gap = 0; uint8_t& gain : gains) gain = std::lround(kFade * std::log1p(std::exp(-gap++ / kFade)));
  return gains;
}();

const std::array<uint8_t, 128> kThinning = [] {
  std::array<uint8_t, 128> depths{};
  for (int fours = 1; fours < 128; ++fours) depths[fours] = std::lround(kFade * std::log(128. / fours));
  return depths;
}();

const DealtKernels kPortableDealtKernels{Turn, Plan, LookAt, List, SieveAll, SIZE_MAX};

}  // namespace genpin
