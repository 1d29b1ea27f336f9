#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_cat.h"
#include "base/file.h"
#include "base/status.h"

namespace genpin {

// Passes `file` from `offset` to its end to `sink`, in constant memory. OUT_OF_RANGE if it is shorter.
inline absl::Status ReadPieces(const File& file, uint64_t offset, uint64_t piece_bytes,
                               absl::FunctionRef<absl::Status(std::string_view)> sink) {
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  if (offset > size)
    return absl::OutOfRangeError(absl::StrCat(file.path().string(), " ends before ", offset));
  for (std::string piece; offset < size; offset += piece.size()) {
    piece.resize(std::min(piece_bytes, size - offset));
    RETURN_IF_ERROR(file.Read(offset, piece.data(), piece.size()));
    RETURN_IF_ERROR(sink(piece));
  }
  return absl::OkStatus();
}

}  // namespace genpin
