#include "commands/publish/as_of.h"

#include <algorithm>
#include <optional>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "rollout/items/entry_notes.h"
#include "rollout/items/item_gap.h"

namespace genpin {
namespace {

// A later time than this machine's clock shows may use up half of the margin.
constexpr absl::Duration kMostAhead = absl::Minutes(5);
// In 2001. A smaller number is a date such as 20270131, or a position.
constexpr int64_t kEarliestSeconds = 1'000'000'000;
// The log is trimmed only where it has been of no use for this long.
constexpr absl::Duration kAgeOfTrimmed = absl::Hours(6);

std::string TimeText(absl::Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", time, absl::UTCTimeZone());
}

std::optional<absl::Time> ParseTime(std::string_view text) {
  if (text.find_first_of("0123456789") == std::string_view::npos) return std::nullopt;  // no kind of infinity
  if (double seconds = 0; absl::SimpleAtod(text, &seconds)) return absl::UnixEpoch() + absl::Seconds(seconds);
  // SQL and Python print a space for the T.
  for (const char* format : {"%Y-%m-%d%ET%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S %Ez",
                             "%Y-%m-%d %H:%M:%E*S UTC", "%Y-%m-%d%ET%H:%M%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) return time;
  }
  return std::nullopt;
}

uint64_t PositionFor(const Baseline& baseline, absl::Time now, const pb::IndexDescription& index) {
  const absl::Time time = absl::FromUnixSeconds(index.as_of()) - kAsOfMargin;
  const std::optional<uint64_t> noted = PositionReachedBy(baseline.head, time);
  uint64_t position = noted.value_or(0);
  // As after an upgrade from 0.7.0, which noted no times.
  if (!noted && now - time < kAgeOfTrimmed)
    position =
        LowestPosition(baseline.head, index.training_run(), baseline.kept, baseline.model, baseline.trimmed);
  // The log's times are thinned out as they age. A snapshot that is exported again must not go back for that.
  for (const KeptGeneration& one : baseline.kept) {
    if (one.index.has_as_of() && one.index.as_of() <= index.as_of())
      position = std::max(position, one.index.position());
  }
  return position;
}

}  // namespace

absl::StatusOr<int64_t> ParseAsOf(std::string_view text, absl::Time now) {
  text = absl::StripAsciiWhitespace(text);
  const auto refuse = [&](std::string_view why) {
    return absl::InvalidArgumentError(
        absl::StrFormat("--as-of: \"%s\" %s. Give the time of the export's snapshot as in %s, or as in %d",
                        text, why, TimeText(now), absl::ToUnixSeconds(now)));
  };
  const std::optional<absl::Time> time = ParseTime(text);
  if (!time) {
    if (ParseTime(absl::StrCat(text, "T00:00Z"))) return refuse("has no time of day");
    return refuse(ParseTime(absl::StrCat(text, "Z")) ? "has no time zone" : "is not a time");
  }
  if (*time < absl::FromUnixSeconds(kEarliestSeconds)) return refuse("is before 2001");
  if (*time <= now + kMostAhead) return absl::ToUnixSeconds(*time);
  const bool too_fine = absl::ToUnixSeconds(*time) / 1000 >= kEarliestSeconds;
  return refuse(too_fine ? "is too large for Unix seconds, as milliseconds are" : "is in the future");
}

void ApplyAsOf(const Baseline& baseline, absl::Time now, pb::IndexDescription& index,
               std::vector<std::string>& notes) {
  index.set_latest_position(baseline.head.position());
  if (!index.has_as_of()) return;
  const absl::Time snapshot = absl::FromUnixSeconds(index.as_of());
  index.set_position(PositionFor(baseline, now, index));
  index.set_latest_position(PositionNotPassedAt(baseline.head, snapshot));
  notes.push_back(
      absl::StrFormat("Its snapshot is as of %s, so the item log applies after position %d of %d.",
                      TimeText(snapshot), index.position(), baseline.head.position()));
}

}  // namespace genpin
