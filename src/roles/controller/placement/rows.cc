#include "roles/controller/placement/rows.h"

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <ranges>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/types/span.h"

namespace genpin {
namespace {

// Sets are even enough while their loads differ by less than this factor, and while a trade for the zones
// would gain less than one for so many members. Under churn, large sets are never more even than that.
constexpr double kEvenLoads = 1.05;
constexpr int64_t kMembersForAZoneGain = 8;
// A trade changes four counts by one, so the next gains two less in each of their squares.
constexpr int64_t kZoneGainLostInATrade = 8;

// One number for each aim. Whole numbers, so that rounding never passes for a gain.
struct Cost {
  auto operator<=>(const Cost&) const = default;
  Cost Plus(const Cost& other, int64_t times) const {
    return {copies + (times * other.copies), hosts + (times * other.hosts), zones + (times * other.zones),
            load + (times * other.load), uneven_zones + (times * other.uneven_zones)};
  }
  // Whether a change bears on what a failure can take, and not just on evenness.
  bool is_for_safety() const { return copies != 0 || hosts != 0 || zones != 0; }

  int64_t copies = 0;
  int64_t hosts = 0;
  int64_t zones = 0;
  int64_t load = 0;
  int64_t uneven_zones = 0;
};

uint32_t FirstOf(const Cut& cut, uint32_t set) { return uint64_t{set} * cut.shards / cut.sets; }

// A seat, with numbers for its host and zone.
struct Member {
  Seat* seat = nullptr;
  int host = -1;
  int zone = -1;
  int64_t cores = 0;
  bool newcomer = false;  // so it has nothing to lose by a move
};
constexpr Member kNobody;

// How a set's members are spread over hosts, or over zones.
class Spread {
 public:
  struct Sums {
    int64_t places = 0;
    int64_t squares = 0;  // of the members in each
  };

  // If a member left one place and one came to another. A negative place is none.
  Sums After(int out, int in) const {
    Sums sums = sums_;
    if (out == in) return sums;
    if (out >= 0) {
      const int64_t count = In(out);
      sums = {sums.places - (count == 1 ? 1 : 0), sums.squares - (2 * count) + 1};
    }
    if (in >= 0) {
      const int64_t count = In(in);
      sums = {sums.places + (count == 0 ? 1 : 0), sums.squares + (2 * count) + 1};
    }
    return sums;
  }
  void Exchange(int out, int in) {
    sums_ = After(out, in);
    if (out >= 0) --counts_[out];
    if (in >= 0) ++counts_[in];
  }
  int64_t In(int place) const {
    const auto found = counts_.find(place);
    return found == counts_.end() ? 0 : found->second;
  }
  int64_t places() const { return sums_.places; }

 private:
  absl::flat_hash_map<int, int64_t> counts_;
  Sums sums_;
};

struct Tally {
  int64_t members = 0;
  int64_t cores = 0;
  Spread hosts;
  Spread zones;
  Cost cost;
};

class Set {
 public:
  Set(uint32_t first, uint32_t end, int64_t replicas) : first_(first), end_(end), replicas_(replicas) {
    Exchange(kNobody, kNobody, Standing::kWorks);
  }

  // Of the members whose standing is `counted` or better.
  const Tally& With(Standing counted) const { return tallies_[static_cast<size_t>(counted)]; }
  double Load(Standing counted, int64_t further_cores = 0) const {
    return (end_ - first_) / std::max<double>(1, With(counted).cores + further_cores);
  }
  auto Need() const { return std::pair(Lack(With(Standing::kWorks).members), Load(Standing::kWorks)); }
  int64_t Loaded(const Seat& seat) const {
    return std::ranges::lower_bound(seat.loaded, end_) - std::ranges::lower_bound(seat.loaded, first_);
  }

  // The sum of shards squared over cores is least when cores are in proportion to shards.
  Cost CostAfter(const Tally& tally, const Member& out, const Member& in) const {
    constexpr int64_t kScale = 1 << 24;
    const int64_t shards = end_ - first_;
    const int64_t lack = Lack(tally.members + Heads(out, in));
    const Spread::Sums zones = tally.zones.After(out.zone, in.zone);
    const int64_t hosts_lacking = Lack(tally.hosts.After(out.host, in.host).places);
    return {lack * lack, hosts_lacking * hosts_lacking, Lack(zones.places) * Lack(zones.places),
            kScale * shards * shards / std::max<int64_t>(1, tally.cores + in.cores - out.cores),
            zones.squares};
  }

  void Exchange(const Member& out, const Member& in, Standing theirs) {
    for (Tally& tally : std::views::drop(tallies_, static_cast<int>(theirs))) {
      tally.cost = CostAfter(tally, out, in);
      tally.members += Heads(out, in);
      tally.cores += in.cores - out.cores;
      tally.hosts.Exchange(out.host, in.host);
      tally.zones.Exchange(out.zone, in.zone);
    }
  }

