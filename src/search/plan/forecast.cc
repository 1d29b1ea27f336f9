#include "search/plan/forecast.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <vector>

#include "search/plan/certificate.h"

namespace genpin {
namespace {

// So far beyond the usual extra depth, a loose round costs as much as a strict one.
constexpr int kMostExtraDepth = 32;
constexpr int kMostExtraDepthIfLong = 24;
// With fewer groups than this, even the table's least chances fail the tally.
constexpr uint32_t kLeastGroups = 48;

// From 64 groups, the tally of an answer of 200 bears so many hits at each of these codes, and no others.
constexpr int kFirstCode = 39;
constexpr int kCodeStep = 8;
constexpr std::array<float, 14> kBorne{14, 21, 31, 42, 55, 70, 86, 103, 120, 138, 155, 172, 191, 210};
// These were fitted, in journal/thresholds.md. A find counts in full up to the first share of the answer's
// length, and not at all beyond the second.
constexpr double kSurelyIn = 0.75;
constexpr double kSurelyOut = 1.25;
// The margin is so many standard errors of the sample, less what the forecast overstates.
constexpr double kErrors = 1.4;
constexpr double kWithoutErrors = 0.7;

// A long answer's forecast takes this share of the finds. On a rung each counts so many times, and in a plain
// round all together count as so many times the answer. They were fitted in journal/bolder-bars.md.
constexpr double kShareInHead = 0.92;
constexpr double kMarginOfRung = 1.03;
constexpr double kMarginOfPlainRound = 1;
// The search for the least extra depth takes each depth to lower the tally's logarithm by this much.
constexpr double kFallOfADepth = 1;

struct Forecast {
  int need;
  int has;
  float hits;
};

// By the cosine's leading bits, which is right to an eighth of a depth.
int DepthOf(const Sample::Find& find, float score) {
  constexpr float kLeastCosine = 0.125F;
  constexpr uint32_t kDroppedBits = 14;
  constexpr uint32_t kFirst = std::bit_cast<uint32_t>(kLeastCosine) >> kDroppedBits;
  static const auto kByBits = [] {
    std::array<uint8_t, (std::bit_cast<uint32_t>(2.F) >> kDroppedBits) - kFirst + 1> depths{};
    for (uint32_t bits = kFirst; uint8_t& depth : depths) {
      const auto cosine = std::bit_cast<float>(((2 * bits++) + 1) << (kDroppedBits - 1));
      depth = static_cast<uint8_t>(std::clamp(1 - (kLevelsPerE * std::log(cosine)), 0.F, kDepths - 1.F));
    }
    return depths;
  }();
  const float cosine = std::min(2.F, std::max(kLeastCosine, (score - find.given) / find.reach));
  return kByBits[(std::bit_cast<uint32_t>(cosine) >> kDroppedBits) - kFirst];
}

// The share of the tally that one hit takes, by its code.
std::array<float, 256> Shares() {
  std::array<float, 256> shares{};
  for (int code = 0; code < kNoChance; ++code) {
    const float place = static_cast<float>(code - kFirstCode) / kCodeStep;
    const auto below = static_cast<size_t>(std::clamp<float>(place, 0, kBorne.size() - 2));
    shares[code] =
        1 / std::max(2.F, std::lerp(kBorne[below], kBorne[below + 1], place - static_cast<float>(below)));
  }
  return shares;
}

// About 1 where the tally fails. The sum of the hits' shares is too high, and their worst head too low.
float Load(const LossTable& table, std::span<const Forecast> finds, int extra) {
  static const auto kShares = Shares();
  std::array<float, kBorne.size() + 1> steps{};
  float sum = 0;
  for (const auto [need, has, hits] : finds) {
    const ChanceCode code = table.Code(std::min(kDepths - 1, need + extra), has);
    sum += hits * kShares[code];
    steps[std::clamp<int>((code - kFirstCode + kCodeStep - 1) / kCodeStep, 0, kBorne.size())] += hits;
  }
  float head = 0;
  float worst = 0;
  for (size_t step = 0; step < kBorne.size(); ++step)
    worst = std::max(worst, (head += steps[step]) / kBorne[step]);
  return (sum + worst) / 2;
}

// What is tallied in a round whose answer passes all finds of `head`, each so many times its weight.
class TallyForecast {
 public:
  TallyForecast(const LossTable& table, const Sample::Cut& head, const AnswerScope& scope, double margin)
      : table_(table), fatal_(FatalFor(scope.count)) {
    finds_.reserve(head.best.size());
    for (const Sample::Find& find : head.best) {
      finds_.push_back({DepthOf(find, head.threshold - find.spare), DepthOf(find, find.score),
                        static_cast<float>(find.weight * scope.covered_share * margin)});
    }
  }

  ChanceCounts At(int extra) const {
    std::array<float, 256> hits{};
    for (const auto [need, has, own] : finds_)
      hits[table_.Code(std::min(need + extra, kDepths - 1), has)] += own;
    ChanceCounts counts;
    std::ranges::transform(hits, counts.begin(), [](float own) { return std::lrint(own); });
    counts[table_.Worst(extra)] += fatal_;
    return counts;
  }

