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

// Reads all of `text`, which is as ReadText gives it, or fails with a message that starts with "line N: ".
//
// Every line is one id, blank, or the header. A title above the header, or a cell over several lines, passes
// only if it has no number and no link. The ids are in `column` or, if that is empty, in item_id. A column
// with another name for ids, such as video_id, is taken only if no other has a number or a link.
absl::StatusOr<IdList> ParseIdList(std::string_view text, const std::string& column);

// One id of a command line, or several with commas between them.
absl::StatusOr<std::vector<int64_t>> ParseIdArgument(std::string_view text);

}  // namespace genpin
