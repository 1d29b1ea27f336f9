#include "search/plan/searcher.h"

#include <cmath>

#include "base/status.h"
#include "search/format/description.h"

namespace genpin {

absl::StatusOr<std::unique_ptr<Searcher>> Searcher::Open(const pb::IndexDescription& index,
                                                         const pb::SearchSettings& settings,
                                                         const Path& path) {
  ASSIGN_OR_RETURN(const Items items, LoadSampleItems(index, path));
  ASSIGN_OR_RETURN(Sample sample, Sample::Build(items, settings, index.items()));
  return std::make_unique<Searcher>(index, settings, std::move(sample));
}

Searcher::Searcher(const pb::IndexDescription& index, const pb::SearchSettings& settings, Sample sample)
    : shards_(index.shards_size()),
      exact_(settings.exact()),
      scanned_share_(settings.mean_recall() > 0 ? std::max(0.F, settings.scanned_share()) : 1),
      sample_(std::move(sample)),
      sampled_share_(static_cast<double>(sample_.size()) /
                     static_cast<double>(std::max<uint64_t>(1, index.items()))) {}

// The sample holds a Poisson number of the wanted items, whose root is nearly normal with a deviation of 1/2.
// A second round doubles a request's latency, so it must be much rarer than one in a hundred.
size_t Searcher::RankFor(double wanted) const {
  constexpr double kDeviations = 2.5;
  return static_cast<size_t>(std::ceil(std::pow(std::sqrt(wanted * sampled_share_) + (kDeviations / 2), 2)));
}

}  // namespace genpin
