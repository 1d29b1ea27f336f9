#include "rollout/conversion/old_settings.h"

#include <ranges>
#include <set>

#include "base/json.h"
#include "base/status.h"
#include "genpin/internal/takedowns.pb.h"
#include "rollout/record/fleet/roster.h"
#include "rollout/record/store/settings_file.h"

namespace genpin {
namespace {

constexpr uint32_t kOldPermitMs = 5000;
constexpr uint32_t kOldRequestMs = 1000;

absl::StatusOr<std::set<std::string>> ReadSealedIds(const StoreLayout& catalog) {
  std::set<std::string> ids;
  for (const char* prefix : {StoreLayout::kTakedowns, StoreLayout::kTakedownCheckpoints}) {
    ASSIGN_OR_RETURN(const std::vector<uint64_t> versions, catalog.ListNumbers(prefix));
    for (const uint64_t version :
         versions | std::views::reverse | std::views::take(StoreLayout::kNumbersKept)) {
      pb::TakedownEntry entry;
      const absl::Status read = catalog.Unseal(StoreLayout::NumberedKey(prefix, version), entry);
      if (!IsLost(read)) RETURN_IF_ERROR(read);
      if (read.ok()) ids.insert(entry.cluster());
    }
  }
  const absl::StatusOr<pb::Roster> roster = RosterReader(catalog).Read();
  if (!IsLost(roster.status())) RETURN_IF_ERROR(roster.status());
  for (const pb::Roster known = roster.value_or(pb::Roster()); const pb::Member& member : known.replicas())
    ids.insert(member.cluster_id());
  ids.erase("");
  return ids;
}

// A marker names its generation's shards only where the settings have another number. 0 if none tells.
absl::StatusOr<uint32_t> ReadShards(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  for (const Fence& marker : markers | std::views::reverse) {
    if (marker.floor.id == 0 || marker.floor.shards != 0) continue;
    const absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(marker.floor.manifest);
    if (manifest.ok()) return manifest->index().shards_size();
    if (!IsLost(manifest.status())) return manifest.status();
  }
  return 0;
}

}  // namespace

absl::StatusOr<std::string> ConfirmOldSettings(const StoreLayout& catalog) {
  pb::ClusterConfig config;
  const absl::Status spare = catalog.Unseal(kSpareConfig, config);
  if (!IsLost(spare)) RETURN_IF_ERROR(spare);
  const absl::StatusOr<pb::ClusterConfig> stored = catalog.ReadConfig();
  if (spare.ok() || IsLost(stored.status())) return "";  // The recovery mends that, or reports it.
  ASSIGN_OR_RETURN(config, stored);
  ASSIGN_OR_RETURN(const std::set<std::string> ids, ReadSealedIds(catalog));
  if (ids.size() == 1) config.set_cluster_id(*ids.begin());
  ASSIGN_OR_RETURN(const uint32_t shards, ReadShards(catalog));
  if (shards != 0) config.set_shards(shards);
  config.set_permit_ms(kOldPermitMs);
  config.set_request_ms(kOldRequestMs);
  if (ToJson(config) == ToJson(*stored)) return "";
  RETURN_IF_ERROR(catalog.store().Replace(StoreLayout::kConfig, ToJson(config)));
  return absl::StrCat(StoreLayout::kConfig, " was damaged. It said ", ToJson(*stored), ", and now says ",
                      ToJson(config), ". Check `replicas`, which nothing else in the store confirms.");
}

absl::Status LockSettings(const Conversion& conversion) {
  if (!conversion.last) return absl::OkStatus();
  const pb::ClusterConfig& config = conversion.state.record->config();
  RETURN_IF_ERROR(conversion.catalog.KeepSpareConfig(config));
  Store& store = conversion.catalog.store();
  ASSIGN_OR_RETURN(const std::string stored, store.Get(StoreLayout::kConfig));
  return stored == LockedJson(config) ? absl::OkStatus()
                                      : store.Replace(StoreLayout::kConfig, LockedJson(config));
}

}  // namespace genpin
