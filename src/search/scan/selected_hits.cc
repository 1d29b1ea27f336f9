#include "search/scan/selected_hits.h"

#include <array>
#include <bit>

#include "absl/container/flat_hash_map.h"

namespace genpin {
namespace {

// So few of the values that are not blocked find their mark set.
constexpr size_t kMarksForAValue = 16;

bool Passes(const ScanSelection& selection, uint32_t attribute, std::span<const Value> values) {
  if (selection.Caps(attribute) && IsUnreadable(values)) return false;
  return std::ranges::all_of(selection.late, [&](const BlockList& list) {
    return list.attribute != attribute || list.Admits(values);
  });
}

}  // namespace

void HitJudge::Add(const ScanSelection* selection) {
  static_assert(kMostAttributes <= 64);
  Query& query = queries_.emplace_back(selection);
  if (selection == nullptr) return;
  size_t blocked = 0;
  for (const BlockList& list : selection->late) {
    query.attributes |= uint64_t{1} << list.attribute;
    blocked += list.values.size();
  }
  if (selection->cap) {
    query.capped = selection->cap->attribute;
    query.attributes |= uint64_t{1} << query.capped;
  }
  attributes_ |= query.attributes;
  const size_t marks = std::bit_ceil(std::max<size_t>(64, kMarksForAValue * blocked));
  query.shift = 64 - std::countr_zero(marks);
  query.first_mark = 64 * marks_.size();
  marks_.resize(marks_.size() + (marks / 64));
  for (const BlockList& list : selection->late) {
    for (const Value value : list.values.values())
      marks_[query.MarkOf(value) / 64] |= uint64_t{1} << (query.MarkOf(value) % 64);
  }
}

void HitJudge::Judge(std::span<FoundHit> found, const Attributes& attributes) const {
  for (uint64_t rest = attributes_; rest != 0; rest &= rest - 1) {
    const uint32_t attribute = std::countr_zero(rest);
    for (size_t first = 0; first < found.size(); first += kAtOnce) {
      JudgeBy(attribute, attributes.columns[attribute],
              found.subspan(first, std::min(kAtOnce, found.size() - first)));
    }
  }
}

// Each loop reads what the one before has asked for, and none has a branch that goes by the values.
void HitJudge::JudgeBy(uint32_t attribute, const Column& column, std::span<FoundHit> some) const {
  struct Case {
    FoundHit* found;
    const Value* values;
    size_t count;
  };
  std::array<Case, kAtOnce> room;
  const Query* const queries = queries_.data();
  const uint64_t* const marks = marks_.data();
  size_t count = 0;
  for (FoundHit& one : some) {
    if (one.query == FoundHit::kDropped || ((queries[one.query].attributes >> attribute) & 1U) == 0) continue;
    __builtin_prefetch(column.AddressOf(one.item));
    room[count++].found = &one;
  }
  const std::span cases = std::span(room).first(count);
  for (Case& own : cases) {
    const std::span<const Value> values = column[own.found->item];
    __builtin_prefetch(own.values = values.data());
    own.count = values.size();
  }
  size_t doubts = 0;
  for (const Case own : cases) {
    const Query& query = queries[own.found->query];
    const Value value = own.count == 0 ? 0 : own.values[0];
    if (query.capped == attribute) {
      own.found->hit.has_value = own.count != 0;
      own.found->hit.value = value;
    }
    const size_t mark = query.MarkOf(value);
    room[doubts] = own;
    doubts += ((marks[mark / 64] >> (mark % 64)) & 1U) | static_cast<size_t>(own.count != 1);
  }
  for (const Case& own : cases.first(doubts)) {
    uint32_t& query = own.found->query;
    query =
        Passes(*queries[query].selection, attribute, {own.values, own.count}) ? query : FoundHit::kDropped;
  }
}

size_t KeepBestOfEachValue(std::vector<Hit>& hits, uint32_t most) {
  if (hits.size() <= most) return 0;
  KeepBest(hits, hits.size());
  absl::flat_hash_map<Value, uint32_t> counts(hits.size());
  size_t kept = 0;
  for (const Hit& hit : hits) {
    if (!hit.has_value || ++counts[hit.value] <= most) hits[kept++] = hit;
  }
  const size_t removed = hits.size() - kept;
  hits.resize(kept);
  return removed;
}

}  // namespace genpin
