#include "rollout/items/change_compactor.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "base/mix.h"
#include "base/status.h"

namespace genpin {
namespace {

// For each object, a flag for each of its values, in the order of KeepValues.
using Marks = std::vector<std::vector<bool>>;

// The values that have been met, of the ids whose hashes lie in a range. It narrows the range to stay small.
class MetValues {
 public:
  MetValues(uint64_t first, size_t most) : first_(first), most_(most) {}

  uint64_t last() const { return last_; }

  bool MeetsAgain(std::string_view attribute, int64_t id) {
    if (!Covers(id)) return false;
    auto ids = ids_.find(attribute);
    if (ids == ids_.end()) ids = ids_.try_emplace(std::string(attribute)).first;
    if (!ids->second.insert(id).second) return true;
    for (++size_; size_ > most_ && first_ < last_;) {
      last_ = first_ + ((last_ - first_) / 2);
      for (absl::flat_hash_set<int64_t>& met : std::views::values(ids_))
        size_ -= absl::erase_if(met, [&](int64_t one) { return !Covers(one); });
    }
    return false;
  }

 private:
  bool Covers(int64_t id) const { return first_ <= Mix(id) && Mix(id) <= last_; }

  const uint64_t first_;
  const size_t most_;
  uint64_t last_ = UINT64_MAX;
  size_t size_ = 0;
  std::map<std::string, absl::flat_hash_set<int64_t>, std::less<>> ids_;  // by attribute
};

absl::StatusOr<Marks> MarkReplaced(const ItemLog& log, std::span<const SegmentName> chain,
                                   size_t most_values) {
  Marks replaced(chain.size());
  for (uint64_t first = 0;;) {
    MetValues met(first, most_values);
    for (size_t member = chain.size(); member-- > 0;) {
      ASSIGN_OR_RETURN(pb::ItemSegment segment, log.ReadSegment("", chain[member]));
      std::vector<bool>& marks = replaced[member];
      size_t next = 0;
      RETURN_IF_ERROR(KeepValues(segment, [&](std::string_view name, int64_t id) {
        if (next == marks.size()) marks.push_back(false);
        if (met.MeetsAgain(name, id)) marks[next] = true;
        ++next;
        return false;
      }));
    }
    if (met.last() == UINT64_MAX) return replaced;
    first = met.last() + 1;
  }
}

}  // namespace

void ChangeCompactor::Look(const pb::ItemLogHead& head, Instant now) {
  if (head.position() < (seen_.empty() ? aged_ : seen_.back().position)) {
    seen_.clear();
    aged_ = compacted_bytes_ = 0;
  }
  seen_.emplace_back(now, head.position());
  for (; !seen_.empty() && now - seen_.front().at >= grace_; seen_.pop_front())
    aged_ = seen_.front().position;
}

absl::Status ChangeCompactor::Compact(const pb::ItemLogHead& head) {
  if (aged_ == 0) return absl::OkStatus();
  const pb::ItemStream& stream = StreamOf(head, "");
  ASSIGN_OR_RETURN(std::vector<SegmentName> chain, ListPackable(log_, stream));
  std::erase_if(chain, [&](const SegmentName& name) { return name.position > aged_; });
  uint64_t stored = 0;
  for (const SegmentName& name : chain) stored += name.bytes;
  if (stored <= std::max(limits_.pack_bytes, 2 * compacted_bytes_)) return absl::OkStatus();

  ASSIGN_OR_RETURN(const Marks replaced, MarkReplaced(log_, chain, limits_.values_in_memory));
  std::vector<SegmentName> members;
  pb::ItemSegment pack;
  uint64_t pack_bytes = 0;
  uint64_t left = 0;
  // A reader takes the longest object, so a pack in place of a single one might never be read.
  const auto store = [&] {
    left += members.size() == 1 ? members[0].bytes : pack_bytes;
    pack_bytes = 0;
    return StorePack(log_, stream, std::exchange(members, {}), std::exchange(pack, {}));
  };
  for (size_t member = 0; member < chain.size(); ++member) {
    ASSIGN_OR_RETURN(pb::ItemSegment segment, log_.ReadSegment("", chain[member]));
    auto mark = replaced[member].begin();
    RETURN_IF_ERROR(KeepValues(segment, [&](std::string_view, int64_t) { return !*mark++; }));
    const uint64_t bytes = segment.ByteSizeLong();
    if (!members.empty() &&
        (pack_bytes + bytes > limits_.pack_bytes || !chain[member].Follows(members.back())))
      RETURN_IF_ERROR(store());
    for (pb::ItemBatch& batch : *segment.mutable_batches()) *pack.add_batches() = std::move(batch);
    pack_bytes += bytes;
    members.push_back(chain[member]);
  }
  RETURN_IF_ERROR(store());
  compacted_bytes_ = left;
  return absl::OkStatus();
}

}  // namespace genpin
