#include "rollout/record/store/own_store.h"

#include <algorithm>

#include "base/status.h"

namespace genpin {
namespace {

absl::StatusOr<bool> KnowsFloor(const StoreLayout& catalog, const GenerationKey& floor) {
  if (floor.id == 0) return true;
  const absl::StatusOr<pb::Claim> claim = catalog.ReadClaim(floor.id);
  if (claim.ok() && KeyOf(claim->generation()) == floor) return true;
  if (!IsLost(claim.status())) RETURN_IF_ERROR(claim.status());
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog.ListMarkers());
  const auto next =
      std::ranges::find_if(markers, [&](const Fence& marker) { return marker.floor.id >= floor.id; });
  if (next == markers.end()) return false;
  // A restored etcd may show a floor that the store has long cleaned up.
  return next->floor == floor || (next->floor.id > floor.id && !claim.ok());
}

absl::Status BehindError(std::string_view lack) {
  return absl::FailedPreconditionError(
      absl::StrCat("this store lacks ", lack,
                   ", so it is a copy or has been set back. Check --store. If it is the one that all nodes "
                   "use, run `genpin recover --adopt-store`"));
}

absl::Status CheckKnowsFloor(const StoreLayout& catalog, const pb::Record& record) {
  ASSIGN_OR_RETURN(const bool current, KnowsFloor(catalog, KeyOf(record.floor())));
  if (current) return absl::OkStatus();
  return BehindError(absl::StrCat("generation ", record.floor().id(), ", which the cluster serves"));
}

}  // namespace

absl::Status StoreWithoutCluster(std::string_view cluster) {
  return absl::NotFoundError(absl::StrCat(
      "etcd belongs to cluster ", cluster,
      " but the store holds no cluster; check --etcd and --store. Each cluster needs an etcd of its own"));
}

absl::Status CheckOwnStore(const StoreLayout& catalog, const pb::Record& record) {
  const absl::StatusOr<pb::ClusterConfig> config = catalog.ReadConfig();
  if (absl::IsNotFound(config.status())) return StoreWithoutCluster(record.config().cluster_id());
  RETURN_IF_ERROR(config.status());
  return CheckSameCluster(record, *config);
}

absl::Status CheckCurrentStore(const StoreLayout& catalog, const pb::Record& record) {
  RETURN_IF_ERROR(CheckOwnStore(catalog, record));
  return CheckKnowsFloor(catalog, record);
}

absl::Status CheckCurrentStore(const StoreLayout& catalog, const ClusterState& state) {
  RETURN_IF_ERROR(CheckOwnStore(catalog, *state.record));
  for (const ModelName& model : state.Models())
    RETURN_IF_ERROR(CheckKnowsFloor(StoreLayout(catalog.store(), model), *state.Of(model).record));
  const uint64_t version = state.record->lineup().version();
  if (version == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<uint64_t> stored, catalog.ListNumbers(StoreLayout::kLineups));
  return stored.empty() || stored.back() < version ? BehindError("the cluster's newest models and routes")
                                                   : absl::OkStatus();
}

bool IsWrongStore(const absl::Status& status) {
  return absl::IsInvalidArgument(status) || absl::IsFailedPrecondition(status);
}

}  // namespace genpin
