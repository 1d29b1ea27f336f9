#include "commands/input/csv_column.h"

#include <arrow/array.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/compute/cast.h>
#include <arrow/type_traits.h>
#include <re2/re2.h>

#include <algorithm>
#include <ranges>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/attribute_cells.h"
#include "commands/input/declared_types.h"
#include "commands/input/ids.h"

namespace genpin {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

const arrow::LargeStringArray& Texts(const ArrayPtr& cells) {
  return static_cast<const arrow::LargeStringArray&>(*cells);
}

// These give null unless they can convert all the cells.
ArrayPtr AsFirstOf(const ArrayPtr& cells, const arrow::DataTypeVector& types) {
  // A cast goes on after it has failed, and words an error for each cell.
  const ArrayPtr first = cells->Slice(0, 100);
  for (const auto& type : types) {
    if (!arrow::compute::Cast(*first, type).ok()) continue;
    if (const auto cast = arrow::compute::Cast(*cells, type); cast.ok()) return *cast;
  }
  return nullptr;
}

ArrayPtr AsTimes(const ArrayPtr& cells) {
  using arrow::TimeUnit;
  return AsFirstOf(cells, {arrow::timestamp(TimeUnit::MICRO), arrow::timestamp(TimeUnit::MICRO, "UTC"),
                           arrow::timestamp(TimeUnit::NANO), arrow::timestamp(TimeUnit::NANO, "UTC")});
}

ArrayPtr AsBooleans(const ArrayPtr& cells) { return AsFirstOf(cells, {arrow::boolean()}); }

// As ids are read, since a cast through floats would take 4.81516E+11, and 12.000 for 12.
ArrayPtr AsIntegers(const ArrayPtr& cells) {
  arrow::Int64Builder integers;
  for (const std::optional<std::string_view> cell : Texts(cells)) {
    const absl::StatusOr<Id> id = cell ? ParseId(*cell) : Id();
    if (!id.ok()) return nullptr;
    CHECK((cell ? integers.Append(id->value) : integers.AppendNull()).ok());
  }
  return integers.Finish().ValueOrDie();
}

// As integers if they are, so that one that no double holds is noticed.
ArrayPtr AsFloats(const ArrayPtr& cells) {
  return AsFirstOf(cells, {arrow::int64(), arrow::uint64(), arrow::float64()});
}

// A number may be given as a boolean or a time, as it may in Parquet.
template <ArrayPtr (*kAsNumbers)(const ArrayPtr&)>
ArrayPtr AsAnyNumbers(const ArrayPtr& cells) {
  for (const auto as : {kAsNumbers, AsBooleans, AsTimes}) {
    if (ArrayPtr converted = as(cells)) return converted;
  }
  return nullptr;
}

ArrayPtr AsText(const ArrayPtr& cells) { return cells->ValidateFull().ok() ? cells : nullptr; }

std::optional<int64_t> FindIf(const CsvColumn& column, absl::FunctionRef<bool(std::string_view)> test) {
  for (int64_t row = 0; row < column.cells->length(); ++row) {
    if (column.cells->IsValid(row) && test(Texts(column.cells).Value(row))) return row;
  }
  return std::nullopt;
}

std::optional<int64_t> Find(const CsvColumn& column, const RE2& pattern) {
  return FindIf(column, [&](std::string_view cell) { return RE2::FullMatch(cell, pattern); });
}

absl::Status Bad(const CsvColumn& column, int64_t row, std::string_view problem) {
  return absl::InvalidArgumentError(absl::StrFormat("line %d: %s in column %s %s", column.lines[row],
                                                    QuotedCell(Texts(column.cells).Value(row)), column.name,
                                                    problem));
}

absl::StatusOr<ArrayPtr> Convert(const CsvColumn& column, ArrayPtr (*as)(const ArrayPtr&),
                                 std::string_view problem) {
  if (ArrayPtr converted = as(column.cells)) return converted;
  const auto rows = std::views::iota(int64_t{0}, column.cells->length());
  const auto converts_up_to = [&](int64_t row) { return as(column.cells->Slice(0, row + 1)) != nullptr; };
  return Bad(column, *std::ranges::partition_point(rows, converts_up_to), problem);
}

// What programs and spreadsheets print for a missing value. NA is Namibia, and none may be a rating.
bool IsPrintedNull(std::string_view cell) {
  static const auto& kNulls = *new absl::flat_hash_set<std::string_view>{
      "NULL",    "null",  "Null",   "(null)", "(NULL)", "N/A",      "n/a",  "\\N",
      "nan",     "NaN",   "NaT",    "None",   "<NA>",   "<nil>",    "#N/A", "#VALUE!",
      "#DIV/0!", "#REF!", "#NAME?", "#NUM!",  "#NULL!", "undefined"};
  return kNulls.contains(cell);
}

// A string that another program has put in place of the true one would pass a none_of for that.
absl::Status CheckStringsAreOriginal(const CsvColumn& column, const pb::Attribute& to) {
  static const LazyRE2 kShortened = {R"(-?\d([.,]\d+)?[eE]\+\d\d+)"};
  static const LazyRE2 kWholeFloat = {R"(-?\d+\.0)"};
  static const LazyRE2 kLongFloat = {R"(-?\d{5,}\.0)"};  // Beside 2.1.3, 2.0 is a version.
  const auto refuse = [&](int64_t row, std::string_view problem) {
    return Bad(column, row,
               absl::StrCat(problem, ", or if it is meant as written, add ", FlagToTakeAsText(to)));
  };
  if (const auto row = FindIf(column, CouldBeList)) return refuse(*row, "could be a list; write one string");
  if (const auto row = FindIf(column, IsPrintedNull))
    return refuse(*row, "could be text or no value; leave the cell empty");
  for (const RE2* form : {&*kShortened, AsFloats(column.cells) ? &*kWholeFloat : &*kLongFloat}) {
    if (const auto row = Find(column, *form))
      return refuse(*row, "was saved as a float, but the attribute is a string; write it as it was");
  }
  return absl::OkStatus();
}

// Where semicolons part the cells, a point may part the thousands.
std::optional<int64_t> FindThousands(const CsvColumn& column) {
  static const LazyRE2 kThousands = {R"(-?[1-9]\d{0,2}\.\d{3})"};
  static const LazyRE2 kFraction = {R"(.*\.(\d{0,2}|\d{4,})|-?(0?|\d{4,})\.\d+)"};
  return column.delimiter == ';' && !Find(column, *kFraction) ? Find(column, *kThousands) : std::nullopt;
}

}  // namespace

