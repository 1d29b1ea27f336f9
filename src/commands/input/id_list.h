// A list of item ids: one on each line, or a spreadsheet's CSV with a column of them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace genpin {

struct IdList {
  std::vector<int64_t> ids;
  std::string column;      // empty if the list has no header
  size_t title_lines = 0;  // above the header, and not blank
};

// `text` is as ReadText gives it. An empty `column` means the obvious one. Every line under the header is an
// id or blank. An error starts with "line N: ".
absl::StatusOr<IdList> ParseIdList(std::string_view text, const std::string& column);

// One id of a command line, or several with commas between them.
absl::StatusOr<std::vector<int64_t>> ParseIdArgument(std::string_view text);

}  // namespace genpin
