#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"

namespace genpin {

// Gathers everything that is wrong with a tower, so that one new export can mend it all.
class Complaints {
 public:
  void Add(const absl::Status& status) {
    if (!status.ok() && std::ranges::find(lines_, status.message()) == lines_.end())
      lines_.emplace_back(status.message());
  }

  template <typename... Args>
  void Add(const absl::FormatSpec<Args...>& format, const Args&... args) {
    Add(absl::FailedPreconditionError(absl::StrFormat(format, args...)));
  }

  // One line for each.
  absl::Status status() const {
    return lines_.empty() ? absl::OkStatus()
                          : absl::FailedPreconditionError(absl::StrJoin(lines_, "\n  also, "));
  }

 private:
  std::vector<std::string> lines_;
};

}  // namespace genpin
