#include "roles/controller/cutover/holds.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "roles/controller/cutover/capacity.h"
#include "rollout/record/objections.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

// The estimate leaves out the network and the merge, and queues grow well before all cores are busy.
constexpr double kUsableShare = 0.7;
// The mean of fewer live requests says less than the publisher's sample.
constexpr int kLeastForAMean = 32;
constexpr double kLatencyTargetMs = 40;
// A cluster that misses its target already may still take a generation that adds less than this.
constexpr double kNegligibleMs = kLatencyTargetMs / 10;
// A tower's work is not counted, so its times must differ by more than noise makes them: when one gateway
// takes both in turn, and when two publishers take one each, on any machines under any load.
constexpr double kNoiseInTrial = 1.5;
constexpr double kNoiseAtPublish = 5;

// Hit rates and overlaps depend on the catalog, so those of two that share under this much say nothing.
constexpr double kLeastSharedCatalog = 0.2;
// Retraining moves a hit rate by a few percent, and an overlap by a tenth or two (journal/answer-quality.md).
constexpr double kLeastHitRatio = 0.75;
constexpr double kMostOverlapRatio = 3;
constexpr double kNegligibleOverlap = 0.02;

// How many more zero vectors than the serving generation's may be meant (journal/one-run.md): scattered, and
// in stretches of the input.
constexpr double kZeroShare = 0.03;
constexpr double kStretchShare = 0.01;
constexpr double kFewZeros = 64;
constexpr double kMostInStretches = 1000;
// A tower's zeros are counted in bytes, and judged as scattered rows of this size, since tables have spare
// ones.
constexpr double kTowerRowBytes = 128;

using Times = pb::TrialReport::Tower;

double P99(std::vector<double> values) {
  const auto rank = values.begin() + std::ssize(values) * 99 / 100;
  std::ranges::nth_element(values, rank);
  return *rank;
}

double P99Alone(const Times& times) { return P99({times.alone_ms().begin(), times.alone_ms().end()}); }

// The p99 of the time that requests like the trial's would spend waiting for a core of one gateway, and in
// the tower. A few long requests hold up many short ones, so the wait grows with the mean square of the times
// (Sakasegawa's approximation). `batched_ms` and `search_ms` are a mean request's. `taken` is the
// share of the cores that other models keep busy.
double P99AtGateway(const Times& times, double batched_ms, double search_ms, double per_second, double cores,
                    double taken) {
  const double alone_ms =
      std::reduce(times.alone_ms().begin(), times.alone_ms().end(), 0.0) / times.alone_ms_size();
  const double batching = alone_ms > batched_ms ? batched_ms / alone_ms : 1;
  double sum = 0;
  double squares = 0;
  for (const double tower_ms : times.alone_ms()) {
    const double ms = (tower_ms * batching) + search_ms;
    sum += ms;
    squares += ms * ms;
  }
  // Near full cores the least difference would look large. Whether they get so full is for DoesNotFit.
  const double used =
      std::min(kUsableShare, taken + (per_second * 1e-3 * sum / times.alone_ms_size() / cores));
  const double share_waiting = std::pow(used, std::sqrt(2 * (std::max(1.0, cores) + 1)) - 1);
  if (share_waiting <= 0.01) return P99Alone(times);
  const double mean_wait_ms = squares / (2 * sum) / (cores * (1 - used));
  return P99Alone(times) + (mean_wait_ms * std::log(100 * share_waiting));
}

// Puts two times in the proportion of their counts, at the lower of their prices, since noise only adds time.
// Without both counts they are taken to be alike.
void Reprice(double& one_us, double one_count, double& other_us, double other_count) {
  if (one_count == 0 || other_count == 0) one_count = other_count = 1;
  const double price = std::min(one_us / one_count, other_us / other_count);
  one_us = price * one_count;
  other_us = price * other_count;
}

// The times as one undisturbed machine would have taken them.
Profiles WithoutNoise(Profiles profiles, const pb::TrialReport& trial) {
  auto& [serving, staged] = profiles;
  Reprice(serving.replica_us, serving.replica_work, staged.replica_us, staged.replica_work);
  // A gateway searches a fixed share of the items.
  Reprice(serving.gateway_search_us, static_cast<double>(serving.items), staged.gateway_search_us,
          static_cast<double>(staged.items));
  const bool tried = trial.requests() >= kLeastForAMean;
  if (tried) {
    serving.tower_us = 1e3 * trial.serving().batched_ms() / trial.requests();
    staged.tower_us = 1e3 * trial.staged().batched_ms() / trial.requests();
  }
  if (staged.tower_us <= (tried ? kNoiseInTrial : kNoiseAtPublish) * serving.tower_us)
    staged.tower_us = std::min(staged.tower_us, serving.tower_us);
  return profiles;
}

