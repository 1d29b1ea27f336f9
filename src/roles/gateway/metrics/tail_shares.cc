#include "roles/gateway/metrics/tail_shares.h"

#include <utility>

#include "base/metrics.h"

namespace genpin {
namespace {

constexpr std::array<std::pair<const char*, Duration Journey::*>, 7> kSteps = {
    {{"gather", &Journey::gather},
     {"plan", &Journey::plan},
     {"join", &Journey::join},
     {"hedge", &Journey::hedge},
     {"network", &Journey::network},
     {"replica", &Journey::replica},
     {"merge", &Journey::merge}}};

}  // namespace

TailShares::TailShares(prometheus::Registry& registry)
    : groups_(Counter(registry, "genpin_tail_groups_total", "Groups of requests among the slowest 1%.")) {
  auto& family = CounterFamily(registry, "genpin_tail_step_seconds_total", "Their time, by step.");
  for (size_t i = 0; i < kSteps.size(); ++i) seconds_[i] = &family.Add({{"step", kSteps[i].first}});
}

void TailShares::Note(const Journey& journey) {
  Duration total{};
  for (const auto& [name, step] : kSteps) total += journey.*step;
  // Steps of 99 up to one down come to rest where one in a hundred is longer. A lost update does no harm.
  const Duration p99 = p99_.load(std::memory_order_relaxed);
  p99_.store(p99 + (p99 / 4096 * (total > p99 ? 99 : -1)), std::memory_order_relaxed);
  if (total <= p99) return;
  groups_.Increment();
  for (size_t i = 0; i < kSteps.size(); ++i)
    seconds_[i]->Increment(std::chrono::duration<double>(journey.*kSteps[i].second).count());
}

}  // namespace genpin
