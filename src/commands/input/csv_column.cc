#include "commands/input/csv_column.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <re2/re2.h>

#include <algorithm>
#include <ranges>

#include "absl/functional/function_ref.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/attribute_cells.h"
#include "commands/input/ids.h"

namespace genpin {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

ArrayPtr AsNumbers(const ArrayPtr& cells) {
  using arrow::TimeUnit;
  for (const auto& type : {arrow::int64(), arrow::uint64(), arrow::boolean(), arrow::float64(),
                           arrow::timestamp(TimeUnit::MICRO), arrow::timestamp(TimeUnit::MICRO, "UTC"),
                           arrow::timestamp(TimeUnit::NANO), arrow::timestamp(TimeUnit::NANO, "UTC")}) {
    if (const auto cast = arrow::compute::Cast(*cells, type); cast.ok()) return *cast;
  }
  return nullptr;
}

ArrayPtr AsText(const ArrayPtr& cells) { return cells->ValidateFull().ok() ? cells : nullptr; }

using CellTest = absl::FunctionRef<bool(std::string_view)>;

auto Matches(const RE2& pattern) {
  return [&pattern](std::string_view cell) { return RE2::FullMatch(cell, pattern); };
}

class TextColumn {
 public:
  explicit TextColumn(const CsvColumn& column)
      : name_(column.name), cells_(column.cells), lines_(column.lines), delimiter_(column.delimiter) {}

  absl::StatusOr<ArrayPtr> Typed(const pb::Attribute* known) const {
    static const LazyRE2 kList = {R"(\[.*\]|\{.*\}|\('.*\))"};
    static const LazyRE2 kNumber = {
        R"([-+(\x{2212}\p{Sc}\p{Zs}.']*\d[-+\d.,:/'%)\p{Sc}\p{Zs}]*([eET][-+]?\d[-+\d:.Z]*)?)"};
    static const LazyRE2 kTimeInWords = {
        R"((?i)(\pL+,? )?(\d\d?(st|nd|rd|th|\.)?[-/ ]?)?)"
        R"((jan(uary?)?|feb(ruary?)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?))"
        R"([-/., ]+(\d\d?(st|nd|rd|th)?[-/, ]+)?\d\d(\d\d)?([,: ] ?\d.*)?)"
        R"(|\d\d?-\pL{3}-\d{2,4}|[-/.\d]+[ T]\d\d?:[\d:.]+ ?([AP]M|UTC|GMT)|-?\d+ days?,? \+?\d+:[\d:.]+)"};
    static const LazyRE2 kCode = {R"(0[\dx]\w*)"};
    static const LazyRE2 kLong = {R"([-+]?\d{16,}(\.0*)?)"};
    if (cells_->null_count() == cells_->length()) return std::make_shared<arrow::NullArray>(cells_->length());
    if (known != nullptr) {
      if (known->list()) return Lists();
      return known->type() == pb::Attribute::STRING ? Text() : Numbers(known->type() == pb::Attribute::INT64);
    }
    const ArrayPtr numbers = AsNumbers(cells_);
    if (numbers == nullptr) {
      if (Find(*kList)) return Lists();
      if (Most(Matches(*kNumber)) || Most(Matches(*kTimeInWords))) return Numbers(false);
      if (const auto row = Find(*kNumber))
        return Bad(*row, "is a number among texts; make them all one or the other");
      return Text();
    }
    std::optional<int64_t> code = Find(*kCode);
    if (!code && numbers->type_id() == arrow::Type::DOUBLE) code = Find(*kLong);
    if (code) return Bad(*code, "would lose digits as a number; write it plainly");
    RETURN_IF_ERROR(CheckNumbersAreExact(NamesAnId(name_)));
    return numbers;
  }

 private:
  absl::StatusOr<ArrayPtr> Lists() const {
    return Convert(ParseJsonLists, R"(is no list like the others in JSON; write such as ["DE", "FR"])");
  }

  absl::StatusOr<ArrayPtr> Numbers(bool whole) const {
    RETURN_IF_ERROR(CheckNumbersAreExact(whole));
    return Convert(AsNumbers,
                   "should be a number or a time, all in one form; write such as 1234.5 or 2027-01-31 "
                   "12:00:00, and nothing for no value");
  }

  // What spreadsheets make of long numbers, thousands and dates would read as other numbers.
  absl::Status CheckNumbersAreExact(bool whole) const {
    static const LazyRE2 kExponent = {R"([-+]?[\d.]+[eE][-+]?\d+)"};
    static const LazyRE2 kShortened = {R"(-?\d(\.\d{1,5})?E\+0?1\d)"};
    static const LazyRE2 kThousands = {R"(-?[1-9]\d{0,2}\.\d{3})"};
    static const LazyRE2 kFraction = {R"(.*\.(\d{0,2}|\d{4,})|-?(0?|\d{4,})\.\d+)"};
    if (const auto row = Find(whole ? *kExponent : *kShortened))
      return Bad(*row, "may have lost digits, as in a spreadsheet; write it in full");
    if (const auto row = Find(*kThousands); row && (whole || (delimiter_ == ';' && !Find(*kFraction))))
      return Bad(*row, "could be a fraction or thousands; write thousands without a point");
    if (!HoldsSerialDates()) return absl::OkStatus();
    return Bad(Find(RE2(".+")).value_or(0),
               "could be a spreadsheet's count of days; write dates such as 2027-01-31");
  }

