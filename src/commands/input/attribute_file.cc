#include "commands/input/attribute_file.h"

#include <arrow/array.h>
#include <arrow/array/util.h>
#include <arrow/record_batch.h>
#include <arrow/scalar.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/attribute_cells.h"
#include "commands/input/csv_attributes.h"
#include "commands/input/declared_types.h"
#include "commands/input/file_stamp.h"
#include "commands/input/ids.h"
#include "commands/input/item_columns.h"
#include "commands/input/partition_columns.h"
#include "commands/input/table_files.h"
#include "commands/input/table_items.h"
#include "commands/input/text_file.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/format/limits.h"

namespace genpin {
namespace {

absl::Status OtherType(const pb::Attribute& stored, std::string_view where, const pb::Attribute& wanted) {
  return absl::InvalidArgumentError(absl::StrFormat(
      "column %s is %s, but %s it is %s; cast it", stored.name(), TypeName(stored), where, TypeName(wanted)));
}

// What the parts' schemas say together.
class Layout {
 public:
  explicit Layout(const AttributeFile::Options& options) : options_(options) {}

  // Returns the columns to read from the part.
  absl::StatusOr<std::vector<std::string>> AddPart(const arrow::Schema& part) {
    ASSIGN_OR_RETURN(id_column_, IdColumnOf(part));
    by_pandas_ |= part.HasMetadata() && part.metadata()->Contains("pandas");
    std::set<std::string> names;
    for (const auto& field : part.fields()) {
      if (field->name() == id_column_ || IsBookkeeping(field->name())) continue;
      if (options_.holds_vectors && IsListOfFloats(*field->type())) continue;
      if (!names.insert(field->name()).second)
        return absl::InvalidArgumentError(
            absl::StrCat("two columns are named ", field->name(), "; drop one"));
      if (IsJson(*field->type())) json_.insert(field->name());
      RETURN_IF_ERROR(Add(*field));
    }
    names.insert(id_column_);
    return std::vector(names.begin(), names.end());
  }

  absl::Status Add(const arrow::Field& field) {
    ASSIGN_OR_RETURN(const std::optional<pb::Attribute> stored, AttributeOf(field));
    std::optional<pb::Attribute>& type = types_[field.name()];
    const pb::Attribute* in_cluster = KnownAttribute(options_.known, field.name());
    const bool known = in_cluster != nullptr;
    if (!type) type = known ? *in_cluster : stored;
    if (type) type->set_name(field.name());
    if (stored && stored->time() && type->type() == pb::Attribute::FLOAT) type->set_time(true);
    if (!known && arrow::is_floating(field.type()->id())) plain_floats_.insert(field.name());
    // The cluster's type is compared only with cells that have values.
    if (!stored || !type || known || Alike(*stored, *type)) return absl::OkStatus();
    return OtherType(*stored, "in an earlier part", *type);
  }

  absl::Status AddJsonCells(const Table& table) {
    absl::Mutex mutex;
    for (const std::string& name : json_) {
      RETURN_IF_ERROR(table.Only(name).VisitAll([&](size_t first, const arrow::RecordBatch& batch) {
        if (!IsJson(*batch.column(0)->type())) return absl::OkStatus();
        const std::shared_ptr<arrow::Array> lists = ParseJsonLists(batch.column(0));
        const absl::MutexLock lock(mutex);
        if (lists != nullptr) return Add(arrow::Field(name, lists->type()));
        return absl::InvalidArgumentError(
            absl::StrFormat("column %s is JSON, and rows %d to %d are not all lists of strings or of "
                            "integers; convert or drop it",
                            name, first, first + batch.num_rows() - 1));
      }));
    }
    return absl::OkStatus();
  }

  // pandas saves integers with gaps as floats. As a float, an attribute can never be listed or capped.
  absl::Status CheckIsNoIntegerWithGaps(pb::Attribute attribute, const Column& column) const {
    const std::span<const Value> values = column.values();
    if (!plain_floats_.contains(attribute.name()) || values.empty() || values.size() == column.size())
      return absl::OkStatus();
    const auto is_long = [](Value value) {
      return std::abs(value) >= FloatValue(0x1p53) && std::abs(value) <= FloatValue(0x1p64);
    };
    const auto is_whole = [&](Value value) {
      return is_long(value) || Converted(value, pb::Attribute::FLOAT, pb::Attribute::INT64);
    };
    const bool lost_digits = std::ranges::any_of(values, is_long);
    if (!(by_pandas_ || lost_digits) || !std::ranges::all_of(values, is_whole)) return absl::OkStatus();
    const std::string as_floats = FlagToDeclare(attribute);
    attribute.set_type(pb::Attribute::INT64);
    return absl::InvalidArgumentError(absl::StrFormat(
        "column %s has gaps and only whole floats, as pandas saves integers; if they are integers, %s, and "
        "otherwise add %s",
        attribute.name(),
        lost_digits ? "they have lost digits, so give them the dtype Int64"
                    : "add " + FlagToDeclare(attribute),
        as_floats));
  }

