#include "commands/input/range_index.h"

#include <arrow/array.h>
#include <arrow/buffer.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>
#include <re2/re2.h>

#include <vector>

#include "absl/numeric/int128.h"
#include "absl/strings/str_cat.h"

namespace genpin {

std::optional<RangeIndex> RangeIndex::Of(const arrow::Schema& schema) {
  static const LazyRE2 kRange = {R"re((\{[^{}]*"kind":\s*"range"[^{}]*\}))re"};
  std::string range;
  if (schema.HasMetadata()) RE2::PartialMatch(schema.metadata()->Get("pandas").ValueOr(""), *kRange, &range);
  RangeIndex index;
  const auto number = [&](std::string_view key, int64_t* value) {
    return RE2::PartialMatch(range, absl::StrCat("\"", key, R"re(":\s*(-?\d+))re"), value);
  };
  if (!RE2::PartialMatch(range, R"re("name":\s*"([^"]+)")re", &index.name)) return std::nullopt;
  if (!schema.GetAllFieldIndices(index.name).empty()) return std::nullopt;
  if (number("start", &index.start) && number("stop", &index.stop)) number("step", &index.step);
  return index;
}

bool RangeIndex::Fits(size_t rows) const {
  return step != 0 && (absl::int128(stop) - start + step - (step > 0 ? 1 : -1)) / step == rows;
}

std::shared_ptr<arrow::Array> RangeIndex::Values(size_t first, size_t rows) const {
  std::vector<int64_t> values(rows);
  for (int64_t& value : values) value = static_cast<int64_t>(start + (absl::int128(first++) * step));
  return std::make_shared<arrow::Int64Array>(rows, arrow::Buffer::FromVector(std::move(values)));
}

}  // namespace genpin
