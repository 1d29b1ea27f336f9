// The sample has no added item, so it says nothing of a request for the latest uploads. Replicas report how
// many of those there are. The sample is then searched with the filter's `min` lowered until as many more of
// the generation's items pass, and these stand in for the uploads. See journal/parts-of-the-catalog.md.
//
// That only sets a threshold, and knows nothing of the seed. If the uploads are unlike their stand-ins, the
// request has more hits than it needs, or takes another round.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "search/filter/filter.h"
#include "search/filter/top_counts.h"
#include "search/plan/sample.h"

namespace genpin {

// Thread-safe.
class UploadStandIns {
 public:
  explicit UploadStandIns(const Sample& sample);

  // Whether the caller is to ask the replicas for SectionId::kAddedCounts.
  bool ClaimAsking(Instant now);
  // The entries of all replies, for an index with so many shards.
  void NoteAdded(std::span<const std::string_view> counts, uint32_t shards, Instant now);

  // What to search the sample with, unless added items make little difference to `filter`.
  std::optional<Filter> For(const Filter& filter) const;

 private:
  TopCounts own_;  // of the generation
  std::atomic<Instant> next_asking_{};
  mutable absl::Mutex mutex_;
  std::shared_ptr<const TopCounts> added_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
