// What an item has in place of a value that its generation's type cannot hold, such as a number for a string.
// It fails every condition and cap on that attribute, since its true value might. See journal/bugs/B1421.
#pragma once

#include <array>
#include <span>

#include "search/filter/attributes.h"

namespace genpin {

// As a list it goes wherever values go. Its 128 bits are arbitrary, so a real list is less likely to equal it
// than two strings are to share a Value. It is never stored.
inline constexpr std::array<Value, 2> kUnreadable = {0x6b1f9c3ad2e74058, -0x35c8e1740fa96d2b};

inline bool IsUnreadable(std::span<const Value> values) {
  return values.size() == 2 && values[0] == kUnreadable[0] && values[1] == kUnreadable[1];
}

}  // namespace genpin
