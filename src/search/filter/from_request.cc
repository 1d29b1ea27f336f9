#include "search/filter/from_request.h"

namespace genpin {
namespace {

// NOLINTBEGIN(misc-no-recursion): protobuf's parsers limit how deep a message is.
void AppendViews(const AskedConditions& conditions, std::vector<SelectionRequest::Condition>& views) {
  for (const v1::Condition& asked : conditions) {
    views.push_back({.attribute = asked.attribute(),
                     .any_of = {asked.any_of().begin(), asked.any_of().end()},
                     .none_of = {asked.none_of().begin(), asked.none_of().end()},
                     .min = asked.has_min() ? std::optional(asked.min()) : std::nullopt,
                     .max = asked.has_max() ? std::optional(asked.max()) : std::nullopt,
                     .any_of_ints = asked.any_of_ints(),
                     .none_of_ints = asked.none_of_ints(),
                     .allow_missing = asked.allow_missing(),
                     .min_int = asked.has_min_int() ? std::optional(asked.min_int()) : std::nullopt,
                     .max_int = asked.has_max_int() ? std::optional(asked.max_int()) : std::nullopt});
    for (const v1::Branch& branch : asked.either())
      AppendViews(branch.all(), views.back().either.emplace_back());
  }
}

}  // namespace

void ForEachCondition(const AskedConditions& conditions,
                      absl::FunctionRef<void(const v1::Condition&)> visit) {
  for (const v1::Condition& condition : conditions) {
    visit(condition);
    for (const v1::Branch& branch : condition.either()) ForEachCondition(branch.all(), visit);
  }
}
// NOLINTEND(misc-no-recursion)

absl::StatusOr<Selection> SelectionOf(const v1::CandidatesRequest& request, const Schema& schema,
                                      const v1::Source& source) {
  SelectionRequest view{.exclude_bloom = request.exclude_bloom()};
  AppendViews(request.filter(), view.filter);
  AppendViews(source.filter(), view.filter);
  if (request.has_cap()) view.cap = {request.cap().attribute(), request.cap().most()};
  for (const auto* boosts : {&request.boosts(), &source.boosts()}) {
    for (size_t place = 0; const v1::Boost& asked : *boosts) {
      view.boosts.push_back(
          {asked.weight(), {}, asked.attribute(), asked.origin(), asked.half_life(), place++});
      AppendViews(asked.when(), view.boosts.back().when);
    }
  }
  return Selection::Check(view, schema);
}

}  // namespace genpin