  const std::string& id_column() const { return id_column_; }
  const std::map<std::string, std::optional<pb::Attribute>>& types() const { return types_; }

 private:
  static bool IsBookkeeping(std::string_view name) {
    return name.starts_with("__index_level_") || name == "__null_dask_index__" ||
           absl::EqualsIgnoreCase(name, kTagColumn);
  }

  // Any other column of numbers could be an attribute, so only its name tells.
  absl::StatusOr<std::string> IdColumnOf(const arrow::Schema& part) const {
    const std::vector<std::string> names = part.field_names();
    if (const std::string& named = options_.id_column; std::ranges::count(names, named) > 0) {
      // The flag may be meant for the vectors' table, and here name the rows' own key.
      const auto rival =
          std::ranges::find_if(names, [&](const auto& name) { return name != named && NamesItems(name); });
      if (rival == names.end() || options_.holds_vectors || PlainName(named) == "itemid")
        return ChooseIdColumn(part, named);
      return absl::InvalidArgumentError(absl::StrFormat(
          "the ids could be in %s, which --id-column names, or in %s; drop or rename the other column", named,
          *rival));
    }
    if (std::ranges::count_if(names, NamesItems) == 1)
      return ChooseIdColumn(part, *std::ranges::find_if(names, NamesItems));
    absl::StatusOr<std::string> chosen = ChooseIdColumn(part, "");
    if (!chosen.ok() || NamesItems(*chosen)) return chosen;
    return absl::InvalidArgumentError(absl::StrCat("item_id is not among its columns (",
                                                   absl::StrJoin(names, ", "),
                                                   "); name the ids' column with --id-column"));
  }

  const AttributeFile::Options& options_;
  std::string id_column_;
  std::set<std::string> json_;          // columns
  std::set<std::string> plain_floats_;  // columns that nobody has declared
  bool by_pandas_ = false;
  std::map<std::string, std::optional<pb::Attribute>> types_;
};

// The strings of all columns. Thread-safe.
class TextsRead {
 public:
  void Add(const Texts& texts) {
    const absl::MutexLock lock(mutex_);
    all_.Add(texts);
  }
  Texts Finish() {
    const absl::MutexLock lock(mutex_);
    return std::exchange(all_, {}).Build();
  }

 private:
  absl::Mutex mutex_;
  TextsBuilder all_ ABSL_GUARDED_BY(mutex_);
};

// One attribute, whose batches of rows come in any order and from any thread.
class ColumnReader {
 public:
  ColumnReader(pb::Attribute attribute, size_t rows) : attribute_(std::move(attribute)), starts_(rows + 1) {}

  absl::Status Add(size_t first, const std::shared_ptr<arrow::Array>& cells, TextsRead& texts) try {
    const std::shared_ptr<arrow::Array> typed = IsJson(*cells->type()) ? ParseJsonLists(cells) : cells;
    if (typed == nullptr) throw std::invalid_argument("its JSON is not lists");
    ASSIGN_OR_RETURN(const std::optional<pb::Attribute> own,
                     AttributeOf(arrow::Field(name(), typed->type())));
    const pb::Attribute stored = own.value_or(attribute_);
    const bool fits = ReadsAs(stored, attribute_);
    TextsBuilder strings;
    std::vector<Value> values =
        DecodeCells(typed, fits ? attribute_ : stored, std::span(starts_).subspan(first + 1), strings);
    texts.Add(strings.Build());
    if (!fits && !values.empty()) return OtherType(stored, "in the cluster or in --schema", attribute_);
    const absl::MutexLock lock(mutex_);
    total_ += values.size();
    batches_[first] = std::move(values);
    return absl::OkStatus();
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(absl::StrFormat("column %s cannot be read as %s, in rows %d to %d: %s",
                                                      attribute_.name(), TypeName(attribute_), first,
                                                      first + cells->length() - 1, error.what()));
  }

