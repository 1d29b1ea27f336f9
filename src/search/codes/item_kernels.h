// The inner loops that code items, for the best instruction set that this machine has.
#pragma once

#include <span>

#include "search/codes/rotation.h"

namespace genpin {

// Sets `out` to `row` less `centroid`.
void Subtract(Floats row, const float* centroid, double* out);

double SumOfSquares(std::span<const double> values);

// From the coordinates of a mapped residual of that length. Writes a word for each kWordAxes of them.
CodeSums CodeItem(std::span<const double> coordinates, double radius, CodeWord* words);

// Fills a tile's `codes`, one for each axis, from the words of each of its items. Those of padding are null.
void TurnCodes(std::span<const CodeWord* const> items, std::span<Codes> codes);

}  // namespace genpin
