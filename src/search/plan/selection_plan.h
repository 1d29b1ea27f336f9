// The gateway's work on one query's Selection, over all of its rounds: its thresholds, what the replicas are
// to do, and the cap of its answer.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "search/filter/scan_selection.h"
#include "search/plan/by_value.h"
#include "search/plan/directions.h"
#include "search/plan/earlier_items.h"
#include "search/plan/stand_ins.h"

namespace genpin {

// The CPU time that the replicas are expected to take, all together.
struct ScanPrice {
  double seconds = 0;        // for what a Selection adds
  double plain_seconds = 0;  // for a query without one
};

// One thread at a time.
class SelectionPlan {
 public:
  // The first two must outlive this, and `selection` fit the sample's schema. The gateway may drop `excluded`
  // ids.
  SelectionPlan(const Selection& selection, const UploadStandIns& stand_ins, size_t wanted, size_t excluded,
                bool any_taken_down, Earlier earlier);

  bool capped() const { return selection_.cap.has_value(); }
  uint32_t cap() const { return capped() ? selection_.cap->most : 0; }
  const std::optional<Cap>& whole_cap() const { return selection_.cap; }
  bool any_seen() const { return !selection_.seen.empty(); }
  bool Seen(int64_t id) const { return selection_.seen.contains(id); }
  void FetchSeen() const { selection_.seen.Fetch(); }

  // As Sample::CutAt, for a goal that counts only what the filter and the cap leave, and if `after_seen`, the
  // Bloom filter.
  Sample::Cut CutAt(const Sample& sample, Sample::Goal goal, Directions& directions, Sample::IdCheck check,
                    const Eligibility* eligible, bool after_seen);
  // As Sample::CutAt, for a goal that counts all that the filter leaves.
  Sample::Cut UncappedCutAt(const Sample& sample, Sample::Goal goal, Directions& directions,
                            Sample::IdCheck check, const Eligibility* eligible);
  // The next round goes down to this beginning of the last such cut. Replicas return its seen hits too.
  void Adopt(const Sample& sample, const Sample::Cut& cut);
  // The cuts of one round share the filter's mask of the sample, which this frees.
  void EndCuts() {
    filtered_.reset();
    lazy_.reset();
  }
  // For the round of the last cut. `plain` would do without a Selection.
  uint32_t Limit(uint32_t plain) const;
  bool tiered() const { return !duties_.tiers.empty(); }
  void DropTiers() { duties_.tiers.clear(); }
  double tier_hits() const { return tier_hits_; }
  bool replicas_test_seen() const { return duties_.tests_seen; }
  ScanPrice Price(const Sample& sample, uint32_t shards) const;
  std::string ForReplicas() const { return ScanSelection::Encode(selection_, duties_); }

  // Whether the tiers left out nothing that belongs in this answer, which is capped and best first.
  bool TiersHold(std::span<const Hit> answer) const;

  // The cap of one round's answer. A thread has one at a time.
  class Capping {
   public:
    struct Count {
      uint32_t kept = 0;
      uint32_t dropped = 0;
    };

    Capping(SelectionPlan& plan, size_t hits);
    // Takes the hits best first, and says whether each belongs in the answer. If replicas may have capped
    // any, it must be given those that are not eligible too.
    bool Admits(const Hit& hit, bool eligible, bool maybe_capped) {
      if (!hit.has_value) return eligible;
      const uint32_t most = cap_ - plan_.earlier_.WithValue(hit.value);
      Count& count = counts_[hit.value];
      // A branch on either of these would often be mispredicted.
      const auto open = static_cast<uint32_t>(count.kept < most);
      const uint32_t admitted = open & static_cast<uint32_t>(eligible);
      count.kept += admitted;
      count.dropped += open - admitted;
      if (maybe_capped && count.kept < most) CheckRoom(count);
      return admitted != 0;
    }
    // Whether a replica may have capped a hit that belongs there. The next round allows for that.
    bool unsure() const { return unsure_; }

   private:
    void CheckRoom(Count count);

    SelectionPlan& plan_;
    const uint32_t cap_ = plan_.cap();
    ByValue<Count>& counts_;
    bool unsure_ = false;
  };

 private:
  // Of the result, `lazy_` may hide more. Any boosts are surveyed among those items.
  const Eligibility& Filtered(const Sample& sample, Directions& directions, const Eligibility* eligible);
  void ApplyFilter(const Sample& sample, const Eligibility& eligible);
  // Gives a SampleFiltering or a LazyMask all conditions, and decides which ones replicas test late. It gives
  // up, and returns false, once fewer than `least` items are left.
  bool AddConditions(auto& mask, const Filter& filter, const Sample& sample, size_t least);
  bool IsThin() const;
  // `seen_passed` finds were seen, and are not among the cut's.
  void NoteCut(const Sample& sample, const Sample::Cut& cut, bool after_seen, size_t seen_passed);
  Eligibility Without(std::span<const Value> full, const Sample& sample, const Eligibility& eligible);

  const Selection& selection_;
  const UploadStandIns& stand_ins_;
  int filterings_ = 0;  // of the sample, one a round
  size_t wanted_;
  Earlier earlier_;
  ScanDuties duties_;
  // A round with a filter has one of these two.
  std::optional<Eligibility> filtered_;
  std::unique_ptr<LazyMask> lazy_;
  double filtered_share_ = 1;  // as unmasked_share_, without any tiers
  double head_ = 0;            // about so many items reach the last cut, and are scored
  double tier_hits_ = 0;       // and besides, so many reach their tier's floor
  double unmasked_share_ = 1;  // of the items, which no mask hides from the replicas
  double late_factor_ = 1;     // so many of those for each that passes the late conditions
  double seen_hits_ = 0;       // at most about so many will come back only to be dropped
};

}  // namespace genpin
