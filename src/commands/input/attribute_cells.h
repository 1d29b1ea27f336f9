// One Arrow column of attributes: the type that it stands for, and its values.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"
#include "search/filter/spelling.h"

namespace genpin {

// Null unless the texts are all lists of strings, or all lists of integers.
std::shared_ptr<arrow::Array> ParseJsonLists(const std::shared_ptr<arrow::Array>& cells);

// Booleans, and decimals without a fraction, are int64s. Timestamps and dates are times, and durations are
// floats, in seconds. Null for a column of no type, as writers save one that has only nulls or empty lists,
// and for JSON, whose type only its cells tell.
absl::StatusOr<std::optional<pb::Attribute>> AttributeOf(const arrow::Field& field);

// Whether DecodeCells can try to read the one as the other. Numbers are converted where that is exact, and a
// single value is a list of one.
bool ReadsAs(const pb::Attribute& stored, const pb::Attribute& wanted);

// Returns the values of all cells, sets how many each has, and adds their strings to `texts`. Nulls and NaN
// are no values. Throws if Arrow cannot convert them.
std::vector<Value> DecodeCells(const std::shared_ptr<arrow::Array>& cells, const pb::Attribute& as,
                               std::span<uint32_t> counts, TextsBuilder& texts);

}  // namespace genpin