  const std::string& name() const { return attribute_.name(); }

  absl::StatusOr<Column> Finish() {
    const absl::MutexLock lock(mutex_);
    if (total_ > kMostColumnValues) {
      return absl::InvalidArgumentError(
          absl::StrFormat("column %s has %d values, and the most is %d; shorten its lists", name(), total_,
                          kMostColumnValues));
    }
    const auto kept = std::make_shared<std::pair<std::vector<uint32_t>, std::vector<Value>>>();
    auto& [starts, values] = *kept;
    values.reserve(total_);
    for (auto batch = batches_.begin(); batch != batches_.end(); batch = batches_.erase(batch))
      values.insert(values.end(), batch->second.begin(), batch->second.end());
    std::vector<uint32_t> counts = std::move(starts_);
    if (attribute_.list() || total_ + 1 < counts.size()) {
      std::partial_sum(counts.begin(), counts.end(), counts.begin());
      starts = std::move(counts);
    }
    return *Column::Of(starts, values, kept);  // NOLINT(bugprone-unchecked-optional-access)
  }

 private:
  const pb::Attribute attribute_;
  std::vector<uint32_t> starts_;  // Until Finish, each row's count follows its place.
  absl::Mutex mutex_;
  size_t total_ ABSL_GUARDED_BY(mutex_) = 0;
  std::map<size_t, std::vector<Value>> batches_ ABSL_GUARDED_BY(mutex_);
};

absl::StatusOr<std::vector<Column>> ReadColumns(const Table& table, const arrow::RecordBatch& partitions,
                                                const Schema& schema, TextsRead& texts) {
  std::vector<std::unique_ptr<ColumnReader>> readers;
  for (const pb::Attribute& attribute : schema)
    readers.push_back(std::make_unique<ColumnReader>(attribute, table.rows()));
  std::vector<size_t> part_ends(table.part_rows().size());
  std::partial_sum(table.part_rows().begin(), table.part_rows().end(), part_ends.begin());
  RETURN_IF_ERROR(table.VisitAll([&](size_t first, const arrow::RecordBatch& batch) {
    const int64_t part = std::ranges::upper_bound(part_ends, first) - part_ends.begin();
    for (const auto& reader : readers) {
      std::shared_ptr<arrow::Array> cells = batch.GetColumnByName(reader->name());
      if (cells == nullptr) {
        const auto value = partitions.GetColumnByName(reader->name())->GetScalar(part).ValueOrDie();
        cells = arrow::MakeArrayFromScalar(*value, batch.num_rows()).ValueOrDie();
      }
      RETURN_IF_ERROR(reader->Add(first, cells, texts));
    }
    return absl::OkStatus();
  }));
  std::vector<Column> columns(readers.size());
  RETURN_IF_ERROR(ParallelTry(readers.size(), [&](size_t i) {
    ASSIGN_OR_RETURN(columns[i], readers[i]->Finish());
    return absl::OkStatus();
  }));
  return columns;
}

absl::StatusOr<Table> OpenAnyFormat(const Path& path, const AttributeFile::Options& options,
                                    Table::Choose choose) {
  if (IsTable(path)) return Table::Open(path, choose);
  absl::StatusOr<std::string> text = ReadText(path);
  RETURN_IF_ERROR(Annotate(text.status(), "attributes are Parquet, Feather or CSV"));
  const auto rows = ParseCsvAttributes(*std::move(text), options.id_column, options.known);
  RETURN_IF_ERROR(Annotate(rows.status(), path.string()));
  return Table::Of(path, *rows, choose);
}

// Each id in `hi` with its row in `lo`, in the order of the ids' bits.
std::vector<hwy::uint128_t> Sorted(std::span<const int64_t> ids) {
  std::vector<hwy::uint128_t> sorted(ids.size());
  for (size_t row = 0; row < ids.size(); ++row)
    sorted[row] = {.lo = row, .hi = static_cast<uint64_t>(ids[row])};
  hwy::VQSort(sorted.data(), sorted.size(), hwy::SortAscending());
  return sorted;
}

absl::StatusOr<std::vector<uint32_t>> RowsById(std::span<const int64_t> ids) {
  const std::vector<hwy::uint128_t> sorted = Sorted(ids);
  if (const auto twice = std::ranges::adjacent_find(sorted, {}, &hwy::uint128_t::hi); twice != sorted.end()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("row %d is a duplicate of row %d, with id %d; keep one row for each item, with "
                        "several values in a list",
                        twice[1].lo, twice[0].lo, ids[twice[0].lo]));
  }
  std::vector<uint32_t> rows(ids.size());
  std::ranges::transform(sorted, rows.begin(), &hwy::uint128_t::lo);
  return rows;
}

}  // namespace

