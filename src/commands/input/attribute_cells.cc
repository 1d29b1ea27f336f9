#include "commands/input/attribute_cells.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/extension_type.h>
#include <arrow/json/from_string.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/decimal.h>
#include <re2/re2.h>

#include <array>
#include <cmath>
#include <stdexcept>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/declared_types.h"
#include "commands/input/ids.h"
#include "commands/input/table.h"

namespace genpin {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;
using Cells = std::vector<std::optional<Value>>;

const arrow::DataType& Plain(const arrow::DataType& type) {
  return type.id() == arrow::Type::DICTIONARY ? *static_cast<const arrow::DictionaryType&>(type).value_type()
                                              : StorageOf(type);
}

bool IsList(const arrow::DataType& type) { return arrow::is_list(type.id()); }

bool IsTime(arrow::Type::type id) {
  return id == arrow::Type::TIMESTAMP || id == arrow::Type::DURATION || arrow::is_date(id) ||
         arrow::is_time(id);
}

std::optional<pb::Attribute::Type> TypeOf(const arrow::DataType& type) {
  const arrow::Type::type id = type.id();
  // Hive and Impala save strings as plain bytes.
  if (arrow::is_base_binary_like(id) || arrow::is_binary_view_like(id)) return pb::Attribute::STRING;
  if (arrow::is_integer(id) || id == arrow::Type::BOOL) return pb::Attribute::INT64;
  if (arrow::is_floating(id) || IsTime(id)) return pb::Attribute::FLOAT;
  if (!arrow::is_decimal(id)) return std::nullopt;
  return static_cast<const arrow::DecimalType&>(type).scale() <= 0 ? pb::Attribute::INT64
                                                                   : pb::Attribute::FLOAT;
}

ArrayPtr Cast(const ArrayPtr& array, const std::shared_ptr<arrow::DataType>& to, bool wraps = false) {
  arrow::compute::CastOptions options;
  options.allow_int_overflow = wraps;
  arrow::Result<ArrayPtr> result = arrow::compute::Cast(*array, to, options);
  if (!result.ok()) throw std::invalid_argument(result.status().message());
  return *std::move(result);
}

ArrayPtr Plain(const ArrayPtr& array) {
  if (array->type_id() != arrow::Type::EXTENSION) return WithoutDictionary(array);
  const auto& extended = static_cast<const arrow::ExtensionArray&>(*array);
  const bool is_boolean = extended.extension_type()->extension_name() == "arrow.bool8";  // true unless 0
  return is_boolean ? Cast(extended.storage(), arrow::boolean()) : extended.storage();
}

template <typename Array, typename Convert>
Cells Each(const ArrayPtr& array, Convert convert) {
  const auto& typed = static_cast<const Array&>(*array);
  Cells cells(typed.length());
  for (int64_t i = 0; i < typed.length(); ++i) {
    if (typed.IsValid(i)) cells[i] = convert(typed.Value(i));
  }
  return cells;
}

Cells Strings(const ArrayPtr& array, TextsBuilder& texts) {
  absl::flat_hash_map<std::string_view, Value> hashed;  // Most repeat.
  return Each<arrow::LargeStringArray>(Cast(array, arrow::large_utf8()), [&](std::string_view text) {
    const auto [known, is_new] = hashed.try_emplace(text);
    if (is_new) texts.Add(known->second = StringValue(text), text);
    return known->second;
  });
}

// `convert` takes a time in its own ticks, and the ticks in a second.
Cells Times(const ArrayPtr& array, Value (*convert)(int64_t time, int64_t second)) {
  const arrow::DataType& type = *array->type();
  if (arrow::is_date(type.id())) return Times(Cast(array, arrow::timestamp(arrow::TimeUnit::MILLI)), convert);
  if (type.id() == arrow::Type::TIME32)
    return Times(Cast(array, arrow::time64(arrow::TimeUnit::MICRO)), convert);
  const arrow::TimeUnit::type unit =
      type.id() == arrow::Type::TIMESTAMP  ? static_cast<const arrow::TimestampType&>(type).unit()
      : type.id() == arrow::Type::DURATION ? static_cast<const arrow::DurationType&>(type).unit()
                                           : static_cast<const arrow::TimeType&>(type).unit();
  const int64_t second = std::to_array<int64_t>({1, 1'000, 1'000'000, 1'000'000'000})[unit];
  return Each<arrow::Int64Array>(Cast(array, arrow::int64()),
                                 [&](int64_t time) { return convert(time, second); });
}

Value Seconds(int64_t time, int64_t second) {
  return FloatValue(static_cast<double>(static_cast<long double>(time) / second));
}

Value WholeSeconds(int64_t time, int64_t second) {
  if (time % second != 0) throw std::invalid_argument("a time is no whole number of seconds");
  return time / second;
}

Value WholeDecimal(const uint8_t* bytes) {
  const std::string digits = arrow::Decimal256(bytes).ToIntegerString();
  if (const absl::StatusOr<Id> id = ParseId(digits); id.ok()) return id->value;
  throw std::invalid_argument(digits + " has over 64 bits");
}

// From 2^63 they wrap, as ids do.
Cells Integers(const ArrayPtr& array) {
  const arrow::Type::type type = array->type_id();
  if (IsTime(type)) return Times(array, WholeSeconds);
  if (arrow::is_decimal(type)) {
    return Each<arrow::Decimal256Array>(
        Cast(array, arrow::decimal256(arrow::Decimal256Type::kMaxPrecision, 0)), WholeDecimal);
  }
  if (!arrow::is_floating(type))
    return Each<arrow::Int64Array>(Cast(array, arrow::int64(), type == arrow::Type::UINT64), std::identity());
  const double limit = type == arrow::Type::DOUBLE ? 0x1p53 : type == arrow::Type::FLOAT ? 0x1p24 : 0x1p11;
  return Each<arrow::DoubleArray>(Cast(array, arrow::float64()), [&](double number) -> std::optional<Value> {
    if (std::isnan(number)) return std::nullopt;
    if (number == std::trunc(number) && std::abs(number) < limit) return static_cast<Value>(number);
    throw std::invalid_argument(
        absl::StrFormat("the float %.17g is no whole number, or has lost digits; in pandas, give integers "
                        "with gaps the dtype Int64",
                        number));
  });
}

Cells Floats(const ArrayPtr& array) {
  if (IsTime(array->type_id())) return Times(array, Seconds);
  // By way of its digits, 4.70 becomes the same double as a request's 4.7.
  const ArrayPtr numbers = arrow::is_decimal(array->type_id()) ? Cast(array, arrow::utf8()) : array;
  return Each<arrow::DoubleArray>(Cast(numbers, arrow::float64()), [](double number) {
    return std::isnan(number) ? std::nullopt : std::optional(FloatValue(number));
  });
}

Cells Scalars(const ArrayPtr& stored, pb::Attribute::Type type, TextsBuilder& texts) {
  const ArrayPtr array = Plain(stored);
  if (array->null_count() == array->length()) return Cells(array->length());
  return type == pb::Attribute::STRING  ? Strings(array, texts)
         : type == pb::Attribute::INT64 ? Integers(array)
                                        : Floats(array);
}

// As one string, ["DE"] would pass a none_of for DE.
void RefuseListsAsText(const ArrayPtr& cells, const pb::Attribute& as) {
  const auto texts = std::static_pointer_cast<arrow::LargeStringArray>(Cast(cells, arrow::large_utf8()));
  for (const std::optional<std::string_view> text : *texts) {
    if (!text || !CouldBeList(*text)) continue;
    throw std::invalid_argument(
        absl::StrFormat("%s could be the text of a list; parse that first, or if it is one value, %s",
                        QuotedCell(*text), as.list() ? "put it in a list" : "add " + FlagToTakeAsText(as)));
  }
}

}  // namespace