// Of the ids that either has.
double SharedCatalog(const pb::AnswerQuality& one, const pb::AnswerQuality& other) {
  int either = 0;
  int both = 0;
  for (int i = 0; i < std::min(one.catalog_sketch_size(), other.catalog_sketch_size()); ++i) {
    if (one.catalog_sketch(i) == 0 && other.catalog_sketch(i) == 0) continue;
    ++either;
    both += one.catalog_sketch(i) == other.catalog_sketch(i);
  }
  return static_cast<double>(both) / std::max(either, 1);
}

// Another run may well have been read earlier, since training takes time. And the same catalog with an
// earlier position mends one that was too late.
std::string WasReadEarlier(const Profile::Catalog& staged, const Profile::Catalog& serving) {
  if (staged.training_run != serving.training_run || staged.digest == serving.digest || !staged.position ||
      !serving.position)
    return "";
  if (staged.as_of && serving.as_of) {
    if (*staged.as_of >= *serving.as_of) return "";
    return absl::StrFormat(
        "is a catalog of training run \"%s\" whose --as-of is %d s before the serving one's",
        staged.training_run, *serving.as_of - *staged.as_of);
  }
  // A time stands for an earlier position on purpose.
  if ((staged.as_of ? staged.latest_position : *staged.position) >= *serving.position) return "";
  return absl::StrFormat(
      "is a catalog of training run \"%s\" as of position %d, and the serving one is as of %d",
      staged.training_run, *staged.position, *serving.position);
}

}  // namespace

Profile ProfileOf(const pb::Manifest& manifest) {
  const pb::IndexDescription& index = manifest.index();
  uint64_t tower_bytes = 0;
  for (const pb::FileRef& file : manifest.tower_files()) tower_bytes += file.bytes();
  return {
      .tower_us = manifest.tower_cpu_us(),
      .gateway_search_us = manifest.calibration().gateway_cpu_us(),
      .replica_us = manifest.calibration().replica_cpu_us(),
      .items = index.items(),
      .replica_work = manifest.calibration().replica_work(),
      .quality = manifest.quality(),
      .judgement = manifest.judgement(),
      .tower_bytes = tower_bytes,
      .zeros = {index.zero_rows(), manifest.tower_blank_bytes()},
      .attributes = index.attributes(),
      .required_filters = manifest.required_filters(),
      .catalog = {manifest.training_run(), absl::StrCat(manifest.pair_digest(), index.attributes_digest()),
                  index.has_position() ? std::optional(index.position()) : std::nullopt,
                  index.has_as_of() ? std::optional(index.as_of()) : std::nullopt, index.latest_position()}};
}

void AddOtherRequests(const Profile& other, double per_second, const Profile& own, pb::Traffic& peak) {
  const Profile cost = WithoutNoise({own, other}, {}).staged;
  peak.set_other_replica_cores(peak.other_replica_cores() + (per_second * 1e-6 * cost.replica_us));
  peak.set_other_gateway_cores(peak.other_gateway_cores() +
                               (per_second * 1e-6 * (cost.tower_us + cost.gateway_search_us)));
}

std::string LosesCatalog(const Profiles& profiles) {
  const uint64_t counted = profiles.staged.judgement.baseline().items();
  const uint64_t serving = counted > 0 ? counted : profiles.serving.items;
  const uint64_t staged = profiles.staged.items - profiles.staged.judgement.baseline().taken_down();
  if (2 * staged >= serving) return "";
  return absl::StrFormat("has %d items, under half of the serving one's %d", staged, serving);
}

