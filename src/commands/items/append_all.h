#pragma once

#include <cstdint>

#include "absl/functional/function_ref.h"
#include "base/progress.h"
#include "genpin/internal/item_log.pb.h"
#include "rollout/operator/operator.h"

namespace genpin {

// Appends so many changes, which name so many items together, in any order. Returns the highest position. An
// error says how far it got. `make` is called on several threads.
absl::StatusOr<uint64_t> AppendAll(Operator& cluster, size_t changes, size_t items,
                                   absl::FunctionRef<absl::StatusOr<pb::ItemChange>(size_t)> make,
                                   const Progress& progress);

}  // namespace genpin
