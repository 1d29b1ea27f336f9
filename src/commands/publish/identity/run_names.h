// A run's name stands for one vector space: one tower, and one vector for each id. The store keeps a
// record of each pair that was published under a name, long after the pair's files have gone.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/publishing.pb.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

absl::StatusOr<std::vector<pb::RunRecord>> ReadRunRecords(const StoreLayout& catalog, std::string_view name);

// The manifest's tower files must have their digests. The caller adds the tower's traits.
pb::RunRecord DescribeRun(const pb::Manifest& manifest, const pb::VectorSketch& sketch);
std::string PairDigest(pb::RunRecord run);
// The same for the same tower and vectors under any name.
std::string ModelDigest(pb::RunRecord run);

// Whether seals prove that the same weights and steps made both runs' items. Nothing unless both are sealed.
std::optional<bool> SameSeal(const pb::RunRecord& a, const pb::RunRecord& b);

// Refuses a name that has stood for another vector space. Changes nothing.
absl::Status CheckRunName(const StoreLayout& catalog, const pb::RunRecord& run);

// Records a run that has passed CheckRunName. Of two publishers that race with one name for different
// vector spaces, one is refused here.
absl::Status RecordRun(const StoreLayout& catalog, const pb::RunRecord& run);

}  // namespace genpin
