#pragma once

#include <span>
#include <string>

#include "index/messages.h"

namespace genpin {

// A rotated query rounded to 12 bits. Scans use the first 8, and hits are scored with all.
struct QueryCode {
  QueryCode(std::span<const float> rotated, size_t head_width);

  CodeRow row() const { return {reinterpret_cast<const int8_t*>(body.data()), header.sum, header.scale}; }

  QueryHeader header;  // with the fields that describe the codes
  std::string body;    // as it follows that
};

}  // namespace genpin
