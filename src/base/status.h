// Early returns for absl::Status.
#pragma once

#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "absl/strings/str_cat.h"

#define RETURN_IF_ERROR(expression)                                         \
  do {                                                                      \
    if (absl::Status status_ = (expression); !status_.ok()) return status_; \
  } while (false)

#define GENPIN_JOIN_(a, b) a##b
#define GENPIN_JOIN(a, b) GENPIN_JOIN_(a, b)
#define GENPIN_ASSIGN_OR_RETURN(result, target, expression) \
  auto result = (expression);                               \
  if (!result.ok()) return std::move(result).status();      \
  target = *std::move(result)
#define ASSIGN_OR_RETURN(target, expression) \
  GENPIN_ASSIGN_OR_RETURN(GENPIN_JOIN(result_, __LINE__), target, expression)

namespace genpin {

// Puts "context: " before an error's message. OK stays OK.
inline absl::Status Annotate(const absl::Status& status, std::string_view context) {
  return status.ok() ? status : absl::Status(status.code(), absl::StrCat(context, ": ", status.message()));
}

}  // namespace genpin
