// Answers a scan's questions for items by id.
#pragma once

#include <span>

#include "io/sections/sections.h"
#include "roles/replica/circular_scan.h"

namespace genpin {

// `reply`, and those of the items in the request's SectionId::kLookUp that the targets have, and any values
// that it wants besides.
Sections WithFoundItems(Sections reply, const Sections& request, std::span<const QueuedScan::Target> targets);

}  // namespace genpin
