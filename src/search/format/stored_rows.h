// The section of an index file that has its items' vectors.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "search/format/section_table.h"
#include "search/math/floats.h"

namespace genpin {

constexpr std::string_view RowsSection(Precision precision) {
  return precision == Precision::kFloat16 ? index_section::kHalfRows : index_section::kRows;
}

class StoredRows {
 public:
  // Nothing for a file of format 2, or one that has no vectors.
  static std::optional<StoredRows> Of(const SectionTable& table);

  Precision precision() const { return precision_; }
  // Some of them, as [count, dim], without the rest of the file.
  absl::StatusOr<std::vector<float>> Read(ReadRange read, size_t first, size_t count) const;

 private:
  Precision precision_ = Precision::kFloat32;
  uint64_t offset_ = 0;
  uint64_t row_bytes_ = 0;
};

}  // namespace genpin
