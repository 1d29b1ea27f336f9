#include "rollout/record/takedowns/takedown_lease.h"

#include <ctime>

#include "absl/strings/str_cat.h"

namespace genpin {

absl::Status TakedownLease::CheckHolds() const {
  if (until == 0 || std::time(nullptr) < until) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat(
      "the takedown list was good ", Text(),
      "; give this cluster the takedowns that it has missed, and then run `genpin takedown lease`"));
}

absl::Status TakedownLease::CheckPlausible(absl::Time now) const {
  constexpr int kMostDays = 30;
  const absl::Duration ahead = absl::FromUnixSeconds(until) - now;
  if (ahead > absl::ZeroDuration() && ahead <= kMostDays * absl::Hours(24)) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat(until, " is no time within the next ", kMostDays,
                                                 " days; give Unix seconds, of which it is now ",
                                                 absl::ToUnixSeconds(now)));
}

std::string TakedownLease::Text() const {
  if (until == 0) return "with no end";
  return absl::FormatTime("until %Y-%m-%d %H:%M:%S UTC", absl::FromUnixSeconds(until), absl::UTCTimeZone());
}

}  // namespace genpin
