// Answers a gateway's questions for the attributes of items, and for the texts of their strings.
#pragma once

#include <span>

#include "io/sections/sections.h"
#include "roles/replica/circular_scan.h"

namespace genpin {

// Adds a SectionId::kValues for each entry of kValuesWanted, or else of kValuesIfKnown, as far as that is
// well-formed.
void AddFoundValues(const Sections& request, std::span<const QueuedScan::Target> targets,
                    SectionsBuilder& reply);

}  // namespace genpin
