#include "roles/gateway/request/selections.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/request_limits.h"
#include "base/status.h"
#include "roles/gateway/request/answer_values.h"
#include "search/filter/from_request.h"

namespace genpin {

static_assert(kMaxRequestConditions == kMostConditions && 2 * kMaxRequestBoosts == kMostBoosts);

namespace {

// Selection::Check sees only one source at a time.
absl::Status CheckConditionCount(const v1::CandidatesRequest& request) {
  size_t conditions = 0;
  const auto count = [&](const v1::Condition&) { ++conditions; };
  ForEachConditionOf(request, count);
  for (const v1::Source& source : request.sources()) ForEachConditionOf(source, count);
  if (conditions <= kMostConditions) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "filter has %d conditions with those of the sources, and the most is %d", conditions, kMostConditions));
}

absl::Status CheckRequired(const Filter& filter, const Schema& schema,
                           std::span<const std::string> required) {
  for (const std::string& name : required) {
    const std::optional<uint32_t> attribute = FindAttribute(schema, name);
    if (attribute && AlwaysTests(filter, *attribute)) continue;
    bool somewhere = false;
    ForEachTest(filter, [&](const Condition& test) { somewhere |= test.attribute == attribute; });
    return absl::InvalidArgumentError(absl::StrFormat(
        "filter has no condition on \"%s\"%s, which this generation requires of every request", name,
        somewhere ? " in some branch of an either" : ""));
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<const Selection*> Selections::Add(const v1::CandidatesRequest& request,
                                                 std::span<Source> sources) {
  ASSIGN_OR_RETURN(const std::vector<uint32_t> returned, ReturnedAttributes(request, schema_));
  std::bitset<kMostAttributes> used;
  for (const uint32_t attribute : returned) used.set(attribute);
  if (!HasSelection(request)) {
    RETURN_IF_ERROR(CheckRequired({}, schema_, required_));
    used_ |= used;
    return nullptr;
  }
  if (!request.sources().empty()) RETURN_IF_ERROR(CheckConditionCount(request));
  ASSIGN_OR_RETURN(const Selection* const shared, Keep(request, v1::Source::default_instance(), used));
  if (request.sources().empty()) RETURN_IF_ERROR(CheckRequired(shared->filter, schema_, required_));
  for (int place = 0; place < request.sources_size(); ++place) {
    const v1::Source& asked = request.sources(place);
    const absl::StatusOr<const Selection*> own = HasOwnSelection(asked) ? Keep(request, asked, used) : shared;
    if (!own.ok()) return Annotate(own.status(), absl::StrFormat("sources[%d]", place));
    RETURN_IF_ERROR(CheckRequired((*own)->filter, schema_, required_));
    const auto source = std::ranges::find(sources, place, &Source::number);
    if (source != sources.end()) source->selection = *own;
  }
  used_ |= used;
  return shared;
}

absl::StatusOr<const Selection*> Selections::Keep(const v1::CandidatesRequest& request,
                                                  const v1::Source& source,
                                                  std::bitset<kMostAttributes>& used) {
  ASSIGN_OR_RETURN(Selection selection, SelectionOf(request, schema_, source));
  const auto note = [&](const Condition& test) { used.set(test.attribute); };
  ForEachTest(selection.filter, note);
  for (const Boost& boost : selection.boosts) {
    ForEachTest(boost.when, note);
    if (boost.attribute) used.set(*boost.attribute);
  }
  if (selection.cap) used.set(selection.cap->attribute);
  return &kept_.emplace_front(std::move(selection));
}

void Selections::Report(AttributeUse& use, Instant now) const {
  for (int i = 0; used_.any() && i < schema_.size(); ++i) {
    if (used_[i]) use.Note(schema_[i].name(), now);
  }
}

}  // namespace genpin
