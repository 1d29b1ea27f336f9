#include "search/build/partition.h"

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/mix.h"
#include "base/status.h"
#include "search/format/groups.h"
#include "search/format/runs.h"

namespace genpin {
namespace {

// One item in so many is recent.
constexpr size_t kOneRecentIn = 32;
// They get up to so many times their share of the lists, since a few lists would leave long residuals.
constexpr size_t kMostRecentSurplus = 2;
// A tile mixes the lists of a block, so parts get whole blocks.
constexpr size_t kBlock = 2 * kBlockLists;

absl::StatusOr<uint32_t> Named(const Schema& schema, std::string_view name) {
  if (const std::optional<uint32_t> found = FindAttribute(schema, name)) return *found;
  if (schema.empty()) return absl::InvalidArgumentError("the items have no attributes; give --attributes");
  const auto append_name = [](std::string* out, const pb::Attribute& one) { *out += one.name(); };
  return absl::InvalidArgumentError(
      absl::StrFormat("there is no attribute %s, only %s", name, absl::StrJoin(schema, ", ", append_name)));
}

// Of those items that have one, ascending.
std::vector<Value> SortedValuesOf(const Column& column, std::ranges::range auto&& items) {
  std::vector<Value> values;
  for (const size_t item : items) std::ranges::copy(column[item], std::back_inserter(values));
  std::ranges::sort(values);
  return values;
}

// Whether most lie between the years 2001 and 2096.
bool HoldsUnixTimes(const pb::Attribute& attribute, const Column& column) {
  const size_t judged = std::min<size_t>(column.size(), 4096);
  const auto spread = [&](size_t i) { return i * column.size() / judged; };
  const std::vector<Value> values =
      SortedValuesOf(column, std::views::iota(size_t{0}, judged) | std::views::transform(spread));
  if (values.empty()) return false;
  const auto percentile = [&](size_t percent) {
    const Value value = values[values.size() * percent / 100];
    return attribute.type() == pb::Attribute::FLOAT ? FloatOf(value) : static_cast<double>(value);
  };
  return std::ranges::any_of(std::array{1., 1e3}, [&](double second) {
    return percentile(10) >= 1e9 * second && percentile(99) <= 4e9 * second;
  });
}

// The latest time that is not recent. Items of one time stay together, so it takes the nearer end of theirs.
Value LatestOld(const Column& times, std::span<const uint32_t> sample) {
  const std::vector<Value> values = SortedValuesOf(times, sample);
  const size_t wanted = sample.size() / kOneRecentIn;
  if (values.size() <= wanted) return values.empty() || values[0] == INT64_MIN ? INT64_MAX : values[0] - 1;
  const auto edge = values.end() - static_cast<ptrdiff_t>(wanted) - 1;
  const auto [first, end] = std::ranges::equal_range(values, *edge);
  return first > values.begin() && edge - first + 1 < end - edge - 1 ? first[-1] : *edge;
}

// The parts of the old items, or of the recent ones. Each common value has one, and all others share the
// last. An item's whole list counts as one value, and so does having none.
class PartsByValue {
 public:
  // `column` may be null. Appends each part's share of `lists` to `lists_by_part`.
  PartsByValue(const Column* column, std::span<const uint32_t> sample, size_t lists,
               std::vector<size_t>& lists_by_part)
      : column_(column), last_(lists_by_part.size()) {
    const size_t blocks = lists / kBlock;
    // With less than half a block's worth, a part would take lists that others need more.
    const auto is_worth_a_part = [&](size_t items) { return 2 * items * blocks >= sample.size(); };
    std::vector<size_t> sizes;
    size_t rest = sample.size();
    for (const auto& [size, key] : CommonestFirst(sample)) {
      if (sizes.size() + 1 >= blocks || !is_worth_a_part(size) || !is_worth_a_part(rest - size)) break;
      parts_[key] = last_++;
      sizes.push_back(size);
      rest -= size;
    }
    sizes.push_back(rest);
    std::ranges::copy(ShareOut(lists, sizes), std::back_inserter(lists_by_part));
  }

  Part Of(size_t item) const {
    const auto found = parts_.empty() ? parts_.end() : parts_.find(KeyOf(item));
    return found == parts_.end() ? last_ : found->second;
  }

 private:
  uint64_t KeyOf(size_t item) const {
    uint64_t key = 0;
    for (const Value value : (*column_)[item]) key += Mix(value);
    return key;
  }

