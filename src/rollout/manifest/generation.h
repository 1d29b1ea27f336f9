#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace genpin {

// A generation is an id and the SHA-256 (hex) of its manifest. Ids start at 1 and only grow.
struct GenerationKey {
  uint64_t id = 0;
  std::string manifest;

  bool operator==(const GenerationKey&) const = default;
};

// Whether `text` is a SHA-256 in lower-case hex, and so safe as a file name.
bool IsDigest(std::string_view text);

}  // namespace genpin
