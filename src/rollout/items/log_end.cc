#include "rollout/items/log_end.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "rollout/items/hole_finder.h"
#include "rollout/items/log_tail.h"

namespace genpin {
namespace {

absl::StatusOr<bool> FollowsHead(const ItemLog& log, uint64_t position, const pb::ItemLogHead& head) {
  pb::LogLink link;
  RETURN_IF_ERROR(log.catalog().Unseal(StoreLayout::NumberedKey(ItemLog::kEntries, position), link));
  return link.parent() == head.digest();
}

// `known`, unless a later one is whole.
absl::StatusOr<pb::ItemLogHead> ReadNewestWhole(const ItemLog& log, std::span<const uint64_t> positions,
                                                const pb::ItemLogHead& known) {
  for (const uint64_t position : positions | std::views::reverse) {
    if (position <= known.position()) break;
    if (auto entry = log.ReadOwnEntry(position, known); !IsLost(entry.status())) return entry;
  }
  return known;
}

// Makes the stream under `prefix` end with the last of its segments up to `through`. `names` ascend.
absl::Status AdoptSegments(const ItemLog& log, const std::string& prefix, std::span<const SegmentName> names,
                           uint64_t through, pb::ItemLogHead& base) {
  const Joint end = EndUnder(prefix, base.entry());
  std::vector<SegmentName> later;
  std::set<Joint> strays;
  for (const SegmentName& name : names) {
    if (name.is_pack() || name.position <= base.position() || name.position > through) continue;
    if (name.previous_position <= base.position() ? name.start() != end : strays.contains(name.start())) {
      strays.insert(name.end());
    } else {
      later.push_back(name);
    }
  }
  if (later.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const SegmentName last, EndOfOnlyChain(prefix, later));
  later.push_back(last);
  return ExtendStream(log, prefix, later, *base.mutable_entry());
}

absl::StatusOr<MendedEnd> RebuildEnd(const ItemLog& log, const pb::ItemLogHead& head) {
  ASSIGN_OR_RETURN(const uint64_t end, log.FindEnd());
  ASSIGN_OR_RETURN(const std::vector<uint64_t> positions, log.catalog().ListNumbers(ItemLog::kEntries));
  ASSIGN_OR_RETURN(pb::ItemLogHead base, ReadNewestWhole(log, positions, head));
  if (base.position() >= end) return MendedEnd();
  ASSIGN_OR_RETURN(const auto streams, log.ListAllStored());
  for (const auto& [prefix, names] : streams) RETURN_IF_ERROR(AdoptSegments(log, prefix, names, end, base));
  ASSIGN_OR_RETURN(const uint64_t last_segment, log.FindLastSegment());
  RETURN_IF_ERROR(TakeUpTail(log, end, end + 1, last_segment, *base.mutable_entry()));
  RETURN_IF_ERROR(StoreEntry(log, end + 1, head, base.entry()));
  return MendedEnd{true, base.position(), end};
}

}  // namespace

absl::Status CheckStoreReaches(const ItemLog& log, const pb::ItemLogHead& head) {
  if (head.position() == 0) return absl::OkStatus();
  const absl::StatusOr<pb::ItemLogHead> own = log.ReadEntry(head.position());
  if (!IsLost(own.status())) RETURN_IF_ERROR(own.status());
  if (own.ok() ? own->digest() == head.digest() : absl::IsDataLoss(own.status())) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<uint64_t> positions, log.catalog().ListNumbers(ItemLog::kEntries));
  if (!positions.empty() && positions.back() > head.position()) {
    if (!own.ok()) return absl::OkStatus();  // A restored etcd may name an entry that is long cleaned up.
    ASSIGN_OR_RETURN(const bool mended, FollowsHead(log, positions.back(), head));
    if (mended) return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("this store lacks %s, the item log's last entry, so it is a copy or has lost that. "
                      "Check --store. If it "
                      "is the one that all nodes use, run `genpin items repair`",
                      StoreLayout::NumberedKey(ItemLog::kEntries, head.position())));
}

absl::Status StoreEntry(const ItemLog& log, uint64_t position, const pb::ItemLogHead& head,
                        const pb::ItemLogEntry& entry) {
  pb::LogLink link;
  link.set_base(head.position());
  link.set_parent(head.digest());
  pb::ItemLogEntry content = entry;
  content.set_format(kItemLogFormat);
  const absl::Status created = log.catalog().store().Create(
      StoreLayout::NumberedKey(ItemLog::kEntries, position),
      StoreLayout::SealBytes(link.SerializeAsString() + content.SerializeAsString()));
  return absl::IsAlreadyExists(created) ? absl::OkStatus() : created;
}

absl::StatusOr<MendedEnd> MendEnd(const ItemLog& log, const pb::ItemLogHead& head) {
  const absl::StatusOr<pb::ItemLogHead> newest = log.ReadNewest(head);
  if (absl::IsDataLoss(newest.status())) return RebuildEnd(log, head);
  RETURN_IF_ERROR(newest.status());
  absl::Status whole = CheckStoreReaches(log, head);
  if (whole.ok() && newest->position() > 0) whole = log.ReadEntry(newest->position()).status();
  if (whole.ok()) return MendedEnd();
  if (!IsLost(whole) && !absl::IsFailedPrecondition(whole)) return whole;
  RETURN_IF_ERROR(StoreEntry(log, newest->position() + 1, head, newest->entry()));
  return MendedEnd{.changed = true};
}

}  // namespace genpin
