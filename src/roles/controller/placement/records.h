#pragma once

#include <algorithm>
#include <vector>

#include "rollout/record/cluster_state.h"

namespace genpin {

// The records of all models, which share the replicas. They must outlive this.
class Records {
 public:
  // NOLINTNEXTLINE(google-explicit-constructor): a cluster with one model
  Records(const pb::Record& only) : all_{&only} {}
  explicit Records(const ClusterState& state) {
    for (const ModelName& model : state.Models()) all_.push_back(&*state.Of(model).record);
  }

  // That of `default`, which also speaks for the cluster.
  const pb::Record& first() const { return *all_.front(); }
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

 private:
  std::vector<const pb::Record*> all_;
};

}  // namespace genpin
