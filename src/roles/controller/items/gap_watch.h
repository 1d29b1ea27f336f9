// Finds the added items and values that the staged generation would drop, for the holds `fresh-gap` and
// `lost-writes`.
#pragma once

#include <optional>
#include <string>

#include "absl/synchronization/mutex.h"
#include "rollout/items/item_gap.h"
#include "rollout/items/unmended_writes.h"
#include "rollout/record/objections.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

class GapWatch {
 public:
  GapWatch(Etcd& etcd, StoreLayout catalog) : etcd_(etcd), log_(catalog) {}

  // Call again and again, from one thread. It may read the store for a long time.
  absl::Status Look(const pb::Record& record);
  // Nothing until Look has found out. Thread-safe.
  std::optional<ItemObjections> Objection(const pb::Record& record) const;

 private:
  static std::string SubjectOf(const pb::Record& record);
  absl::StatusOr<pb::ItemLogHead> ReadHead();
  absl::Status ReadTakedowns(const pb::Record& record);
  absl::StatusOr<std::string> FindLostWrites(const pb::Record& record);
  absl::StatusOr<std::string> FindGap(const pb::Record& record);
  absl::StatusOr<std::string> FindMissing(const pb::Record& record, const pb::ItemLogHead& head,
                                          ItemGap& gap);

  Etcd& etcd_;
  const ItemLog log_;
  std::string subject_;
  std::optional<pb::ItemLogHead> head_;
  std::vector<TrimmedIds> trimmed_;  // by when it was staged
  pb::IndexDescription staged_;
  std::optional<ItemGap> gap_;
  std::optional<UnmendedWrites> unmended_;
  Takedowns takedowns_;

  mutable absl::Mutex mutex_;
  std::string judged_ ABSL_GUARDED_BY(mutex_);
  ItemObjections objections_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
