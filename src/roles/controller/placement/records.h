#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "rollout/record/canary.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/rank.h"
#include "rollout/record/record.h"

namespace genpin {

// What no generation can keep on the node, by its ledger. The last one to load needs its scratch beside all.
inline uint64_t ReservedOn(const pb::NodeStatus& node) {
  return node.reserved_memory() + node.scratch_memory();
}

// What generations may take of a replica's memory. A tenth at least is for requests.
inline uint64_t RoomForShards(uint64_t limit, uint64_t reserved) {
  return limit - std::clamp(reserved, limit / 10, limit);
}

// What it takes to hold a generation of each model, and to roll out any one of them again.
inline uint64_t MemoryForRollouts(const std::map<const pb::Record*, uint64_t>& bytes_by_model) {
  uint64_t sum = 0;
  uint64_t largest = 0;
  for (const auto& [model, bytes] : bytes_by_model) {
    sum += bytes;
    largest = std::max(largest, bytes);
  }
  return sum + largest;
}

// The records of all models, which share the replicas. They must outlive this.
class Records {
 public:
  // A cluster that has no model but `default`.
  explicit Records(const pb::Record& only) { Add(ModelName::Default(), only); }
  explicit Records(const ClusterState& state) {
    for (const ModelName& model : state.Models()) Add(model, *state.Of(model).record);
  }
  void Add(const ModelName& model, const pb::Record& record) {
    all_.push_back(&record);
    models_[&record] = model;
  }
  const ModelName& ModelOf(const pb::Record& record) const { return models_.at(&record); }

  const pb::ClusterConfig& config() const { return all_.front()->config(); }
  const auto& drained() const { return all_.front()->drained(); }
  bool IsDrained(const pb::Member& member) const { return genpin::IsDrained(*all_.front(), member); }
  auto begin() const { return all_.begin(); }
  auto end() const { return all_.end(); }

  // The first that serves, or else the first that is about to.
  const pb::Record& Leading() const {
    return *std::ranges::max(all_, {}, [](const pb::Record* one) {
      return one->floor().id() != 0 ? 2 : one->has_staged() ? 1 : 0;
    });
  }

  // All floors and staged generations, by their rank.
  std::vector<pb::GenerationRef> Wanted() const {
    std::vector<pb::GenerationRef> wanted;
    for (const pb::Record* record : all_) {
      if (record->floor().id() != 0) wanted.push_back(record->floor());
      if (record->staged().id() != 0) wanted.push_back(record->staged());
    }
    std::ranges::sort(wanted, {}, [&](const pb::GenerationRef& one) { return RankOf(one.id()); });
    return wanted;
  }
  Rank RankOf(uint64_t id) const { return Rank::Of(id, Of(id)); }
  // Whether it is a floor, or a canary that does not retreat.
  bool Serves(uint64_t id) const {
    return id != 0 && std::ranges::any_of(all_, [&](const pb::Record* record) {
             return record->floor().id() == id || (StagedIsCanary(*record) && record->staged().id() == id &&
                                                   record->canary().course() != pb::Canary::RETREAT);
           });
  }
  // Those that do, with so many shards or any number.
  std::vector<pb::GenerationRef> Serving(std::optional<uint32_t> shards = std::nullopt) const {
    std::vector<pb::GenerationRef> serving = Wanted();
    std::erase_if(serving, [&](const pb::GenerationRef& one) {
      return !Serves(one.id()) || (shards && ShardCount(one, config()) != shards);
    });
    return serving;
  }
  // Whether it is staged as the first generation of a model other than the leading one.
  bool IsNewcomer(uint64_t id) const {
    return id != 0 && std::ranges::any_of(all_, [&](const pb::Record* record) {
             return record->staged().id() == id && record->floor().id() == 0 && record != &Leading();
           });
  }
  bool IsFloor(uint64_t id) const {
    return std::ranges::any_of(all_, [&](const pb::Record* record) { return record->floor().id() == id; });
  }
  bool AnyStaged() const { return std::ranges::any_of(all_, &pb::Record::has_staged); }
  // The leading one, if no record has the generation.
  const pb::Record& Of(uint64_t id) const {
    const auto found = std::ranges::find_if(all_, [&](const pb::Record* one) {
      return one->floor().id() == id || one->staged().id() == id || one->canary().generation().id() == id ||
             FindInHistory(*one, id) != nullptr;
    });
    return found == all_.end() ? Leading() : **found;
  }

  // With each model's largest generation.
  uint64_t MemoryForRollouts(const std::map<uint64_t, uint64_t>& bytes_by_id) const {
    std::map<const pb::Record*, uint64_t> by_model;
    for (const auto& [id, bytes] : bytes_by_id) by_model[&Of(id)] = std::max(by_model[&Of(id)], bytes);
    return genpin::MemoryForRollouts(by_model);
  }

 private:
  std::vector<const pb::Record*> all_;
  std::map<const pb::Record*, ModelName> models_;
};

}  // namespace genpin
