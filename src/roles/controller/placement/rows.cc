#include "roles/controller/placement/rows.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"

namespace genpin {
namespace {

// One number for each aim. Whole numbers, so that rounding never passes for a gain.
using Cost = std::array<int64_t, 5>;

Cost Combine(Cost a, const Cost& b, auto operation) {
  std::ranges::transform(a, b, a.begin(), operation);
  return a;
}

uint32_t FirstOf(const Cut& cut, uint32_t set) { return uint64_t{set} * cut.shards / cut.sets; }

// How a set's members are spread over hosts, or over zones.
class Spread {
 public:
  void Add(std::string_view place, int64_t members) {
    int64_t& count = counts_[place];
    squares_ += members * ((2 * count) + members);
    count += members;
    if (count == 0) counts_.erase(place);
  }
  int64_t In(std::string_view place) const { return counts_.contains(place) ? counts_.at(place) : 0; }
  int64_t places() const { return std::ssize(counts_); }
  int64_t squares() const { return squares_; }

 private:
  absl::flat_hash_map<std::string_view, int64_t> counts_;
  int64_t squares_ = 0;
};

struct Set {
  void Add(const Seat& seat, int64_t sign) {
    members += sign;
    cores += sign * std::max(1U, seat.cores);
    hosts.Add(seat.host, sign);
    zones.Add(seat.zone, sign);
  }
  int64_t Lack(int64_t have) const { return std::max<int64_t>(0, replicas - have); }
  int64_t Loaded(const Seat& seat) const {
    return std::ranges::lower_bound(seat.loaded, end) - std::ranges::lower_bound(seat.loaded, first);
  }
  // The sum of shards squared over cores is least when cores are in proportion to shards.
  Cost cost() const {
    constexpr int64_t kScale = 1 << 24;
    const int64_t shards = end - first;
    return {Lack(members) * Lack(members), Lack(hosts.places()), Lack(zones.places()) * Lack(zones.places()),
            kScale * shards * shards / std::max<int64_t>(1, cores), zones.squares()};
  }

  int64_t replicas = 0;
  uint32_t first = 0;
  uint32_t end = 0;
  int64_t members = 0;
  int64_t cores = 0;
  Spread hosts;
  Spread zones;
};

class Seating {
 public:
  Seating(const Cut& cut, uint32_t replicas, std::vector<Seat>& seats) : seats_(seats) {
    for (uint32_t set = 0; set < cut.sets; ++set)
      sets_.push_back({.replicas = replicas, .first = FirstOf(cut, set), .end = FirstOf(cut, set + 1)});
  }

  // A newcomer may take the place of one that is away, so those are counted only afterwards.
  void Fill() {
    Count(/*present=*/true);
    SeatNewcomers();
    Count(/*present=*/false);
    std::vector<Seat*> movable;
    for (Seat& seat : seats_) {
      if (seat.moves != Moves::kNever) movable.push_back(&seat);
    }
    // Moving a machine wastes what it has loaded.
    std::ranges::stable_sort(movable, {}, [&](const Seat* seat) { return sets_[*seat->set].Loaded(*seat); });
    for (bool changed = true; changed;) {
      changed = false;
      for (Seat* seat : movable) changed = MoveAlone(*seat, movable) || changed;
      if (changed) continue;
      for (Seat* seat : movable) changed = Swap(*seat, movable) || changed;
    }
  }

 private:
  void Count(bool present) {
    for (const Seat& seat : seats_) {
      if (seat.set && seat.present == present) sets_[*seat.set].Add(seat, 1);
    }
  }

  // The neediest set chooses.
  void SeatNewcomers() {
    std::vector<Seat*> waiting;
    for (Seat& seat : seats_) {
      if (!seat.set) waiting.push_back(&seat);
    }
    while (!waiting.empty()) {
      const auto set = std::ranges::max_element(sets_, {}, [](const Set& one) {
        return std::pair(one.Lack(one.members), (one.end - one.first) / std::max<double>(1, one.cores));
      });
      const auto chosen = std::ranges::min_element(waiting, {}, [&](const Seat* seat) {
        return std::tuple(set->hosts.In(seat->host) > 0, set->zones.In(seat->zone), -set->Loaded(*seat),
                          seat->loaded.size());
      });
      (*chosen)->set = set - sets_.begin();
      (*chosen)->moves = Moves::kForAny;
      set->Add(**chosen, 1);
      waiting.erase(chosen);
    }
  }

  void Move(Seat& seat, uint32_t to) {
    sets_[*seat.set].Add(seat, -1);
    sets_[to].Add(seat, 1);
    seat.set = to;
  }

  // How the cost would change if `seat` went to the set `to`, and `other`, if any, came from there.
  // It is no gain if they may not move for it.
  Cost Change(Seat& seat, uint32_t to, Seat* other) {
    const uint32_t from = *seat.set;
    const auto cost = [&] { return Combine(sets_[from].cost(), sets_[to].cost(), std::plus()); };
    const Cost before = cost();
    Move(seat, to);
    if (other != nullptr) Move(*other, from);
    const Cost after = cost();
    if (other != nullptr) Move(*other, to);
    Move(seat, from);
    const Cost change = Combine(after, before, std::minus());
    const Moves moves = other == nullptr ? seat.moves : std::min(seat.moves, other->moves);
    const bool spreads = change[1] != 0 || change[2] != 0;
    return moves == Moves::kForAny || change[0] != 0 || (moves == Moves::kForSpread && spreads) ? change
                                                                                                : Cost();
  }

  bool MoveAlone(Seat& seat, const std::vector<Seat*>& movable) {
    const uint32_t from = *seat.set;
    const uint32_t to =
        std::ranges::min(std::views::iota(0U, static_cast<uint32_t>(sets_.size())), {}, [&](uint32_t set) {
          return std::tuple(Change(seat, set, nullptr), set != from, -sets_[set].Loaded(seat));
        });
    if (to == from) return false;
    // Another of its set may suit better, and spare the swaps that would make up for this one.
    auto fellows = std::views::filter(movable, [&](const Seat* one) { return one->set == from; });
    Move(*std::ranges::min(
             fellows, {},
             [&](Seat* one) { return std::tuple(Change(*one, to, nullptr), -sets_[to].Loaded(*one)); }),
         to);
    return true;
  }

  bool Swap(Seat& seat, const std::vector<Seat*>& movable) {
    const auto other = std::ranges::find_if(
        movable, [&](Seat* one) { return one->set != seat.set && Change(seat, *one->set, one) < Cost(); });
    if (other == movable.end()) return false;
    const uint32_t from = *seat.set;
    Move(seat, *(*other)->set);
    Move(**other, from);
    return true;
  }

  std::vector<Seat>& seats_;
  std::vector<Set> sets_;
};

}  // namespace

std::vector<uint32_t> Cut::ShardsOf(uint32_t set) const {
  const auto run = std::views::iota(FirstOf(*this, set), FirstOf(*this, set + 1));
  return {run.begin(), run.end()};
}

uint32_t Cut::SetOf(uint32_t shard) const { return (((uint64_t{shard} + 1) * sets) - 1) / shards; }

std::optional<uint32_t> Cut::Match(std::span<const uint32_t> owned) const {
  if (owned.empty() || owned.back() >= shards) return std::nullopt;
  const uint32_t set = SetOf(owned[0]);
  return std::ranges::equal(owned, ShardsOf(set)) ? std::optional(set) : std::nullopt;
}

void FillSets(const Cut& cut, uint32_t replicas, std::vector<Seat>& seats) {
  Seating(cut, replicas, seats).Fill();
}

}  // namespace genpin
