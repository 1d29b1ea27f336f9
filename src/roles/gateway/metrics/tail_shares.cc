#include "roles/gateway/metrics/tail_shares.h"

#include <algorithm>
#include <utility>

#include "base/metrics.h"

namespace genpin {
namespace {

constexpr std::array<std::pair<const char*, Duration Journey::*>, 9> kSteps = {
    {{"gather", &Journey::gather},
     {"look_up", &Journey::look_up},
     {"plan", &Journey::plan},
     {"join", &Journey::join},
     {"hedge", &Journey::hedge},
     {"network", &Journey::network},
     {"replica", &Journey::replica},
     {"merge", &Journey::merge},
     {"later_rounds", &Journey::later_rounds}}};

}  // namespace

TailShares::Tally::Tally(prometheus::Counter& count, prometheus::Family<prometheus::Counter>& by_step)
    : requests(count) {
  for (size_t i = 0; i < kSteps.size(); ++i) seconds[i] = &by_step.Add({{"step", kSteps[i].first}});
}

void TailShares::Tally::Add(const Journey& journey, size_t count) {
  requests.Increment(static_cast<double>(count));
  for (size_t i = 0; i < kSteps.size(); ++i)
    seconds[i]->Increment(std::chrono::duration<double>(journey.*kSteps[i].second * count).count());
}

TailShares::TailShares(prometheus::Registry& registry)
    : all_(Counter(registry, "genpin_timed_requests_total", "Ordinary requests whose search has ended."),
           CounterFamily(registry, "genpin_timed_step_seconds_total", "Their time, by step.")),
      slowest_(Counter(registry, "genpin_tail_requests_total", "The slowest 1% of those."),
               CounterFamily(registry, "genpin_tail_step_seconds_total", "Their time, by step.")) {}

void TailShares::Note(const Journey& journey, size_t requests) {
  all_.Add(journey, requests);
  Duration total{};
  for (const auto& [name, step] : kSteps) total += journey.*step;
  // Steps of 99 up to one down come to rest where one in a hundred is longer. A lost update does no harm.
  constexpr size_t kMostSteps = 16;
  const Duration p99 = p99_.load(std::memory_order_relaxed);
  const auto steps = static_cast<int>(std::min(requests, kMostSteps)) * (total > p99 ? 99 : -1);
  p99_.store(p99 + (p99 * steps / 4096), std::memory_order_relaxed);
  if (total > p99) slowest_.Add(journey, requests);
}

}  // namespace genpin
