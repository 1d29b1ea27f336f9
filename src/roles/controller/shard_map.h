// Which processes own the copies of each shard, and how to improve on that. No I/O and no clock.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"

namespace genpin {

// Its aims, the weightiest first: a shard's copies on different machines, shards in proportion to cores,
// a shard's copies in different zones, and few shards in common between any two processes.
class ShardMap {
 public:
  struct Process {
    std::string_view machine;
    std::string_view zone;
    double cores = 1;
    size_t room = SIZE_MAX;  // how many shards fit well
    std::set<uint32_t> shards;
    std::set<uint32_t> former;  // preferred, where all else is equal
    bool serves = false;        // so that moving it would waste a loaded copy
  };

  ShardMap(uint32_t shards, uint32_t replicas, std::vector<Process> processes);

  const std::vector<Process>& processes() const { return processes_; }
  const std::vector<size_t>& owners(uint32_t shard) const { return owners_[shard]; }
  bool IsShort(uint32_t shard) const { return owners_[shard].size() < replicas_; }
  // Of all that Balance looks at.
  size_t Fingerprint() const;

  // Gives short shards to the least loaded processes that `may` take them.
  void Fill(absl::FunctionRef<bool(size_t process, uint32_t shard)> may);
  // Gives each process that has no shard a spare copy of one.
  void AddSpares();
  // Moves a spare to the shard. False if there is none.
  bool MoveSpareTo(uint32_t shard);
  // Takes surplus copies from processes that have others.
  void Trim();
  // Moves and swaps copies until none brings the first three aims nearer.
  void Balance();
  // Only swaps, which leaves every load as it is.
  void Spread();

 private:
  static constexpr size_t kNobody = SIZE_MAX;
  // How many machines, and how many zones, a shard lacks of those that it could be in.
  using Shortfall = std::pair<int, int>;

  // If `from` gave the shard to `to`. Either may be nobody.
  Shortfall ShortfallAfter(uint32_t shard, size_t from, size_t to) const;
  Shortfall Change(uint32_t shard, size_t from, size_t to) const;
  // What a process's next shard, or its last, adds to the sum of load squared over cores.
  double NextCost(size_t process) const;
  double LastCost(size_t process) const;
  int Overlap(size_t process, uint32_t shard) const;
  bool HasRoom(size_t to, size_t from) const;
  void Move(uint32_t shard, size_t from, size_t to);
  bool MoveOneFrom(size_t from);
  bool SwapOneOf(uint32_t shard);

  const size_t replicas_;
  std::vector<Process> processes_;
  std::vector<std::vector<size_t>> owners_;
  std::vector<std::pair<int, int>> places_;  // each process's machine and zone, as numbers
  std::pair<int, int> possible_;
  absl::flat_hash_map<std::pair<size_t, size_t>, int> shared_;
};

}  // namespace genpin
