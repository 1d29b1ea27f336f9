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

// What the operator has said of a list.
struct IdListForm {
  bool operator==(const IdListForm&) const = default;

  std::string column;         // of the ids; if empty, item_id
  bool ignore_notes = false;  // Neither the title nor a cell of several lines names an item.
};

// Reads all of `text`, which is as ReadText gives it, or fails with a message that starts with "line N: ".
//
// Every line is one id, blank, or the header, which is the first line to have the ids' column in any case and
// with any separators. If it has other separators than item_id, no other column may have a number or a link.
// Nor may a title above the header, or a cell over several lines.
absl::StatusOr<IdList> ParseIdList(std::string_view text, const IdListForm& form);

// For a list that `form` does not read: those that read some ids from it, one for each column.
std::vector<IdListForm> FormsThatRead(std::string_view text, const IdListForm& form);

// One id of a command line, or several with commas between them.
absl::StatusOr<std::vector<int64_t>> ParseIdArgument(std::string_view text);

}  // namespace genpin
