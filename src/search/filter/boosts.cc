#include "search/filter/boosts.h"

#include <algorithm>
#include <cfloat>
#include <cmath>

#include "search/filter/unreadable.h"

namespace genpin {
namespace {

// In size. A float holds the sum of so many.
constexpr double kLargestBoost = 1e37;
static_assert(kMostBoosts * kLargestBoost < FLT_MAX);
// Far more than the relative error of the few roundings in a double.
constexpr double kSlack = 1e-13;
// A boost that has decayed further may have lost digits.
constexpr double kLeastPrecise = 1e-200;

double Lowered(double number) { return number - (kSlack * std::min(std::abs(number), DBL_MAX)) - DBL_MIN; }
double Raised(double number) { return -Lowered(-number); }

Value Saturated(double whole) {
  if (whole >= 0x1p63) return INT64_MAX;
  return whole <= -0x1p63 ? INT64_MIN : static_cast<Value>(whole);
}

// It passes at least the values from `low` to `high`.
Condition RangeOf(const Boost& boost, double low, double high) {
  Condition range{.attribute = boost.attribute.value_or(0)};
  low = Lowered(std::min(low, DBL_MAX));
  high = Raised(std::max(high, -DBL_MAX));
  if (low > -HUGE_VAL) range.min = boost.of_floats ? FloatValue(low) : Saturated(std::ceil(low));
  if (high < HUGE_VAL) range.max = boost.of_floats ? FloatValue(high) : Saturated(std::floor(high));
  return range;
}

// NOLINTNEXTLINE(misc-no-recursion): branches are at most kMostNesting deep.
size_t NestingOf(const Condition& condition) {
  size_t nesting = 0;
  for (const Filter& branch : condition.either) {
    for (const Condition& inner : branch) nesting = std::max(nesting, 1 + NestingOf(inner));
  }
  return nesting;
}

// An item whose boost is over the levels' sum is over one of them.
Filter AboveAny(std::span<const Boost> boosts, std::span<const double> levels) {
  Condition any;
  for (size_t i = 0; i < boosts.size(); ++i) {
    if (std::optional<Filter> above = boosts[i].Above(levels[i])) any.either.push_back(*std::move(above));
  }
  if (any.either.size() == 1) return std::move(any.either.front());
  for (Filter& branch : any.either)
    std::erase_if(branch, [](const Condition& condition) { return NestingOf(condition) >= kMostNesting; });
  if (any.either.empty() || std::ranges::any_of(any.either, &Filter::empty)) return {};
  return {std::move(any)};
}

}  // namespace

double Boost::At(double number) const {
  const double factor = decays() ? std::exp2(-std::abs(number - origin) / half_life) : number;
  return std::clamp(weight * factor, -kLargestBoost, kLargestBoost);
}

double Boost::Highest() const {
  if (attribute && !decays()) return HUGE_VAL;
  const double whole = std::clamp<double>(weight, -kLargestBoost, kLargestBoost);
  return attribute || !when.empty() ? std::max(0., whole) : whole;
}

// An item that fails `when` gets 0, and a filter has no "not".
double Boost::LeastLevel() const { return when.empty() && !decays() ? -HUGE_VAL : 0; }

std::optional<Filter> Boost::Above(double level) const {
  if (level >= Highest()) return std::nullopt;
  if (level < LeastLevel() || level < -kLargestBoost) return Filter();
  Filter filter = when;
  if (!attribute || (decays() && level < kLeastPrecise)) return filter;
  if (decays()) {
    const double distance = Raised(half_life * (std::log2(weight / level) + kSlack));
    filter.push_back(RangeOf(*this, Lowered(origin) - distance, Raised(origin) + distance));
  } else {
    const double edge = level / weight;
    filter.push_back(weight > 0 ? RangeOf(*this, edge, HUGE_VAL) : RangeOf(*this, -HUGE_VAL, edge));
    filter.back().allow_missing = level < 0;
  }
  return filter;
}

std::optional<double> BoostOf(std::span<const Boost> boosts, ItemValues values_of) {
  double sum = 0;
  for (const Boost& boost : boosts) {
    const std::span<const Value> own = boost.attribute ? values_of(*boost.attribute) : std::span<Value>();
    if (IsUnreadable(own)) return std::nullopt;
    if ((boost.attribute && own.empty()) || (!boost.when.empty() && !Admits(boost.when, values_of))) continue;
    sum += boost.At(boost.attribute ? boost.NumberOf(own[0]) : 1);
  }
  return sum;
}

float BoostedScore(float product, double length, double boost) {
  return static_cast<float>(std::clamp<double>(std::fma(product, length, boost), -FLT_MAX, FLT_MAX)) + 0.F;
}

float ProductNeeded(float score, double length, double most) {
  if (score <= -FLT_MAX || most == HUGE_VAL) return -HUGE_VALF;
  // A sum that is rounded to `score` is over the float before it.
  const double lack = double{std::nextafter(score, -HUGE_VALF)} - most;
  if (length == 0) return lack > 0 ? FLT_MAX : -HUGE_VALF;
  const auto product = static_cast<float>(std::clamp<double>(Lowered(lack / length), -FLT_MAX, FLT_MAX));
  return std::nextafter(product, -HUGE_VALF);
}

// Bounds are added up in the order of BoostOf, so rounding cannot put a boost over one.
std::vector<BoostBand> BandsOf(std::span<const Boost> boosts, std::span<const double> levels) {
  std::vector<BoostBand> bands(1, {.bound = 0});
  for (; !levels.empty(); levels = levels.subspan(boosts.size())) {
    for (const double level : levels.first(boosts.size())) bands.back().bound += level;
    bands.push_back({0, AboveAny(boosts, levels)});
  }
  for (const Boost& boost : boosts) bands.back().bound += boost.Highest();
  return bands;
}

size_t BandWith(std::span<const BoostBand> bands, double boost) {
  size_t band = 0;
  while (band + 1 < bands.size() && boost > bands[band].bound) ++band;
  return band;
}

}  // namespace genpin
