// What codes and looks are.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstddef>

#include "search/format/limits.h"

namespace genpin {

// A unit vector's coordinates are scaled to a variance of 1. The code of one is how many of -kOuterEdge, 0
// and kOuterEdge it exceeds.
inline constexpr double kOuterEdge = 0.95;

// A look reads an item's codes where the query's coordinates are lowest and highest, and adds up how far they
// fall short of the query's side. At each end, the first ranks[d] picks give the code's high bit a weight of
// at least 2^d. The low bit weighs half of that, and is not read if the high bit weighs 1.
struct Look {
  constexpr int Ranks(int digit) const { return digit < std::ssize(ranks) ? ranks[digit] : 0; }
  constexpr int HighWeight(int rank) const {
    return rank < ranks[3] ? 8 : rank < ranks[2] ? 4 : rank < ranks[1] ? 2 : 1;
  }
  // How many bits at each end weigh 2^digit.
  constexpr int Bits(int digit) const { return Ranks(digit) - Ranks(digit + 2); }
  constexpr int Lines() const { return 2 * (Bits(0) + Bits(1) + Bits(2) + Bits(3)); }
  // An item at right angles to the query has half of the greatest shortfall, on average.
  constexpr int MeanShortfall() const { return Bits(0) + (2 * Bits(1)) + (4 * Bits(2)) + (8 * Bits(3)); }
  // Of its counter, which holds any bar that rules out half of such items.
  constexpr int Digits() const { return std::bit_width(static_cast<unsigned>(MeanShortfall() - 1)); }
  // The worth of all carries of the first `count` ranks. Its binary digits tell where one waits for a second.
  constexpr int Carried(int count) const {
    int sum = 0;
    for (int rank = 0; rank < count; ++rank) sum += HighWeight(rank) == 1 ? 2 : 3 * HighWeight(rank);
    return sum;
  }
  constexpr bool Fits(size_t axes) const { return 8 * static_cast<size_t>(ranks[0]) <= 3 * axes; }

  std::array<int, 4> ranks;
};

// Shortest first.
inline constexpr std::array<Look, 13> kLooks{{{6, 0, 0},
                                              {8, 2, 0},
                                              {11, 3, 0},
                                              {15, 5, 0},
                                              {20, 7, 0},
                                              {24, 10, 2},
                                              {32, 16, 4},
                                              {40, 22, 8},
                                              {44, 32, 16, 3},
                                              {60, 24, 0},
                                              {48, 40, 22, 6},
                                              {85, 42, 8},
                                              {128, 64, 0}}};

static_assert(std::ranges::all_of(kLooks, [](const Look& look) { return look.Digits() <= 8; }));

// Level l stands for the cosines from CosineAt(l) up. No item is at kLevels.
inline constexpr int kLevelsPerE = 64;
inline constexpr int kLevels = 2 * kLevelsPerE;
inline double CosineAt(int level) { return std::exp(static_cast<double>(level - kLevels) / kLevelsPerE); }

}  // namespace genpin
