#include "roles/node/membership/join_check.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/record/store/own_store.h"

namespace genpin {

JoinCheck::JoinCheck(std::string remembered, std::string_view store_url)
    : remembered_(std::move(remembered)), store_url_digest_(Sha256Of(store_url)) {}

void JoinCheck::HearStore(const absl::StatusOr<pb::ClusterConfig>& config, Instant began) {
  const absl::MutexLock lock(mutex_);
  if (began >= first_asked_) stored_ = config;
}

absl::StatusOr<bool> JoinCheck::MayJoin(const pb::Record& record,
                                        const std::optional<std::string>& store_url_digest, Instant now) {
  const absl::MutexLock lock(mutex_);
  first_asked_ = std::min(first_asked_, now);
  if (!stored_ && now - first_asked_ < kStorePatience) return false;
  const absl::StatusOr<pb::ClusterConfig> stored = stored_.value_or(absl::UnavailableError("it is silent"));
  if (stored.ok()) {
    RETURN_IF_ERROR(CheckSameCluster(record, *stored));
    return true;
  }
  const std::string& cluster = record.config().cluster_id();
  // Also with a store that looks empty, as a file system that is not mounted does.
  if (remembered_ == cluster) return true;
  if (absl::IsNotFound(stored.status())) return StoreWithoutCluster(cluster);
  if (store_url_digest == store_url_digest_) return true;
  return absl::UnavailableError(absl::StrCat(
      "this node joins cluster ", cluster,
      ", which etcd holds, only once the store confirms it, as its --store is not the controllers'. Check "
      "--store, and that each cluster has an etcd of its own. The store cannot be read: ",
      stored.status().message()));
}

}  // namespace genpin
