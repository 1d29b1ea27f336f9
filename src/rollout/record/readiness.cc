#include "rollout/record/readiness.h"

#include <algorithm>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace genpin {
namespace {

constexpr size_t kMostNamed = 8;
constexpr char kToBeReady[] = " to be ready on generation ";

size_t Needed(const Group& group, Quorum quorum) {
  if (quorum == Quorum::kOne || group.empty()) return 1;
  return quorum == Quorum::kHalf ? (group.size() + 1) / 2 : group.size();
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

std::string Lacking(const std::vector<Group>& groups, const pb::GenerationRef& generation, Quorum quorum) {
  std::vector<size_t> bare_shards;
  Group late;
  for (size_t index = 0; index < groups.size(); ++index) {
    const Group& group = groups[index];
    const size_t ready = CountReady(group, generation);
    if (ready >= Needed(group, quorum)) continue;
    if (ready == 0 && index + 1 < groups.size()) bare_shards.push_back(index);
    std::ranges::copy_if(group, std::back_inserter(late),
                         [&](const pb::NodeStatus* node) { return !IsReady(*node, generation); });
  }

  std::vector<std::string> parts;
  if (!bare_shards.empty()) {
    parts.push_back(
        absl::StrCat("a replica of shard", bare_shards.size() == 1 ? " " : "s ", Some(bare_shards)));
  }
  if (CountReady(groups.back(), generation) == 0) parts.emplace_back("a gateway");
  if (parts.empty()) {
    if (late.empty()) return "";
    std::vector<std::string_view> names;
    for (const pb::NodeStatus* node : late) names.emplace_back(node->member().name());
    parts.push_back(Some(names));
  }
  return absl::StrCat(absl::StrJoin(parts, " and "), kToBeReady, generation.id(),
                      FirstProblem(late, generation));
}

bool IsLacking(std::string_view reason) {
  return absl::StrContains(reason, kToBeReady) && !reason.ends_with(kUnanswered);
}

}  // namespace genpin