  bool HoldsSerialDates() const {
    static const LazyRE2 kDateName = {
        R"((?i:(^|[^a-z])(date(time)?|timestamp|expir(es|y|ation)|embargo)($|[^a-z])|[-_ ](at|on|from|until)$)"
        R"(|^(publish|releas|creat|upload|updat)(ed|e?[-_ ]?time)$)|[a-z](Date|At$))"};
    constexpr double k1970 = 25'569;
    constexpr double k2100 = 73'051;
    constexpr double kNever = 2'958'465;  // 9999-12-31
    const auto is_day = [&](std::string_view cell) {
      double day = 0;
      return absl::SimpleAtod(cell, &day) && ((day >= k1970 && day <= k2100) || day == kNever);
    };
    return RE2::PartialMatch(name_, *kDateName) && FindIf(is_day) &&
           Most([&](std::string_view cell) { return cell == "0" || is_day(cell); });
  }

  absl::StatusOr<ArrayPtr> Text() const {
    // NA is Namibia, and none may be a rating.
    static const LazyRE2 kNull = {
        R"((?i:\(?null\)?|#?n/a)|\\N|nan|NaN|NaT|None|<NA>|<nil>|undefined|#[A-Z/0]+[!?])"};
    static const LazyRE2 kStrings = {R"(\[\s*(".*"|'.*')\s*\])"};
    if (const auto row = Find(*kStrings))
      return Bad(*row, "is a list, but the attribute is one string; write that alone");
    static const LazyRE2 kRewritten = {R"(-?\d([.,]\d+)?[eE]\+\d\d+)"};
    static const LazyRE2 kWholeFloat = {R"(-?\d+\.0)"};
    static const LazyRE2 kLongFloat = {R"(-?\d{5,}\.0)"};  // A version may be 2.0.
    const bool has_ids = NamesAnId(name_) && AsNumbers(cells_) != nullptr;
    for (const RE2* form : {&*kRewritten, has_ids ? &*kWholeFloat : &*kLongFloat}) {
      if (const auto row = Find(*form))
        return Bad(*row, "was saved as a float, but the attribute is a string; write it as it was");
    }
    if (const auto row = Find(*kNull)) return Bad(*row, "could be text or no value; leave the cell empty");
    return Convert(AsText, "is not UTF-8; save the file as that");
  }

  // `as` gives null unless it can convert all the cells.
  absl::StatusOr<ArrayPtr> Convert(ArrayPtr (*as)(const ArrayPtr&), std::string_view problem) const {
    if (ArrayPtr converted = as(cells_)) return converted;
    const auto rows = std::views::iota(int64_t{0}, cells_->length());
    const auto converts_up_to = [&](int64_t row) { return as(cells_->Slice(0, row + 1)) != nullptr; };
    return Bad(*std::ranges::partition_point(rows, converts_up_to), problem);
  }

  std::optional<int64_t> Find(const RE2& pattern) const { return FindIf(Matches(pattern)); }

  std::optional<int64_t> FindIf(CellTest test) const {
    for (int64_t row = 0; row < cells_->length(); ++row) {
      if (test(At(row))) return row;
    }
    return std::nullopt;
  }

  // Whether at least half of the filled cells pass.
  bool Most(CellTest test) const {
    int64_t passed = 0;
    for (int64_t row = 0; row < cells_->length(); ++row) passed += test(At(row)) ? 1 : 0;
    return 2 * passed >= cells_->length() - cells_->null_count();
  }

  absl::Status Bad(int64_t row, std::string_view problem) const {
    constexpr size_t kMostQuoted = 60;
    return absl::InvalidArgumentError(
        absl::StrFormat("line %d: \"%s\" in column %s %s, or use Parquet, whose columns have types",
                        lines_[row], ValidUtf8(At(row).substr(0, kMostQuoted)), name_, problem));
  }

  std::string_view At(int64_t row) const {
    return static_cast<const arrow::LargeStringArray&>(*cells_).Value(row);
  }

  const std::string_view name_;
  const ArrayPtr cells_;
  const std::span<const size_t> lines_;
  const char delimiter_;
};

}  // namespace

absl::StatusOr<ArrayPtr> TypedCells(const CsvColumn& column, const pb::Attribute* known) {
  return TextColumn(column).Typed(known);
}

}  // namespace genpin
