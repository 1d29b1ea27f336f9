#pragma once

#include <array>
#include <bit>
#include <cstdint>

namespace genpin {

// An IEEE half, as files store it.
struct Float16 {
  uint16_t bits;

  // A table is several times faster than the software conversion that portable x86 code gets.
  explicit operator float() const {
    static const auto kValues = [] {
      std::array<float, 1 << 16> values{};
      for (size_t i = 0; i < values.size(); ++i)
        values[i] = std::bit_cast<_Float16>(static_cast<uint16_t>(i));
      return values;
    }();
    return kValues[bits];
  }
};

}  // namespace genpin
