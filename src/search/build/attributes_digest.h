#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "absl/strings/str_format.h"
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

// "ID_VALUES_" for each of up to 16 items, both as short digests. Catalogs that overlap choose alike.
inline std::string AttributesSample(const Attributes& attributes, std::span<const int64_t> ids) {
  std::map<uint64_t, uint32_t> chosen;
  for (uint32_t item = 0; !attributes.columns.empty() && item < ids.size(); ++item) {
    if (chosen.size() < 16 || Mix(ids[item]) < chosen.rbegin()->first) chosen.emplace(Mix(ids[item]), item);
    if (chosen.size() > 16) chosen.erase(std::prev(chosen.end()));
  }
  std::string sample;
  for (const auto& [rank, item] : chosen) {
    const uint64_t values = AttributesDigest(attributes.Select(std::vector{item}), ids.subspan(item, 1));
    absl::StrAppendFormat(&sample, "%x_%x_", rank % 4096, values % 4096);
  }
  return sample;
}

}  // namespace genpin
