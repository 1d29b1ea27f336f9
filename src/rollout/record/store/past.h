// What became of a model's generations, as the inventory has it for good.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/record/store/inventory.h"

namespace genpin {

struct PastGeneration {
  uint64_t id = 0;
  bool answered = false;  // requests, as the floor or as a canary
  bool was_floor = false;
  uint64_t rollback_of = 0;
  bool automatic = false;    // it is a canary's retreat that no operator ordered
  uint64_t undone_by = 0;    // a later rollback to an earlier generation
  std::string training_run;  // empty if that is lost
  // Short digests, empty where unknown: of that name, of that with its catalog, of its weights alone, and of
  // its ChoicesDigest.
  std::string run;
  std::string pair;
  std::string model;
  std::string choices;
  std::string attributes;  // its index's `attributes_digest`, in decimal; empty where unknown
};

// The floor and all before it, the newest first.
std::vector<PastGeneration> PastOf(const pb::Inventory& inventory, const ModelName& model, uint64_t floor);
// The same from the store, whose `markers` are in its order. UNAVAILABLE until an old store is converted.
absl::StatusOr<std::vector<PastGeneration>> ReadPast(const StoreLayout& catalog,
                                                     const std::vector<Fence>& markers);

bool HadPair(const PastGeneration& one, std::string_view pair_digest);
// The lowest id that was claimed for this training run, if any was.
std::optional<uint64_t> FirstOfRun(const std::vector<PastGeneration>& past, std::string_view training_run);

}  // namespace genpin
