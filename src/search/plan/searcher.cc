#include "search/plan/searcher.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"
#include "search/format/description.h"

namespace genpin {
namespace {

// Under --mean-recall, items near the threshold are missed so many times as often as the best.
constexpr float kSurplusForMisses = 4;

}  // namespace

absl::StatusOr<std::unique_ptr<Searcher>> Searcher::Open(const pb::IndexDescription& index,
                                                         const pb::SearchSettings& settings,
                                                         const Path& path) {
  ASSIGN_OR_RETURN(Items items, LoadSampleItems(index, path));
  items.attributes.schema = index.attributes();  // the same, with the catalog's counts
  ASSIGN_OR_RETURN(Sample sample, Sample::Build(items, settings, index.items()));
  std::optional<ShardGuide> guide = ShardGuide::Of(items.sampling.shard_guide);
  if (!guide) return DamagedIndexFile(path.string());
  if (index.groups() == 0)
    return std::make_unique<Searcher>(index, settings, std::move(sample), nullptr, *std::move(guide));
  ASSIGN_OR_RETURN(const LossTable table, LossTable::Parse(index.loss_table()));
  return std::make_unique<Searcher>(index, settings, std::move(sample), std::make_unique<LossTable>(table),
                                    *std::move(guide));
}

Searcher::Searcher(const pb::IndexDescription& index, const pb::SearchSettings& settings, Sample sample,
                   std::unique_ptr<const LossTable> loss_table, ShardGuide shard_guide)
    : shards_(index.shards_size()),
      groups_(index.groups()),
      loss_table_(std::move(loss_table)),
      shard_guide_(std::move(shard_guide)),
      lossy_(settings.mean_recall() > 0),
      scanned_share_(lossy_ ? std::max(0.F, settings.scanned_share()) : 1),
      usual_end_level_(settings.has_usual_end_level() ? std::optional(settings.usual_end_level())
                                                      : std::nullopt),
      surplus_(lossy_ ? 1 + (kSurplusForMisses * (1 - std::min(1.F, settings.mean_recall()))) : 1),
      sample_(std::move(sample)),
      sampled_share_(static_cast<double>(sample_.size()) /
                     static_cast<double>(std::max<uint64_t>(1, index.items()))) {
  if (loss_table_ != nullptr && !lossy_) first_caution_ = Caution::kLoose;
  if (settings.exact()) first_caution_ = Caution::kExact;
}

// A query whose best items stand out less has them in more tiles. One share for all would spend too little on
// it, and one level for all too much. See journal/mean-recall.md.
int16_t Searcher::EndLevelFor(int16_t own) const {
  constexpr float kPull = 0.35F;
  constexpr float kMostPulled = 10;
  if (!usual_end_level_ || own == kLevels) return own;
  const float pull = std::max(-kMostPulled, std::min(kMostPulled, kPull * (*usual_end_level_ - own)));
  return static_cast<int16_t>(std::min<int64_t>(kLevels, own + std::lround(pull)));
}

}  // namespace genpin
