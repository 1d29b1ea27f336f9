#include "roles/controller/shard_map.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <optional>
#include <ranges>
#include <tuple>

#include "absl/container/inlined_vector.h"
#include "absl/hash/hash.h"

namespace genpin {
namespace {

// Keeps the candidate of the least rank.
template <typename Rank, typename Choice>
struct Best {
  void Offer(const Rank& its_rank, const Choice& candidate) {
    if (choice && !(its_rank < rank)) return;
    rank = its_rank;
    choice = candidate;
  }

  Rank rank{};
  std::optional<Choice> choice;
};

int NumberOf(std::string_view name, absl::flat_hash_map<std::string_view, int>& numbers) {
  return numbers.try_emplace(name, numbers.size()).first->second;
}

// The first shard is free, so that no process is left idle.
double CostOf(size_t nth, double cores) { return nth <= 1 ? 0 : static_cast<double>((2 * nth) - 1) / cores; }

}  // namespace

ShardMap::ShardMap(uint32_t shards, uint32_t replicas, std::vector<Process> processes)
    : replicas_(replicas), processes_(std::move(processes)), owners_(shards) {
  absl::flat_hash_map<std::string_view, int> machines;
  absl::flat_hash_map<std::string_view, int> zones;
  for (size_t index = 0; index < processes_.size(); ++index) {
    Process& process = processes_[index];
    places_.emplace_back(NumberOf(process.machine, machines), NumberOf(process.zone, zones));
    for (const uint32_t shard : std::exchange(process.shards, {})) {
      if (shard < shards) Move(shard, kNobody, index);
    }
  }
  possible_ = {std::min(replicas_, machines.size()), std::min(replicas_, zones.size())};
}

size_t ShardMap::Fingerprint() const {
  size_t hash = absl::HashOf(owners_, places_);
  for (const Process& process : processes_) hash = absl::HashOf(hash, process.cores, process.room);
  return hash;
}

ShardMap::Shortfall ShardMap::ShortfallAfter(uint32_t shard, size_t from, size_t to) const {
  const auto lacking = [&](int std::pair<int, int>::* kind) {
    absl::InlinedVector<int, 8> seen;
    if (to != kNobody) seen.push_back(places_[to].*kind);
    for (const size_t owner : owners_[shard]) {
      if (owner != from && std::ranges::count(seen, places_[owner].*kind) == 0)
        seen.push_back(places_[owner].*kind);
    }
    return std::max(0, possible_.*kind - static_cast<int>(seen.size()));
  };
  return {lacking(&Shortfall::first), lacking(&Shortfall::second)};
}

ShardMap::Shortfall ShardMap::Change(uint32_t shard, size_t from, size_t to) const {
  const Shortfall before = ShortfallAfter(shard, kNobody, kNobody);
  const Shortfall after = ShortfallAfter(shard, from, to);
  return {after.first - before.first, after.second - before.second};
}

double ShardMap::NextCost(size_t process) const {
  return CostOf(processes_[process].shards.size() + 1, processes_[process].cores);
}

double ShardMap::LastCost(size_t process) const {
  return CostOf(processes_[process].shards.size(), processes_[process].cores);
}

int ShardMap::Overlap(size_t process, uint32_t shard) const {
  int overlap = 0;
  for (const size_t owner : owners_[shard]) {
    if (const auto found = shared_.find(std::minmax<size_t>({process, owner})); found != shared_.end())
      overlap += found->second;
  }
  return overlap;
}

// Or else would be no fuller than the giver.
bool ShardMap::HasRoom(size_t to, size_t from) const {
  const auto fullness = [&](size_t process, int more) {
    return (static_cast<double>(processes_[process].shards.size()) + more) /
           static_cast<double>(processes_[process].room);
  };
  return fullness(to, 1) <= std::max(1.0, fullness(from, -1));
}

void ShardMap::Move(uint32_t shard, size_t from, size_t to) {
  std::vector<size_t>& owners = owners_[shard];
  if (from != kNobody) {
    std::erase(owners, from);
    processes_[from].shards.erase(shard);
    for (const size_t owner : owners) --shared_[std::minmax<size_t>({from, owner})];
  }
  if (to != kNobody) {
    for (const size_t owner : owners) ++shared_[std::minmax<size_t>({to, owner})];
    owners.insert(std::ranges::upper_bound(owners, to), to);
    processes_[to].shards.insert(shard);
  }
}

void ShardMap::Fill(absl::FunctionRef<bool(size_t, uint32_t)> may) {
  std::vector<uint32_t> wanting;
  for (uint32_t shard = 0; shard < owners_.size(); ++shard) {
    if (IsShort(shard)) wanting.push_back(shard);
  }
  std::vector<size_t> takers(processes_.size());
  std::iota(takers.begin(), takers.end(), 0);
  while (!wanting.empty() && !takers.empty()) {
    const size_t taker = std::ranges::min(takers, {}, std::bind_front(&ShardMap::NextCost, this));
    // The zone counts for more than the number of copies, or the last takers would have a single choice.
    Best<std::tuple<bool, Shortfall, size_t, bool, int>, uint32_t> best;
    for (const uint32_t shard : wanting) {
      if (processes_[taker].shards.contains(shard) || !may(taker, shard)) continue;
      best.Offer({!owners_[shard].empty(), Change(shard, kNobody, taker), owners_[shard].size(),
                  !processes_[taker].former.contains(shard), Overlap(taker, shard)},
                 shard);
    }
    if (best.choice) {
      Move(*best.choice, kNobody, taker);
      if (!IsShort(*best.choice)) std::erase(wanting, *best.choice);
    } else {
      std::erase(takers, taker);
    }
  }
}

void ShardMap::AddSpares() {
  for (size_t spare = 0; spare < processes_.size(); ++spare) {
    if (!processes_[spare].shards.empty()) continue;
    Best<std::tuple<size_t, int, int, bool>, uint32_t> best;
    for (uint32_t shard = 0; shard < owners_.size(); ++shard) {
      const auto near = [&](int std::pair<int, int>::* kind) {
        return std::ranges::count(owners_[shard], places_[spare].*kind,
                                  [&](size_t owner) { return places_[owner].*kind; });
      };
      best.Offer({owners_[shard].size(), near(&Shortfall::first), near(&Shortfall::second),
                  !processes_[spare].former.contains(shard)},
                 shard);
    }
    Move(*best.choice, kNobody, spare);
  }
}

bool ShardMap::MoveSpareTo(uint32_t shard) {
  Best<std::tuple<Shortfall, Shortfall, bool>, size_t> best;
  for (size_t spare = 0; spare < processes_.size(); ++spare) {
    const Process& process = processes_[spare];
    if (process.shards.size() != 1 || owners_[*process.shards.begin()].size() <= replicas_) continue;
    best.Offer(
        {Change(shard, kNobody, spare), Change(*process.shards.begin(), spare, kNobody), process.serves},
        spare);
  }
  if (!best.choice) return false;
  Move(*processes_[*best.choice].shards.begin(), *best.choice, kNobody);
  Move(shard, kNobody, *best.choice);
  return true;
}

void ShardMap::Trim() {
  while (true) {
    Best<std::tuple<double, int>, std::pair<uint32_t, size_t>> best;
    for (uint32_t shard = 0; shard < owners_.size(); ++shard) {
      if (owners_[shard].size() <= replicas_) continue;
      for (const size_t owner : owners_[shard]) {
        if (processes_[owner].shards.size() == 1) continue;
        const auto [machines, zones] = Change(shard, owner, kNobody);
        if (machines == 0) best.Offer({-LastCost(owner), zones}, {shard, owner});
      }
    }
    if (!best.choice) return;
    Move(best.choice->first, best.choice->second, kNobody);
  }
}

bool ShardMap::MoveOneFrom(size_t from) {
  Best<std::tuple<int, double, int, int>, std::pair<uint32_t, size_t>> best;
  for (const uint32_t shard : processes_[from].shards) {
    const bool spread = ShortfallAfter(shard, kNobody, kNobody) == Shortfall();
    for (size_t to = 0; to < processes_.size(); ++to) {
      const double load = NextCost(to) - LastCost(from);
      if ((spread && load >= 0) || processes_[to].shards.contains(shard) || !HasRoom(to, from)) continue;
      const auto [machines, zones] = Change(shard, from, to);
      if (std::tuple(machines, load, zones) < std::tuple(0, 0.0, 0))
        best.Offer({machines, load, zones, Overlap(to, shard)}, {shard, to});
    }
  }
  if (best.choice) Move(best.choice->first, from, best.choice->second);
  return best.choice.has_value();
}

bool ShardMap::SwapOneOf(uint32_t shard) {
  if (ShortfallAfter(shard, kNobody, kNobody) == Shortfall()) return false;
  for (const size_t from : owners_[shard]) {
    for (size_t to = 0; to < processes_.size(); ++to) {
      if (processes_[to].shards.contains(shard)) continue;
      const Shortfall gain = Change(shard, from, to);
      if (gain >= Shortfall()) continue;
      for (const uint32_t other : processes_[to].shards) {
        if (processes_[from].shards.contains(other)) continue;
        const auto [machines, zones] = Change(other, to, from);
        if (Shortfall(gain.first + machines, gain.second + zones) >= Shortfall()) continue;
        Move(shard, from, to);
        Move(other, to, from);
        return true;
      }
    }
  }
  return false;
}

void ShardMap::Balance() {
  std::vector<size_t> givers(processes_.size());
  std::iota(givers.begin(), givers.end(), 0);
  for (std::optional<size_t> before; std::exchange(before, Fingerprint()) != Fingerprint(); Spread()) {
    do {
      std::ranges::stable_sort(givers, std::greater(), std::bind_front(&ShardMap::LastCost, this));
    } while (std::ranges::any_of(givers, std::bind_front(&ShardMap::MoveOneFrom, this)));
  }
}

void ShardMap::Spread() {
  for (bool swapped = true; std::exchange(swapped, false);) {
    for (uint32_t shard = 0; shard < owners_.size(); ++shard) swapped |= SwapOneOf(shard);
  }
}

}  // namespace genpin