 private:
  static int64_t Heads(const Member& out, const Member& in) {
    return (in.seat != nullptr ? 1 : 0) - (out.seat != nullptr ? 1 : 0);
  }
  int64_t Lack(int64_t have) const { return std::max<int64_t>(0, replicas_ - have); }

  uint32_t first_;
  uint32_t end_;
  int64_t replicas_;
  std::array<Tally, static_cast<size_t>(Standing::kGivenUp)> tallies_;
};

// Members of which any would do as well as the first. A fleet of thousands has some dozens of kinds, so
// searching those keeps the work from growing with the square of its size.
using Kind = std::deque<Member*>;

class Seating {
 public:
  Seating(const Cut& cut, uint32_t replicas, std::vector<Seat>& seats) : replicas_(replicas) {
    for (uint32_t set = 0; set < cut.sets; ++set)
      sets_.emplace_back(FirstOf(cut, set), FirstOf(cut, set + 1), replicas);
    absl::flat_hash_map<std::string_view, int> numbers;
    const auto number = [&](std::string_view name) {
      return numbers.try_emplace(name, numbers.size()).first->second;
    };
    for (Seat& seat : seats) {
      members_.push_back({&seat, number(seat.host), number(seat.zone), std::max(1U, seat.cores), !seat.set});
      if (seat.set) sets_[*seat.set].Exchange(kNobody, members_.back(), seat.standing);
    }
  }

  // Every change lowers the cost among the machines that work, so this ends.
  void Fill() {
    SeatNewcomers();
    for (bool changed = true; changed;) {
      std::vector<Kind> kinds = MovableKinds();
      changed = MoveSingly(kinds) || Trade(kinds);
    }
  }

 private:
  // `host_of` gives the same for members whose hosts make no difference.
  std::vector<Kind> KindsOf(auto which, auto host_of) {
    std::vector<Kind> kinds;
    using Key =
        std::tuple<std::optional<uint32_t>, int, int, int64_t, Moves, bool, absl::Span<const uint32_t>>;
    absl::flat_hash_map<Key, size_t> places;
    for (Member& member : members_) {
      if (!which(member)) continue;
      const Seat& seat = *member.seat;
      const Key key(seat.set, host_of(member), member.zone, member.cores, seat.moves, member.newcomer,
                    seat.loaded);
      const auto [place, is_new] = places.try_emplace(key, kinds.size());
      if (is_new) kinds.emplace_back();
      kinds[place->second].push_back(&member);
    }
    return kinds;
  }

  // A host matters only if it is in a set that has none to spare.
  std::vector<Kind> MovableKinds() {
    absl::flat_hash_set<int> scarce;
    for (const Member& member : members_) {
      if (SetOf(member).With(Standing::kWorks).hosts.places() <= replicas_) scarce.insert(member.host);
    }
    return KindsOf(
        [](const Member& member) { return member.newcomer || member.seat->moves != Moves::kNever; },
        [&](const Member& member) { return scarce.contains(member.host) ? member.host : -1; });
  }

  // The neediest set chooses. A newcomer may so take the place of one that is away.
  void SeatNewcomers() {
    std::vector<Kind> kinds = KindsOf(std::mem_fn(&Member::newcomer), [](const Member&) { return -1; });
    while (!kinds.empty()) {
      Set& set = *std::ranges::max_element(sets_, {}, &Set::Need);
      const Tally& tally = set.With(Standing::kWorks);
      const auto shares_host = [&](const Member* one) { return tally.hosts.In(one->host) > 0; };
      const auto best_of = [&](Kind& kind) {
        const auto apart = std::ranges::find_if_not(kind, shares_host);
        return apart != kind.end() ? apart : kind.begin();
      };
      const auto kind = Least(kinds, [&](Kind& one) {
        const Member* best = *best_of(one);
        return std::optional(std::tuple(shares_host(best), tally.zones.In(best->zone),
                                        -set.Loaded(*best->seat), best->seat->loaded.size(), best));
      });
      const auto chosen = best_of(*kind);
      Enter(**chosen, set);
      kind->erase(chosen);
      if (kind->empty()) kinds.erase(kind);
    }
  }

