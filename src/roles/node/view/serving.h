// All that request threads read. Its lock guards only copies of a few pointers.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "roles/node/node.h"
#include "rollout/record/record.h"

namespace genpin {

// Thread-safe.
class Serving {
 public:
  struct ModelTerms {
    GenerationKey floor;
    GenerationKey canary;
    double canary_percent = 0;
    Instant permit_expiry = Instant::min();
    std::vector<uint64_t> recent;  // ids that are known to be this model's
  };
  // Its base is for `default`.
  // Replaced whole, so that a request never sees one round's permit with an earlier round's floor.
  struct Terms : ModelTerms {
    std::string cluster_id;
    std::string public_id;
    std::map<ModelName, ModelTerms> others;
    std::shared_ptr<const pb::Lineup> lineup = std::make_shared<const pb::Lineup>();
    Duration request_life = kRequestLife;  // also before joining, or refusals would come too late
    Takedowns takedowns;
    bool lacks_takedowns = false;  // whatever the permit says
    bool astray = false;           // they may be those of a copy of the store that has gone its own way
    GatewayRank rank;
    Instant list_old_at = Instant::min();
  };

  Serving() = default;
  explicit Serving(std::function<Instant()> clock) : clock_(std::move(clock)) {}

  // The clock of the permits. The simulation has its own.
  Instant Now() const { return clock_(); }
  void Set(Terms terms);
  void SetReplicas(ReplicaList replicas);
  std::shared_ptr<const ReplicaList> replicas() const;
  void Add(std::shared_ptr<const Resident> generation);
  void Remove(const Resident& generation);
  // Until this call, a gateway needs an open canary to answer, as it needs the floor, so that no key changes
  // sides. At its start it needs any canary, which other gateways may have opened.
  void StopAwaitingCanary(const ModelName& model, uint64_t id);
  // Every model's generations have been loaded, or have failed to.
  void EndStart() { starting_ = false; }
  bool starting() const { return starting_; }

  absl::StatusOr<Pin> PinFloor(const ModelName& model) const;
  // These two are as in Node.
  absl::StatusOr<Pin> PinWithoutLease(const ModelName& model) const;
  absl::StatusOr<std::shared_ptr<const pb::Lineup>> PinLineup() const;
  // Whether it is some model's floor or canary.
  bool Serves(uint64_t id) const;
  // As in Node.
  uint64_t FloorOf(const ModelName& model) const;
  uint64_t FloorBeside(uint64_t generation) const;
  std::shared_ptr<const Resident> Find(uint64_t id, uint32_t shard) const;
  size_t resident_count() const;  // of generations
  bool permit_held() const;

  template <typename T, typename Part>
  T Get(T Part::* field) const {
    const std::scoped_lock lock(mutex_);
    return terms_.*field;
  }

 private:
  std::shared_ptr<const Resident> FindLocked(uint64_t id, uint32_t shard) const;

  const std::function<Instant()> clock_ = BootClock::now;
  // Not a spin lock, as in std::atomic<shared_ptr>: a low-priority thread takes it too, and on one
  // core a request would spin through its whole time slice.
  mutable std::mutex mutex_;
  Terms terms_;
  std::shared_ptr<const ReplicaList> replicas_ = std::make_shared<const ReplicaList>();
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, std::shared_ptr<const Resident>> resident_;
  std::map<ModelName, uint64_t> unawaited_canaries_;
  std::atomic<uint64_t> default_floor_ = 0;
  std::atomic<bool> several_ = false;  // models, now or earlier
  std::atomic<bool> starting_ = true;
};

}  // namespace genpin
