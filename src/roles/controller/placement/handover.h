// When a replica may be let off a copy. Nothing in placement loses one without asking here.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "roles/controller/placement/layout_turn.h"
#include "rollout/record/fleet/reach.h"

namespace genpin {

// It is for one turn, and `reach` must outlive it.
class Handover {
 public:
  Handover(const LiveNodes& nodes, const Reach& reach);

  // The generations for whose sake the running `machine` must go on holding a shard that now belongs to
  // others. `owners` are the trusted members of that shard's set, and must be the same in each call.
  std::vector<uint64_t> MustKeep(const LayoutTurn& turn, const Machine& machine, uint32_t shard,
                                 std::span<const Machine* const> owners);
  // Whether so many others can serve the machine's copy in its place, by the plans as they are now.
  bool OthersServe(const Records& records, std::span<const Machine> machines, const Machine& machine,
                   const pb::GenerationRef& generation, uint32_t shard, size_t least) const;

 private:
  struct Successors {
    std::vector<const pb::NodeStatus*> ready;
    std::vector<const pb::NodeStatus*> with_stand_ins;
    size_t needed = 0;  // to carry the load
  };

  // Whether the gateways that use the machine can use `least` of the others.
  bool Replace(std::span<const pb::NodeStatus* const> others, const Machine& machine, size_t least) const;
  const Successors& SuccessorsFor(const LayoutTurn& turn, const pb::GenerationRef& generation, uint32_t shard,
                                  std::span<const Machine* const> owners);

  const Reach& reach_;
  std::set<uint32_t> gateway_frames_;                               // the versions that some gateway speaks
  std::map<std::pair<uint64_t, uint32_t>, Successors> successors_;  // by generation and shard
};

}  // namespace genpin
