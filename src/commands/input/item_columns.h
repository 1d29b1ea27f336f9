// Which columns of a Parquet table hold the items. `wanted` is the name that the user gave, or empty.
#pragma once

#include <arrow/type_fwd.h>

#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace genpin {

// In any case, it holds the tags of sealed rows, and is never taken for their ids.
inline constexpr const char* kTagColumn = "genpin_tag";

// Neither passes over a likely column because of its type, nor guesses between two.
absl::StatusOr<std::string> ChooseIdColumn(const arrow::Schema& schema, const std::string& wanted);
absl::StatusOr<std::string> ChooseVectorColumn(const arrow::Schema& schema, const std::string& wanted);

// Those that have a name, and a type that ids can have.
std::vector<std::string> PossibleIdColumns(const arrow::Schema& schema);

// Also as a tensor, or a vector of Spark ML.
bool IsListOfFloats(const arrow::DataType& type);

// Spark ML's vector type is a struct of type (1 if dense), size, indices and values.
bool IsSparkVector(const arrow::DataType& type);

}  // namespace genpin
