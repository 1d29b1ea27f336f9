#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace genpin {

// What one round asks of the shards, which is the same for all of them.
struct ShardRequests {
  // Empty for a shard that is not asked.
  std::string_view operator[](uint32_t shard) const {
    return std::ranges::binary_search(left_out, shard) ? std::string_view() : bytes;
  }

  std::string bytes;
  uint32_t shards = 1;
  std::vector<uint32_t> left_out;  // ascending
};

}  // namespace genpin
