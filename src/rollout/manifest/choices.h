#pragma once

#include <string>

#include "genpin/internal/manifest.pb.h"

namespace genpin {

// Whether their publishers chose the same, as a retry does. Timings and an index's files differ from run to
// run.
bool HaveSameChoices(const pb::Manifest& one, const pb::Manifest& other);
// Equal for those that have.
std::string ChoicesDigest(const pb::Manifest& manifest);
// The part of that which the next run of a job repeats, whatever has become of the catalog.
std::string FlagsDigest(const pb::Manifest& manifest);
// The names and types of its attributes. The index's own digest has only their values.
std::string AttributeTypes(const pb::IndexDescription& index);

}  // namespace genpin
