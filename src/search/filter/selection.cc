#include "search/filter/selection.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "absl/strings/escaping.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

absl::Status WrongType(const pb::Attribute& attribute, std::string_view remedy) {
  return absl::InvalidArgumentError(
      absl::StrFormat("the attribute \"%s\" is %s; %s", attribute.name(), TypeName(attribute), remedy));
}

size_t ValuesIn(const SelectionRequest::Condition& asked) {
  return asked.any_of.size() + asked.none_of.size() + asked.any_of_ints.size() + asked.none_of_ints.size();
}

absl::Status CheckTests(const SelectionRequest::Condition& asked, const pb::Attribute& attribute) {
  const bool strings = !asked.any_of.empty() || !asked.none_of.empty();
  const bool ints = !asked.any_of_ints.empty() || !asked.none_of_ints.empty();
  const bool range = asked.min || asked.max || asked.min_int || asked.max_int;
  const bool takes_strings = attribute.type() == pb::Attribute::STRING;
  const bool takes_ints = attribute.type() == pb::Attribute::INT64;
  const bool takes_range = TakesRanges(attribute);
  const std::string_view tests = takes_strings  ? "any_of or none_of"
                                 : !takes_ints  ? "min or max"
                                 : !takes_range ? "any_of_ints or none_of_ints"
                                                : "any_of_ints, none_of_ints, min or max";
  if (!strings && !ints && !range) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "the condition on \"%s\" tests nothing; give it %s, or leave it out", attribute.name(), tests));
  }
  if ((strings && !takes_strings) || (ints && !takes_ints) || (range && !takes_range))
    return WrongType(attribute, absl::StrFormat("test it with %s", tests));
  return absl::OkStatus();
}

std::vector<Value> SetOf(std::span<const std::string_view> strings, std::span<const int64_t> ints) {
  std::vector<Value> values(ints.begin(), ints.end());
  std::ranges::transform(strings, std::back_inserter(values), StringValue);
  if (values.size() > 1) hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
  values.erase(std::ranges::unique(values).begin(), values.end());
  return values;
}

static_assert(std::numeric_limits<long double>::digits >= 64, "It must hold every int64 and every double.");

// The number that the caller meant by `field`, which is min or max, or by its integer form.
absl::StatusOr<std::optional<long double>> BoundOf(std::string_view field, std::optional<double> real,
                                                   std::optional<int64_t> whole,
                                                   const pb::Attribute& attribute) {
  const auto refuse = [&](std::string_view problem) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the %s of \"%s\" %s", field, attribute.name(), problem));
  };
  if (whole) {
    const auto exact = static_cast<long double>(*whole);
    if (!real || std::isnan(*real) || *real == exact) return exact;
    return refuse(absl::StrFormat("differs from its %s_int; give one of them", field));
  }
  if (!real) return std::nullopt;
  if (std::isnan(*real)) return refuse("is not a number");
  if (attribute.type() != pb::Attribute::INT64) return *real;
  if (*real == 0x1p63) return static_cast<long double>(INT64_MAX);  // No double is nearer to it.
  if (std::abs(*real) < 0x1p53 || std::abs(*real) >= 0x1p63) return *real;
  return refuse(absl::StrFormat(
      "is a double of 2^53 or more, so it may have been rounded; give the whole number as %s_int", field));
}

// The attribute's values from `min` to `max`, neither of which is rounded.
void SetRange(long double min, long double max, pb::Attribute::Type type, Condition& condition) {
  if (type == pb::Attribute::INT64) {
    if (min > INT64_MAX || max < INT64_MIN) return std::swap(condition.min, condition.max);
    if (min > INT64_MIN) condition.min = static_cast<Value>(std::ceil(min));
    if (max < INT64_MAX) condition.max = static_cast<Value>(std::floor(max));
    return;
  }
  // Neighbouring doubles have neighbouring values.
  const auto low = static_cast<double>(min);
  const auto high = static_cast<double>(max);
  if (min > -HUGE_VALL) condition.min = FloatValue(low) + (low < min ? 1 : 0);
  if (max < HUGE_VALL) condition.max = FloatValue(high) - (high > max ? 1 : 0);
}

