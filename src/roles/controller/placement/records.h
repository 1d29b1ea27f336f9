#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "rollout/record/cluster_state.h"
#include "rollout/record/record.h"

namespace genpin {

// What generations may take of a replica's memory. A tenth at least is for requests.
inline uint64_t RoomForShards(uint64_t limit, uint64_t reserved) {
  return limit - std::clamp(reserved, limit / 10, limit);
}

// The records of all models, which share the replicas. They must outlive this.
class Records {
 public:
  // A cluster that has no model but `default`.
  explicit Records(const pb::Record& only) : all_{&only} {}
  explicit Records(const ClusterState& state) {
    for (const ModelName& model : state.Models()) all_.push_back(&*state.Of(model).record);
  }

  const pb::ClusterConfig& config() const { return all_.front()->config(); }
  const auto& drained() const { return all_.front()->drained(); }
  const pb::Record& OfDefaultModel() const { return *all_.front(); }
  auto begin() const { return all_.begin(); }
  auto end() const { return all_.end(); }

  // All floors, and then all staged generations. Id 0 stands for any that is absent.
  std::vector<pb::GenerationRef> Wanted() const {
    std::vector<pb::GenerationRef> wanted;
    wanted.reserve(2 * all_.size());
    for (const pb::Record* record : all_) wanted.push_back(record->floor());
    for (const pb::Record* record : all_) wanted.push_back(record->staged());
    return wanted;
  }
  bool IsFloor(uint64_t id) const {
    return std::ranges::any_of(all_, [&](const pb::Record* record) { return record->floor().id() == id; });
  }
  bool AnyStaged() const { return std::ranges::any_of(all_, &pb::Record::has_staged); }
  // That of `default`, if no history has the generation.
  const pb::Record& Of(uint64_t id) const {
    const auto found =
        std::ranges::find_if(all_, [&](const pb::Record* one) { return FindInHistory(*one, id) != nullptr; });
    return found == all_.end() ? OfDefaultModel() : **found;
  }

  // What it takes to hold each model's largest generation, and to roll out any one of them again.
  uint64_t MemoryForRollouts(const std::map<uint64_t, uint64_t>& bytes_by_id) const {
    std::map<const pb::Record*, uint64_t> by_model;
    uint64_t sum = 0;
    for (const auto& [id, bytes] : bytes_by_id) {
      uint64_t& largest = by_model[&Of(id)];
      largest = std::max(largest, bytes);
      sum = std::max(sum, bytes);
    }
    for (const auto& [model, bytes] : by_model) sum += bytes;
    return sum;
  }

 private:
  std::vector<const pb::Record*> all_;
};

}  // namespace genpin
