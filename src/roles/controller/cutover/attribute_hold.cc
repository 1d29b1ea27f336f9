#include "roles/controller/cutover/attribute_hold.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "rollout/record/objections.h"

namespace genpin {
namespace {

std::string FaultOf(const pb::Attribute& serving, const Profiles& profiles) {
  const auto& schema = profiles.staged.attributes;
  const auto staged = std::ranges::find(schema, serving.name(), &pb::Attribute::name);
  if (staged == schema.end()) return absl::StrFormat("lacks the attribute \"%s\"", serving.name());
  if (staged->type() != serving.type() || staged->list() != serving.list())
    return absl::StrFormat("has another type for the attribute \"%s\"", serving.name());
  const double half = 0.5 * static_cast<double>(serving.items()) *
                      static_cast<double>(profiles.staged.items) /
                      static_cast<double>(profiles.serving.items);
  // Less three standard errors, so that an attribute of a few items holds nothing by chance.
  if (static_cast<double>(staged->items()) >= half - (3 * std::sqrt(half))) return "";
  return absl::StrFormat("has the attribute \"%s\" for %d items instead of %d", serving.name(),
                         staged->items(), serving.items());
}

bool IsInUse(std::string_view name, const LiveNodes& nodes) {
  return std::ranges::any_of(
      nodes, [&](const auto& node) { return std::ranges::count(node.second.attributes_in_use(), name) > 0; });
}

}  // namespace

std::string LacksAttributes(const Profiles& profiles, const LiveNodes& nodes,
                            const std::vector<std::string>& remembered, const pb::Record& record) {
  std::vector<std::string> all;
  std::vector<std::string> in_use;
  for (const pb::Attribute& attribute : profiles.serving.attributes) {
    const std::string fault = FaultOf(attribute, profiles);
    if (fault.empty()) continue;
    all.push_back(fault);
    if (IsInUse(attribute.name(), nodes) || std::ranges::count(remembered, attribute.name()) > 0)
      in_use.push_back(fault + ", which requests use");
  }
  // Only an operator ends a hold.
  const bool held = std::ranges::count(record.objections(), objection::kAttributes) > 0;
  return absl::StrJoin(in_use.empty() && held ? all : in_use, ", and ");
}

std::string DropsRequiredFilters(const Profiles& profiles) {
  std::vector<std::string_view> dropped;
  for (const std::string& name : profiles.serving.required_filters) {
    if (std::ranges::count(profiles.staged.required_filters, name) == 0) dropped.push_back(name);
  }
  if (dropped.empty()) return "";
  return absl::StrCat("was published without --require-filter ", absl::StrJoin(dropped, ","),
                      ", which the serving one has");
}

std::string FiltersWouldDiffer(const Profiles& profiles, const LiveNodes& nodes,
                               const std::vector<std::string>& remembered) {
  const std::string lacking = LacksAttributes(profiles, nodes, remembered, {});
  return lacking.empty() ? DropsRequiredFilters(profiles) : lacking;
}

}  // namespace genpin
