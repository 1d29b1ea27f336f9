// Checks the requests of the service Items, and turns them into what the log holds. No I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/item_log.pb.h"
#include "genpin/v1/items.pb.h"
#include "rollout/items/cluster_schema.h"
#include "rollout/items/kept_runs.h"

namespace genpin {

struct CheckedWrite {
  pb::ItemBatch batch;
  Schema columns;  // the batch's, which must be declared before it is appended
  std::optional<v1::Attempt> attempt;
  std::vector<std::string> warnings;
  const KeptGeneration* generation = nullptr;  // of an addition: its run's serving one, or else its newest
};

// Of a serialized AddItemsRequest, and of a SetAttributesRequest. `schema` has adopted `kept`.
absl::StatusOr<CheckedWrite> CheckAddition(std::string_view wire, const ClusterSchema& schema,
                                           const std::vector<KeptGeneration>& kept);
absl::StatusOr<CheckedWrite> CheckChange(std::string_view wire, const ClusterSchema& schema,
                                         const std::vector<KeptGeneration>& kept);

v1::ItemLogState StateOf(const std::vector<KeptGeneration>& kept);

}  // namespace genpin