std::string LooksUnwritten(const Profiles& profiles) {
  const pb::ZeroRows& serving = profiles.serving.zeros.of_items;
  const pb::ZeroRows& staged = profiles.staged.zeros.of_items;
  const auto items = static_cast<double>(profiles.staged.items);
  const auto grew = [](uint64_t before, uint64_t after, double slack, double unit = 1) {
    return static_cast<double>(after) >
           (kTolerance * static_cast<double>(before)) + (unit * std::max(kFewZeros, slack));
  };
  const double in_stretches = std::min(kStretchShare * items, kMostInStretches);
  std::vector<std::string> found;
  const bool together = grew(serving.in_stretches(), staged.in_stretches(), in_stretches);
  if (together || grew(serving.count(), staged.count(), kZeroShare * items)) {
    found.push_back(
        absl::StrFormat("vectors of zeros for %d of its %d items%s", staged.count(), profiles.staged.items,
                        together ? absl::StrCat(", with a stretch from row ", staged.first_stretch()) : ""));
  }
  if (grew(serving.down_columns(), staged.down_columns(), in_stretches)) {
    found.push_back(absl::StrFormat("%d zeros in stretches down the columns of its file of vectors",
                                    staged.down_columns()));
  }
  if (grew(profiles.serving.zeros.tower_bytes, profiles.staged.zeros.tower_bytes,
           kZeroShare * static_cast<double>(profiles.staged.tower_bytes) / kTowerRowBytes, kTowerRowBytes)) {
    found.push_back(absl::StrFormat("%d KiB of zeros among its tower's weights",
                                    profiles.staged.zeros.tower_bytes >> 10));
  }
  if (found.empty()) return "";
  return absl::StrCat("has ", absl::StrJoin(found, ", and "), ", as when an export did not finish");
}

std::string IsDoubted(const Profiles& profiles) {
  return absl::StrJoin(profiles.staged.judgement.doubts(), ", and ");
}

std::string WasComparedWithAnother(const Profiles& profiles, const pb::Record& record) {
  const pb::Judgement& judgement = profiles.staged.judgement;
  if (!judgement.has_baseline() || judgement.baseline().manifest() == record.floor().manifest()) return "";
  return absl::StrFormat(
      "was not compared with generation %d, which serves now; publishing it again does that",
      record.floor().id());
}

std::string AnswersWorse(const Profiles& profiles) {
  if (profiles.staged.judgement.compared()) return "";
  const pb::AnswerQuality& serving = profiles.serving.quality;
  const pb::AnswerQuality& staged = profiles.staged.quality;
  if (SharedCatalog(serving, staged) < kLeastSharedCatalog) return "";
  // Three standard errors of two shares of so many users, so that a small sample holds nothing by chance.
  const auto chance = [&](double one, double other) {
    const double mean = (one + other) / 2;
    return 3 * std::sqrt(mean * (1 - mean) * ((1.0 / serving.users()) + (1.0 / staged.users())));
  };
  for (int depth = 0; depth < std::min(serving.hits_size(), staged.hits_size()); ++depth) {
    const double before = static_cast<double>(serving.hits(depth)) / serving.users();
    const double after = static_cast<double>(staged.hits(depth)) / staged.users();
    if (const double least = kLeastHitRatio * before; after >= least - chance(least, after)) continue;
    return absl::StrFormat(
        "ranks the next view of %.0f%% of sample users in the best %.2g%% of the catalog, where the serving "
        "one "
        "does for %.0f%%",
        100 * after, std::ldexp(50, -depth), 100 * before);
  }
  // Answers from a smaller catalog have more in common.
  const double shrinkage =
      static_cast<double>(profiles.serving.items) / static_cast<double>(profiles.staged.items);
  const double most = (kMostOverlapRatio * std::max(1.0, shrinkage) * serving.overlap()) + kNegligibleOverlap;
  if (staged.overlap() <= most + chance(serving.overlap(), staged.overlap())) return "";
  return absl::StrFormat(
      "fills its answers with few items: two sample users have %.0f%% of theirs in common instead of %.0f%%",
      100 * staged.overlap(), 100 * serving.overlap());
}

std::string WasRolledBack(const Profiles& profiles) {
  const Precedent& precedent = profiles.staged.precedent;
  if (precedent.undone_by == 0) return "";
  return absl::StrFormat("is an export of training run \"%s\", from which generation %d rolled back",
                         precedent.training_run, precedent.undone_by);
}

std::string IsOlder(const Profiles& profiles, const pb::Record& record) {
  const Precedent& precedent = profiles.staged.precedent;
  if (ClaimInHistory(record, record.staged()).older_allowed()) return "";
  if (precedent.older_than == 0) return WasReadEarlier(profiles.staged.catalog, profiles.serving.catalog);
  return absl::StrFormat(
      "is the model of training run \"%s\", which generation %d had, and that of generation %d came after it",
      precedent.training_run, precedent.generation, precedent.older_than);
}

