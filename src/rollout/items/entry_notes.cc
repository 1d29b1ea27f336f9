#include "rollout/items/entry_notes.h"

#include <algorithm>
#include <iterator>

namespace genpin {
namespace {

using Staging = pb::ItemLogEntry::Staging;
using Time = pb::ItemLogEntry::Time;
using Times = google::protobuf::RepeatedPtrField<Time>;

// Every replica gets each head, so it has about a hundred times and not one for each minute.
constexpr int64_t kFinestSeconds = 60;
constexpr int64_t kStepsInAnAge = 8;
// Of two leaders' clocks the later is the safe one. But one that was years ahead must not count for good.
constexpr int64_t kMostSecondsAhead = int64_t{24} * 3600;

void NoteTime(int64_t now, uint64_t position, Times& times) {
  while (!times.empty() && times.rbegin()->unix_seconds() > now + kMostSecondsAhead) times.RemoveLast();
  if (!times.empty()) now = std::max(now, times.rbegin()->unix_seconds());
  Time& last = *times.Add();
  last.set_unix_seconds(now);
  last.set_position(position);
  for (int one = times.size() - 2; one > 0; --one) {
    const int64_t next = times[one + 1].unix_seconds();
    if (next - times[one - 1].unix_seconds() <= std::max(kFinestSeconds, (now - next) / kStepsInAnAge))
      times.DeleteSubrange(one, 1);
  }
}

Times::const_iterator FirstAfter(const Times& times, absl::Time time) {
  return std::ranges::upper_bound(times, absl::ToUnixSeconds(time), {}, &Time::unix_seconds);
}

}  // namespace

void EntryNotes::AddTo(pb::ItemLogEntry& entry, uint64_t position) const {
  google::protobuf::RepeatedPtrField<Staging> earlier;
  earlier.Swap(entry.mutable_stagings());
  for (const uint64_t generation : staged) {
    const auto noted = std::ranges::find(earlier, generation, &Staging::generation);
    Staging& staging = *entry.add_stagings();
    staging.set_generation(generation);
    staging.set_after(noted == earlier.end() ? position - 1 : noted->after());
  }
  if (clock) NoteTime(absl::ToUnixSeconds(clock()) + 1, position, *entry.mutable_times());
}

uint64_t PositionAtStaging(const pb::ItemLogHead& head, uint64_t generation) {
  const auto& stagings = head.entry().stagings();
  const auto noted = std::ranges::find(stagings, generation, &Staging::generation);
  return noted == stagings.end() ? head.position() : noted->after();
}

std::optional<uint64_t> PositionReachedBy(const pb::ItemLogHead& head, absl::Time time) {
  const Times& times = head.entry().times();
  const auto later = FirstAfter(times, time);
  return later == times.begin() ? std::nullopt : std::optional(std::prev(later)->position());
}

uint64_t PositionNotPassedAt(const pb::ItemLogHead& head, absl::Time time) {
  const Times& times = head.entry().times();
  const auto later = FirstAfter(times, time + absl::Seconds(1));  // since they are rounded up
  return later == times.end() ? head.position() : later->position() - 1;
}

}  // namespace genpin