ArrayPtr ParseJsonLists(const ArrayPtr& cells) {
  const auto texts =
      std::static_pointer_cast<arrow::LargeStringArray>(Cast(Plain(cells), arrow::large_utf8()));
  // Also keeps a cell from ending its neighbour's list, and from nesting too deep for the parser.
  static const LazyRE2 kFlat = {R"(\s*(null|\[("(\\.|[^"\\])*"|[^][{"])*\])\s*)"};
  std::string all = "[";
  for (const std::optional<std::string_view> text : *texts) {
    if (text && !RE2::FullMatch(*text, *kFlat)) return nullptr;
    absl::StrAppend(&all, all.size() > 1 ? "," : "", text.value_or("null"));
  }
  all += ']';
  for (const auto& member : {arrow::null(), arrow::int64(), arrow::uint64(), arrow::large_utf8()}) {
    if (const auto lists = arrow::json::ArrayFromJSONString(arrow::large_list(member), all); lists.ok())
      return *lists;
  }
  return nullptr;
}

absl::StatusOr<std::optional<pb::Attribute>> AttributeOf(const arrow::Field& field) {
  RETURN_IF_ERROR(CheckMeaningIsKnown(field));
  if (IsJson(*field.type())) return std::nullopt;
  const arrow::DataType& outer = Plain(*field.type());
  const arrow::DataType& inner = IsList(outer) ? Plain(*outer.field(0)->type()) : outer;
  if (inner.id() == arrow::Type::NA) return std::nullopt;
  const std::optional<pb::Attribute::Type> type = TypeOf(inner);
  if (!type || (IsList(outer) && type == pb::Attribute::FLOAT)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "column %s is %s, but an attribute holds strings, integers, floats, booleans or times, or "
        "lists of strings or integers; convert or drop it",
        field.name(), field.type()->ToString()));
  }
  pb::Attribute attribute;
  attribute.set_name(field.name());
  attribute.set_type(*type);
  attribute.set_time(inner.id() == arrow::Type::TIMESTAMP || arrow::is_date(inner.id()));
  attribute.set_list(IsList(outer));
  return attribute;
}

bool ReadsAs(const pb::Attribute& stored, const pb::Attribute& wanted) {
  return (stored.type() == pb::Attribute::STRING) == (wanted.type() == pb::Attribute::STRING) &&
         (wanted.list() || !stored.list());
}

std::vector<Value> DecodeCells(const ArrayPtr& cells, const pb::Attribute& as, std::span<uint32_t> counts,
                               TextsBuilder& texts) {
  ArrayPtr members = Plain(cells);
  std::shared_ptr<arrow::LargeListArray> lists;
  if (IsList(*members->type())) {
    lists = std::static_pointer_cast<arrow::LargeListArray>(
        Cast(members, arrow::large_list(members->type()->field(0))));
    members = lists->values();
  }
  const bool takes_any_text = as.text() && !as.list();
  if (!lists && as.type() == pb::Attribute::STRING && !takes_any_text &&
      members->null_count() < members->length())
    RefuseListsAsText(members, as);
  const Cells decoded = Scalars(members, as.type(), texts);
  std::vector<Value> values;
  values.reserve(decoded.size());
  for (int64_t i = 0; i < cells->length(); ++i) {
    const size_t first = lists ? lists->value_offset(i) : i;
    const size_t length = !lists ? 1 : lists->IsValid(i) ? lists->value_length(i) : 0;
    const size_t before = values.size();
    for (const std::optional<Value>& member : std::span(decoded).subspan(first, length)) {
      if (member) values.push_back(*member);
    }
    counts[i] = values.size() - before;
  }
  return values;
}

}  // namespace genpin
