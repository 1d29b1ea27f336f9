#include "roles/gateway/request/selections.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/request_limits.h"
#include "base/status.h"
#include "search/filter/from_request.h"

namespace genpin {

static_assert(kMaxRequestConditions == kMostConditions);

absl::StatusOr<const Selection*> Selections::Add(const v1::CandidatesRequest& request,
                                                 std::span<Source> sources) {
  for (const std::string& name : required_) {
    const auto tests_it = [&](const auto& asked) {
      return std::ranges::count(asked.filter(), name, &v1::Condition::attribute) > 0;
    };
    if (tests_it(request) || (!request.sources().empty() && std::ranges::all_of(request.sources(), tests_it)))
      continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "filter has no condition on \"%s\", which this generation requires of every request", name));
  }
  if (!HasSelection(request)) return nullptr;
  std::bitset<kMostAttributes> used;
  ASSIGN_OR_RETURN(const Selection* const shared, Keep(request, v1::Source::default_instance(), used));
  for (int place = 0; place < request.sources_size(); ++place) {
    const v1::Source& asked = request.sources(place);
    const absl::StatusOr<const Selection*> own = asked.filter().empty() ? shared : Keep(request, asked, used);
    if (!own.ok()) return Annotate(own.status(), absl::StrFormat("sources[%d]", place));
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
  for (const Condition& condition : selection.filter) used.set(condition.attribute);
  if (selection.cap) used.set(selection.cap->attribute);
  return &kept_.emplace_front(std::move(selection));
}

void Selections::Report(AttributeUse& use, Instant now) const {
  for (int i = 0; used_.any() && i < schema_.size(); ++i) {
    if (used_[i]) use.Note(schema_[i].name(), now);
  }
}

}  // namespace genpin
