// What the store remembers of other training runs, set against a new export.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "commands/publish/identity/tower_identity.h"
#include "commands/publish/identity/vector_sketch.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

struct EarlierRun {
  std::string name;
  pb::Manifest manifest;  // of its newest generation that still has one, or empty
  bool served = false;
  bool rolled_back = false;
  Likeness tower = Likeness::kUnknown;
  std::vector<RowChange> sketched;  // the items that its record and the new one have both sampled
  // The share of those whose vectors are the same but for rounding. Between two sealed runs it is 1 if their
  // seals are equal or all were carried over, and otherwise 0.
  double same_items = 0;
  // The digests of those of its exports that had the new one's tower and vectors, whatever the seals say.
  // For one that was rolled back, it is enough that the new one repeats how it differed from what serves,
  // also after centring or scaling.
  std::vector<std::string> same_pairs;
};

// The runs that still have a claim, newest first, and then all others that were rolled back. The export's own
// is among them if it was published before. `tower` and `run` are the export's. Changes nothing.
absl::StatusOr<std::vector<EarlierRun>> ReadEarlierRuns(const StoreLayout& catalog, const Tower& tower,
                                                        const pb::RunRecord& run);

// The name of the other run whose model this export is, or nothing.
std::string FindSameModel(std::span<const EarlierRun> runs, std::string_view own_name);

}  // namespace genpin