std::string RefusesMore(const pb::TrialReport& trial) {
  if (trial.refused() == 0) return "";
  return absl::StrFormat("refused %d of %d live requests that the serving one answers (%s)", trial.refused(),
                         trial.requests(), trial.refusal());
}

std::vector<Objection> DoesNotFit(const Profiles& profiles, const pb::TrialReport& trial,
                                  const pb::Traffic& peak, const std::vector<Group>& groups,
                                  double tolerance) {
  const Profiles costs = WithoutNoise(profiles, trial);
  std::vector<Objection> found;
  // The CPU that other requests take in a second.
  const Profile rest{.gateway_search_us = 1e6 * peak.other_gateway_cores(),
                     .replica_us = 1e6 * peak.other_replica_cores()};
  const auto check = [&](std::string_view name, std::string_view who, std::span<const Group> pool,
                         double (*us)(const Profile&)) {
    const double for_others = us(rest) * 1e-6 / kUsableShare;
    const double needed = for_others + (peak.requests_per_second() * us(costs.staged) * 1e-6 / kUsableShare);
    const double cores = Cores(pool);
    if (us(costs.staged) <= us(costs.serving) * tolerance || needed <= cores) return false;
    const std::string others =
        for_others > 0 ? absl::StrFormat(", with %.1f for the cluster's other requests", for_others) : "";
    found.push_back(
        {name, absl::StrFormat("costs the %s %.0f us a request instead of %.0f, so the peak of %.0f "
                               "requests/s would need %.1f cores%s, and they have %.1f",
                               who, us(costs.staged), us(costs.serving), peak.requests_per_second(), needed,
                               others, cores)});
    return true;
  };
  const auto in_replicas = [](const Profile& one) { return one.replica_us; };
  const auto in_gateway = [](const Profile& one) { return one.tower_us + one.gateway_search_us; };
  const bool replicas = check(objection::kReplicaCost, "replicas", ShardGroups(groups), in_replicas);
  const bool gateways = check(objection::kGatewayCost, "gateways", {&Gateways(groups), 1}, in_gateway);
  // Machines that are too small for a reason already named are no further objection. But whoever accepts one
  // role's cost has not accepted the other's.
  const auto grew = [&](auto us) { return us(costs.staged) > us(costs.serving) * tolerance; };
  if (found.empty() || (!replicas && grew(in_replicas)) || (!gateways && grew(in_gateway))) {
    check(objection::kMachineCost, "machines", groups,
          [](const Profile& one) { return one.tower_us + one.gateway_search_us + one.replica_us; });
  }
  return found;
}

std::string IsTooSlow(const Profiles& profiles, const pb::TrialReport& trial, const pb::Traffic& peak,
                      const Group& gateways) {
  const Times& serving = trial.serving();
  const Times& staged = trial.staged();
  const double cores = Cores({&gateways, 1});
  if (serving.alone_ms().empty() || staged.alone_ms().empty() || peak.requests_per_second() == 0 ||
      cores == 0)
    return "";
  if (staged.batched_ms() <= kNoiseInTrial * serving.batched_ms() &&
      P99Alone(staged) <= (kNoiseInTrial * P99Alone(serving)) + kNegligibleMs) {
    return "";
  }
  const double search_ms = WithoutNoise(profiles, trial).serving.gateway_search_us / 1e3;
  const auto count = static_cast<double>(gateways.size());
  const auto p99 = [&](const Times& times) {
    return P99AtGateway(times, times.batched_ms() / trial.requests(), search_ms,
                        peak.requests_per_second() / count, cores / count,
                        peak.other_gateway_cores() / cores);
  };
  const double added = p99(staged) - p99(serving);
  if (added < kNegligibleMs || peak.p99_ms() + added <= kLatencyTargetMs) return "";
  return absl::StrFormat(
      "has a tower that takes %.1f ms at the p99 of live requests instead of %.1f, so at the peak of %.0f "
      "requests/s on %.1f cores the p99 would be %.0f ms instead of %.0f, and the target is %.0f",
      P99Alone(staged), P99Alone(serving), peak.requests_per_second(), cores, peak.p99_ms() + added,
      peak.p99_ms(), kLatencyTargetMs);
}

}  // namespace genpin
