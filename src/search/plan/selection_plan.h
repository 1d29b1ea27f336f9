// The gateway's work on one query's Selection, over all of its rounds: its thresholds, what the replicas are
// to do, and the cap of its answer.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/filter/scan_selection.h"
#include "search/plan/sample.h"

namespace genpin {

// One thread at a time.
class SelectionPlan {
 public:
  // `selection` must outlive this, and fit the sample's schema. The gateway may drop `excluded` ids.
  SelectionPlan(const Selection& selection, size_t excluded, bool any_taken_down);

  // Whether earlier answers, which know of the seed, can push this one any depth down the ranking.
  bool unbounded() const { return !selection_.seen.empty() || duties_.counts_capped; }
  bool Seen(int64_t id) const { return selection_.seen.contains(id); }

  // As Sample::CutAt, for a goal that counts only what the filter, the Bloom filter and the cap leave.
  Sample::Cut CutAt(const Sample& sample, Sample::Goal goal, std::span<const float> unit,
                    const PreparedQueries::Query& prepared, Sample::IdCheck check,
                    const Eligibility* eligible);
  // For the round of the last cut. `plain` would do without a Selection.
  uint32_t Limit(uint32_t plain) const;
  std::string ForReplicas() const { return ScanSelection::Encode(selection_, duties_); }

  // Leaves the `hits` that are `eligible` and within the cap. With a cap they are then sorted, and at most
  // `wanted`. Returns false if a replica may have capped one that belongs there. The next round allows for
  // that.
  bool Keep(std::vector<Hit>& hits, size_t wanted, absl::FunctionRef<bool(const Hit&)> eligible);

 private:
  // It also decides which conditions replicas test late.
  Eligibility Filtered(const Sample& sample, const Eligibility& eligible);

  const Selection& selection_;
  ScanDuties duties_;
  double seen_hits_ = 0;  // at most about so many will come back only to be dropped
};

}  // namespace genpin
