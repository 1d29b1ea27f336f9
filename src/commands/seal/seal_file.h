// What the tower's seal and the items' have in common.
#pragma once

#include <optional>
#include <string>

#include "absl/strings/str_format.h"
#include "base/file.h"
#include "base/json.h"
#include "base/status.h"
#include "commands/input/text_file.h"

namespace genpin {

inline constexpr uint32_t kSealFormat = 1;

template <typename... Args>
absl::Status BrokenSeal(const absl::FormatSpec<Args...>& format, const Args&... args) {
  return absl::FailedPreconditionError("the seal does not hold: " + absl::StrFormat(format, args...));
}

// Only a name that is not there at all is absent. A link to nothing, for example, is a damaged seal.
inline bool IsAbsent(const Path& path) {
  std::error_code ignored;
  return std::filesystem::symlink_status(path, ignored).type() == std::filesystem::file_type::not_found;
}

// Returns nothing if the file is absent. A seal that it returns has a well-formed checkpoint id.
template <typename Seal>
absl::StatusOr<std::optional<Seal>> ReadSealFile(const Path& path) {
  if (IsAbsent(path)) return std::nullopt;
  ASSIGN_OR_RETURN(const std::string json, ReadText(path));
  Seal seal;
  if (const absl::Status parsed = FromJson(json, seal); !parsed.ok())
    return BrokenSeal("%s is damaged (%s); copy or export it again", path.string(), parsed.message());
  RETURN_IF_ERROR(CheckFormat(path.string(), seal.format(), kSealFormat));
  const std::string& id = seal.checkpoint();
  if (id.size() != 64 || id.find_first_not_of("0123456789abcdef") != std::string::npos)
    return BrokenSeal("the checkpoint in %s is not 64 lower-case hex digits", path.string());
  return seal;
}

}  // namespace genpin
