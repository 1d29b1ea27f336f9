#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "base/id_set.h"
#include "search/plan/sample.h"

namespace genpin {

// Hides a long or popular takedown list in the sample, whose items a search would else score and look up one
// by one. The mask may be of a list a few seconds older, so searches still check what they find. Thread-safe.
class SampleMask {
 public:
  using Mask = std::shared_ptr<const Eligibility>;

  // A search has come upon so many items that are taken down.
  void NoteMet(size_t items) { met_.fetch_add(items, std::memory_order_relaxed); }
  // Null until a mask is worth making. Now and then a caller makes a new mask, while the others go on with
  // the old.
  Mask For(const Sample& sample, double sampled_share, const std::shared_ptr<const IdSet>& taken_down);

 private:
  std::atomic<size_t> met_ = 0;  // since the last mask
  absl::Mutex mutex_;
  Mask mask_ ABSL_GUARDED_BY(mutex_);
  // What it is of, or is being made of.
  std::weak_ptr<const IdSet> list_ ABSL_GUARDED_BY(mutex_);
  size_t size_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant made_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
