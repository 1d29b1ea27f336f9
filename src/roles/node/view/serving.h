// All that request threads read. Its lock guards only copies of a few pointers.
#pragma once

#include <atomic>
#include <cstdint>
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
  // Replaced whole, so that a request never sees one round's permit with an earlier round's floor.
  struct Terms {
    std::string cluster_id;
    GenerationKey floor;
    GenerationKey canary;
    double canary_percent = 0;
    Instant permit_expiry = Instant::min();
    Duration request_life = kRequestLife;  // also before joining, or refusals would come too late
    Takedowns takedowns;
    bool lacks_takedowns = false;  // whatever the permit says
    GatewayRank rank;
    Instant list_old_at = Instant::min();
  };

  void Set(Terms terms);
  void SetReplicas(ReplicaList replicas);
  std::shared_ptr<const ReplicaList> replicas() const;
  void Add(std::shared_ptr<const Resident> generation);
  void Remove(const Resident& generation);
  // Until this call, a gateway also needs the open canary to answer, so that a restart moves no key to the
  // floor.
  void EndStart() { starting_ = false; }

  absl::StatusOr<Pin> PinFloor() const;
  std::shared_ptr<const Resident> Find(uint64_t id, uint32_t shard) const;
  size_t resident_count() const;  // of generations
  bool permit_held() const;

  template <typename T>
  T Get(T Terms::* field) const {
    const std::scoped_lock lock(mutex_);
    return terms_.*field;
  }
  uint64_t floor() const { return floor_.load(); }

 private:
  std::shared_ptr<const Resident> FindLocked(uint64_t id, uint32_t shard) const;

  // Not a spin lock, as in std::atomic<shared_ptr>: a low-priority thread takes it too, and on one
  // core a request would spin through its whole time slice.
  mutable std::mutex mutex_;
  Terms terms_;
  std::shared_ptr<const ReplicaList> replicas_ = std::make_shared<const ReplicaList>();
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, std::shared_ptr<const Resident>> resident_;
  std::atomic<uint64_t> floor_ = 0;
  std::atomic<bool> starting_ = true;
};

}  // namespace genpin
