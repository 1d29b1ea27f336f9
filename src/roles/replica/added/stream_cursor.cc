#include "roles/replica/added/stream_cursor.h"

#include <algorithm>
#include <utility>

#include "base/status.h"

namespace genpin {
namespace {

// Whether the place of `last` can no longer be seen: it is trimmed, given up, or in the midst of a pack.
bool IsHidden(const pb::ItemStream& stream, std::span<const SegmentName> unread, const SegmentName& last) {
  return last.position <= stream.trimmed() ||
         std::ranges::any_of(stream.lost(), [&](uint64_t lost) { return lost >= last.position; }) ||
         (!unread.empty() && unread.front().is_pack() && unread.front().previous_position < last.position);
}

}  // namespace

bool StreamCursor::IsLevel(const pb::ItemStream& stream, uint64_t after) const {
  const Joint end = LastSegmentOf(stream).end();
  return last_.position == 0 ? end.position <= after : end == last_.end();
}

absl::StatusOr<StreamCursor::Way> StreamCursor::Resume(const ItemLog& log, const pb::ItemStream& stream) {
  Way way;
  const uint32_t regains = stream.repairs().regains();
  const bool regained = regains > 0 && regains != regains_;
  if (last_.position > 0) {
    ASSIGN_OR_RETURN(std::vector<SegmentName> unread,
                     log.ListSegments(stream, last_.position, {.resuming = true}));
    const bool follows =
        unread.empty() ? LastSegmentOf(stream).end() == last_.end() : unread.front().Follows(last_);
    way.set_back = !follows && trust_ == Trust::kEarlierEpoch;
    if (!follows && !way.set_back && (contradicted() || !IsHidden(stream, unread, last_))) {
      trust_ = Trust::kContradicted;
      return absl::DataLossError(absl::StrCat(
          "the item log no longer has what this replica read at position ", last_.position,
          ". If the store and etcd have been set back without `genpin recover`, restart the replica"));
    }
    if (!way.set_back && !regained) way.unread = std::move(unread);
  }
  if (!way.unread) last_ = {};
  trust_ = Trust::kSound;
  if (regained) regains_ = regains;
  return way;
}

uint64_t StreamCursor::WholeThrough(std::span<const SegmentName> chain, uint64_t end) const {
  const auto lacking = std::ranges::upper_bound(chain, last_.position, {}, &SegmentName::position);
  if (lacking == chain.end()) return end;
  return lacking->is_pack() ? std::max(last_.position, lacking->previous_position) : lacking->position - 1;
}

}  // namespace genpin
