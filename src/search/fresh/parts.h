// Items that were added after their generation was built, in a form that the scan takes like any shard.
//
// They lie in a few parts, oldest first. The last is a short tail, which is built anew with each addition.
// Once that is full it is frozen, and frozen parts are merged in the background: a larger part has more
// centroids, so its residuals are shorter and its looks cheaper. How items fall into parts depends on timing
// but never on the rotation, so each keeps the chance of loss that docs/search-proof.md allows.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "search/scan/shard.h"

namespace genpin {

// A part with fewer items is a tail.
inline constexpr size_t kTailItems = 512;

struct AddedRows {
  size_t size() const { return ids.size(); }
  // Those with `wanted` ids, with the attributes that they have now. It takes no more memory than they need.
  void Append(std::span<const Shard* const> parts, absl::FunctionRef<bool(int64_t)> wanted);

  std::vector<int64_t> ids;
  std::vector<float> vectors;
  std::vector<ColumnBuilder> columns;  // by the schema
};

// There must be a row. Uses the threads that the caller may.
absl::StatusOr<std::unique_ptr<Shard>> BuildPart(AddedRows rows, const Schema& schema,
                                                 std::shared_ptr<const Codebook> codebook);

// Of frozen parts with these sizes, the first that is to be merged with all after it. If there is nothing to
// merge, that is the last, or 0.
size_t FirstToMerge(std::span<const size_t> sizes);

}  // namespace genpin
