#include "roles/controller/upkeep/takedown_batch.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/json.h"
#include "base/status.h"
#include "roles/controller/upkeep/takedown_terms.h"
#include "rollout/operator/takedown_queue.h"
#include "rollout/record/store/identity.h"

namespace genpin {
namespace {

// Nodes hold a version's ids beside the list while they apply it, so long changes do not share one.
constexpr size_t kIdsForABatch = 100'000;
// A change with no more ids may be urgent. It is refused for lack of memory only at the very id that doubles
// the nodes' tables, and never while those are small.
constexpr size_t kMostIdsUrgent = 10'000;
constexpr size_t kMostIdsUnchecked = 200'000;

absl::StatusOr<TakedownStep> Parse(std::string change) {
  pb::TakedownEntry entry;
  if (!entry.ParseFromString(std::exchange(change, {})))
    return absl::InvalidArgumentError("the change is malformed");
  if (entry.format() != kWholeTakedownList)
    RETURN_IF_ERROR(CheckFormat("the change", entry.format(), kTakedownChange));
  return TakedownStepOf({}, entry);
}

// Every node holds the list, and one that runs out of memory does so again at each start.
absl::Status CheckFits(const LiveNodes& nodes, size_t list_ids, size_t version_ids) {
  const uint64_t needed = TakedownMemory(list_ids) + (version_ids * sizeof(int64_t));
  for (const auto& [name, node] : nodes) {
    uint64_t used = node.reserved_memory();
    for (const pb::GenerationStatus& held : node.generations()) {
      if (held.state() == pb::GenerationStatus::READY || held.state() == pb::GenerationStatus::LOADING)
        used += held.load_bytes();
    }
    if (node.memory_limit() == 0 || used + needed <= node.memory_limit()) continue;
    return absl::ResourceExhaustedError(absl::StrFormat(
        "a list of %d ids needs %d MiB on each node, and %s has %d MiB for other uses under its limit of %d "
        "MiB; give the nodes more memory, remove ids that no export holds any more, or leave so many items "
        "out of the next export instead",
        list_ids, needed >> 20, name, used >> 20, node.memory_limit() >> 20));
  }
  return absl::OkStatus();
}

}  // namespace

TakedownBatch::TakedownBatch(StoreLayout catalog, const ClusterState& state,
                             const absl::StatusOr<Takedowns>& list)
    : catalog_(catalog), state_(state), list_(list), ids_(list.ok() ? *list->ids : IdSet()) {}

absl::Status TakedownBatch::Add(std::string change) {
  ASSIGN_OR_RETURN(const TakedownStep step, Parse(std::move(change)));
  const IdSet empty;
  const IdSet& before = step.whole ? empty : ids_;
  const std::vector<int64_t>& added = step.changes.added;
  const size_t size =
      before.size() + std::ranges::count_if(added, [&](int64_t id) { return !before.contains(id); });
  // A longer list is an earlier release's, and must not keep the next item from being taken down.
  if (before.size() <= kMostTakedowns) RETURN_IF_ERROR(CheckTakedownCount("the list would have", size));
  const bool doubles = size > kMostIdsUnchecked && TakedownMemory(size) > TakedownMemory(ids_.size());
  if (doubles || added.size() > kMostIdsUrgent)
    RETURN_IF_ERROR(CheckFits(state_.nodes, size, named_ + added.size()));
  ids_ = before.With(step.changes);
  item_position_ = std::max(item_position_, step.item_position);
  if (step.lease) lease_ = step.lease;
  whole_ = whole_ || step.whole;
  named_ += added.size() + step.changes.removed.size();
  return absl::OkStatus();
}

bool TakedownBatch::IsFull() const { return named_ >= kIdsForABatch; }

// A controller does not write while nodes deny its token.
bool TakedownBatch::KnowsStoreIsShared() const {
  return CheckRecordedStore(catalog_, state_.record->store()).ok();
}

absl::StatusOr<std::string> TakedownBatch::Finish(uint64_t version) {
  const pb::Record& record = *state_.record;
  // The store may have lost, or cleaned up, the versions that a restored etcd has forgotten.
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog_.ListMarkers());
  if (std::ranges::any_of(markers, [&](const Fence& one) { return one.takedowns > record.takedowns(); }))
    return absl::FailedPreconditionError("etcd's record to be raised to the store's takedown list");
  const bool passes_over = version > record.takedowns() + 1;
  // That command may yet report success, and nodes of its release cannot pass over a version.
  if (passes_over && record.format() < kRecordFormat) {
    return absl::FailedPreconditionError(
        "the end of the upgrade, or any `takedown` command of the earlier release, since such a command has "
        "left a change in the store that is not in force");
  }
  if (!whole_) RETURN_IF_ERROR(WithAdviceOnLostList(list_.status()));
  ASSIGN_OR_RETURN(const pb::TakedownTerms before,
                   list_.ok() ? list_->Terms() : RecallTerms(catalog_, record));
  const int64_t lease_until = lease_ ? lease_->until : before.lease_until();
  if (lease_ && lease_until != 0) RETURN_IF_ERROR(catalog_.Note(Milestone::kLeased));
  // The table goes first, since each copy of a long list is large.
  IdChanges changes = whole_ ? IdChanges{.added = std::exchange(ids_, IdSet()).Sorted()}
                             : std::exchange(ids_, IdSet()).Since(*list_->ids);
  // A version that is lost and written again then has the digest that nodes have read.
  std::ranges::sort(changes.added);
  std::ranges::sort(changes.removed);
  const uint32_t format = passes_over ? kTakedownChangeToEarlier : kTakedownChange;
  pb::TakedownEntry entry = TakedownEntryOf(whole_ ? kWholeTakedownList : format, changes);
  entry.set_item_position(std::max(item_position_, before.item_position()));
  if (lease_until != 0) entry.set_lease_until(lease_until);
  entry.set_cluster(record.config().cluster_id());
  return entry.SerializeAsString();
}

}  // namespace genpin