absl::StatusOr<AttributeFile> AttributeFile::Read(const Path& path, const Options& given) {
  Options options = given;
  ASSIGN_OR_RETURN(options.known, WithDeclared(given.known, given.declared));
  if (!options.holds_vectors) RETURN_IF_ERROR(CheckLooksFinished(path));
  AttributeFile file;
  file.path_ = path;
  RETURN_IF_ERROR(ReadUnchanged({&path, 1}, [&]() -> absl::Status {
    Layout layout(options);
    ASSIGN_OR_RETURN(const Table table, OpenAnyFormat(path, options, [&](const arrow::Schema& part) {
                       return layout.AddPart(part);
                     }));
    ASSIGN_OR_RETURN(const auto partitions, PartitionColumns(path, table.part_files(), options.known));
    for (const auto& field : partitions->schema()->fields()) {
      if (std::ranges::find(table.columns(), field->name()) == table.columns().end())
        RETURN_IF_ERROR(Annotate(layout.Add(*field), path.string()));
    }
    RETURN_IF_ERROR(layout.AddJsonCells(table));
    Schema& schema = file.attributes_.schema;
    for (const auto& [name, type] : layout.types()) {
      if (!type) file.untyped_.push_back(name);
      if (type) *schema.Add() = *type;
    }
    RETURN_IF_ERROR(Annotate(CheckSchema(schema), path.string()));
    if (schema.empty() || table.rows() >= kMaxItems) {
      return absl::InvalidArgumentError(
          absl::StrCat(path.string(), schema.empty() ? " has no attribute with a value, but only ids"
                                                     : " has too many rows"));
    }
    ASSIGN_OR_RETURN(ItemIds ids, ReadTableIds(table.Only(layout.id_column())));
    file.ids_ = std::move(ids.values);
    absl::StatusOr<std::vector<uint32_t>> by_id = RowsById(file.ids_);
    RETURN_IF_ERROR(Annotate(by_id.status(), path.string()));
    file.by_id_ = *std::move(by_id);
    TextsRead texts;
    ASSIGN_OR_RETURN(file.attributes_.columns, ReadColumns(table, *partitions, schema, texts));
    file.attributes_.texts = texts.Finish();
    for (size_t number = 0; pb::Attribute& attribute : schema) {
      const Column& column = file.attributes_.columns[number++];
      RETURN_IF_ERROR(Annotate(layout.CheckIsNoIntegerWithGaps(attribute, column), path.string()));
      const pb::Attribute* const known = KnownAttribute(options.known, attribute.name());
      if (known != nullptr) attribute.set_name(known->name());
    }
    return Annotate(CheckSchema(schema), path.string());
  }));
  return file;
}

absl::StatusOr<AttributeFile::Aligned> AttributeFile::For(std::span<const int64_t> ids) && {
  if (std::ranges::equal(ids, ids_)) return Aligned{std::move(attributes_)};
  std::vector<uint32_t> rows(ids.size(), Attributes::kNoItem);
  size_t found = 0;
  auto own = by_id_.begin();
  for (const hwy::uint128_t& wanted : Sorted(ids)) {
    while (own != by_id_.end() && static_cast<uint64_t>(ids_[*own]) < wanted.hi) ++own;
    if (own == by_id_.end() || static_cast<uint64_t>(ids_[*own]) != wanted.hi) continue;
    rows[wanted.lo] = *own;
    ++found;
  }
  if (found == 0 && !ids.empty()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s has none of the items: its first id is %d, and theirs is %d; give both the same kind of id",
        path_.string(), ids_[0], ids[0]));
  }
  ParallelFor(attributes_.columns.size(), [&](size_t i) {
    Column& column = attributes_.columns[i];
    column = Attributes{.columns = {column}}.Select(rows).columns[0];
  });
  return Aligned{std::move(attributes_), ids.size() - found, ids_.size() - found};
}

}  // namespace genpin
