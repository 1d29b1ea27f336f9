// What a model's earlier generations say of a new export.
//
// A rollback marks the generations that it passes over. Every later export of their training runs is held,
// whatever it contains, until one has been accepted and has served. A marked export itself is held until it
// serves again. The marks follow from what each generation records, so they last as long as that does.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "rollout/record/store/past.h"

namespace genpin {

// Why an export should not serve unless an operator says so. At most one of the first two is set.
struct Precedent {
  uint64_t undone_by = 0;    // the rollback that marked it
  uint64_t older_than = 0;   // the serving generation, whose model came after it
  uint64_t generation = 0;   // the earlier one in question
  std::string training_run;  // of that one
};

// No I/O, and so without the run's name. `past` is as ReadPast returns it.
Precedent PrecedentIn(std::span<const PastGeneration> past, const pb::Manifest& manifest);
absl::StatusOr<Precedent> FindPrecedent(const StoreLayout& catalog, const pb::Manifest& manifest);

}  // namespace genpin
