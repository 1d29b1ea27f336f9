// A cluster cannot know of takedowns that never reached it. So their source may say for how long the list is
// good, and gateways refuse requests after that. See journal/two-regions.md.
//
// The time is part of each version of the list, so a gateway that has a renewal has all changes before it. It
// is the wall clock's, since it must mean the same after a restart, and however late it arrives.
#pragma once

#include <cstdint>
#include <string>

#include "absl/status/status.h"
#include "absl/time/time.h"

namespace genpin {

struct TakedownLease {
  int64_t until = 0;  // in Unix seconds; 0 if the list is good for ever

  // UNAVAILABLE once it has run out.
  absl::Status CheckHolds() const;
  // Refuses what is likely a duration, or milliseconds.
  absl::Status CheckPlausible(absl::Time now) const;
  // Completes "the list is good ...".
  std::string Text() const;
};

}  // namespace genpin
