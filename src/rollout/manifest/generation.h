#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace genpin {

// A generation is an id and the SHA-256 (hex) of its manifest. Ids start at 1 and only grow.
struct GenerationKey {
  uint64_t id = 0;
  std::string manifest;
  uint32_t shards = 0;  // 0 if it has as many as the cluster was created with

  bool operator==(const GenerationKey&) const = default;
};

// Whether `text` is a SHA-256 in lower-case hex, and so safe as a file name.
bool IsDigest(std::string_view text);

}  // namespace genpin
