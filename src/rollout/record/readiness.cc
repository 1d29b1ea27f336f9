#include "rollout/record/readiness.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace genpin {
namespace {

constexpr size_t kMostNamed = 8;

// It has heard of the generation, and is not between a failed attempt and the next.
bool IsOnItsWay(const pb::NodeStatus& node, const pb::GenerationRef& generation) {
  const pb::GenerationStatus* held = FindGeneration(node, generation);
  if (held == nullptr) return false;
  return held->problem().empty() ||
         (held->state() != pb::GenerationStatus::PENDING && held->state() != pb::GenerationStatus::FETCHED);
}

template <typename Item>
std::string Some(const std::vector<Item>& items) {
  const size_t named = std::min(items.size(), kMostNamed);
  return absl::StrCat(absl::StrJoin(items.begin(), items.begin() + named, ", "),
                      named < items.size() ? absl::StrCat(" and ", items.size() - named, " more") : "");
}

std::string FirstProblem(const Group& nodes, const pb::GenerationRef& generation) {
  for (const pb::NodeStatus* node : nodes) {
    const pb::GenerationStatus* held = FindGeneration(*node, generation);
    const std::string& problem =
        held != nullptr && !held->problem().empty() ? held->problem() : node->problem();
    if (!problem.empty()) return absl::StrCat(" (", node->member().name(), ": ", problem, ")");
  }
  return "";
}

}  // namespace

Quorum OneOfEach(const std::vector<Group>& groups) {
  Quorum quorum(groups.size(), 1);
  return quorum;
}

Quorum Everyone(const std::vector<Group>& groups) {
  Quorum quorum;
  for (const Group& group : groups) quorum.push_back(std::max<size_t>(group.size(), 1));
  return quorum;
}

Quorum KeepingSpares(const std::vector<Group>& groups, const pb::GenerationRef& serving) {
  Quorum quorum;
  for (const Group& shard : ShardGroups(groups)) quorum.push_back(CountReady(shard, serving) >= 2 ? 2 : 1);
  quorum.push_back(1);
  return quorum;
}

Quorum WithoutStragglers(const std::vector<Group>& groups, const pb::Record& record) {
  Quorum quorum = KeepingSpares(groups, record.floor());
  const size_t gateways = std::ranges::count_if(Gateways(groups), [&](const pb::NodeStatus* gateway) {
    return IsReady(*gateway, record.staged()) ||
           (IsReady(*gateway, record.floor()) && IsOnItsWay(*gateway, record.staged()));
  });
  quorum.back() = std::max(quorum.back(), gateways);
  for (size_t index = 0; index < groups.size(); ++index)
    quorum[index] = std::max(quorum[index], (groups[index].size() + 1) / 2);
  return quorum;
}

std::string Lacking(const std::vector<Group>& groups, const pb::GenerationRef& generation,
                    const Quorum& quorum) {
  std::vector<size_t> bare_shards;
  Group late;
  for (size_t index = 0; index < groups.size(); ++index) {
    const Group& group = groups[index];
    const size_t ready = CountReady(group, generation);
    if (ready >= quorum[index]) continue;
    if (ready == 0 && index + 1 < groups.size()) bare_shards.push_back(index);
    std::ranges::copy_if(group, std::back_inserter(late),
                         [&](const pb::NodeStatus* node) { return !IsReady(*node, generation); });
  }

  std::vector<std::string> parts;
  if (!bare_shards.empty()) {
    parts.push_back(
        absl::StrCat("a replica of shard", bare_shards.size() == 1 ? " " : "s ", Some(bare_shards)));
  }
  if (CountReady(Gateways(groups), generation) == 0) parts.emplace_back("a gateway");
  if (parts.empty()) {
    if (late.empty()) return "";
    std::vector<std::string_view> names;
    for (const pb::NodeStatus* node : late) names.emplace_back(node->member().name());
    parts.push_back(Some(names));
  }
  return absl::StrCat(absl::StrJoin(parts, " and "), " to be ready on generation ", generation.id(),
                      FirstProblem(late, generation));
}

}  // namespace genpin
