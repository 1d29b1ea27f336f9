// Plain values as the bytes that they have in memory, with no alignment.
#pragma once

#include <algorithm>
#include <cstddef>
#include <string>
#include <string_view>

namespace genpin {

template <class T>
void Append(std::string& bytes, const T* values, size_t count = 1) {
  bytes.append(reinterpret_cast<const char*>(values), count * sizeof(T));
}

// Moves values from the front of `bytes`, if it has that many.
template <class T>
bool Consume(std::string_view& bytes, T* values, size_t count = 1) {
  if (bytes.size() / sizeof(T) < count) return false;
  std::copy_n(bytes.data(), count * sizeof(T), reinterpret_cast<char*>(values));
  bytes.remove_prefix(count * sizeof(T));
  return true;
}

}  // namespace genpin
