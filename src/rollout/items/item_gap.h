// The added items that a change from one training run to another would drop.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/status/status.h"
#include "base/id_set.h"
#include "genpin/internal/index.pb.h"
#include "rollout/items/item_log.h"

namespace genpin {

// Those are the ids that were added to `serving_run` after the position of `next`, and that neither the
// catalog of `next` nor its run's additions have. Not thread-safe.
class ItemGap {
 public:
  ItemGap(ItemLog log, std::string serving_run, pb::IndexDescription next)
      : log_(log), serving_run_(std::move(serving_run)), next_(std::move(next)) {}

  // Counts the serving run's additions up to `through`. It reads only what no earlier call has.
  absl::Status Update(const pb::ItemLogHead& head, uint64_t through = UINT64_MAX);

  bool empty() const { return missing_.empty(); }
  // Ascending.
  std::vector<int64_t> Missing(const IdSet& taken_down) const;

 private:
  absl::Status ReadIds(const pb::ItemStream& stream, uint64_t after, uint64_t through,
                       absl::FunctionRef<void(int64_t)> visit) const;

  const ItemLog log_;
  const std::string serving_run_;
  const pb::IndexDescription next_;
  uint64_t counted_ = next_.position();  // of the serving run
  uint64_t filled_ = next_.position();   // of the next one
  absl::flat_hash_set<int64_t> missing_;
};

// FAILED_PRECONDITION if the index has a position that the log has not reached, or no longer reaches back to.
absl::Status CheckPosition(const pb::ItemLogHead& head, std::string_view serving_run,
                           const pb::IndexDescription& index);

// The gap between two indexes, less what `record` has taken down. Ascending.
absl::StatusOr<std::vector<int64_t>> ListGap(Etcd& etcd, const StoreLayout& catalog, const pb::Record& record,
                                             std::string serving_run, pb::IndexDescription next);
// The same between the newest generations of two runs that are kept. By default the first is the serving one.
absl::StatusOr<std::vector<int64_t>> ListMissing(Etcd& etcd, const StoreLayout& catalog,
                                                 const pb::Record& record, std::string_view training_run,
                                                 std::string_view from_run = "");

}  // namespace genpin