  // The neediest set goes first, and takes from the one that can best spare. So no set both gives and takes.
  bool MoveSingly(std::vector<Kind>& kinds) {
    bool moved = false;
    std::vector<Set*> open;
    open.reserve(sets_.size());
    for (Set& set : sets_) open.push_back(&set);
    while (!open.empty()) {
      const auto neediest = std::ranges::max_element(open, {}, &Set::Need);
      Set& to = **neediest;
      const auto kind =
          Least(kinds, [&](const Kind& one) -> std::optional<std::tuple<Cost, bool, int64_t, size_t>> {
            const Member& first = *one.front();
            if (!MayMove(first, to, kNobody)) return std::nullopt;
            // Moving a machine wastes what it has loaded.
            return std::tuple(Change(first, to, kNobody, Standing::kWorks), !first.newcomer,
                              -to.Loaded(*first.seat), first.seat->loaded.size());
          });
      if (kind == kinds.end()) {
        open.erase(neediest);
        continue;
      }
      MoveFirst(*kind, to);
      if (kind->empty()) kinds.erase(kind);
      moved = true;
    }
    return moved;
  }

  bool Trade(std::vector<Kind>& kinds) {
    bool traded = false;
    for (auto one = kinds.begin(); one != kinds.end(); ++one) {
      for (auto other = one + 1; other != kinds.end(); ++other) {
        while (!one->empty() && !other->empty() &&
               MayMove(*one->front(), SetOf(*other->front()), *other->front())) {
          Set& from = SetOf(*one->front());
          MoveFirst(*one, SetOf(*other->front()));
          MoveFirst(*other, from);
          traded = true;
        }
      }
    }
    return traded;
  }

  // Whether `member` is to go to the set `to`, while `other`, who may be nobody, comes from there.
  bool MayMove(const Member& member, const Set& to, const Member& other) {
    if (&SetOf(member) == &to || Change(member, to, other, Standing::kWorks) >= Cost()) return false;
    const auto is_free = [](const Member& one) { return one.newcomer || one.seat == nullptr; };
    if (is_free(member) && is_free(other)) return true;
    const auto moves_of = [&](const Member& one) { return is_free(one) ? Moves::kForAny : one.seat->moves; };
    const Moves moves = std::min(moves_of(member), moves_of(other));
    const bool is_a_third = to.Loaded(*member.seat) == 0 && to.With(Standing::kExpected).members > 0;
    if (moves == Moves::kBack && (other.seat != nullptr || is_a_third)) return false;
    if (const Cost change = Change(member, to, other, Standing::kPlaceKept); change.is_for_safety())
      return change < Cost() && (moves > Moves::kForCopies || change.copies != 0);
    if (moves < (GainsMuch(member, to, other) ? Moves::kForLargeGains : Moves::kForAny)) return false;
    // A trade costs two moves, and a return undoes it more often than it does a single one.
    return EvensOut(member, to, other, Standing::kWorks) &&
           EvensOut(member, to, other, other.seat != nullptr ? Standing::kAwaited : Standing::kExpected);
  }

  // Whether a second such change would still be a gain.
  bool GainsMuch(const Member& member, const Set& to, const Member& other) {
    if (other.seat != nullptr)
      return -Change(member, to, other, Standing::kWorks).uneven_zones > kZoneGainLostInATrade;
    return SetOf(member).Load(Standing::kWorks, -2 * member.cores) <=
           to.Load(Standing::kWorks, 2 * member.cores);
  }

  bool EvensOut(const Member& member, const Set& to, const Member& other, Standing counted) {
    const Set& from = SetOf(member);
    const Cost change = Change(member, to, other, counted);
    const auto [light, heavy] = std::ranges::minmax({from.Load(counted), to.Load(counted)});
    const int64_t members = from.With(counted).members + to.With(counted).members;
    return change < Cost() && (change.is_for_safety() || (change.load < 0 && heavy > kEvenLoads * light) ||
                               -change.uneven_zones * kMembersForAZoneGain > members);
  }

  Cost Change(const Member& member, const Set& to, const Member& other, Standing counted) {
    const auto change = [&](const Set& set, const Member& out, const Member& in) {
      return set.CostAfter(set.With(counted), out, in).Plus(set.With(counted).cost, -1);
    };
    return change(SetOf(member), member, other).Plus(change(to, other, member), 1);
  }

  // The kind of the least rank, among those that have one.
  static std::vector<Kind>::iterator Least(std::vector<Kind>& kinds, auto rank_of) {
    auto best = kinds.end();
    decltype(rank_of(*best)) least;
    for (auto kind = kinds.begin(); kind != kinds.end(); ++kind) {
      const auto rank = rank_of(*kind);
      if (!rank || (least && *least <= *rank)) continue;
      least = rank;
      best = kind;
    }
    return best;
  }

  Set& SetOf(const Member& member) { return sets_[*member.seat->set]; }

  void Enter(const Member& member, Set& set) {
    set.Exchange(kNobody, member, Standing::kWorks);
    member.seat->set = &set - sets_.data();
  }

  void MoveFirst(Kind& kind, Set& to) {
    SetOf(*kind.front()).Exchange(*kind.front(), kNobody, Standing::kWorks);
    Enter(*kind.front(), to);
    kind.pop_front();
  }

  const int64_t replicas_;
  std::vector<Member> members_;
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
