#include "search/filter/scan_selection.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/raw_bytes.h"

namespace genpin {
namespace {

// Then come the conditions, each with its lists, the tiers, and last the Bloom filter.
struct Header {
  uint16_t conditions;
  uint8_t counts_capped;
  uint8_t tiers;
  Cap cap;  // none if its `most` is 0
};

// In place of an attribute, so that a release without branches refuses the selection.
constexpr uint32_t kEither = UINT32_MAX;

// Then come its lists, or else its branches. Each of those is a uint16 and so many conditions.
struct ConditionHeader {
  Value min;
  Value max;
  uint32_t attribute;
  uint32_t any_of;
  uint32_t none_of;
  uint8_t allow_missing;
  uint8_t late;
  uint16_t branches;
};

struct TierHeader {
  float floor;
  uint32_t values;
};

bool ConsumeList(std::string_view& bytes, size_t count, std::vector<Value>& list) {
  if (count > bytes.size() / sizeof(Value)) return false;
  list.resize(count);
  return Consume(bytes, list.data(), count) &&
         std::ranges::adjacent_find(list, std::greater_equal()) == list.end();
}

bool Fits(const Condition& condition, const Schema& schema) {
  if (std::cmp_greater_equal(condition.attribute, schema.size())) return false;
  const pb::Attribute& attribute = schema[static_cast<int>(condition.attribute)];
  return (TakesRanges(attribute) || !condition.has_range()) &&
         (TakesLists(attribute) || (condition.any_of.empty() && condition.none_of.empty()));
}

// NOLINTBEGIN(misc-no-recursion): branches are at most kMostNesting deep.
void AppendCondition(std::string& bytes, const Condition& condition, bool late) {
  const ConditionHeader own{.min = condition.min,
                            .max = condition.max,
                            .attribute = condition.either.empty() ? condition.attribute : kEither,
                            .any_of = static_cast<uint32_t>(condition.any_of.size()),
                            .none_of = static_cast<uint32_t>(condition.none_of.size()),
                            .allow_missing = static_cast<uint8_t>(condition.allow_missing),
                            .late = static_cast<uint8_t>(late),
                            .branches = static_cast<uint16_t>(condition.either.size())};
  Append(bytes, &own);
  Append(bytes, condition.any_of.data(), condition.any_of.size());
  Append(bytes, condition.none_of.data(), condition.none_of.size());
  for (const Filter& branch : condition.either) {
    const auto count = static_cast<uint16_t>(branch.size());
    Append(bytes, &count);
    for (const Condition& inner : branch) AppendCondition(bytes, inner, /*late=*/false);
  }
}

// Takes the conditions of one selection from the front of its bytes.
class ConditionReader {
 public:
  ConditionReader(std::string_view& bytes, const Schema& schema) : bytes_(bytes), schema_(schema) {}

  // False if it is malformed, or does not fit the schema.
  bool Read(Condition& condition, bool& late, size_t depth = 0) {
    ConditionHeader own{};
    if (++read_ > kMostConditions || !Consume(bytes_, &own)) return false;
    late = own.late != 0;
    if (own.attribute == kEither)
      return depth < kMostNesting && ReadBranches(own.branches, condition, depth + 1);
    condition = {
        .attribute = own.attribute, .allow_missing = own.allow_missing != 0, .min = own.min, .max = own.max};
    return ConsumeList(bytes_, own.any_of, condition.any_of) &&
           ConsumeList(bytes_, own.none_of, condition.none_of) && Fits(condition, schema_);
  }

 private:
  bool ReadBranches(size_t branches, Condition& condition, size_t depth) {
    while (condition.either.size() < branches) {
      uint16_t count = 0;
      if (!Consume(bytes_, &count) || count == 0) return false;
      for (Filter& branch = condition.either.emplace_back(); branch.size() < count;) {
        if (bool late = false; !Read(branch.emplace_back(), late, depth)) return false;
      }
    }
    return branches > 0;
  }

  std::string_view& bytes_;
  const Schema& schema_;
  size_t read_ = 0;
};
// NOLINTEND(misc-no-recursion)

}  // namespace

std::string ScanSelection::Encode(const Selection& selection, const ScanDuties& duties) {
  const std::string_view seen = duties.tests_seen ? selection.seen.bitset() : "";
  std::string bytes;
  if (selection.filter.empty() && !selection.cap && seen.empty()) return bytes;
  Header header{.conditions = static_cast<uint16_t>(selection.filter.size()),
                .counts_capped = static_cast<uint8_t>(duties.counts_capped),
                .tiers = static_cast<uint8_t>(duties.tiers.size()),
                .cap = selection.cap.value_or(Cap())};
  if (selection.cap) header.cap.most += std::min(duties.cap_room, UINT32_MAX - header.cap.most);
  Append(bytes, &header);
  for (uint64_t late = duties.late; const Condition& condition : selection.filter) {
    AppendCondition(bytes, condition, (late & 1U) != 0);
    late >>= 1U;
  }
  for (const Tier& tier : duties.tiers) {
    const TierHeader own{tier.floor, static_cast<uint32_t>(tier.values.size())};
    Append(bytes, &own);
    Append(bytes, tier.values.data(), tier.values.size());
  }
  bytes += seen;
  return bytes;
}

std::optional<ScanSelection> ScanSelection::Decode(std::string_view bytes, const Schema& schema) {
  Header header{};
  if (!Consume(bytes, &header)) return std::nullopt;
  ScanSelection selection{.counts_capped = header.counts_capped != 0};
  if (header.cap.most > 0) {
    if (!Fits({.attribute = header.cap.attribute, .any_of = {0}}, schema)) return std::nullopt;
    selection.cap = header.cap;
  }
  ConditionReader reader(bytes, schema);
  for (size_t i = 0; i < header.conditions; ++i) {
    Condition condition;
    bool late = false;
    if (!reader.Read(condition, late)) return std::nullopt;
    if (late && condition.only_blocks()) {
      selection.late.emplace_back(condition.attribute, condition.allow_missing,
                                  SortedValues(std::move(condition.none_of)));
    } else {
      selection.masked.push_back(std::move(condition));
    }
  }
  if (header.tiers > (selection.cap ? kMostTiers : 0)) return std::nullopt;
  selection.tiers.resize(header.tiers);
  for (Tier& tier : selection.tiers) {
    TierHeader own{};
    if (!Consume(bytes, &own) || std::isnan(own.floor) || own.values == 0 ||
        !ConsumeList(bytes, own.values, tier.values))
      return std::nullopt;
    tier.floor = own.floor;
  }
  if (!BloomFilter::IsValidSize(bytes.size())) return std::nullopt;
  selection.seen = bytes;
  return selection;
}

std::vector<Filter> ScanSelection::SplitByTier() {
  if (!cap || tiers.empty()) return {};
  std::vector<Filter> filters(tiers.size(), masked);
  Condition others{.attribute = cap->attribute, .allow_missing = true};
  for (size_t i = 0; i < tiers.size(); ++i) {
    filters[i].push_back({.attribute = cap->attribute, .any_of = tiers[i].values});
    others.none_of.insert(others.none_of.end(), tiers[i].values.begin(), tiers[i].values.end());
  }
  std::ranges::sort(others.none_of);
  masked.push_back(std::move(others));
  return filters;
}

}  // namespace genpin