  std::vector<std::pair<size_t, uint64_t>> CommonestFirst(std::span<const uint32_t> sample) const {
    if (column_ == nullptr) return {};
    absl::flat_hash_map<uint64_t, size_t> counts;
    for (const uint32_t item : sample) ++counts[KeyOf(item)];
    std::vector<std::pair<size_t, uint64_t>> all;
    all.reserve(counts.size());
    for (const auto& [key, count] : counts) all.emplace_back(count, key);
    std::ranges::sort(all, std::greater());
    return all;
  }

  // Each block goes to the part whose lists are longest.
  static std::vector<size_t> ShareOut(size_t lists, std::span<const size_t> sizes) {
    std::vector<size_t> shares(sizes.size());
    const auto length = [&](size_t part) {
      return shares[part] == 0 ? INFINITY
                               : static_cast<double>(sizes[part]) / static_cast<double>(shares[part]);
    };
    for (; lists >= kBlock; lists -= kBlock)
      shares[std::ranges::max(std::views::iota(size_t{0}, sizes.size()), {}, length)] += kBlock;
    shares.back() += lists;
    return shares;
  }

  const Column* column_;
  Part last_;
  absl::flat_hash_map<uint64_t, Part> parts_;
};

}  // namespace

absl::StatusOr<uint32_t> AttributeToPartitionBy(const Schema& schema, std::string_view name) {
  ASSIGN_OR_RETURN(const uint32_t found, Named(schema, name));
  if (TakesLists(schema[static_cast<int>(found)])) return found;
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s is %s, whose values no filter can list; name one of strings or int64s, such as a language", name,
      TypeName(schema[static_cast<int>(found)])));
}

absl::StatusOr<uint32_t> AttributeForRecency(const Schema& schema, std::string_view name) {
  ASSIGN_OR_RETURN(const uint32_t found, Named(schema, name));
  if (TakesRanges(schema[static_cast<int>(found)])) return found;
  return absl::InvalidArgumentError(
      absl::StrFormat("%s is %s, which no filter can give a `min`; name a time, an int64 or a float", name,
                      TypeName(schema[static_cast<int>(found)])));
}

std::optional<uint32_t> FirstTime(const Attributes& attributes) {
  std::optional<uint32_t> undeclared;
  for (uint32_t number = 0; number < attributes.columns.size(); ++number) {
    const pb::Attribute& attribute = attributes.schema[static_cast<int>(number)];
    if (!TakesRanges(attribute)) continue;
    if (attribute.time()) return number;
    if (!undeclared && HoldsUnixTimes(attribute, attributes.columns[number])) undeclared = number;
  }
  return undeclared;
}

Partition Partition::Choose(const Attributes& attributes, const PartitionRules& rules, size_t items,
                            std::span<const uint32_t> sample, size_t lists) {
  const Column* const values = rules.by_value ? &attributes.columns[*rules.by_value] : nullptr;
  const Column* const times = rules.by_time ? &attributes.columns[*rules.by_time] : nullptr;
  Value latest_old = times == nullptr ? INT64_MAX : LatestOld(*times, sample);
  const auto is_recent = [&](size_t item) {
    return latest_old < INT64_MAX && !(*times)[item].empty() && (*times)[item][0] > latest_old;
  };
  const auto recent_in_sample = static_cast<size_t>(std::ranges::count_if(sample, is_recent));
  const size_t recent_lists =
      recent_in_sample * std::clamp(items / kListItems, lists, kMostRecentSurplus * lists) / sample.size();
  if (recent_lists == 0 || recent_lists + kBlock > lists) latest_old = INT64_MAX;

  std::vector<uint32_t> old_sample;
  std::vector<uint32_t> recent_sample;
  for (const uint32_t item : sample) (is_recent(item) ? recent_sample : old_sample).push_back(item);
  const size_t old_lists = recent_sample.empty() ? lists : (lists - recent_lists) / kBlock * kBlock;
  Partition partition;
  const PartsByValue old(values, old_sample, old_lists, partition.lists);
  partition.first_recent = partition.lists.size();
  std::optional<PartsByValue> recent;
  if (!recent_sample.empty()) recent.emplace(values, recent_sample, lists - old_lists, partition.lists);
  partition.of_item.resize(items);
  for (size_t item = 0; item < items; ++item)
    partition.of_item[item] = (recent && is_recent(item) ? *recent : old).Of(item);
  return partition;
}

std::vector<Part> Partition::Of(std::span<const uint32_t> items) const {
  std::vector<Part> parts(items.size());
  std::ranges::transform(items, parts.begin(), [&](uint32_t item) { return of_item[item]; });
  return parts;
}

}  // namespace genpin
