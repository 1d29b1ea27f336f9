// Whether requests could go on filtering as they do. Each result is empty if they could, and otherwise
// completes "generation 7 ...". No I/O and no clock.
#pragma once

#include <string>

#include "roles/controller/cutover/holds.h"

namespace genpin {

// Among the attributes that gateways have lately seen in requests: one is gone, has another type, or has
// lost most of its values.
// Those in use are what `nodes` report, and what AttributesInUse has `remembered`.
std::string LacksAttributes(const Profiles& profiles, const LiveNodes& nodes,
                            const std::vector<std::string>& remembered, const pb::Record& record);

std::string DropsRequiredFilters(const Profiles& profiles);

// The same two for keys that a route moves from one model to another. `nodes` are narrowed to the first.
std::string FiltersWouldDiffer(const Profiles& profiles, const LiveNodes& nodes,
                               const std::vector<std::string>& remembered);

}  // namespace genpin
