// Which items may share a list. A filter that wants few of the parts then hides most tiles wholly, and the
// scan passes those over. See journal/parts-of-the-catalog.md.
//
// Parts change only what a search costs. No file records them, and no scan relies on them: masks go by the
// values that items have now, wherever they lie.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"

namespace genpin {

using Part = uint16_t;

// Both are places in the schema.
struct PartitionRules {
  std::optional<uint32_t> by_value;  // each of its common values gets a part
  std::optional<uint32_t> by_time;   // the items with its highest values get parts of their own
};

// The attributes of those names. INVALID_ARGUMENT if there is none, or it has the wrong type.
absl::StatusOr<uint32_t> AttributeToPartitionBy(const Schema& schema, std::string_view name);
absl::StatusOr<uint32_t> AttributeForRecency(const Schema& schema, std::string_view name);
// The first attribute of type `time`, or else the first whose numbers are Unix times, in seconds or in
// milliseconds.
std::optional<uint32_t> FirstTime(const Attributes& attributes);

// It knows nothing of the index's seed, as the proof needs.
struct Partition {
  // Shares out so many `lists`, going by the items of a uniform `sample`. Each part has some of those.
  static Partition Choose(const Attributes& attributes, const PartitionRules& rules, size_t items,
                          std::span<const uint32_t> sample, size_t lists);

  std::vector<Part> Of(std::span<const uint32_t> items) const;

  std::vector<Part> of_item;
  std::vector<size_t> lists;  // by part; whole blocks, but for the last
  Part first_recent = 0;      // or the number of parts, if none is
};

}  // namespace genpin
