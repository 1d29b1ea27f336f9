#include "rollout/items/built_position.h"

#include <algorithm>

#include "base/status.h"
#include "rollout/record/store/recoveries.h"

namespace genpin {
namespace {

constexpr absl::Duration kTimeToStoreAClaim = absl::Seconds(2);

// A claim says when it was made, and any copy has taken the oldest.
absl::StatusOr<bool> HasOriginalTimes(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> claims, catalog.store().List(StoreLayout::kClaims));
  if (claims.empty()) return false;
  const absl::StatusOr<pb::Claim> oldest = catalog.ReadClaim(StoreLayout::NumberOf(claims.front().key));
  if (absl::IsUnavailable(oldest.status())) return oldest.status();
  return oldest.ok() &&
         absl::AbsDuration(claims.front().modified - absl::FromUnixSeconds(oldest->time().seconds())) <
             kTimeToStoreAClaim;
}

}  // namespace

absl::StatusOr<BuiltPosition> ReadBuiltPosition(const StoreLayout& catalog,
                                                std::map<std::string, uint64_t>& known) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> manifests, catalog.store().List(StoreLayout::kManifests));
  std::map<std::string, uint64_t> stored;
  std::vector<std::pair<uint64_t, absl::Time>> generations;  // the position of each, and when it was stored
  for (const StoredObject& object : manifests) {
    const std::string digest = object.key.substr(object.key.rfind('/') + 1);
    if (!known.contains(digest)) {
      absl::StatusOr<pb::Manifest> manifest = catalog.ReadManifest(digest);
      if (!manifest.ok()) manifest = catalog.ReadManifest(digest);  // the reply may have been bad
      if (absl::IsUnavailable(manifest.status())) return manifest.status();
      if (!manifest.ok()) continue;  // no node could serve it either
      known[digest] = manifest->index().position();
    }
    stored[digest] = known[digest];
    generations.emplace_back(stored[digest], object.modified);
  }
  known = std::move(stored);

  if (generations.empty()) return BuiltPosition();
  const auto highest = std::ranges::max(generations);
  BuiltPosition built{highest.first};
  ASSIGN_OR_RETURN(const std::vector<PastRecovery> recoveries, ListRecoveries(catalog));
  const auto was_behind = [&](const PastRecovery& one) { return one.position < built.position; };
  if (std::ranges::none_of(recoveries, was_behind)) return built;
  ASSIGN_OR_RETURN(const bool timed, HasOriginalTimes(catalog));
  for (const PastRecovery& one : recoveries) {
    if (!timed && !one.padded && was_behind(one))
      built.doubted_after = std::min(one.position, built.doubted_after.value_or(UINT64_MAX));
  }
  const auto next =
      std::ranges::find_if(recoveries, [&](const auto& one) { return one.time > highest.second; });
  built.certain = timed && next != recoveries.end();
  const PastRecovery& restore = built.certain ? *next : recoveries.back();
  if (!was_behind(restore)) return built;
  uint64_t absorbed = restore.padded ? UINT64_MAX : restore.position;
  for (const auto& [position, time] : generations) {
    if (time > restore.time) absorbed = std::max(absorbed, position);
  }
  built.ignored_after = absorbed;
  return built;
}

}  // namespace genpin
