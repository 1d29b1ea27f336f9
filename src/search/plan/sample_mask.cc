#include "search/plan/sample_mask.h"

#include <algorithm>

namespace genpin {
namespace {

// Of the catalog. A shorter list gets a mask once searches have met as many of its items as making one looks
// up.
constexpr double kLeastShare = 0.25;
// A mask serves other lists for this long, unless their length differs by one part in so many.
constexpr std::chrono::seconds kLife{5};
constexpr size_t kOnePartIn = 32;

}  // namespace

SampleMask::Mask SampleMask::For(const Sample& sample, double sampled_share,
                                 const std::shared_ptr<const IdSet>& taken_down) {
  const size_t size = taken_down == nullptr ? 0 : taken_down->size();
  if (size == 0) return nullptr;
  const bool is_long =
      static_cast<double>(size) * sampled_share > kLeastShare * static_cast<double>(sample.size());
  {
    const absl::MutexLock lock(mutex_);
    if (list_.lock() == taken_down) return mask_;
    const Instant now = BootClock::now();
    if (now < made_ + kLife && std::max(size, size_) - std::min(size, size_) <= size / kOnePartIn)
      return mask_;
    if (!is_long && met_ < sample.size()) return nullptr;
    met_ = 0;
    list_ = taken_down;
    size_ = size;
    made_ = now;
  }
  auto mask =
      std::make_shared<const Eligibility>(sample.Hide([&](int64_t id) { return taken_down->contains(id); }));
  const absl::MutexLock lock(mutex_);
  mask_ = mask;
  return mask;
}

}  // namespace genpin
