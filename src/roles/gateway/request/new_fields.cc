#include "roles/gateway/request/new_fields.h"

#include <algorithm>

#include "absl/strings/str_format.h"

namespace genpin {
namespace {

constexpr int kMostConditionsOf07 = 64;

// Of a request, or of a source whose request has so many `other_conditions`.
std::string_view NewFieldOfSelection(const auto& asked, int other_conditions) {
  const auto has_branches = [](const v1::Condition& condition) { return !condition.either().empty(); };
  if (!asked.boosts().empty()) return "`boosts`";
  if (std::ranges::any_of(asked.filter(), has_branches)) return "`either`";
  return asked.filter_size() + other_conditions > kMostConditionsOf07 ? "a filter of over 64 conditions" : "";
}

}  // namespace

std::string_view NewFieldOf(const v1::CandidatesRequest& request) {
  if (!request.return_attributes().empty()) return "`return_attributes`";
  std::string_view field = NewFieldOfSelection(request, 0);
  for (const v1::Source& source : request.sources()) {
    if (field.empty()) field = NewFieldOfSelection(source, request.filter_size());
  }
  return field;
}

const ReplicaEntry* EarlierReplica(const ReplicaList& replicas) {
  const auto found =
      std::ranges::find_if(replicas, [](const auto& one) { return one->live && one->before_08; });
  return found == replicas.end() ? nullptr : found->get();
}

absl::Status WhyNotWith(const ReplicaEntry& earlier, const v1::CandidatesRequest& request) {
  const std::string_view field = NewFieldOf(request);
  if (field.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s needs every replica to run 0.8.0 or later, and %s does not; finish the upgrade, which "
      "`genpin status` shows",
      field, earlier.name));
}

}  // namespace genpin
