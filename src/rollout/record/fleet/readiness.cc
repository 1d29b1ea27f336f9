#include "rollout/record/fleet/readiness.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "rollout/record/canary.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

constexpr size_t kMostNamed = 8;

// Unless it is between a failed attempt and the next.
bool IsAtWork(const pb::GenerationStatus& held) {
  return held.problem().empty() ||
         (held.state() != pb::GenerationStatus::PENDING && held.state() != pb::GenerationStatus::FETCHED);
}

// A node takes up a generation only once it has left off loading the one that this supersedes.
bool IsOnItsWay(const pb::NodeStatus& node, const pb::GenerationRef& generation) {
  if (const pb::GenerationStatus* held = FindCopy(node, generation)) return IsAtWork(*held);
  return absl::c_any_of(node.generations(), [](const pb::GenerationStatus& held) {
    return held.state() != pb::GenerationStatus::READY && IsAtWork(held);
  });
}

template <typename Item>
std::string Some(const std::vector<Item>& items) {
  const size_t named = std::min(items.size(), kMostNamed);
  return absl::StrCat(absl::StrJoin(items.begin(), items.begin() + named, ", "),
                      named < items.size() ? absl::StrCat(" and ", items.size() - named, " more") : "");
}

std::string FirstProblem(const Group& nodes, const pb::GenerationRef& generation) {
  for (const pb::NodeStatus* node : nodes) {
    const auto held = absl::c_find_if(node->generations(), [&](const pb::GenerationStatus& copy) {
      return copy.generation().id() == generation.id() && !copy.problem().empty();
    });
    const std::string& problem = held != node->generations().end() ? held->problem() : node->problem();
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
  for (const Group& group : groups) quorum.push_back(group.size());
  return quorum;
}

Quorum KeepingSpares(const LiveNodes& nodes, const pb::Record& record) {
  const std::vector<Group> serving = GroupsOf(nodes, record.config(), record.floor());
  Quorum quorum;
  for (uint32_t shard = 0; shard < ShardGroups(serving).size(); ++shard)
    quorum.push_back(CountReady(serving[shard], record.floor(), shard) >= 2 ? 2 : 1);
  // Under another count, each new shard takes items from all of the old ones.
  if (ShardCount(record.staged(), record.config()) != quorum.size()) {
    const auto [fewest, most] = std::ranges::minmax(quorum);
    const std::vector<Group> staged = GroupsOf(nodes, record.config(), record.staged());
    quorum.clear();
    for (const Group& group : ShardGroups(staged))
      quorum.push_back(std::min<size_t>(std::clamp(group.size(), fewest, most), record.config().replicas()));
  }
  quorum.push_back(1);
  return quorum;
}

Quorum WithoutStragglers(const LiveNodes& nodes, const pb::Record& record) {
  const std::vector<Group> groups = GroupsOf(nodes, record.config(), record.staged());
  Quorum quorum = KeepingSpares(nodes, record);
  const size_t gateways = std::ranges::count_if(Gateways(groups), [&](const pb::NodeStatus* gateway) {
    return IsReady(*gateway, record.staged()) ||
           (IsReady(*gateway, record.floor()) && IsOnItsWay(*gateway, record.staged()));
  });
  quorum.back() = std::max(quorum.back(), gateways - DispensableGateways(gateways));
  // A replica that cannot load the serving generation either has no load that others would inherit.
  std::set<const pb::NodeStatus*> unable;
  const pb::GenerationRef& own = record.floor().id() != 0 ? record.floor() : record.staged();
  for (const auto& [name, node] : nodes) {
    if (absl::c_any_of(HeldShards(node.member().assignment(), ShardCount(record)),
                       [&](uint32_t shard) { return HasFailed(node, own, shard); })) {
      unable.insert(&node);
    }
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    const size_t able =
        absl::c_count_if(groups[index], [&](const pb::NodeStatus* node) { return !unable.contains(node); });
    quorum[index] = std::max(quorum[index], (able + 1) / 2);
  }
  return quorum;
}

bool IsCramped(const pb::NodeStatus& node, const pb::Record& record) {
  const auto lacks_own = [&](const pb::GenerationRef& generation) {
    const auto& layout = LayoutOf(node.member().assignment(), ShardCount(generation, record.config()));
    return absl::c_any_of(layout.shards(), [&](uint32_t own) { return HasFailed(node, generation, own); });
  };
  // A canary serves, and its retreat takes no memory.
  if (StagedIsCanary(record) || StagedIsRetreat(record)) return false;
  return lacks_own(record.staged()) || lacks_own(record.floor());
}

bool IsInTheWay(const pb::NodeStatus& node, const pb::Record& record, uint32_t shard) {
  const auto& layout = LayoutOf(node.member().assignment(), ShardCount(record.staged(), record.config()));
  return absl::c_binary_search(layout.leaving(), shard) && IsCramped(node, record);
}

LiveNodes Dependable(const LiveNodes& nodes, const pb::Record& record) {
  LiveNodes usable = InReach(nodes, record.config());
  for (auto& [name, node] : usable) {
    for (pb::GenerationStatus& held : *node.mutable_generations()) {
      if (held.generation().id() == record.staged().id() && IsInTheWay(node, record, held.shard()))
        held.set_state(pb::GenerationStatus::FETCHED);
    }
  }
  return usable;
}

std::vector<pb::GenerationRef> AllThatServe(const LiveNodes& nodes, const pb::Record& record) {
  std::map<std::string_view, Fence> fences = {{"", FenceOf(record)}};
  for (const auto& [name, node] : nodes) {
    if (!BelongsTo(node, record.config())) continue;
    for (const pb::ModelStatus& model : node.models())
      fences[model.name()].Raise(
          {KeyOf(model.floor()), 0, KeyOf(model.canary()), {model.canary_report().phase()}});
  }
  std::vector<pb::GenerationRef> serving;
  for (const auto& [model, fence] : fences) {
    if (fence.floor.id != 0) serving.push_back(RefOf(fence.floor));
    if (fence.canary.id != 0 && fence.share.phase != pb::Canary::CLOSED)
      serving.push_back(RefOf(fence.canary));
  }
  return serving;
}

std::string CannotRead(const LiveNodes& nodes, const pb::Record& record) {
  const pb::HistoryEntry* entry = FindInHistory(record, record.staged().id());
  const uint32_t format = entry != nullptr ? entry->claim().index_format() : 0;
  const bool mean_recall = absl::c_any_of(nodes, [&](const LiveNodes::value_type& node) {
    return absl::c_any_of(node.second.generations(), [&](const pb::GenerationStatus& held) {
      return held.generation().id() == record.staged().id() && held.mean_recall() > 0;
    });
  });
  std::vector<std::string_view> names;
  for (const auto& [name, node] : nodes) {
    const pb::Member& member = node.member();
    if (!BelongsTo(node, record.config()) || member.draining() || IsDrained(record, member)) continue;
    const pb::Release& release = member.release();
    const bool reads =
        format == 0 || (release.oldest_index_format() <= format && format <= release.newest_index_format());
    // Those ignore settings of the manifest that the publisher's checks counted on: that a tower takes one
    // user at a time, and where a search for a mean recall ends. A rollback returns to what they have served.
    const bool ignores = !release.version().empty() && strverscmp(release.version().c_str(), "0.4.0") < 0 &&
                         (IsGateway(node) || mean_recall) && !StagedIsRollback(record);
    // The first release takes no part in placement, so nothing would keep its shards covered.
    if (!reads || ignores || !member.has_release()) names.emplace_back(name);
  }
  if (names.empty()) return "";
  return absl::StrCat(Some(names), " to run a release that can serve generation ", record.staged().id(),
                      format == 0 ? "" : absl::StrCat(" (index format ", format, ")"));
}

std::string Lacking(const std::vector<Group>& groups, const pb::GenerationRef& generation,
                    const Quorum& quorum) {
  std::vector<size_t> bare_shards;
  std::vector<size_t> thin_shards;
  Group late;
  std::set<const pb::NodeStatus*> listed;
  for (size_t index = 0; index < groups.size(); ++index) {
    const Group& group = groups[index];
    const size_t ready = CountReady(group, generation, index);
    if (ready >= quorum[index]) continue;
    if (ready == 0 && index + 1 < groups.size()) bare_shards.push_back(index);
    thin_shards.push_back(index);
    for (const pb::NodeStatus* node : group) {
      if (!IsReady(*node, generation, index) && listed.insert(node).second) late.push_back(node);
    }
  }

  std::vector<std::string> parts;
  if (!bare_shards.empty()) {
    parts.push_back(
        absl::StrCat("a replica of shard", bare_shards.size() == 1 ? " " : "s ", Some(bare_shards)));
  }
  if (CountReady(Gateways(groups), generation) == 0) parts.emplace_back("a gateway");
  if (parts.empty()) {
    if (thin_shards.empty()) return "";
    std::vector<std::string_view> names;
    for (const pb::NodeStatus* node : late) names.emplace_back(node->member().name());
    parts.push_back(late.empty() ? absl::StrCat("a second replica of shard ", Some(thin_shards))
                                 : Some(names));
  }
  return absl::StrCat(absl::StrJoin(parts, " and "), " to be ready on generation ", generation.id(),
                      FirstProblem(late, generation));
}

}  // namespace genpin
