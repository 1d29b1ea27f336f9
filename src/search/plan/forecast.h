// How much extra depth a loose round should ask for, so that its tally will pass. Any choice keeps the
// guarantee if it knows nothing of the seed, so this may guess.
#pragma once

#include <cstdint>
#include <optional>

#include "search/codes/loss_table.h"
#include "search/plan/sample.h"

namespace genpin {

// For an answer of `count` from so many groups, which tallies `crowding` times as many hits as a plain one.
// None if a strict round would be cheaper.
std::optional<uint8_t> ExtraDepthFor(const LossTable& table, const Sample::Cut& cut, uint32_t count,
                                     uint32_t groups, double crowding);

// An answer of `count` from so many groups, which hold that share of the catalog.
struct AnswerScope {
  uint32_t count;
  uint32_t groups;
  double covered_share;
};

// The same for a rung of the ladder, whose tally has all items down to the answer's last.
std::optional<uint8_t> ExtraDepthOfRung(const LossTable& table, const Sample::Cut& rung,
                                        const AnswerScope& scope);

// Whether a plain loose round at `head.threshold` is likely to pass, if its tally has all that those finds
// stand for.
bool LikelyTallies(const LossTable& table, const Sample::Cut& head, const AnswerScope& scope,
                   uint8_t extra_depth);

}  // namespace genpin
