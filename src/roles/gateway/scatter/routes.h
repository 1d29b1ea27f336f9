// The ways to one generation's shards. Shards that have the same copies go to one of them together, so with
// copies placed in rows a round takes one frame for each machine of a row. But copies that all share a host
// divide their shards (division.h).
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "roles/gateway/scatter/link.h"

namespace genpin {

// Use only on the lane's thread.
class Routes {
 public:
  using Copies = std::vector<std::shared_ptr<ReplicaLink>>;
  struct Share {
    std::shared_ptr<ReplicaLink> link;  // null for the shards that have no copy left
    std::vector<uint32_t> shards;
  };

  explicit Routes(const std::vector<Copies>& by_shard);

  // Gives each of `shards` to a copy that is not `tried`: the next in turn, but for those that are most
  // behind.
  std::vector<Share> Divide(std::span<const uint32_t> shards, std::span<const ReplicaLink* const> tried,
                            Instant now) const;

  // Whether it has a copy that is not silent.
  bool Heard(uint32_t shard) const;
  const Copies& CopiesOf(uint32_t shard) const { return sets_[set_of_shard_[shard]].copies; }
  bool IsDivided(uint32_t shard) const { return sets_[set_of_shard_[shard]].divided; }
  // If all replicas compete for the same cores, how many those are. Otherwise 0.
  double pooled_cores() const { return pooled_cores_; }
  bool pooled() const { return pooled_cores_ > 0; }
  size_t unreachable_shards() const { return unreachable_; }
  // Whether rounds wait for a few shards whose copies are all silent.
  bool Stalled() const;
  // The queue at the set that has the longest. A set's is that of its best copy, since one copy's hiccup is
  // no reason to refuse requests. Pooled replicas queue for the same cores, so there it is the mean.
  Duration Queueing(Priority priority, Instant now) const;
  // The most frames that a round takes, if nothing fails.
  size_t width() const { return width_; }

 private:
  struct Set {
    Copies copies;
    uint32_t shards = 0;
    bool divided = false;
  };

  // That one reader for each shard can keep busy.
  double CoresOfReaders() const;

  std::vector<Set> sets_;
  std::vector<uint32_t> rank_in_set_;  // by shard
  double pooled_cores_ = 0;
  mutable double turn_ = 0;  // from 0 up to 1
  std::vector<uint32_t> set_of_shard_;
  size_t unreachable_ = 0;
  size_t width_ = 0;
};

}  // namespace genpin
