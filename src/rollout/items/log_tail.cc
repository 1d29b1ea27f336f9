#include "rollout/items/log_tail.h"

#include <algorithm>
#include <map>

#include "base/status.h"

namespace genpin {
namespace {

// By their starts, and then ascending.
using Followers = std::map<Joint, std::vector<SegmentName>>;

// A writer stores a segment only once all earlier positions are committed. So of several with one start, only
// the last can have been, and of twins the one that another follows. Null if that leaves a doubt.
const SegmentName* ChooseFollower(const Followers& followers, const Joint& joint) {
  if (!followers.contains(joint)) return nullptr;
  const std::vector<SegmentName>& rivals = followers.at(joint);
  const auto is_followed = [&](const SegmentName& name) { return followers.contains(name.end()); };
  const auto is_last = [&](const SegmentName& name) { return name.position == rivals.back().position; };
  const auto followed = std::ranges::find_if(rivals, is_followed);
  if (followed == rivals.end()) return std::ranges::count_if(rivals, is_last) == 1 ? &rivals.back() : nullptr;
  return std::ranges::count_if(rivals, is_followed) == 1 && is_last(*followed) ? &*followed : nullptr;
}

std::vector<SegmentName> FollowChain(std::span<const SegmentName> names, const Joint& from, uint64_t after,
                                     uint64_t through) {
  Followers followers;
  for (const SegmentName& name : names) {
    if (!name.is_pack() && name.position > after) followers[name.start()].push_back(name);
  }
  std::vector<SegmentName> chain;
  for (const SegmentName* next = ChooseFollower(followers, from);
       next != nullptr && next->position <= through; next = ChooseFollower(followers, next->end())) {
    chain.push_back(*next);
  }
  return chain;
}

// Only a segment's content names its run. Nothing if none of them is whole.
absl::StatusOr<std::optional<pb::ItemStream>> IdentifyStream(const ItemLog& log, const std::string& prefix,
                                                             std::span<const SegmentName> names) {
  for (const SegmentName& name : names) {
    const absl::StatusOr<pb::ItemSegment> segment = log.ReadSegmentUnder(prefix, name);
    if (IsLost(segment.status())) continue;
    RETURN_IF_ERROR(segment.status());
    for (const pb::ItemBatch& batch : segment->batches()) {
      if (batch.ids().empty()) continue;
      pb::ItemStream stream;
      stream.set_training_run(segment->training_run());
      stream.set_dim(batch.vectors_size() / batch.ids_size());
      return stream;
    }
  }
  return std::nullopt;
}

std::string PrefixOf(const pb::ItemStream& stream) { return ItemLog::SegmentPrefix(stream.training_run()); }

}  // namespace

Joint EndUnder(std::string_view prefix, const pb::ItemLogEntry& entry) {
  const auto known = std::ranges::find(entry.streams(), prefix, PrefixOf);
  return known == entry.streams().end() ? Joint() : LastSegmentOf(*known).end();
}

absl::Status ExtendStream(const ItemLog& log, const std::string& prefix, std::span<const SegmentName> later,
                          pb::ItemLogEntry& entry) {
  if (later.empty()) return absl::OkStatus();
  auto& streams = *entry.mutable_streams();
  if (const auto known = std::ranges::find(streams, prefix, PrefixOf); known != streams.end()) {
    known->clear_recent();
    known->add_recent(later.back().ToString());
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const std::optional<pb::ItemStream> found, IdentifyStream(log, prefix, later));
  if (found) (*streams.Add() = *found).add_recent(later.back().ToString());
  return absl::OkStatus();
}

absl::Status TakeUpTail(const ItemLog& log, uint64_t after, uint64_t position, uint64_t goal,
                        pb::ItemLogEntry& entry) {
  ASSIGN_OR_RETURN(const auto stored, log.ListAllStored());
  for (const auto& [prefix, names] : stored) {
    RETURN_IF_ERROR(
        ExtendStream(log, prefix, FollowChain(names, EndUnder(prefix, entry), after, position), entry));
  }
  entry.set_resumes_at(goal > position ? goal : 0);
  return absl::OkStatus();
}

}  // namespace genpin