absl::StatusOr<Condition> CheckTest(const SelectionRequest::Condition& asked, const Schema& schema) {
  if (asked.attribute.empty())
    return absl::InvalidArgumentError("a condition needs an attribute, or else an either with a branch");
  ASSIGN_OR_RETURN(const uint32_t number, AttributeNumber(asked.attribute, schema));
  const pb::Attribute& attribute = schema[static_cast<int>(number)];
  RETURN_IF_ERROR(CheckTests(asked, attribute));
  Condition condition{.attribute = number,
                      .allow_missing = asked.allow_missing,
                      .any_of = SetOf(asked.any_of, asked.any_of_ints),
                      .none_of = SetOf(asked.none_of, asked.none_of_ints)};
  ASSIGN_OR_RETURN(const auto min, BoundOf("min", asked.min, asked.min_int, attribute));
  ASSIGN_OR_RETURN(const auto max, BoundOf("max", asked.max, asked.max_int, attribute));
  if (min || max) SetRange(min.value_or(-HUGE_VALL), max.value_or(HUGE_VALL), attribute.type(), condition);
  return condition;
}

using AskedFilter = std::span<const SelectionRequest::Condition>;

// NOLINTBEGIN(misc-no-recursion): CheckLimits stops at kMostNesting, and comes first.
absl::StatusOr<Filter> CheckFilter(AskedFilter asked, const Schema& schema);

absl::StatusOr<Condition> CheckEither(const SelectionRequest::Condition& asked, const Schema& schema) {
  if (!asked.attribute.empty() || asked.allow_missing || ValuesIn(asked) > 0 || asked.min || asked.max ||
      asked.min_int || asked.max_int) {
    return absl::InvalidArgumentError(
        "a condition with either may have no attribute or test beside it; make those a condition of their "
        "own");
  }
  Condition condition;
  for (const AskedFilter branch : asked.either) {
    absl::StatusOr<Filter> all = branch.empty()
                                     ? absl::InvalidArgumentError("a branch needs a condition at least")
                                     : CheckFilter(branch, schema);
    if (!all.ok()) return Annotate(all.status(), absl::StrFormat("either[%d]", condition.either.size()));
    condition.either.push_back(*std::move(all));
  }
  return condition;
}

absl::StatusOr<Filter> CheckFilter(AskedFilter asked, const Schema& schema) {
  Filter filter;
  filter.reserve(asked.size());
  for (const SelectionRequest::Condition& one : asked) {
    ASSIGN_OR_RETURN(filter.emplace_back(),
                     one.either.empty() ? CheckTest(one, schema) : CheckEither(one, schema));
  }
  return filter;
}

struct FilterSize {
  void Add(AskedFilter filter, size_t depth) {
    nesting = std::max(nesting, depth);
    if (depth > kMostNesting) return;
    conditions += filter.size();
    for (const SelectionRequest::Condition& asked : filter) {
      values += ValuesIn(asked);
      for (const AskedFilter branch : asked.either) Add(branch, depth + 1);
    }
  }

  size_t conditions = 0;
  size_t values = 0;
  size_t nesting = 0;
};
// NOLINTEND(misc-no-recursion)

absl::StatusOr<Cap> CheckCap(const SelectionRequest::Cap& asked, const Schema& schema) {
  ASSIGN_OR_RETURN(const uint32_t number, AttributeNumber(asked.attribute, schema));
  const pb::Attribute& attribute = schema[static_cast<int>(number)];
  if (attribute.list() || attribute.type() == pb::Attribute::FLOAT)
    return WrongType(attribute, "only a string or an int64 can be capped");
  if (asked.most == 0) return absl::InvalidArgumentError("most must be at least 1");
  return Cap{number, asked.most};
}

