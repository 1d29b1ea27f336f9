#include "roles/gateway/request/selections.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/request_limits.h"
#include "base/status.h"
#include "search/filter/from_request.h"

namespace genpin {

static_assert(kMaxRequestConditions == kMostConditions);

absl::StatusOr<const Selection*> Selections::Add(const v1::CandidatesRequest& request) {
  for (const std::string& name : required_) {
    if (std::ranges::count(request.filter(), name, &v1::Condition::attribute) > 0) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "filter has no condition on \"%s\", which this generation requires of every request", name));
  }
  if (!HasSelection(request)) return nullptr;
  ASSIGN_OR_RETURN(Selection selection, SelectionOf(request, schema_));
  for (const Condition& condition : selection.filter) used_.set(condition.attribute);
  if (selection.cap) used_.set(selection.cap->attribute);
  return &kept_.emplace_front(std::move(selection));
}

void Selections::Report(AttributeUse& use, Instant now) const {
  for (int i = 0; used_.any() && i < schema_.size(); ++i) {
    if (used_[i]) use.Note(schema_[i].name(), now);
  }
}

}  // namespace genpin
