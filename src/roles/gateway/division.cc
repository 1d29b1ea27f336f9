#include "roles/gateway/division.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "absl/algorithm/container.h"
#include "absl/container/inlined_vector.h"

namespace genpin {
namespace {

// Scanning so many for a query takes about ten times as long as sending it there.
constexpr uint64_t kItemsWorthAFrame = 100'000;
// Whole shards go to their copies in turn, once one copy alone would be this busy.
constexpr double kMostBusyAlone = 0.5;
// Of the median speed. A replica must get enough work to show that it has recovered.
constexpr double kLeastSpeed = 0.1;
constexpr int kMostFittingSteps = 100;
constexpr double kFitted = 0.002;

using Copies = absl::InlinedVector<size_t, 8>;

// Successive numbers fall evenly over [0, 1).
double Spread(uint64_t number) {
  return std::fmod(static_cast<double>(number % (1U << 24U)) * std::numbers::phi, 1.);
}

}  // namespace

Division::Division(std::vector<Replica> replicas, uint32_t shards, uint64_t items)
    : replicas_(std::move(replicas)), copies_(shards) {
  double holdings = 0;
  double busy = 0;
  for (size_t i = 0; i < replicas_.size(); ++i) {
    for (const uint32_t shard : replicas_[i].shards) copies_[shard].push_back(i);
    holdings += static_cast<double>(replicas_[i].shards.size());
    busy += replicas_[i].busy;
  }
  if (replicas_.size() <= std::max<uint64_t>(shards, items / kItemsWorthAFrame)) {
    way_ = Way::kByRuns;
  } else if (busy / static_cast<double>(replicas_.size()) * holdings / shards > kMostBusyAlone) {
    way_ = Way::kByTurns;
  }
  FitWeights();
}

template <typename Out>
void Division::BestCopies(uint32_t shard, std::span<const size_t> tried, Out& best) const {
  best.clear();
  for (const size_t copy : copies_[shard]) {
    if (absl::c_linear_search(tried, copy)) continue;
    if (!best.empty() && replicas_[copy].standing < replicas_[best[0]].standing) best.clear();
    if (best.empty() || replicas_[copy].standing == replicas_[best[0]].standing) best.push_back(copy);
  }
}

std::vector<double> Division::Speeds() const {
  std::vector<double> known;
  for (const Replica& replica : replicas_) {
    // A shard that stays with one copy must not move with every report.
    if (replica.speed > 0 && way_ != Way::kFixed) known.push_back(replica.speed);
  }
  std::ranges::sort(known);
  std::vector<double> speeds;
  speeds.reserve(replicas_.size());
  for (const Replica& replica : replicas_) {
    const double relative = known.empty() || replica.speed == 0 ? 1 : replica.speed / known[known.size() / 2];
    speeds.push_back(replica.cores * std::max(kLeastSpeed, relative));
  }
  return speeds;
}

// Iterative proportional fitting. Where the placement allows no even load, it tends to the evenest.
void Division::FitWeights() {
  const std::vector<double> speeds = Speeds();
  std::vector<Copies> best(copies_.size());
  for (uint32_t shard = 0; shard < best.size(); ++shard) BestCopies(shard, {}, best[shard]);
  weights_ = speeds;
  std::vector<double> loads(speeds.size());
  for (int step = 0; step < kMostFittingSteps; ++step) {
    std::ranges::fill(loads, 0);
    for (const Copies& copies : best) {
      double total = 0;
      for (const size_t copy : copies) total += weights_[copy];
      for (const size_t copy : copies) loads[copy] += weights_[copy] / total / speeds[copy];
    }
    const double highest = loads.empty() ? 0 : std::ranges::max(loads);
    if (std::ranges::all_of(loads, [&](double load) { return load == 0 || load > (1 - kFitted) * highest; }))
      return;
    // The bound keeps the weights finite.
    for (size_t i = 0; i < loads.size(); ++i) weights_[i] *= highest / std::max(loads[i], highest / 4);
  }
}

std::vector<Division::Share> Division::Divide(std::span<const Part> parts, std::span<const size_t> tried,
                                              bool first, uint64_t turn) const {
  std::vector<Share> shares;
  std::vector<uint32_t> places(replicas_.size() + 1);  // in `shares`, from 1
  const auto give = [&](size_t replica, const Part& part) {
    uint32_t& place = places[std::min(replica, replicas_.size())];
    if (place == 0) {
      shares.push_back({replica});
      place = shares.size();
    }
    shares[place - 1].parts.push_back(part);
  };
  Copies copies;
  for (const Part& part : parts) {
    BestCopies(part.shard, tried, copies);
    if (copies.empty()) give(kNobody, part);
    double total = 0;
    for (const size_t copy : copies) total += weights_[copy];
    // A further attempt is one point for all its parts, so that it takes few frames.
    const double point = Spread((first ? part.shard : 0) + (first && way_ == Way::kFixed ? 0 : turn));
    double before = 0;
    for (uint16_t from = part.from; const size_t copy : copies) {
      before += weights_[copy];
      const double share = copy == copies.back() ? 1 : before / total;
      if (first && way_ == Way::kByRuns) {
        const auto to = static_cast<uint16_t>(part.from + std::lround(share * (part.to - part.from)));
        if (to > from) give(copy, {part.shard, std::exchange(from, to), to});
      } else if (point < share) {
        give(copy, part);
        break;
      }
    }
  }
  return shares;
}

}  // namespace genpin
