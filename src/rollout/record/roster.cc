#include "rollout/record/roster.h"

#include <ranges>
#include <vector>

#include "base/status.h"

namespace genpin {
namespace {

constexpr char kRosters[] = "default/rosters/";

}  // namespace

pb::Roster RosterOf(const LiveNodes& nodes, const pb::ClusterConfig& config) {
  pb::Roster roster;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (!BelongsTo(node, config) || IsGateway(node) || node.member().draining()) continue;
    pb::Member& member = *roster.add_replicas() = node.member();
    member.clear_assignment();
    member.clear_ready();
  }
  return roster;
}

absl::Status KeepRoster(const StoreLayout& catalog, const pb::Roster& roster) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog.ListNumbers(kRosters));
  const uint64_t newest = numbers.empty() ? 0 : numbers.back();
  const std::string sealed = StoreLayout::Seal(roster);
  if (newest != 0 && catalog.store().Get(StoreLayout::NumberedKey(kRosters, newest)).value_or("") == sealed)
    return absl::OkStatus();
  RETURN_IF_ERROR(catalog.store().Create(StoreLayout::NumberedKey(kRosters, newest + 1), sealed));
  for (const uint64_t number : numbers) {
    if (number < newest) RETURN_IF_ERROR(catalog.store().Delete(StoreLayout::NumberedKey(kRosters, number)));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<pb::Roster>> ReadNewRoster(const StoreLayout& catalog, uint64_t& known) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog.ListNumbers(kRosters));
  if (numbers.empty() || numbers.back() == known) return std::nullopt;
  pb::Roster roster;
  RETURN_IF_ERROR(catalog.Unseal(StoreLayout::NumberedKey(kRosters, numbers.back()), roster));
  known = numbers.back();
  return roster;
}

}  // namespace genpin
