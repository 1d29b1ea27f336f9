#include "rollout/items/recent_writes.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "absl/hash/hash.h"
#include "rollout/items/item_client.h"

namespace genpin {
namespace {

// Those of ten minutes, at least.
constexpr size_t kMostSegments = 1 << 13;

// An addition touches the whole item.
std::vector<std::string> AttributesIn(const pb::ItemBatch& batch) {
  if (!batch.vectors().empty()) return {""};
  std::vector<std::string> names;
  for (const pb::ItemColumn& column : batch.columns()) names.push_back(column.attribute().name());
  return names;
}

size_t DigestOf(const pb::ItemBatch& batch) { return absl::HashOf(batch.SerializeAsString()); }

}  // namespace

RecentWrites::Touched RecentWrites::TouchedBy(const pb::ItemSegment& segment) {
  Touched touched;
  for (const pb::ItemBatch& batch : segment.batches()) {
    std::vector<int64_t>& ids = touched[AttributesIn(batch)];
    ids.insert(ids.end(), batch.ids().begin(), batch.ids().end());
  }
  for (std::vector<int64_t>& ids : std::views::values(touched)) {
    std::ranges::sort(ids);
    ids.shrink_to_fit();
  }
  return touched;
}

bool RecentWrites::Overlaps(const Touched& touched, const pb::ItemBatch& batch) {
  const std::vector<std::string> own = AttributesIn(batch);
  for (const auto& [names, ids] : touched) {
    if (std::ranges::find_first_of(names, own) == names.end()) continue;
    const auto is_touched = [&](int64_t id) { return std::ranges::binary_search(ids, id); };
    if (ids.empty() || std::ranges::any_of(batch.ids(), is_touched)) return true;
  }
  return false;
}

void RecentWrites::ForgetIds(Noted& noted) {
  for (std::vector<int64_t>& ids : std::views::values(noted.touched)) ids_ -= std::exchange(ids, {}).size();
}

void RecentWrites::Note(const SegmentName& name, const pb::ItemSegment& segment) {
  const Noted& noted = noted_.emplace(name.position, Noted{name, TouchedBy(segment)})->second;
  for (const std::vector<int64_t>& ids : std::views::values(noted.touched)) ids_ += ids.size();
  for (auto oldest = noted_.begin(); ids_ > most_ids_; ++oldest) ForgetIds(oldest->second);
  for (; noted_.size() > kMostSegments; noted_.erase(noted_.begin())) ForgetIds(noted_.begin()->second);
}

bool RecentWrites::Overtakes(const SegmentName& last, uint64_t seen, const pb::ItemBatch& batch) const {
  const SegmentName end = SegmentName::After(last, UINT64_MAX, "");
  for (const SegmentName* next = &end; next->previous_position > seen;) {
    const auto [first, after] = noted_.equal_range(next->previous_position);
    const auto found =
        std::find_if(first, after, [&](const auto& one) { return next->Follows(one.second.name); });
    if (found == after || Overlaps(found->second.touched, batch)) return true;
    next = &found->second.name;
  }
  return false;
}

void RecentWrites::Await(const pb::ItemBatch& batch) {
  if (batch.ids_size() <= awaited_.ids) return;
  std::vector<int64_t> ids(batch.ids().begin(), batch.ids().end());
  std::ranges::sort(ids);
  awaited_ = {DigestOf(batch), batch.ids_size(), {{AttributesIn(batch), std::move(ids)}}};
}

absl::Status RecentWrites::Check(const pb::ItemStream& stream, const pb::ItemSegment& next,
                                 const pb::ItemChange& change) {
  if (change.seen().empty()) return absl::OkStatus();
  if (change.seen_size() != change.batches_size())
    return absl::InvalidArgumentError("the change has the wrong number of positions");
  // A second addition at the same position changes nothing.
  const Touched in_entry = change.training_run().empty() ? TouchedBy(next) : Touched();
  const SegmentName last = LastSegmentOf(stream);
  pb::ItemRefusal refusal;
  if (awaited_.yields >= most_yields_) awaited_ = {};
  const bool is_awaited = std::ranges::any_of(change.batches(), [&](const pb::ItemBatch& batch) {
    return batch.ids_size() == awaited_.ids && DigestOf(batch) == awaited_.digest;
  });
  bool yields = false;
  for (int number = 0; const pb::ItemBatch& batch : change.batches()) {
    if (Overlaps(in_entry, batch) || Overtakes(last, change.seen(number), batch)) {
      refusal.add_batches(number);
      if (change.training_run().empty()) Await(batch);
    } else if (!is_awaited && awaited_.yields < most_yields_ && Overlaps(awaited_.touched, batch)) {
      refusal.add_batches(number);
      yields = true;
    }
    ++number;
  }
  awaited_.yields += yields ? 1 : 0;
  if (refusal.batches().empty() && is_awaited) awaited_ = {};
  if (refusal.batches().empty()) return absl::OkStatus();
  refusal.set_overtaken(true);
  refusal.set_reason("another write may have touched these items since this attempt began; make a new one");
  return absl::AbortedError(ReasonFor(change, refusal));
}

}  // namespace genpin
