#include "roles/replica/slice_watch.h"

#include <algorithm>
#include <utility>

namespace genpin {
namespace {

// The threads that carry frames take a core for less.
constexpr Duration kLeastPatience = std::chrono::microseconds(700);

}  // namespace

void SliceWatch::Add(std::shared_ptr<TakenSlice> taken, Instant now) {
  credit_ = std::min(credit_ + 1, kMostCredit);
  watched_.push_back({.taken = std::move(taken), .since = now});
}

void SliceWatch::Remove(const TakenSlice& taken, Duration took) {
  std::erase_if(watched_, [&](const Watched& one) { return one.taken.get() == &taken; });
  const Duration step = patience() / 16;
  usual_ += std::clamp(took - usual_, -step, step);
}

// A slice sets out without a sign, for a time that grows with its queries as the rest does.
Duration SliceWatch::patience() const { return std::max(kLeastPatience, usual_ / 2); }

std::shared_ptr<TakenSlice> SliceWatch::TakeStalled(Instant now) {
  for (auto one = watched_.begin(); one != watched_.end(); ++one) {
    const SliceAttempt::Race& race = one->taken->race;
    if (const uint32_t steps = race.steps(); std::exchange(one->steps, steps) != steps) one->since = now;
    if (now < one->since + patience() || race.decided() || credit_ < kSlicesForARepeat) continue;
    credit_ -= kSlicesForARepeat;
    std::shared_ptr<TakenSlice> taken = std::move(one->taken);
    watched_.erase(one);
    for (const CircularScan::Slice::Reader& reader : taken->slice.readers) {
      const QueuedScan& scan = reader.member->scan;
      taken->kept.push_back(scan.job);
      for (const auto& [shard, eligible] : scan.targets) {
        if (shard.get() == taken->slice.place.shard) taken->kept.insert(taken->kept.end(), {shard, eligible});
      }
    }
    return taken;
  }
  return nullptr;
}

}  // namespace genpin
