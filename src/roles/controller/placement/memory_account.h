// What copies take of a replica's memory, over all models and layouts. No I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "roles/controller/placement/records.h"
#include "roles/controller/placement/roll_call.h"

namespace genpin {

// Each shard counts as the largest of its generation, and as nothing until some replica knows that.
class MemoryAccount {
 public:
  struct Generation {
    // The most shards that one of so many sets has.
    size_t ShareOf(size_t sets) const { return (shards + sets - 1) / sets; }

    uint64_t id = 0;
    uint32_t shards = 0;
    uint64_t bytes = 0;  // of one
    const pb::Record* record = nullptr;
    bool serves = false;
  };
  // How many copies a replica would have.
  using Copies = absl::FunctionRef<size_t(const Generation&)>;

  MemoryAccount(const Records& records, std::span<const Machine> machines);

  static bool HasKnownMemory(const Machine& machine);
  // What plans may fill. It has no end where the memory is not known.
  static uint64_t Room(const Machine& machine);
  // As its plan has them at this moment.
  static size_t Planned(const Machine& machine, const Generation& generation);

  uint64_t BytesOf(uint64_t id) const;
  // Of the generations with so many shards.
  uint64_t LargestShard(uint32_t shards) const;

  // The floors and the open canaries.
  uint64_t Serving(Copies copies) const;
  // Those, and at least each model's largest generation with a rollout of any one. A canary is such a
  // rollout.
  uint64_t WithARollout(Copies copies) const;
  // The fewest sets for the layout of `shards` with which that fits the machine, if all layouts have as many.
  size_t SetsToFit(const Machine& machine, uint32_t shards) const;

 private:
  std::vector<Generation> generations_;
};

}  // namespace genpin
