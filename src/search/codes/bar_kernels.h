// The loops of Bars::For, for the best instruction set that this machine has.
#pragma once

#include <span>

#include "search/codes/bars.h"

namespace genpin {

CounterStarts FindCounterStarts(const BarTerms& terms, std::span<const double> picked, double miss_chance);

}  // namespace genpin
