#include "search/codes/loss_table.h"

#include <map>
#include <numbers>
#include <numeric>

#include "absl/log/check.h"
#include "absl/strings/escaping.h"
#include "absl/synchronization/mutex.h"
#include "search/codes/bars.h"
#include "search/codes/loss_table_128.h"
#include "search/codes/messages.h"

namespace genpin {
namespace {

constexpr size_t kSieve = LossDraws::kSieve;
// A tile may take the shape that suits so much less depth than its deepest item needs.
constexpr int kShapeLag = 12;
// Of a pair that passes a look, in lines.
constexpr double kUsualPairPrice = 6;

// A long answer bears more losses than one of 200. So the bars that suit that one lie so many depths further
// down the table, and it asks for extra depth to get them. Above, an item is lost with at most these chances,
// since the tally must imagine some that are. See journal/bolder-bars.md.
constexpr int kBolderLooks = 6;
constexpr int kBolderSieve = 3;
constexpr double kMostLookChance = 0.15;
constexpr double kMostSieveChance = 0.03;
// A short answer's mean recall allows each item this chance, 0.034.
constexpr ChanceCode kUsualWorst = 39;

// Any chances keep the guarantee. These were cheapest for answers of 200, with few second rounds: see
// journal/tally-scan.md. Most of a scan's looks are at items that need a high cosine, and few of its hits
// are.
double UsualChance(size_t test, double cosine) {
  return test == kSieve ? std::min(0.004, 0.01 * std::exp(6 * (cosine - 0.5)))
                        : std::min(0.03, 0.04 * std::exp(22 * (cosine - 0.5)));
}

int Highest(size_t test) { return test == kSieve ? 255 : kShapes[test].Highest(); }
auto& StartsOf(auto& table, size_t test) { return test == kSieve ? table.cuts : table.starts[test]; }

// Bars never fall with the depth, so each holds for all higher cosines.
void SetStarts(const LossDraws& draws, size_t test, LossTable::ByDepth& starts) {
  int bar = 0;
  const auto raise_until = [&](int depth, double allowed) {
    allowed = std::max(allowed, draws.UpperChance(4));
    while (bar < Highest(test) && draws.UpperChance(draws.lost[test][depth][bar]) > allowed) ++bar;
  };
  for (int depth = 0; depth < kDepths - 1; ++depth) {
    const int usual = depth - (test == kSieve ? kBolderSieve : kBolderLooks);
    if (usual >= 0) raise_until(usual, UsualChance(test, CosineAtDepth(usual)));
    raise_until(depth, test == kSieve ? kMostSieveChance : kMostLookChance);
    starts[depth] = Highest(test) - bar;
  }
}

void SetUsualExtraDepth(LossTable& table) {
  while (table.Worst(table.usual_extra_depth) < kUsualWorst && table.usual_extra_depth < kDepths - 1)
    ++table.usual_extra_depth;
}

LossTable Make(size_t dim) {
  if (RotatedDim(dim) > 128) return LossTable::From(LossDraws::Draw(dim, LossTable::kDraws, RotatedDim(dim)));
  std::string bytes;
  CHECK(absl::Base64Unescape(kLossTable128, &bytes));
  return LossTable::Parse(bytes).value();
}

}  // namespace

const LossTable& LossTable::For(size_t dim) {
  static absl::Mutex mutex(absl::kConstInit);
  static auto& tables = *new std::map<size_t, LossTable>;
  const absl::MutexLock lock(mutex);
  if (!tables.contains(RotatedDim(dim))) tables.emplace(RotatedDim(dim), Make(dim));
  return tables.at(RotatedDim(dim));
}

LossTable LossTable::From(const LossDraws& draws) {
  LossTable table;
  for (size_t test = 0; test <= kSieve; ++test) SetStarts(draws, test, StartsOf(table, test));
  for (size_t shape = 0; shape + 1 < kShapes.size(); ++shape) {
    for (int depth = 0; depth < kDepths; ++depth) {
      if (table.starts[shape][depth] == 0) table.least_shapes[depth] = shape + 1;
    }
  }
  // A longer shape tells cosines apart better. Leaving out those too short to pay makes the codes tighter.
  const ByDepth cheapest = table.CheapestShapes(
      draws.dim, std::sqrt(1.4 / static_cast<double>(RotatedDim(draws.dim))), kUsualPairPrice);
  for (int need = kShapeLag; need < kDepths; ++need)
    table.least_shapes[need] = std::max(table.least_shapes[need], cheapest[need - kShapeLag]);

  for (int need = 0; need < kDepths; ++need) {
    const auto lost = [&](size_t test, int has) -> double {
      const int start = StartsOf(table, test)[need];
      return start == 0 ? 0 : draws.lost[test][has][Highest(test) - start];
    };
    const bool tested = table.cuts[need] != 0 ||
                        std::ranges::any_of(table.starts, [&](const ByDepth& own) { return own[need] != 0; });
    double most = 0;
    for (int has = 0; has <= need; ++has) {
      for (size_t shape = table.least_shapes[need]; shape < kShapes.size(); ++shape)
        most = std::max(most, lost(shape, has) + lost(kSieve, has));
      std::fill(table.codes[need].begin() + has, table.codes[need].end(),
                tested ? CodeOfChance(draws.UpperChance(most)) : kNoChance);
    }
  }
  SetUsualExtraDepth(table);
  return table;
}

std::string LossTable::Bytes() const {
  std::string bytes;
  Append(bytes, &starts);
  Append(bytes, &cuts);
  Append(bytes, &least_shapes);
  for (int need = 0; need < kDepths; ++need) Append(bytes, codes[need].data(), need + 1);
  return bytes;
}

absl::StatusOr<LossTable> LossTable::Parse(std::string_view bytes) {
  LossTable table;
  bool whole =
      Consume(bytes, &table.starts) && Consume(bytes, &table.cuts) && Consume(bytes, &table.least_shapes);
  for (int need = 0; need < kDepths; ++need) {
    whole = whole && Consume(bytes, table.codes[need].data(), need + 1);
    std::fill(table.codes[need].begin() + need, table.codes[need].end(), table.codes[need][need]);
  }
  if (!whole || !bytes.empty() || std::ranges::max(table.least_shapes) >= kShapes.size())
    return absl::DataLossError("the index's loss_table is damaged; build the index again");
  SetUsualExtraDepth(table);
  return table;
}

ChanceCode LossTable::Worst(int extra_depth) const {
  ChanceCode worst = kNoChance;
  for (int has = 0; has < kDepths; ++has)
    worst = std::min(worst, Code(std::min(has + extra_depth, kDepths - 1), has));
  return worst;
}

LossTable::ByDepth LossTable::CheapestShapes(size_t dim, double cosine_spread, double pair_price) const {
  // A tile's items lie about so far on either side of its depth.
  constexpr int kAround = 5;
  constexpr size_t kFirstCounted = 2;
  std::array<std::array<double, kDepths>, kShapes.size()> costs;
  for (size_t shape = kFirstCounted; shape < kShapes.size(); ++shape) {
    const Look& look = kShapes[shape].look;
    const double spread =
        ShortfallSpread(RotatedDim(dim), look, std::max(cosine_spread, 0.5 / std::sqrt(RotatedDim(dim))));
    for (int depth = 0; depth < kDepths; ++depth) {
      const double bar = kShapes[shape].Highest() - starts[shape][depth] + 0.5;
      const double passing = starts[shape][depth] == 0
                                 ? 1
                                 : std::erfc((look.MeanShortfall() - bar) / spread / std::numbers::sqrt2) / 2;
      costs[shape][depth] = look.Lines() + (pair_price * kTileItems * passing);
    }
  }
  ByDepth shapes;
  size_t best = kFirstCounted;
  for (int depth = 0; depth < kDepths; ++depth) {
    const auto cost = [&](size_t shape) {
      return std::accumulate(costs[shape].begin() + std::max(0, depth - kAround),
                             costs[shape].begin() + std::min(kDepths, depth + kAround), 0.);
    };
    best = std::max<size_t>(best, least_shapes[depth]);
    while (best + 1 < kShapes.size() && cost(best + 1) < cost(best)) ++best;
    // Those without a counter are cheaper still, wherever they are allowed.
    shapes[depth] = best == kFirstCounted ? least_shapes[depth] : best;
  }
  return shapes;
}

}  // namespace genpin
