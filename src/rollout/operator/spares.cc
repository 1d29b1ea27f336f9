#include "rollout/operator/spares.h"

#include "absl/log/log.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "rollout/operator/reservation.h"

namespace genpin {

std::string OriginalOf(std::string_view key) {
  if (!absl::ConsumePrefix(&key, kSpares)) return std::string(key);
  return absl::StrCat(StoreLayout::kRoot, key.substr(0, key.rfind('.')));
}

absl::Status StoreSpares(const StoreLayout& catalog, const pb::Manifest& manifest, std::string_view digest,
                         Environment& environment) {
  Store& store = catalog.store();
  ArtifactKeys doubted;
  // In this order, since a notice is copied to the second before it leaves the first.
  for (const char* prefix : {kSweeps, kLapsedSweeps}) {
    ASSIGN_OR_RETURN(ArtifactKeys named, NamedBySweeps(store, prefix, KeysOf(manifest, digest)));
    doubted.merge(named);
  }
  for (const std::string& key : doubted) {
    ASSIGN_OR_RETURN(const std::vector<StoredObject> found, store.List(key));
    if (found.empty()) return absl::NotFoundError(absl::StrCat(key, " is not in the store"));
    RETURN_IF_ERROR(
        store.Copy(found.front(), absl::StrCat(kSpares, absl::StripPrefix(key, StoreLayout::kRoot), ".",
                                               absl::Hex(environment.Random()))));
  }
  return absl::OkStatus();
}

absl::Status RestoreFromSpares(Store& store) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> spares, store.List(kSpares));
  absl::Status status;
  for (const StoredObject& spare : spares) {
    const std::string key = OriginalOf(spare.key);
    ASSIGN_OR_RETURN(const std::vector<StoredObject> found, store.List(key));
    if (!found.empty()) continue;
    LOG(WARNING) << "a clean-up that was held up has deleted " << key << "; storing it again";
    // Another sweep may have deleted the spare.
    if (const absl::Status copied = store.Copy(spare, key); !absl::IsNotFound(copied)) status.Update(copied);
  }
  return status;
}

}  // namespace genpin
