#pragma once

#include <cstdint>
#include <span>

#include "base/mix.h"
#include "search/filter/attributes.h"

namespace genpin {

// Tells whether two builds gave their items the same values, in whatever order of rows. 0 without any.
inline uint64_t AttributesDigest(const Attributes& attributes, std::span<const int64_t> ids) {
  uint64_t digest = 0;
  for (int number = 0; const Column& column : attributes.columns) {
    const uint64_t name = StringValue(attributes.schema[number++].name());
    for (size_t item = 0; item < ids.size(); ++item) {
      for (const Value value : column[item]) digest += Mix(Mix(name ^ ids[item]) ^ value);
    }
  }
  return digest;
}

}  // namespace genpin
