// The attributes of an answer's items, which a gateway asks for after its search: the bytes of
// SectionId::kValuesWanted and of kValues. Each has one part for each of some requests, end to end.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

// No response could hold more.
inline constexpr size_t kMostValueBytes = 4 << 20;

struct ValuesWanted {
  void AppendTo(std::string& bytes) const;
  // Null if the front of `bytes` is malformed.
  static std::optional<ValuesWanted> Consume(std::string_view& bytes);

  uint64_t attributes = 0;  // a bit for each
  std::vector<int64_t> ids;
  std::vector<Value> texts;  // wanted besides those of the items' values
};

struct FoundValues {
  // In place of the counts of an item that the replica does not hold.
  static constexpr uint32_t kNotHere = UINT32_MAX;

  void AppendTo(std::string& bytes) const;
  // Null if the front of `bytes` is malformed, or is no answer to `wanted`.
  static std::optional<FoundValues> Consume(std::string_view& bytes, const ValuesWanted& wanted);

  bool too_large = false;        // over kMostValueBytes, and then there is nothing else
  std::vector<uint32_t> counts;  // of values, for each id and within that for each attribute, ascending
  std::vector<Value> values;     // in that order
  Texts texts;                   // those that the replica has
};

}  // namespace genpin
