#include "roles/controller/holds.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <queue>
#include <random>
#include <span>

#include "absl/strings/str_format.h"
#include "roles/controller/capacity.h"

namespace genpin {
namespace {

// The estimate leaves out the network and the merge, and queues grow well before all cores are busy.
constexpr double kUsableShare = 0.7;
// The mean of fewer live requests says less than the publisher's sample.
constexpr int kLeastForAMean = 32;
constexpr double kLatencyTargetMs = 40;
// A cluster that misses its target already may still take a generation that adds less than this.
constexpr double kNegligibleMs = kLatencyTargetMs / 10;
constexpr int kModelledRequests = 5'000;

using Times = pb::TrialReport::Tower;

double P99(std::vector<double> values) {
  const auto rank = values.begin() + std::ssize(values) * 99 / 100;
  std::ranges::nth_element(values, rank);
  return *rank;
}

double P99Alone(const Times& times) { return P99({times.alone_ms().begin(), times.alone_ms().end()}); }

// The p99 of the time that requests like the trial's would spend waiting for a core of one gateway, and
// in the tower. It plays the queue through, because a few long requests hold up many short ones.
// `batched_ms` and `search_ms` are a mean request's.
double P99AtGateway(const Times& times, double batched_ms, double search_ms, double per_second,
                    double cores) {
  const double alone_ms =
      std::reduce(times.alone_ms().begin(), times.alone_ms().end(), 0.0) / times.alone_ms_size();
  const double batching = alone_ms > batched_ms ? batched_ms / alone_ms : 1;
  const double workers = std::max(1.0, std::floor(cores));
  std::priority_queue free_at(std::greater<>{}, std::vector<double>(static_cast<size_t>(workers)));
  std::minstd_rand random;  // NOLINT: the same figures must get the same verdict
  std::exponential_distribution gap(per_second / 1e3);
  std::vector<double> latencies(kModelledRequests);
  double now = 0;
  for (double& latency : latencies) {
    now += gap(random);
    const double tower_ms = times.alone_ms(static_cast<int>(random() % times.alone_ms_size()));
    const double start = std::max(now, free_at.top());
    free_at.pop();
    free_at.push(start + (tower_ms * batching + search_ms) * workers / cores);
    latency = start - now + tower_ms;
  }
  return P99(std::move(latencies));
}

}  // namespace

Profile ProfileOf(const pb::Manifest& manifest) {
  return {.tower_us = manifest.tower_cpu_us(),
          .gateway_search_us = manifest.calibration().gateway_cpu_us(),
          .replica_us = manifest.calibration().replica_cpu_us(),
          .items = manifest.index().items()};
}

std::string LosesCatalog(const Profiles& profiles) {
  if (2 * profiles.staged.items >= profiles.serving.items) return "";
  return absl::StrFormat("has %d items, under half of the serving one's %d", profiles.staged.items,
                         profiles.serving.items);
}

std::string RefusesMore(const pb::TrialReport& trial) {
  if (trial.refused() == 0) return "";
  return absl::StrFormat("refused %d of %d live requests that the serving one answers (%s)", trial.refused(),
                         trial.requests(), trial.refusal());
}

std::string DoesNotFit(Profiles profiles, const pb::TrialReport& trial, const pb::Traffic& peak,
                       const std::vector<Group>& groups, double tolerance) {
  auto& [serving, staged] = profiles;
  if (trial.requests() >= kLeastForAMean) {
    serving.tower_us = 1e3 * trial.serving().batched_ms() / trial.requests();
    staged.tower_us = 1e3 * trial.staged().batched_ms() / trial.requests();
  }
  struct Pool {
    const char* name;
    std::span<const Group> groups;
    double (*us)(const Profile&);
  };
  for (const Pool& pool : {
           Pool{"replicas", ShardGroups(groups), [](const Profile& one) { return one.replica_us; }},
           Pool{"gateways",
                {&Gateways(groups), 1},
                [](const Profile& one) { return one.tower_us + one.gateway_search_us; }},
           Pool{"machines", groups,
                [](const Profile& one) { return one.tower_us + one.gateway_search_us + one.replica_us; }},
       }) {
    if (pool.us(staged) <= pool.us(serving) * tolerance) continue;
    const double needed = peak.requests_per_second() * pool.us(staged) * 1e-6 / kUsableShare;
    const double cores = Cores(pool.groups);
    if (needed <= cores) continue;
    return absl::StrFormat(
        "costs the %s %.0f us a request instead of %.0f, so the peak of %.0f requests/s would need %.1f "
        "cores, "
        "and they have %.1f",
        pool.name, pool.us(staged), pool.us(serving), peak.requests_per_second(), needed, cores);
  }
  return "";
}

std::string IsTooSlow(const Profiles& profiles, const pb::TrialReport& trial, const pb::Traffic& peak,
                      const Group& gateways) {
  const Times& serving = trial.serving();
  const Times& staged = trial.staged();
  const double cores = Cores({&gateways, 1});
  if (serving.alone_ms().empty() || staged.alone_ms().empty() || peak.requests_per_second() == 0 ||
      cores == 0)
    return "";
  // Against the whole of a request's cost, or noise in a cheap tower would tip a full queue over.
  const double search_ms = profiles.serving.gateway_search_us / 1e3;
  const double all_searches_ms = search_ms * trial.requests();
  if (staged.batched_ms() + all_searches_ms <= kNoise * (serving.batched_ms() + all_searches_ms) &&
      P99Alone(staged) <= kNoise * P99Alone(serving) + kNegligibleMs) {
    return "";
  }
  const auto count = static_cast<double>(gateways.size());
  const auto p99 = [&](const Times& times) {
    return P99AtGateway(times, times.batched_ms() / trial.requests(), search_ms,
                        peak.requests_per_second() / count, cores / count);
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
