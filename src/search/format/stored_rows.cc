#include "search/format/stored_rows.h"

#include "base/status.h"

namespace genpin {

std::optional<StoredRows> StoredRows::Of(const SectionTable& table) {
  for (const Precision precision : {Precision::kFloat16, Precision::kFloat32}) {
    const SectionTable::Entry* const entry = table.Find(RowsSection(precision));
    if (entry == nullptr) continue;
    StoredRows rows;
    rows.precision_ = precision;
    rows.offset_ = entry->offset;
    rows.row_bytes_ = table.dim * BytesOf(precision);
    return rows;
  }
  return std::nullopt;
}

absl::StatusOr<std::vector<float>> StoredRows::Read(ReadRange read, size_t first, size_t count) const {
  ASSIGN_OR_RETURN(const std::string bytes, read(offset_ + (first * row_bytes_), count * row_bytes_));
  return Floats(std::as_bytes(std::span(bytes)), precision_).Copy();
}

}  // namespace genpin