absl::StatusOr<ArrayPtr> ConvertCells(const CsvColumn& column, const pb::Attribute& to) {
  if (to.list())
    return Convert(column, ParseJsonLists,
                   R"(is no list like the others in JSON; write such as ["DE", "FR"])");
  if (to.time()) {
    pb::Attribute seconds = to;
    seconds.set_time(false);
    std::string problem =
        "is no ISO time like the others; write such as 2027-01-31 12:00:00, all with a zone or none";
    if (AsFloats(column.cells)) {
      absl::StrAppend(&problem, ", or if they are Unix seconds, and no spreadsheet's counts of days, add ",
                      FlagToDeclare(seconds));
    }
    return Convert(column, AsTimes, problem);
  }
  if (to.type() == pb::Attribute::INT64) {
    return Convert(
        column, AsAnyNumbers<AsIntegers>,
        "is no whole number like the others; write all its digits without separators, and nothing for "
        "no value");
  }
  if (to.type() == pb::Attribute::FLOAT) {
    if (const auto row = FindThousands(column))
      return Bad(column, *row, "could be a fraction or thousands; write thousands without a point");
    return Convert(column, AsAnyNumbers<AsFloats>,
                   "is no number like the others; write such as 1234.5, and nothing for no value");
  }
  if (!to.text()) RETURN_IF_ERROR(CheckStringsAreOriginal(column, to));
  return Convert(column, AsText, "is not UTF-8; save the file as that");
}

FittingType TypeThatFits(const CsvColumn& column) {
  const auto has_digit = [](std::string_view cell) { return std::ranges::any_of(cell, absl::ascii_isdigit); };
  const auto is_code = [](std::string_view cell) {
    return cell.size() > 1 && cell[0] == '0' && cell[1] != '.';
  };
  FittingType fitting{.is_sure = !FindIf(column, has_digit)};
  pb::Attribute& attribute = fitting.attribute;
  attribute.set_name(column.name);
  if (AsTimes(column.cells)) {
    attribute.set_type(pb::Attribute::FLOAT);
    attribute.set_time(true);
    fitting.is_sure = true;
  } else if (const ArrayPtr lists = ParseJsonLists(column.cells)) {
    const bool has_integers = arrow::is_integer(lists->type()->field(0)->type()->id());
    attribute.set_type(has_integers ? pb::Attribute::INT64 : pb::Attribute::STRING);
    attribute.set_list(true);
    fitting.is_sure = true;
  } else if (AsBooleans(column.cells) || (AsIntegers(column.cells) && !FindIf(column, is_code))) {
    attribute.set_type(pb::Attribute::INT64);
  } else if (!fitting.is_sure && AsFloats(column.cells) && !FindIf(column, is_code)) {
    attribute.set_type(pb::Attribute::FLOAT);
  }
  return fitting;
}

}  // namespace genpin