absl::StatusOr<Boost> CheckBoost(const SelectionRequest::Boost& asked, const Schema& schema) {
  for (const auto& [field, number] : std::initializer_list<std::pair<std::string_view, double>>{
           {"weight", asked.weight}, {"origin", asked.origin}, {"half_life", asked.half_life}}) {
    if (!std::isfinite(number)) return absl::InvalidArgumentError(absl::StrFormat("%s is not finite", field));
  }
  if (asked.half_life < 0) return absl::InvalidArgumentError("half_life is negative");
  if (asked.origin != 0 && asked.half_life == 0)
    return absl::InvalidArgumentError("origin means nothing without a half_life; give one, or leave it out");
  if (asked.half_life > 0 && asked.attribute.empty())
    return absl::InvalidArgumentError("half_life needs an attribute, whose distance from origin it goes by");
  absl::StatusOr<Filter> when = CheckFilter(asked.when, schema);
  if (!when.ok()) return Annotate(when.status(), "when");
  Boost boost{
      .weight = asked.weight, .when = *std::move(when), .origin = asked.origin, .half_life = asked.half_life};
  if (asked.attribute.empty()) return boost;
  ASSIGN_OR_RETURN(const uint32_t number, AttributeNumber(asked.attribute, schema));
  const pb::Attribute& attribute = schema[static_cast<int>(number)];
  if (!TakesRanges(attribute))
    return WrongType(attribute, "only a single number can scale a weight, so test it in `when`");
  boost.attribute = number;
  boost.of_floats = attribute.type() == pb::Attribute::FLOAT;
  return boost;
}

absl::Status CheckLimits(const SelectionRequest& request) {
  FilterSize size;
  size.Add(request.filter, 0);
  const size_t in_filter = size.conditions;
  for (const SelectionRequest::Boost& boost : request.boosts) size.Add(boost.when, 0);
  const std::string_view filter = size.conditions > in_filter ? "filter, with the boosts' when," : "filter";
  if (size.nesting > kMostNesting)
    return absl::InvalidArgumentError(absl::StrFormat("%s nests either over %d deep", filter, kMostNesting));
  if (size.conditions > kMostConditions) {
    return absl::InvalidArgumentError(absl::StrFormat("%s has %d conditions, and the most is %d", filter,
                                                      size.conditions, kMostConditions));
  }
  if (size.values > kMostFilterValues) {
    return absl::InvalidArgumentError(
        absl::StrFormat("%s lists %d values, and the most is %d", filter, size.values, kMostFilterValues));
  }
  if (request.boosts.size() > kMostBoosts) {
    return absl::InvalidArgumentError(
        absl::StrFormat("there are %d boosts, and the most is %d", request.boosts.size(), kMostBoosts));
  }
  if (!BloomFilter::IsValidSize(request.exclude_bloom.size())) {
    return absl::InvalidArgumentError(
        absl::StrFormat("exclude_bloom has %d bytes, and needs a multiple of %d, up to %d; send the bitset "
                        "without its header",
                        request.exclude_bloom.size(), BloomFilter::kBlockBytes, BloomFilter::kMostBytes));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<uint32_t> AttributeNumber(std::string_view name, const Schema& schema) {
  if (const std::optional<uint32_t> number = FindAttribute(schema, name)) return *number;
  const auto append_name = [](std::string* out, const pb::Attribute& known) { out->append(known.name()); };
  return absl::InvalidArgumentError(
      absl::StrFormat("there is no attribute \"%s\"; this generation %s",
                      absl::Utf8SafeCEscape(name.substr(0, kLongestAttributeName)),
                      schema.empty() ? "has none, since its index was built without --attributes"
                                     : "has " + absl::StrJoin(schema, ", ", append_name)));
}

absl::StatusOr<Selection> Selection::Check(const SelectionRequest& request, const Schema& schema) {
  RETURN_IF_ERROR(CheckLimits(request));
  absl::StatusOr<Filter> filter = CheckFilter(request.filter, schema);
  if (!filter.ok()) return Annotate(filter.status(), "filter");
  Selection selection{.filter = *std::move(filter), .seen = BloomFilter(request.exclude_bloom)};
  if (request.cap) {
    const absl::StatusOr<Cap> cap = CheckCap(*request.cap, schema);
    if (!cap.ok()) return Annotate(cap.status(), "cap");
    selection.cap = *cap;
  }
  for (const SelectionRequest::Boost& asked : request.boosts) {
    absl::StatusOr<Boost> boost = CheckBoost(asked, schema);
    if (!boost.ok()) return Annotate(boost.status(), absl::StrFormat("boosts[%d]", asked.place));
    if (boost->weight != 0) selection.boosts.push_back(*std::move(boost));
  }
  return selection;
}

}  // namespace genpin
