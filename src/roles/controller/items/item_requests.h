// Checks the requests of the service Items, and turns them into what the log holds. No I/O.
#pragma once

#include "absl/status/statusor.h"
#include "genpin/internal/item_log.pb.h"
#include "genpin/v1/items.pb.h"
#include "rollout/items/kept_runs.h"

namespace genpin {

// `index` is of the request's run.
absl::StatusOr<pb::ItemBatch> BatchOf(const v1::AddItemsRequest& request, const pb::IndexDescription& index,
                                      const Schema& known);
absl::StatusOr<pb::ItemBatch> BatchOf(const v1::SetAttributesRequest& request, const Schema& known);

v1::ItemLogState StateOf(const std::vector<KeptGeneration>& kept);

}  // namespace genpin
