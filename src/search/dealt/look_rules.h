// Which bars and looks each kind of query gets at a dealt shard.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "genpin/internal/index.pb.h"
#include "search/codes/messages.h"
#include "search/dealt/strict_rules.h"
#include "search/scan/scan_job.h"

namespace genpin {

// Up to this scanned share, probes cost less than looks in small passes, and about as much in passes of 128.
inline constexpr float kMostProbedShare = 0.125F;

// All shards of a generation share one. Immutable and thread-safe.
class Rulebook {
 public:
  static absl::StatusOr<std::shared_ptr<const Rulebook>> For(const pb::IndexDescription& index,
                                                             const pb::SearchSettings& settings);
  Rulebook(const LossTable& losses, size_t dim, float cosine_spread, float mean_recall, bool probed);

  // Null if the query takes no looks at tiles, but probes strips.
  const LookRules* Of(const ScanJob& job, size_t query) const {
    const QueryHeader& header = job.header(query);
    if (header.caution == Caution::kExact) return &exact_;
    if (!lossy_) return header.caution == Caution::kLoose ? &loose_ : &strict_;
    // A first round's share may take in all tiles that can reach its threshold, and is still small.
    const bool few = header.end_level < kLevels || header.caution == Caution::kFirstRound;
    return probed_ && few && job.masked(query).empty() ? nullptr : &loose_;
  }
  // What is added to the depth of every item, for a query that takes looks.
  int ExtraDepthOf(const QueryHeader& header) const;
  // How many standard deviations a probe forgives.
  double ProbeMarginOf(const QueryHeader& header) const;
  // Under --mean-recall nothing is proved, so all groups share one rotation. But misses show in answers, so a
  // query meets the same tests in any batch.
  bool lossy() const { return lossy_; }
  bool probed() const { return probed_; }

  const LookRules& loose() const { return loose_; }
  const StrictRules& strict() const { return strict_; }

 private:
  bool lossy_;
  bool probed_;
  int spared_depth_;
  double probe_margin_;
  LookRules loose_;
  StrictRules strict_;
  LookRules exact_;
};

}  // namespace genpin
