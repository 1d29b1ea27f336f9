#pragma once

#include <string>

#include "commands/publish/quality/quality.h"

namespace genpin {

// Empty, or the sign that a part of the tower was never written, by comparing it with the serving one.
std::string DoubtUnwrittenTower(const Appraisal& fresh, const Appraisal& serving);

}  // namespace genpin
