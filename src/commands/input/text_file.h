#pragma once

#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

// The path that stands for standard input.
inline constexpr std::string_view kStandardInput = "-";

// The text in a file, which may be gzipped, as UTF-8 with no byte-order marks and with \n ending each line.
// The file is UTF-8, or UTF-16 if it begins with that mark.
absl::StatusOr<std::string> ReadText(const Path& path);

// The same text in pieces of whole lines, each with the number of lines before it. Only a pipe or UTF-16 is
// held whole. A fault may show after earlier pieces have been visited.
using VisitText = absl::FunctionRef<absl::Status(std::string_view piece, size_t lines_before)>;
absl::Status ReadTextInPieces(const Path& path, VisitText visit);

// For messages.
std::string NameOfText(const Path& path);

}  // namespace genpin