 private:
  const LossTable& table_;
  uint32_t fatal_;
  std::vector<Forecast> finds_;
};

double WeightOf(std::span<const Sample::Find> finds) {
  double all = 0;
  for (const Sample::Find& find : finds) all += find.weight;
  return all;
}

// At which so many hits tally at most `limit`, if they are like the cut's finds and reach nearly to its end.
std::optional<uint8_t> LeastExtraDepth(const LossTable& table, const Sample::Cut& cut,
                                       const AnswerScope& scope, double hits, double limit) {
  if (scope.groups < kLeastGroups) return std::nullopt;
  if (cut.best.empty()) return table.usual_extra_depth;
  const double wanted = kShareInHead * WeightOf(cut.best);
  size_t head = 0;
  double above = 0;
  while (above < wanted) above += cut.best[head++].weight;
  const TallyForecast tally(table, {.threshold = cut.threshold, .best = cut.best.first(head)}, scope,
                            hits / above / scope.covered_share);
  // The tally falls about evenly with the depth, so each try tells where to make the next.
  const int most = std::min(kDepths - 1, table.usual_extra_depth + kMostExtraDepthIfLong);
  int failing = -1;
  int passing = most + 1;
  for (int extra = table.usual_extra_depth; passing - failing > 1;) {
    const double excess =
        std::log(RoughLossBound(tally.At(extra), FatalFor(scope.count), scope.groups) / limit);
    (excess > 0 ? failing : passing) = extra;
    // A long head's tally hardly falls at all.
    const double step = excess > 0 ? std::max(std::ceil(excess / kFallOfADepth), extra / 3.)
                                   : std::floor(excess / kFallOfADepth);
    if (passing - failing > 1)
      extra = static_cast<int>(std::clamp<double>(extra + step, failing + 1, passing - 1));
  }
  return passing > most ? std::nullopt : std::optional<uint8_t>(passing);
}

}  // namespace

std::optional<uint8_t> ExtraDepthFor(const LossTable& table, const Sample::Cut& cut, uint32_t count,
                                     uint32_t groups, double crowding) {
  if (count >= kLeastOnLadder) {
    return LeastExtraDepth(table, cut, {count, groups, 1}, kMarginOfPlainRound * crowding * count,
                           LooseChanceFor(count));
  }
  if (groups < kLeastGroups) return std::nullopt;
  HeadCount all;
  for (const Sample::Find& find : cut.best) all.Add(find.weight);
  // Under a cap, or with shards missing, the answer comes from more items than it has.
  const double length = std::max<double>(count, all.AtLeast(HeadCount::kNearlyAlways));
  thread_local std::vector<Forecast> finds;
  finds.clear();
  double above = 0;
  double hits = 0;
  double variance = 0;
  for (const Sample::Find& find : cut.best) {
    const double in = (kSurelyOut - ((above + (find.weight / 2)) / length)) / (kSurelyOut - kSurelyIn);
    if (in <= 0 && !finds.empty()) break;
    const double own = find.weight * std::clamp(in, 0.01, 1.);
    finds.push_back(
        {DepthOf(find, cut.threshold - find.spare), DepthOf(find, find.score), static_cast<float>(own)});
    above += find.weight;
    hits += own;
    variance += own * (find.weight - 1);
  }
  if (finds.empty()) return table.usual_extra_depth;

  const double margin = std::max(1., kWithoutErrors + (kErrors * std::sqrt(variance / hits / length)));
  const double fatal = FatalFor(count);
  const double room = std::pow(groups / 64., 0.85) * std::pow(fatal / FatalFor(kLeastAnswer), 1.5);
  const double most = room / margin * hits / (count - fatal) / crowding;
  for (int extra = table.usual_extra_depth;
       extra <= std::min(kDepths - 1, table.usual_extra_depth + kMostExtraDepth); ++extra) {
    if (Load(table, finds, extra) <= most) return extra;
  }
  return std::nullopt;
}

// A rung is chosen so that the answer nearly always ends above it.
std::optional<uint8_t> ExtraDepthOfRung(const LossTable& table, const Sample::Cut& rung,
                                        const AnswerScope& scope) {
  const double hits = kShareInHead * WeightOf(rung.best) * scope.covered_share;
  if (hits > static_cast<double>(MostRungHead(scope.count))) return std::nullopt;
  return LeastExtraDepth(table, rung, scope, kMarginOfRung * hits, kRungChance);
}

bool LikelyTallies(const LossTable& table, const Sample::Cut& head, const AnswerScope& scope,
                   uint8_t extra_depth) {
  const ChanceCounts counts = TallyForecast(table, head, scope, 1).At(extra_depth);
  return LossBoundWithin(counts, FatalFor(scope.count), scope.groups, LooseChanceFor(scope.count));
}

}  // namespace genpin
