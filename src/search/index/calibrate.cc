#include "search/index/calibrate.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>

#include "base/threads.h"
#include "search/index/kernels.h"
#include "search/index/trial.h"

namespace genpin {
namespace {

// A sample must stay well inside the floor, since traffic is far larger.
constexpr int kFloorMisses = 10;
constexpr int kMostMisses = 7;
constexpr int kManyMisses = 5;

// What a trial must show.
struct Bar {
  double share;             // of queries with many misses. It falls about fifteenfold with each two more.
  int worst = kMostMisses;  // for one query alone
};
constexpr Bar kSampleBar{0.001};
constexpr Bar kHarderBar{0.003};

constexpr double kLeastHeadRecall = 0.975;
// A second round doubles a request's latency and cost. This share may need one, for each cause.
constexpr double kSecondRoundShare = 0.015;
// Where it costs little, they are made too rare to touch the 99th percentile.
constexpr double kRareShare = 0.003;
constexpr double kRareCost = 1.2;

constexpr float kLeastDepth = 3.4F;
constexpr float kUsualDepth = 3.7F;  // steps grow beyond it
constexpr float kDepthStep = 0.1F;
constexpr float kLeastSurplus = 0.5F;  // in case the estimate errs on the low side
constexpr float kLeastFocus = 1.5F;    // the misses that this prevents are too rare to show in a sample
constexpr float kFocusStep = 0.5F;
constexpr float kMostFocus = 4;
constexpr size_t kHardQueries = 2000;  // of each kind

bool Holds(const TrialResult& result, Bar bar) {
  return result.misses.back() <= bar.worst &&
         std::ranges::count_if(result.misses, [](int misses) { return misses > kMostMisses; }) <= 1 &&
         result.ShareMissing(kManyMisses) <= bar.share && result.head_recall >= kLeastHeadRecall;
}

// Queries that the sample is unlikely to hold: a user with one view, a trend around an item that
// nobody watches yet, and a user with the tastes of two.
std::vector<float> HarderQueries(const LocalIndex& index, std::span<const float> users, uint64_t seed) {
  constexpr size_t kTrendItems = 16;
  const size_t dim = index.description().dim();
  std::vector<float> queries = index.SampleVectors(kHardQueries, seed);

  const Trial around(index, queries);
  std::vector<int64_t> ids;
  const auto trend = [&](size_t i) {
    return around.best_ids(i).first(std::min(kTrendItems, around.best_ids(i).size()));
  };
  for (size_t i = 0; i < around.size(); ++i) ids.insert(ids.end(), trend(i).begin(), trend(i).end());
  const auto vectors = index.VectorsOf(ids);
  for (size_t i = 0; i < around.size(); ++i) {
    queries.resize(queries.size() + dim);
    for (const int64_t id : trend(i)) {
      std::ranges::transform(vectors.at(id), std::span(queries).last(dim),
                             queries.end() - std::ssize(vectors.at(id)), std::plus());
    }
  }

  std::mt19937_64 random(seed);
  for (size_t i = 0; i < kHardQueries && !users.empty(); ++i) {
    const float* one = &users[random() % (users.size() / dim) * dim];
    const float* other = &users[random() % (users.size() / dim) * dim];
    std::transform(one, one + dim, other, std::back_inserter(queries), std::plus());
  }
  return queries;
}

pb::RecallReport Report(const std::string& queries, const TrialResult& result) {
  const auto recall = [](double misses) { return 1 - misses / kTrialCount; };
  pb::RecallReport report;
  report.set_queries(queries);
  report.set_count(result.misses.size());
  report.set_mean(recall(result.MeanMisses()));
  report.set_p1(recall(result.misses[result.misses.size() * 99 / 100]));
  report.set_worst(recall(result.misses.back()));
  report.set_scanned_share(result.scanned_share);
  return report;
}

// One step more effort. Beyond sqrt(dim) standard deviations, leaving lists out saves nothing.
void Deepen(pb::SearchSettings& settings, size_t dim) {
  settings.set_depth(settings.depth() + std::max(kDepthStep, (settings.depth() - kUsualDepth) / 5));
  if (settings.depth() > std::max(8.F, std::sqrt(static_cast<float>(dim)))) settings.set_exact(true);
}

// How near a trial comes to the floor, with more weight on the queries that come nearest.
double Danger(const TrialResult& result) {
  double danger = 1;
  for (const int misses : result.misses) danger += std::exp2(std::min(misses, 2 * kManyMisses) - kManyMisses);
  return danger;
}

// Whether float32 scores mend what a much deeper search does not.
bool RoundingMatters(const Trial& trial, Bar bar, pb::SearchSettings settings) {
  settings.set_depth(settings.depth() + 1.5F);
  const TrialResult coarse = trial.Run(settings);
  if (Holds(coarse, bar)) return false;
  settings.set_precise(true);
  const TrialResult precise = trial.Run(settings);
  // Rounding always costs a fraction of a miss, which alone can halve that share.
  return coarse.head_recall < kLeastHeadRecall ||
         precise.ShareMissing(kManyMisses) < coarse.ShareMissing(kManyMisses) / 5;
}

// Raises `settings` until the trial holds the floor, each time in the way that does most for its cost.
TrialResult Tune(const Trial& trial, Bar bar, size_t dim, pb::SearchSettings& settings) {
  TrialResult now = trial.Run(settings);
  if (!Holds(now, bar) && !settings.precise() && RoundingMatters(trial, bar, settings)) {
    settings.set_precise(true);
    now = trial.Run(settings);
  }
  while (!settings.exact() && !Holds(now, bar)) {
    const auto worth = [&](const TrialResult& next) {
      return std::log(Danger(now) / Danger(next)) / std::max(next.scanned_share - now.scanned_share, 1e-9);
    };
    pb::SearchSettings focused = settings;
    focused.set_focus(settings.focus() + kFocusStep);
    Deepen(settings, dim);
    TrialResult next = trial.Run(settings);
    if (focused.focus() <= kMostFocus) {
      if (TrialResult other = trial.Run(focused); worth(other) > std::max(0.0, worth(next))) {
        settings = focused;
        next = std::move(other);
      }
    }
    now = std::move(next);
  }
  return now;
}

float SurplusStep(double too_few) {
  if (too_few > 0.95) return 1.8F;
  if (too_few > 0.2) return 1.3F;
  return too_few > 0.02 ? 1.15F : 1.05F;
}

// Does more work in the first round, until at most `share` need a second for any cause, or the work
// would be over `most_cost` times what it was.
void AvoidSecondRounds(const Trial& trial, double share, double most_cost, size_t dim,
                       pb::SearchSettings& settings) {
  constexpr int kMostSteps = 30;
  TrialResult now = trial.Run(settings);
  const TrialResult first = now;
  for (int step = 0; step < kMostSteps; ++step) {
    const auto [too_few, too_shallow, too_coarse] = now.shortfalls;
    if (std::max(too_few, too_shallow) <= share && too_coarse <= kSecondRoundShare) return;
    pb::SearchSettings next = settings;
    if (too_few > share) next.set_surplus(next.surplus() * SurplusStep(too_few));
    if (too_shallow > share) Deepen(next, dim);
    if (too_coarse > kSecondRoundShare) next.set_precise(true);
    now = trial.Run(next);
    if (now.scanned_share > most_cost * first.scanned_share || now.bytes > most_cost * first.bytes) return;
    settings = next;
  }
}

}  // namespace

absl::StatusOr<pb::Calibration> Calibrate(const LocalIndex& index, std::span<const float> user_vectors,
                                          bool exact, const Progress& progress) {
  const size_t dim = index.description().dim();
  const size_t users = user_vectors.size() / dim;
  if (users == 0) return absl::InvalidArgumentError("calibration needs at least one sample history");
  std::vector<float> tuning;
  std::vector<float> checking;
  for (size_t i = 0; i < users; ++i) {
    const auto user = user_vectors.subspan(i * dim, dim);
    if (i % 2 == 0) tuning.insert(tuning.end(), user.begin(), user.end());
    if (i % 2 == 1 || users == 1) checking.insert(checking.end(), user.begin(), user.end());
  }

  progress("Calibrating", 0);
  const Trial sample(index, tuning);
  const Trial harder(index, HarderQueries(index, tuning, 1));
  const Trial held_out(index, checking);
  progress("Calibrating", 0.5);

  pb::Calibration calibration;
  pb::SearchSettings& settings = *calibration.mutable_settings();
  settings.set_exact(exact);
  settings.set_depth(kLeastDepth);
  settings.set_focus(kLeastFocus);
  settings.set_surplus(kLeastSurplus);
  AvoidSecondRounds(sample, kSecondRoundShare, std::numeric_limits<double>::infinity(), dim, settings);
  Tune(sample, kSampleBar, dim, settings);
  // One query near the floor is often chance, and mending it can double every scan. A second draw decides.
  if (Tune(harder, {kHarderBar.share, kFloorMisses}, dim, settings).misses.back() > kMostMisses) {
    Tune(Trial(index, HarderQueries(index, tuning, 2)), kHarderBar, dim, settings);
  }
  Deepen(settings, dim);  // slack, for misses too rare to show in a sample
  AvoidSecondRounds(sample, kRareShare, kRareCost, dim, settings);
  Tune(held_out, kSampleBar, dim, settings);
  progress("Calibrating", 0.9);

  const TrialResult result = held_out.Run(settings);
  *calibration.add_reports() = Report("held-out histories", result);
  *calibration.add_reports() = Report("harder queries", harder.Run(settings));
  calibration.set_gateway_cpu_us(result.gateway_us);
  calibration.set_replica_cpu_us(result.replica_us);

  std::vector<float> direction(dim);
  for (size_t i = 0; i < dim; ++i) direction[i] = std::sin(static_cast<float>(i + 1));
  Normalise(direction, direction.data());
  for (const auto& shard : index.shards()) *calibration.add_shard_answers() = shard->Answer(direction, 0);
  progress("Calibrating", 1);
  return calibration;
}

}  // namespace genpin
