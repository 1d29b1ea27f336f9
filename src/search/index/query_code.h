#pragma once

#include <span>

#include "search/index/messages.h"

namespace genpin {

// A rotated query rounded to 12 bits. Scans use the first 8, and hits are scored with all.
struct QueryCode {
  // Fills `body`, which has QueryBodyBytes and must outlive the code.
  QueryCode(std::span<const float> rotated, size_t head_width, char* body);

  CodeRow row() const {
    return {reinterpret_cast<const int8_t*>(body), header.head_sum + header.tail_sum, header.scale};
  }

  QueryHeader header;  // with the fields that describe the vector
  const char* body;    // as it follows that
};

}  // namespace genpin
