// The added items that a change from one generation to another would drop.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/status/status.h"
#include "base/id_set.h"
#include "rollout/items/item_log.h"
#include "rollout/items/kept_runs.h"
#include "rollout/items/marked_ids.h"
#include "rollout/items/trimmed_ids.h"
#include "rollout/record/store/past.h"

namespace genpin {

// Those are the ids that were added to any run after the position of `next`, that `from` has, and that `next`
// lacks. A generation has its catalog, and what was added to its own run after its position.
//
// Writers copy additions from run to run, and a late copy must not bring back what an export has dropped. So
// an id that the log also has from before that position counts only if it may have been uploaded again: to
// a run that had it or has been a floor of the model in which `next` succeeds `from`, or in time for an
// export with a later position. Not thread-safe.
class ItemGap {
 public:
  ItemGap(ItemLog log, KeptGeneration from, KeptGeneration next)
      : log_(log), from_(std::move(from)), next_(std::move(next)) {}

  // Counts the additions up to `through`. It reads only what no earlier call has.
  absl::Status Update(const pb::ItemLogHead& head, uint64_t through = UINT64_MAX);

  bool empty() const { return missing_.empty() && unexplained_.empty(); }
  // Ascending. FAILED_PRECONDITION if more may be missing, by a part of the log whose ids are not known.
  absl::StatusOr<std::vector<int64_t>> Missing(const IdSet& taken_down) const;
  // How many those are. It takes no memory for them.
  absl::StatusOr<size_t> CountMissing(const IdSet& taken_down) const;

 private:
  absl::StatusOr<MarkedIds> FindMissing(const pb::ItemLogHead& head, uint64_t through);
  // Leaves those of `added` that `from_` has and `next_` lacks.
  absl::Status KeepLacking(const pb::ItemLogHead& head, MarkedIds& added) const;
  absl::Status LeaveOutCopies(const pb::ItemLogHead& head, MarkedIds& ids) const;
  absl::Status MarkTrimmed(MarkedIds& ids) const;
  // Visits those of the trimmed additions that `from_` has in its catalog, and `next_` lacks in its own.
  absl::Status VisitTrimmed(const pb::ItemLogHead& head, uint64_t through,
                            absl::FunctionRef<void(int64_t id)> visit);
  // Whether users would miss additions to the run of `from_`, or to another. Only then do those count that
  // are no longer in the log, or that repeat an earlier one.
  bool Counts(bool own) const;
  bool WasRolledBack() const;  // `from_`
  // Compares the catalogs in place of a part of the log whose ids are not known.
  absl::Status DoWithout(bool own, std::string_view why);
  absl::Status MarkAdded(const pb::ItemStream& stream, uint64_t after, uint64_t through, uint8_t mark,
                         MarkedIds& ids) const;

  const ItemLog log_;
  const KeptGeneration from_;
  const KeptGeneration next_;
  uint64_t counted_ = next_.index.position();  // of the other runs
  uint64_t filled_ = next_.index.position();   // of the next one
  std::vector<PastGeneration> past_;           // of their model, if `next_` succeeds `from_`
  MarkedIds missing_;
  std::string unread_;     // why a part of the log was not counted
  MarkedIds unexplained_;  // if so, all that `next` lacks of the other catalog
};

// How far back the log reaches for an index of that run and model. Only `records` know of the runs that the
// log has forgotten.
uint64_t LowestPosition(const pb::ItemLogHead& head, std::string_view training_run,
                        const std::vector<KeptGeneration>& kept, const ModelName& model,
                        const std::vector<TrimmedIds>& records);
// FAILED_PRECONDITION if the index has a lower position, or one that the log has not reached. One without a
// position needs the whole log.
absl::Status CheckPosition(const pb::ItemLogHead& head, const pb::IndexDescription& index,
                           const std::vector<KeptGeneration>& kept = {}, const ModelName& model = {},
                           const std::vector<TrimmedIds>& records = {});

// What the run's staged generations lack, or else its serving ones, or else its rollback targets, less what
// `record` has taken down. By default each is compared with the one that its model serves. Ascending.
// While some are staged, the items that all of them have and a serving one of the run lacks count too.
absl::StatusOr<std::vector<int64_t>> ListMissing(Etcd& etcd, const StoreLayout& catalog,
                                                 const pb::Record& record, std::string_view training_run,
                                                 std::string_view from_run = "");
absl::StatusOr<std::vector<int64_t>> ListMissing(const ItemLog& log, const pb::ItemLogHead& head,
                                                 const std::vector<KeptGeneration>& kept,
                                                 const pb::Record& record, std::string_view training_run,
                                                 std::string_view from_run = "");

}  // namespace genpin
