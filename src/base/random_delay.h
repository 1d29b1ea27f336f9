#pragma once

#include "absl/random/random.h"
#include "base/clock.h"

namespace genpin {

// Keeps nodes that hear the same news from acting on it all at once.
inline Duration RandomDelay(Duration least, Duration most) {
  return Duration(absl::Uniform(absl::IntervalClosed, absl::BitGen(), least.count(), most.count()));
}

}  // namespace genpin
