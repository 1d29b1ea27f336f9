#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace genpin {

// For comparing settings in one build. It goes when they are chosen.
inline int64_t Tunable(const std::string& name, int64_t usual) {
  const char* const value = std::getenv(("GENPIN_TUNE_" + name).c_str());  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? usual : std::stoll(value);
}

}  // namespace genpin
