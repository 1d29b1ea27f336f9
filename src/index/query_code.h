#pragma once

#include <span>
#include <string>

#include "index/codes.h"

namespace genpin {

// A rotated query rounded to 12 bits. Scans use the first 8, and hits are scored with all.
struct QueryCode {
  explicit QueryCode(std::span<const float> rotated);

  CodeRow row() const { return {reinterpret_cast<const int8_t*>(body.data()), sum, scale}; }

  std::string body;  // as it follows a QueryHeader
  int32_t sum = 0;
  float scale = 0;
};

}  // namespace genpin
