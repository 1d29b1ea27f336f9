#include "search/filter/top_counts.h"

#include <algorithm>
#include <cmath>

#include "base/raw_bytes.h"

namespace genpin {
namespace {

// A step has at least so many times the items of the one before.
constexpr double kGrowth = 1.04;

static_assert(sizeof(TopCounts::Entry) == 16);

}  // namespace

void TopCounts::Pick(const Attributes& attributes, size_t picks, absl::FunctionRef<float(size_t)> weight,
                     std::vector<Entry>& entries) {
  for (uint32_t attribute = 0; attribute < attributes.columns.size(); ++attribute) {
    if (!TakesRanges(attributes.schema[static_cast<int>(attribute)])) continue;
    const Column& column = attributes.columns[attribute];
    const size_t picked = std::min(picks, column.size());
    for (size_t i = 0; i < picked; ++i) {
      const size_t item = ((2 * i) + 1) * column.size() / (2 * picked);
      const float each = static_cast<float>(column.size()) / static_cast<float>(picked);
      if (column[item].size() == 1) entries.push_back({column[item][0], each * weight(item), attribute});
    }
  }
}

bool TopCounts::Parse(std::string_view bytes, std::vector<Entry>& entries) {
  std::vector<Entry> own(bytes.size() / sizeof(Entry));
  Consume(bytes, own.data(), own.size());
  const auto is_count = [](const Entry& entry) { return entry.items >= 0 && std::isfinite(entry.items); };
  if (!bytes.empty() || !std::ranges::all_of(own, is_count)) return false;
  entries.insert(entries.end(), own.begin(), own.end());
  return true;
}

TopCounts::TopCounts(std::vector<Entry> entries) {
  std::ranges::sort(entries, {}, [](const Entry& entry) { return std::pair(entry.attribute, ~entry.value); });
  double all = 0;
  double in_steps = 0;
  for (size_t i = 0; i < entries.size(); ++i) {
    const auto [value, items, attribute] = entries[i];
    all += items;
    const bool is_last = i + 1 == entries.size() || entries[i + 1].attribute != attribute;
    if (!is_last && (entries[i + 1].value == value || all < kGrowth * in_steps)) continue;
    steps_.push_back({value, static_cast<float>(in_steps = all), attribute});
    if (is_last) all = in_steps = 0;
  }
}

std::string TopCounts::Bytes() const {
  std::string bytes;
  for (size_t i = 0; i < steps_.size(); ++i) {
    Entry entry = steps_[i];
    if (i > 0 && steps_[i - 1].attribute == entry.attribute) entry.items -= steps_[i - 1].items;
    Append(bytes, &entry);
  }
  return bytes;
}

std::span<const TopCounts::Entry> TopCounts::StepsOf(uint32_t attribute) const {
  return std::ranges::equal_range(steps_, attribute, {}, &Entry::attribute);
}

double TopCounts::AtLeast(uint32_t attribute, Value value) const {
  const std::span steps = StepsOf(attribute);
  const auto end = std::ranges::upper_bound(steps, value, std::greater(), &Entry::value);
  return end == steps.begin() ? 0 : end[-1].items;
}

std::optional<Value> TopCounts::ReachedBy(uint32_t attribute, double items) const {
  const std::span steps = StepsOf(attribute);
  const auto end = std::ranges::upper_bound(steps, items, std::less(), &Entry::items);
  return end == steps.begin() ? std::nullopt : std::optional(end[-1].value);
}

}  // namespace genpin
