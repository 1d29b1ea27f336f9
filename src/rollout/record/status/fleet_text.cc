#include "rollout/record/status/fleet_text.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"

namespace genpin {
namespace {

using Set = pb::ClusterStatus::Set;

constexpr int kShardsInARow = 8;
constexpr size_t kMostCopiesInGrid = 8;
constexpr size_t kMostShardsInGrid = 128;
constexpr size_t kMostSetsShown = 20;

char Symbol(const pb::ClusterStatus::Node& node, uint32_t generation, uint32_t shard) {
  if (!node.live()) return 'x';
  const auto held = std::ranges::find(node.generations(), generation, &pb::ClusterStatus::Held::generation);
  if (held == node.generations().end()) return '.';
  if (std::ranges::binary_search(held->ready_shards(), shard)) return '#';
  return held->problem().empty() ? '.' : '!';
}

// Empty if it would be too large to read.
std::string GridText(const pb::ClusterStatus& status) {
  std::vector<std::string> cells(status.shards());
  size_t width = status.replicas();
  const bool resharding = status.rollout().shards() != status.shards();
  const uint32_t generation =
      resharding ? static_cast<uint32_t>(status.serving().number_value()) : status.rollout().generation();
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    for (const uint32_t shard : node.shards()) {
      if (shard >= cells.size()) continue;
      cells[shard] += Symbol(node, generation, shard);
      width = std::max(width, cells[shard].size());
    }
  }
  if (width > kMostCopiesInGrid || cells.size() > kMostShardsInGrid) return "";
  std::string text = "\nreplicas by shard (# ready, . not yet, ! problem, x lost)";
  for (size_t shard = 0; shard < cells.size(); ++shard) {
    absl::StrAppendFormat(&text, "%s%5d %-*s", shard % kShardsInARow == 0 ? "\n" : "", shard, width,
                          cells[shard]);
  }
  return text + "\n";
}

uint32_t Live(const pb::ClusterStatus::Counts& counts) {
  return counts.ready() + counts.loading() + counts.failing() + counts.idle() + counts.stopping();
}

// Such as "61 ready, 1 lost".
std::string CountsText(const pb::ClusterStatus::Counts& counts) {
  const google::protobuf::Reflection& values = *pb::ClusterStatus::Counts::GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> above_zero;
  values.ListFields(counts, &above_zero);
  if (above_zero.empty()) return "none";
  return absl::StrJoin(above_zero, ", ", [&](std::string* out, const auto* field) {
    absl::StrAppend(out, values.GetUInt32(counts, field), " ", field->name());
  });
}

// The first row is the heading.
std::string Table(const std::vector<std::vector<std::string>>& rows) {
  std::string text = "\n";
  for (const std::vector<std::string>& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      const auto widths = std::views::transform(rows, [&](const auto& one) { return one[column].size(); });
      absl::StrAppendFormat(&text, "%-*s  ", std::ranges::max(widths), row[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  }
  return rows.size() > 1 ? text : "";
}

std::string ZonesText(const pb::ClusterStatus& status) {
  std::vector<std::vector<std::string>> rows = {{"zone", "replicas", "gateways"}};
  for (const pb::ClusterStatus::Zone& zone : status.zones())
    rows.push_back({zone.name().empty() ? "(none)" : zone.name(), CountsText(zone.replicas()),
                    CountsText(zone.gateways())});
  return Table(rows);
}

// Of too many, those with the fewest copies.
std::string SetsText(const pb::ClusterStatus& status, bool only_waiting) {
  std::vector<const Set*> sets;
  for (const Set& set : status.sets()) {
    if (!only_waiting || !set.waiting_for().empty()) sets.push_back(&set);
  }
  if (sets.size() > kMostSetsShown) std::ranges::stable_sort(sets, {}, &Set::copies);
  std::vector<std::vector<std::string>> rows = {
      {"shards", "copies", "zones", "cores", "replicas", "waiting for"}};
  for (const Set* set : std::views::take(sets, kMostSetsShown)) {
    const auto [first, last] = std::ranges::minmax(set->shards());
    rows.push_back({first == last ? absl::StrCat(first) : absl::StrCat(first, "-", last),
                    absl::StrCat(set->copies()), absl::StrCat(set->zones_size()), absl::StrCat(set->cores()),
                    CountsText(set->replicas()), set->waiting_for()});
  }
  const size_t unshown = sets.size() + 1 - rows.size();
  return Table(rows) +
         (unshown > 0 ? absl::StrCat("and ", unshown, " more sets, with as many copies or more; see --json\n")
                      : "");
}

}  // namespace

std::string ReplicasText(const pb::ClusterStatus& status) {
  uint32_t live = 0;
  for (const pb::ClusterStatus::Zone& zone : status.zones()) live += Live(zone.replicas());
  const auto sizes =
      std::views::transform(status.sets(), [](const Set& set) { return Live(set.replicas()); });
  if (std::ranges::all_of(sizes, [](uint32_t size) { return size == 0; })) return absl::StrCat(live, " live");
  const auto [fewest, most] = std::ranges::minmax(sizes);
  return absl::StrCat(live, " live, in ", sizes.size(), sizes.size() == 1 ? " set of " : " sets of ", fewest,
                      most > fewest ? absl::StrCat(" to ", most) : "");
}

std::string FleetText(const pb::ClusterStatus& status) {
  const std::string grid = GridText(status);
  return absl::StrCat(grid, ZonesText(status), SetsText(status, /*only_waiting=*/!grid.empty()));
}

}  // namespace genpin
