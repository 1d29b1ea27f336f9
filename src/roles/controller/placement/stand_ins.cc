#include "roles/controller/placement/stand_ins.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "rollout/record/fleet/readiness.h"

namespace genpin {
namespace {

using Generation = MemoryAccount::Generation;
// By generation and shard, how many machines serve it or are about to.
using CopyCounts = std::map<uint64_t, std::vector<size_t>>;

struct Need {
  const LayoutTurn* turn;
  Rank rank;
  uint32_t shard;
  bool is_spare;
};

// What a further copy would take from a machine, the least first.
enum class Price : uint8_t { kFreeMemory, kRoomForRollouts, kSpareCopies, kRoomForRequests, kTooHigh };

// If so many cannot load it either, the fault lies with the generation.
constexpr size_t kMostFailedStandIns = 2;

// The shards that nobody serves or is about to, and those that are short even of the copies expected back.
std::vector<size_t> CountCopies(const LayoutTurn& turn, const pb::GenerationRef& generation,
                                std::vector<Need>& needs) {
  std::vector<size_t> kept(turn.shards);
  std::vector<size_t> expected(turn.shards);
  std::vector<size_t> failed_stand_ins(turn.shards);
  for (const Machine& machine : turn.machines) {
    for (const uint32_t shard : HeldCopies(machine.plan->assignment(), generation.id(), turn.shards)) {
      if (machine.CannotLoad(generation, shard)) {
        const bool stands_in = absl::c_binary_search(turn.Of(machine).leaving(), shard);
        if (stands_in && machine.works() && !FindCopy(*machine.node, generation, shard)->short_of_memory())
          ++failed_stand_ins[shard];
        continue;
      }
      kept[shard] +=
          machine.standing <= Standing::kPlaceKept && !machine.plan->replaced() && !machine.cut_off ? 1 : 0;
      expected[shard] += machine.standing <= Standing::kExpected && !machine.drained ? 1 : 0;
    }
  }
  const Rank rank = turn.records.RankOf(generation.id());
  for (uint32_t shard = 0; shard < turn.shards; ++shard) {
    const bool lacks =
        kept[shard] == 0 || (rank.serves() && turn.losses_known && expected[shard] < turn.replicas());
    if (lacks && failed_stand_ins[shard] < kMostFailedStandIns)
      needs.push_back({&turn, rank, shard, kept[shard] > 0});
  }
  return kept;
}

Price PriceOf(const Need& need, const Machine& machine, const CopyCounts& counts) {
  const MemoryAccount& account = need.turn->account;
  const uint64_t room = MemoryAccount::Room(machine);
  // What serves goes before a staged generation, which may be too large for any machine.
  const auto all = [&](const Generation& one) {
    if (one.id == need.rank.id) return MemoryAccount::Planned(machine, one) + 1;
    return one.serves ? MemoryAccount::Planned(machine, one) : 0;
  };
  // It would not load the copy.
  if (!need.rank.serves() && IsCramped(*machine.node, need.turn->records.Of(need.rank.id)))
    return Price::kTooHigh;
  if (!machine.full && account.WithARollout(all) <= room) return Price::kFreeMemory;
  if (need.is_spare || !need.rank.serves()) return Price::kTooHigh;
  if (!machine.full && account.Serving(all) <= room) return Price::kRoomForRollouts;
  const auto without_spares = [&](const Generation& one) {
    const pb::Assignment& assignment = machine.plan->assignment();
    return all(one) - absl::c_count_if(LayoutOf(assignment, one.shards).leaving(), [&](uint32_t shard) {
             return HoldsCopy(assignment, one.id, one.shards, shard) && counts.at(one.id)[shard] > 1;
           });
  };
  const uint64_t least = account.Serving(without_spares);
  if (least <= room) return Price::kSpareCopies;
  const bool loads = least + ReservedOn(*machine.node) <= machine.node->memory_limit();
  return loads ? Price::kRoomForRequests : Price::kTooHigh;
}

// Null if none has room.
const Machine* ChooseStandIn(const Need& need, const CopyCounts& counts) {
  const LayoutTurn& turn = *need.turn;
  std::set<std::string_view> places;  // the hosts and zones that have a copy
  std::map<Price, std::vector<const Machine*>> offers;
  for (const Machine& machine : turn.machines) {
    if (!machine.trusted || machine.drained) continue;
    if (HoldsCopy(machine.plan->assignment(), need.rank.id, turn.shards, need.shard)) {
      places.insert({machine.plan->host(), machine.plan->zone()});
    } else if (const Price price = PriceOf(need, machine, counts); price != Price::kTooHigh) {
      offers[price].push_back(&machine);
    }
  }
  if (offers.empty()) return nullptr;
  // Each further machine that stands in for a set costs every request a frame.
  return std::ranges::min(offers.begin()->second, {}, [&](const Machine* one) {
    const pb::Assignment::Layout& layout = turn.Of(*one);
    const bool is_further = absl::c_none_of(layout.leaving(), [&](uint32_t other) {
      return turn.cut.SetOf(other) == turn.cut.SetOf(need.shard);
    });
    return std::tuple(
        places.count(one->plan->host()), places.count(one->plan->zone()), is_further,
        (layout.shards_size() + layout.leaving_size()) / std::max<double>(1, one->plan->cores()));
  });
}

// The other generations that serve may have all their copies of the shard.
void StandIn(const Need& need, pb::Assignment& assignment) {
  const LayoutTurn& turn = *need.turn;
  const bool is_new = !Holds(assignment, turn.shards, need.shard);
  for (const pb::GenerationRef& other : turn.serving) {
    if (is_new) WaiveCopy(other.id(), turn.shards, need.shard, assignment);
  }
  AddCopy(need.rank.id, turn.shards, need.shard, assignment);
}

}  // namespace

void PlaceStandIns(std::span<const LayoutTurn> turns) {
  std::vector<Need> needs;
  CopyCounts counts;
  for (const LayoutTurn& turn : turns) {
    for (const pb::GenerationRef& generation : turn.records.Wanted()) {
      const uint64_t id = generation.id();
      if (turn.Has(generation) && (turn.records.Serves(id) || turn.records.IsNewcomer(id)))
        counts[id] = CountCopies(turn, generation, needs);
    }
  }
  std::ranges::stable_sort(needs, {}, [](const Need& one) {
    return std::tuple(!one.rank.serves(), one.is_spare, one.rank.kind, one.turn->shards, one.shard);
  });
  for (const Need& need : needs) {
    if (need.turn->cut.sets == 0) continue;
    if (const Machine* chosen = ChooseStandIn(need, counts))
      StandIn(need, *chosen->plan->mutable_assignment());
  }
}

}  // namespace genpin
