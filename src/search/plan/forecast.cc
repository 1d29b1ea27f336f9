#include "search/plan/forecast.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "search/plan/certificate.h"

namespace genpin {
namespace {

// Beyond this a loose round costs as much as a strict one.
constexpr int kMostExtraDepth = 32;
// With fewer groups than this, even the table's least chances fail the tally.
constexpr uint32_t kLeastGroups = 48;

// The tally passes if the hits' chances to this power have about this mean, for 200 hits from 64 groups.
constexpr double kPower = 0.3;
// These limits were fitted, in journal/tally-scan.md. The first is for the better finds at their own scores.
constexpr double kBetterShare = 0.6;
constexpr double kMostMeanLoad = 0.055;
// The same if the sample has copies, which stand for many hits with no lead over the threshold.
constexpr double kMostMeanLoadOfCopies = 0.03;
// For all finds, had they barely reached the threshold. The sample has few, and this is the steadier sign.
constexpr double kMostMeanChance = 0.004;

struct Depths {
  bool operator==(const Depths&) const = default;

  int need;
  int has;
};

int DepthOf(const Sample::Find& find, float score) {
  const float cosine = (score - find.given) / find.reach;
  return cosine > 0 ? static_cast<int>(std::clamp(-kLevelsPerE * std::log(cosine), 0.F, kDepths - 1.F))
                    : kDepths - 1;
}

std::array<float, 256> PowersOfChances(double power) {
  std::array<float, 256> all;
  for (size_t code = 0; code < all.size(); ++code)
    all[code] = static_cast<float>(std::pow(ChanceOf(code), power));
  return all;
}

}  // namespace

std::optional<uint8_t> ExtraDepthFor(const LossTable& table, const Sample::Cut& cut, uint32_t count,
                                     uint32_t groups) {
  if (groups < kLeastGroups) return std::nullopt;
  static const auto kChances = PowersOfChances(1);
  static const auto kLoads = PowersOfChances(kPower);
  thread_local std::vector<Sample::Find> finds;
  thread_local std::vector<Depths> depths;
  finds.assign(cut.best.begin(), cut.best.end());
  std::ranges::sort(finds, std::greater(), &Sample::Find::score);
  depths.clear();
  double weight = 0;
  bool copies = false;
  for (size_t i = 0; i < finds.size(); ++i) {
    depths.push_back({DepthOf(finds[i], cut.threshold), DepthOf(finds[i], finds[i].score)});
    weight += finds[i].weight;
    copies = copies || (i >= 3 && finds[i - 3].score - finds[i].score < 1e-3F * std::abs(cut.threshold) &&
                        std::equal(&depths[i - 3], &depths[i], &depths[i - 2]));
  }

  const double room =
      std::pow(groups / 64., 0.85) * std::sqrt(static_cast<double>(FatalFor(count)) / FatalFor(kLeastAnswer));
  const double most_load = room * (copies ? kMostMeanLoadOfCopies : kMostMeanLoad) * kBetterShare * weight;
  const double most_chances = std::pow(room, 1 / kPower) * kMostMeanChance * weight;
  for (int extra = 0; extra <= kMostExtraDepth; ++extra) {
    double load = 0;
    double chances = 0;
    double better = kBetterShare * weight;
    for (size_t i = 0; i < finds.size(); ++i) {
      const int need = std::min(kDepths - 1, depths[i].need + extra);
      chances += finds[i].weight * kChances[table.Code(need, depths[i].need)];
      load += std::clamp<double>(better, 0, finds[i].weight) * kLoads[table.Code(need, depths[i].has)];
      better -= finds[i].weight;
    }
    if (load <= most_load && chances <= most_chances) return extra;
  }
  return std::nullopt;
}

}  // namespace genpin
