#pragma once

#include <cstdint>
#include <string>

namespace genpin {

// A generation is an id and the SHA-256 (hex) of its manifest. Ids start at 1 and only grow.
struct GenerationKey {
  uint64_t id = 0;
  std::string manifest;

  bool operator==(const GenerationKey&) const = default;
};

}  // namespace genpin
