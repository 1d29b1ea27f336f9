// Item ids as people write and name them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "search/filter/spelling.h"

namespace genpin {

struct Id {
  int64_t value = 0;
  bool wrapped = false;  // it was 2^63 or more, and became the negative id with the same bits
};

// A whole number of 64 bits, signed or not. "12.0" is 12, as far as doubles hold every integer.
absl::StatusOr<Id> ParseId(std::string_view text);

// Where `columns` has the name `wanted` or, if that is empty, item_id. Failing that, and if it has id or
// video_id, all that are named as ids of something. More than one is ambiguous.
std::vector<size_t> FindIdColumns(const std::vector<std::string>& columns, const std::string& wanted);

// Whether `name` says what its ids are of. If it does not, any other column of numbers could be the items'.
bool NamesItems(std::string_view name);

}  // namespace genpin
