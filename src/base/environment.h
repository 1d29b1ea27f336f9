#pragma once

#include <cstdint>

#include "base/clock.h"

namespace genpin {

// Time and chance, which the simulation replaces.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual Instant Now() = 0;
  virtual void Sleep(Duration duration) = 0;
  virtual uint64_t Random() = 0;
};

// The boot clock and a random source. Thread-safe.
Environment& RealEnvironment();

}  // namespace genpin
