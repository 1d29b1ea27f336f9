#include "rollout/record/fleet/roster.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/status.h"
#include "rollout/record/fleet/readiness.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

constexpr char kRosters[] = "default/rosters/";
// Finds a roster that was lost, or replaced by a leader that had been paused.
constexpr std::chrono::seconds kCheckInterval{10};

}  // namespace

absl::Status DeleteRosters(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog.ListNumbers(kRosters));
  for (const uint64_t number : numbers)
    RETURN_IF_ERROR(catalog.store().Delete(StoreLayout::NumberedKey(kRosters, number)));
  return absl::OkStatus();
}

absl::StatusOr<pb::Roster> RosterReader::Read() {
  ASSIGN_OR_RETURN(std::vector<StoredObject> objects, catalog_.store().List(kRosters));
  std::erase_if(objects, [](const StoredObject& object) { return StoreLayout::NumberOf(object.key) == 0; });
  if (objects.empty()) return roster_;
  const StoredObject newest = std::ranges::max(objects, {}, &StoredObject::key);
  if (newest.key != object_.key || newest.bytes != object_.bytes || newest.modified != object_.modified) {
    pb::Roster roster;
    RETURN_IF_ERROR(catalog_.Unseal(newest.key, roster));
    roster_ = std::move(roster);
    object_ = newest;
  }
  return roster_;
}

absl::Status RosterKeeper::Keep(const LiveNodes& nodes, const pb::Record& record, Instant now) {
  if (!book_) {
    const absl::StatusOr<pb::Roster> last = RosterReader(catalog_).Read();
    if (!absl::IsDataLoss(last.status())) RETURN_IF_ERROR(last.status());
    book_.emplace();
    for (const pb::Member& member : (last.ok() ? *last : pb::Roster::default_instance()).replicas()) {
      if (member.cluster_id() == record.config().cluster_id()) book_->Recall(member, now);
    }
  }
  std::vector<const pb::Member*> members;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (BelongsTo(node, record.config()) && !IsGateway(node)) members.push_back(&node.member());
  }
  book_->List(members, now);
  // However long a replica has been away, nothing has taken its place while a shard has no copy.
  const auto is_covered = [&](const pb::GenerationRef& generation) {
    const std::vector<Group> groups = GroupsOf(nodes, record.config(), generation);
    return CountCovered(groups, generation) == ShardGroups(groups).size();
  };
  const std::vector<pb::GenerationRef> serving = AllThatServe(nodes, record);
  if (!serving.empty() && std::ranges::all_of(serving, is_covered)) book_->Forget(now);

  pb::Roster roster;
  roster.set_public_id(record.public_id());
  for (const AddressBook::Entry& entry : std::views::values(book_->entries())) {
    pb::Member& member = *roster.add_replicas() = entry.member;
    member.clear_assignment();
    member.clear_ready();
    member.clear_draining();
  }
  std::string wanted = roster.SerializeAsString();
  if (roster.replicas().empty() || (wanted == stored_ && now < check_due_)) return absl::OkStatus();
  stored_.clear();
  RETURN_IF_ERROR(CheckOwnStore(catalog_, record));
  RETURN_IF_ERROR(Store(roster));
  stored_ = std::move(wanted);
  check_due_ = now + kCheckInterval;
  return absl::OkStatus();
}

absl::Status RosterKeeper::Store(const pb::Roster& roster) const {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog_.ListNumbers(kRosters));
  const uint64_t newest = numbers.empty() ? 0 : numbers.back();
  const std::string sealed = StoreLayout::Seal(roster);
  if (newest != 0 && catalog_.store().Get(StoreLayout::NumberedKey(kRosters, newest)).value_or("") == sealed)
    return absl::OkStatus();
  RETURN_IF_ERROR(catalog_.store().Create(StoreLayout::NumberedKey(kRosters, newest + 1), sealed));
  for (const uint64_t number : numbers) {
    if (number < newest) RETURN_IF_ERROR(catalog_.store().Delete(StoreLayout::NumberedKey(kRosters, number)));
  }
  return absl::OkStatus();
}

}  // namespace genpin
