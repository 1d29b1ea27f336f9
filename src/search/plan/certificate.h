// Whether a round's hits prove that their answer keeps the recall floor. docs/search-proof.md has the proof.
#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "search/codes/bars.h"
#include "search/codes/messages.h"
#include "search/plan/earlier_items.h"
#include "search/plan/loss_bound.h"

namespace genpin {

// An answer of `count` is under the floor once it lacks so many of the best items.
constexpr uint32_t FatalFor(uint32_t count) { return (count / 20) + 1; }

// The most items that may rank above an answer's last, whether they were found or not, in a first round.
inline constexpr uint64_t kMostFirstHead = 2'300;
// The same for Caution::kAnyLook in a query's first round. It halves with each round of any kind, since the
// next may meet other shards, or copies that hold their items otherwise.
inline constexpr uint64_t kMostHead = 50'000;
// An answer shorter than kLeastAnswer lacks at most this share of the best items, on average.
inline constexpr double kMostMeanLoss = 0.049;

// From this count on, a query with exclusions may take one of so many loose rounds, the rungs of ladder.h.
inline constexpr uint32_t kLeastOnLadder = 300;
inline constexpr int kRungs = 48;
constexpr uint64_t MostRungHead(uint32_t count) { return std::min(128 * FatalFor(count), 13'000U); }
static_assert(kLeastOnLadder > kLeastAnswer, "kMostMeanLoss holds for one loose round only");

// What the tally may reach on a rung, and in the loose round that takes no notice of exclusions.
inline constexpr double kRungChance = 1e-8;
constexpr double LooseChanceFor(uint32_t count) { return count < kLeastOnLadder ? 8e-7 : 2.5e-7; }

// The chance of a bad answer over all rounds that a query may take, with either dealing. The count is at
// least kLeastAnswer.
constexpr double ChanceOfABadAnswer(uint32_t count) {
  constexpr double kWrongTable = 1e-8;
  const double first_on_runs = kMostFirstHead * kGuaranteedMissChance * (1 + kSieveShare) / FatalFor(count);
  // Tiles that were not dealt at random state no chance in a loose round, so any loss there counts as fatal.
  double loose = LooseChanceFor(count) + kWrongTable + (kMostFirstHead * kStrictChance);
  if (count >= kLeastOnLadder)
    loose += (kRungs * kRungChance) + (static_cast<double>(MostRungHead(count)) * kStrictChance);
  const double later_rounds = 2 * kMostHead * kStrictChance / FatalFor(count);
  return std::max(first_on_runs, loose) + later_rounds;
}
// For greater counts it only falls.
static_assert(std::ranges::all_of(std::views::iota(uint32_t{kLeastAnswer}, 2'100U),
                                  [](uint32_t count) { return ChanceOfABadAnswer(count) < 1e-6; }));

// What is known of a round before its hits are read.
struct RoundTerms {
  Caution caution = Caution::kFirstRound;
  bool exclusions = false;  // whether the query has any
  uint64_t most_head = kMostHead;
  uint64_t passed_over = 0;  // by all replicas
  Earlier earlier;
  // In a loose round: the groups that were covered, and the greatest chance of any item.
  uint32_t groups = 0;
  ChanceCode worst = 0;
  bool on_ladder = false;
  bool ranks_capped = false;  // all that a cap skips, as a rung must, and not only some spares
};

// Under a cap, a query with exclusions tallies so many hits of each value besides those that the cap allows.
// A loose round bears as many exclusions for each value, unless it ranks all that the cap skips.
constexpr uint32_t SpareOfAValue(uint32_t cap) { return 3 + (cap / 4); }

// Takes one query's hits best first, up to the last of its answer. Those that a takedown or a filter removes
// are not in the catalog, and must not be given.
class Certificate {
 public:
  // `count` may be under kLeastAnswer, but the hits must then be those of that many. `cap` is the most items
  // of a value, or 0.
  Certificate(const RoundTerms& terms, uint32_t count, uint32_t cap = 0);

  // Into the answer.
  void Take(const Hit& hit) {
    ++head_;
    if (counts_spares_ && hit.has_value) ++values_[hit.value].taken;
    Tally(hit);
    if (taken_++ == tallied_) --counts_[hit.chance];
    if (taken_ < kLeastAnswer && mean_loss_ > taken_ * mean_loss_each_) heads_hold_ = false;
  }
  // One that is excluded, or that the cap skips in a query with exclusions. A query without any gives none.
  void PassOver(const Hit& hit);
  // Whether it matters where among the others each such hit ranks.
  bool needs_order() const {
    return counts_spares_ || (terms_.caution == Caution::kLoose && count_ <= kLeastAnswer);
  }
  // If not, they may come all at once after the answer, as `places` of `hits` in any order. Those under its
  // last count for nothing.
  void PassOverAll(std::span<const Hit> hits, std::span<const uint32_t> places, std::span<const Hit> answer);
  // The answer also draws on so many vectors' own rankings, none of them deeper than that.
  void Reserve(uint32_t rankings, uint64_t deepest) { own_heads_ = rankings * (deepest + fatal_); }

  // Whether the answer lies no deeper in the ranking than the round's bars allow for.
  bool Shallow() const;
  // Whether the hits' chances are low enough. Only a loose round can fail this.
  bool Tallies() const;
  // What that holds against the round's share of the risk.
  double tally() const { return LossBound(counts_, fatal_, terms_.groups); }

 private:
  struct OfAValue {
    uint32_t taken = 0;
    uint32_t passed_over = 0;
  };

  void Tally(const Hit& hit) {
    if (taken_ <= tallied_) ++counts_[hit.chance];
    mean_loss_ += kChances[hit.chance];
  }

  RoundTerms terms_;
  uint32_t count_;
  uint32_t cap_;
  bool counts_spares_;
  uint32_t fatal_;
  uint32_t tallied_;  // hits are, until the answer has more than this
  uint32_t taken_ = 0;
  uint64_t head_ = 0;
  uint64_t own_heads_ = 0;
  double mean_loss_each_;  // that a short answer allows for each of its items
  double mean_loss_ = 0;   // of all hits so far
  bool heads_hold_ = true;
  ChanceCounts counts_{};
  absl::flat_hash_map<int64_t, OfAValue> values_;
  bool spares_suffice_ = true;
};

}  // namespace genpin
