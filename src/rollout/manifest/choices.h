#pragma once

#include <string>

#include "genpin/internal/manifest.pb.h"

namespace genpin {

// Whether their publishers chose the same, as a retry does. Timings and an index's files differ from run to
// run.
bool HaveSameChoices(const pb::Manifest& one, const pb::Manifest& other);
// Equal for those that have.
std::string ChoicesDigest(const pb::Manifest& manifest);

}  // namespace genpin
