#include "rollout/items/hole_finder.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "absl/strings/str_format.h"
#include "base/status.h"

namespace genpin {

pb::ItemHole HoleBetween(const Joint& start, uint64_t through) {
  pb::ItemHole hole;
  hole.set_after(start.position);
  hole.set_mark(start.mark);
  hole.set_through(through);
  return hole;
}

absl::StatusOr<SegmentName> EndOfOnlyChain(std::string_view prefix, std::vector<SegmentName> names) {
  std::ranges::stable_sort(names, std::greater(), &SegmentName::position);
  const SegmentName& last = names.front();
  std::set<Joint> chain = {last.end()};
  std::set<Joint> followed;
  std::map<uint64_t, uint64_t> taken;  // the chain has nothing else at a position, or since the other
  for (const SegmentName& name : names) {
    followed.insert(name.start());
    if (!chain.contains(name.end())) continue;
    chain.insert(name.start());
    taken.emplace(name.position, name.position - 1);
    if (!name.is_pack()) taken[name.position] = name.previous_position;
  }
  for (const SegmentName& name : names) {
    const auto beside = taken.lower_bound(name.position);
    if (chain.contains(name.end()) || beside->second >= name.position) continue;
    const bool lost_a_race =
        !name.is_pack() && !followed.contains(name.end()) && name.position <= last.previous_position;
    if (lost_a_race) continue;
    return absl::DataLossError(absl::StrFormat(
        "a part of the item log is lost, and with it the record of whether this cluster wrote %s or %s under "
        "%s. Restore the part from a backup. Or move the other cluster's objects out of the store, which "
        "came "
        "with an earlier restore and so are the older ones, and run `genpin items repair`",
        last.ToString(), name.ToString(), prefix));
  }
  return last;
}

absl::StatusOr<Joint> HoleFinder::FindStart(const Joint& end) {
  RETURN_IF_ERROR(List());
  for (Joint at = end;;) {
    ASSIGN_OR_RETURN(at, StepDown(at));
    const bool borders_hole = std::ranges::any_of(stream_.repairs().holes(), [&](const pb::ItemHole& hole) {
      return at.position == hole.after() || at.position == hole.through();
    });
    if (at.position <= stream_.trimmed() || stored_.contains(at) || borders_hole) return at;
  }
}

absl::Status HoleFinder::List() {
  if (listed_) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<SegmentName> stored, log_.ListStored(stream_.training_run()));
  ASSIGN_OR_RETURN(entries_, log_.catalog().ListNumbers(ItemLog::kEntries));
  for (const SegmentName& name : RecentSegmentsOf(stream_)) Note(name);
  for (const SegmentName& name : stored) {
    Note(name);
    stored_.emplace(name.end(), name);
  }
  listed_ = true;
  return absl::OkStatus();
}

void HoleFinder::Note(const SegmentName& name) {
  if (!name.is_pack()) starts_.emplace(name.end(), name.start());
}

absl::StatusOr<Joint> HoleFinder::StepDown(const Joint& at) {
  Footing footing;
  if (!starts_.contains(at)) {
    ASSIGN_OR_RETURN(footing, ReadEntriesAround(at.position));
  }
  if (!starts_.contains(at)) RETURN_IF_ERROR(ReadSuccessor(at));
  return starts_.contains(at) ? starts_.at(at) : GoByStored(at, footing);
}

absl::StatusOr<HoleFinder::Footing> HoleFinder::ReadEntriesAround(uint64_t position) {
  const auto read_first = [&](auto positions) -> absl::StatusOr<Footing> {
    for (const uint64_t number : positions) {
      const absl::StatusOr<pb::ItemLogHead> entry = log_.ReadEntry(number);
      if (IsLost(entry.status())) continue;
      RETURN_IF_ERROR(entry.status());
      const pb::ItemStream& then = StreamOf(*entry, stream_.training_run());
      for (const SegmentName& name : RecentSegmentsOf(then)) Note(name);
      return Footing{LastSegmentOf(then).end(), number};
    }
    return Footing();
  };
  const auto later = std::ranges::lower_bound(entries_, position);
  RETURN_IF_ERROR(read_first(std::span(later, entries_.end())).status());
  return read_first(std::span(entries_.begin(), later) | std::views::reverse);
}

absl::Status HoleFinder::ReadSuccessor(const Joint& at) {
  for (const SegmentName& name : stored_ | std::views::values) {
    if (name.is_pack() || name.start() != at) continue;
    const absl::StatusOr<pb::ItemSegment> segment = log_.ReadSegment(stream_.training_run(), name);
    if (IsLost(segment.status())) continue;
    RETURN_IF_ERROR(segment.status());
    if (const std::optional<SegmentName> previous = SegmentName::Parse(segment->previous())) Note(*previous);
  }
  return absl::OkStatus();
}

absl::StatusOr<Joint> HoleFinder::GoByStored(const Joint& at, Footing footing) {
  const auto raise = [&](const Joint& joint) {
    if (joint.position > footing.through) footing = {joint, joint.position};
  };
  raise({stream_.trimmed()});
  for (const pb::ItemHole& hole : stream_.repairs().holes()) {
    if (hole.after() >= at.position) break;
    if (hole.through() >= at.position) return StartOf(hole);
    raise({hole.through()});
  }
  for (auto [damaged, end] = stored_.equal_range(at); damaged != end; ++damaged)
    raise(damaged->second.start());
  std::vector<SegmentName> between;
  for (const SegmentName& name : stored_ | std::views::values) {
    if (footing.through < name.position && name.position < at.position) between.push_back(name);
  }
  if (between.empty()) return footing.joint;
  ASSIGN_OR_RETURN(const SegmentName last,
                   EndOfOnlyChain(ItemLog::SegmentPrefix(stream_.training_run()), std::move(between)));
  const auto [first, end] = stored_.equal_range(last.end());
  if (std::none_of(first, end, [](const auto& one) { return one.second.is_pack(); }))
    guesses_.insert(last.end());
  return last.end();
}

}  // namespace genpin
