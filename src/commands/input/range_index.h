// pandas stores no column for an index of evenly spaced numbers, but describes it in the schema's metadata.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

namespace genpin {

struct RangeIndex {
  // Nothing unless the index has a name, which no column has.
  static std::optional<RangeIndex> Of(const arrow::Schema& schema);

  // The metadata outlives a filter or a split into partitions, and then says nothing of the rows.
  bool Fits(size_t rows) const;
  std::shared_ptr<arrow::Array> Values(size_t first, size_t rows) const;

  std::string name;
  int64_t start = 0;
  int64_t stop = 0;
  int64_t step = 0;  // stays so unless the metadata has all three
};

}  // namespace genpin
