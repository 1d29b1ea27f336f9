// The tests of tiles that were dealt at random. The scan and the table of their losses must agree on all of
// this.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "search/codes/looks.h"

namespace genpin {

// An item at depth j has a cosine of at least CosineAtDepth(j). The last depth stands for any cosine.
inline constexpr int kDepths = kLevels;
inline double CosineAtDepth(double depth) { return std::exp(-depth / kLevelsPerE); }

// A look, with a counter of so many digits. With none, any shortfall loses an item.
struct Shape {
  // A counter starts at this, less the bar.
  constexpr int Highest() const { return std::max(1, (1 << digits) - 1); }

  Look look;
  int digits;
};

// Each serves to a greater depth than the one before.
inline constexpr std::array<Shape, 13> kShapes{{{{{6}}, 0},
                                                {{{5}}, 0},
                                                {{{7}}, 3},
                                                {{{8, 1}}, 3},
                                                {{{9, 2}}, 4},
                                                {{{11, 3}}, 4},
                                                {{{13, 5}}, 5},
                                                {{{16, 7}}, 5},
                                                {{{20, 9}}, 6},
                                                {{{24, 14, 4}}, 6},
                                                {{{32, 18, 6}}, 7},
                                                {{{40, 24, 9}}, 7},
                                                {{{44, 32, 16, 3}}, 8}}};

// A rotated query's coordinates are rounded down to steps, which fit 9 bits. Its axes are sorted by step and
// then by number, and a look picks from both ends. It expects low codes at the low end, and high ones at the
// other.
inline constexpr int kStepsPerUnit = 64;
inline int StepOf(double coordinate) {
  return static_cast<int>(std::clamp(std::floor(coordinate * kStepsPerUnit), -256., 255.));
}

// The sieve adds up WeightOf(step) * (2 * code - 3) over the coded axes. An item passes if that is at
// least its cut times CutUnit, or if the cut is 0.
constexpr int WeightOf(int step) { return (step + 8) >> 4; }
constexpr int CutUnit(size_t axes) { return 4 * static_cast<int>((axes + 127) / 128); }

}  // namespace genpin
