#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_replace.h"

namespace genpin {

// For a message that shows a command: `word` as one argument of a POSIX shell.
inline std::string ShellWord(std::string_view word) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || absl::StrContains("%+,-./:=@_", c); };
  if (!word.empty() && std::ranges::all_of(word, is_plain)) return std::string(word);
  return absl::StrCat("'", absl::StrReplaceAll(word, {{"'", R"('\'')"}}), "'");
}

}  // namespace genpin
