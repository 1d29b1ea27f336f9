#pragma once

#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

// The path that stands for standard input.
inline constexpr std::string_view kStandardInput = "-";

// The UTF-8 text in a file, which may be gzipped, with no byte-order marks and with \n ending each line.
absl::StatusOr<std::string> ReadText(const Path& path);

// For messages.
std::string NameOfText(const Path& path);

}  // namespace genpin
