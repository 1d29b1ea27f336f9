#pragma once

#include <cstdint>

namespace genpin {

// SplitMix64, for hashes that are stored: absl::Hash differs from one process to the next.
constexpr uint64_t Mix(uint64_t value) {
  value += 0x9e3779b97f4a7c15;
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

}  // namespace genpin
