// What items are filtered and capped by. Attributes are held by item, apart from any layout of tiles.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "genpin/internal/attributes.pb.h"
#include "search/filter/packed_numbers.h"
#include "search/filter/texts.h"

namespace genpin {

inline constexpr size_t kMostAttributes = 64;
inline constexpr size_t kLongestAttributeName = 128;
// In one column, of all items together.
inline constexpr size_t kMostColumnValues = UINT32_MAX;

// A value of any type. A search needs no dictionary, so gateways, shards and items that are added later agree
// on a string that none of them has seen. An int64 is its own Value.
using Value = int64_t;
// 64 bits of the SHA-256 of its bytes, so that nobody can choose a string that passes for a given one.
Value StringValue(std::string_view text);
// In the order of the numbers. NaN has no Value.
Value FloatValue(double number);
double FloatOf(Value value);
// Nothing unless the other type holds it exactly.
std::optional<Value> Converted(Value value, pb::Attribute::Type from, pb::Attribute::Type to);

// A generation's attributes. Filters and files name one by its place here.
using Schema = google::protobuf::RepeatedPtrField<pb::Attribute>;

std::optional<uint32_t> FindAttribute(const Schema& schema, std::string_view name);
// Whether they have the same name and kind of values. `time` and `text` only say how files are read.
bool Alike(const pb::Attribute& one, const pb::Attribute& other);
// Whether a condition on it may have a min or a max, and whether it may list values.
inline bool TakesRanges(const pb::Attribute& attribute) {
  return attribute.type() != pb::Attribute::STRING && !attribute.list();
}
inline bool TakesLists(const pb::Attribute& attribute) { return attribute.type() != pb::Attribute::FLOAT; }
// Such as "a string" or "a list of int64s".
std::string_view TypeName(const pb::Attribute& attribute);
// INVALID_ARGUMENT if there are too many, or a name is empty, too long or repeated, or a list holds floats.
absl::Status CheckSchema(const Schema& schema);

// One attribute of some items, which are numbered from 0. It is immutable, and a copy shares the memory.
class Column {
 public:
  Column() = default;
  // Item i has values[starts[i], starts[i + 1]), or values[i] alone if `starts` is empty. Null if the two do
  // not fit together.
  static std::optional<Column> Of(std::span<const uint32_t> starts, std::span<const Value> values,
                                  std::shared_ptr<const void> storage);

  size_t size() const {
    if (!rows_.empty()) return rows_.size();
    return starts_.empty() ? values_.size() : starts_.size() - 1;
  }
  // Empty if the item has no value.
  std::span<const Value> operator[](size_t item) const {
    if (patch_ != nullptr) [[unlikely]]
      return Patched(item);
    return Original(item);
  }
  // What operator[] reads first.
  const void* AddressOf(size_t item) const {
    if (!rows_.empty()) return rows_.AddressOf(item);
    return starts_.empty() ? static_cast<const void*>(&values_[item]) : &starts_[item];
  }

  // These two do not show what With has changed. In a compacted column they go by row, and not by item.
  std::span<const uint32_t> starts() const { return starts_; }
  std::span<const Value> values() const { return values_; }

  // The same column in memory of its own, which holds each distinct value or list once, in a row. Each item
  // has the number of its row. If no item has several values, values() ascend and starts() is empty.
  Column Compacted() const;
  // As Select(order).Compacted(), if `order` has every item once.
  Column Compacted(std::span<const uint32_t> order) const;

  // As Attributes::Select.
  Column Select(std::span<const uint32_t> items) const;
  // The same column, but that `items[i]` has `values[i]`. Of an item that is named twice the last counts. It
  // shares this one's memory, and takes more only for the changed values, and two bits for each item.
  Column With(std::span<const uint32_t> items, const Column& values) const;
  // Those that With has changed since the last Settled, ascending. The time of With goes by their number.
  std::span<const uint32_t> changed() const;
  // The same values, of which none counts as changed.
  Column Settled() const;

 private:
  struct Patch;

  std::span<const Value> Original(size_t item) const {
    const size_t row = rows_.empty() ? item : rows_[item];
    return starts_.empty() ? values_.subspan(row, row < values_.size() ? 1 : 0)
                           : values_.subspan(starts_[row], starts_[row + 1] - starts_[row]);
  }
  std::span<const Value> Patched(size_t item) const;

  PackedNumbers rows_;  // by item, if it is compacted; the row after the last has no value
  std::span<const uint32_t> starts_;
  std::span<const Value> values_;
  std::shared_ptr<const void> storage_;
  std::shared_ptr<const Patch> patch_;
};

class ColumnBuilder {
 public:
  // The next item's: none, one, or a list's members in any order. Keep values() within kMostColumnValues.
  void Add(std::span<const Value> values);
  size_t values() const { return values_.size(); }
  // For so many in all, so that it need not grow by doubling.
  void Reserve(size_t items, size_t values);

  Column Build() &&;

 private:
  std::vector<uint32_t> starts_ = {0};
  std::vector<Value> values_;
  bool one_each_ = true;
};

// A value stays wherever the other type holds it exactly: an int64 as a float, a whole float as an int64, and
// one value as a list or the reverse. Others become kUnreadable.
Column ConvertedColumn(const Column& column, const pb::Attribute& from, const pb::Attribute& to);

// The attributes of some items: a catalog, a shard, the sample, or a batch that is added or changed.
struct Attributes {
  // In place of an item's number: one without any value.
  static constexpr uint32_t kNoItem = UINT32_MAX;

  // Those of `items`, in that order.
  Attributes Select(std::span<const uint32_t> items) const;
  // All of them, without texts, in memory that keeps nothing else alive.
  Attributes Copied() const;
  // These `size` items under another schema, by FindColumn and ConvertedColumn.
  Attributes Under(const Schema& other, size_t size) const;

  // Those of `texts` that the columns have for so many items from `first` on.
  Texts TextsOf(size_t first, size_t count) const;

  // The schema, with each attribute's counts.
  Schema Counted() const;
  // INVALID_ARGUMENT unless the schema is valid, and the columns fit it and have so many items.
  absl::Status Check(size_t size) const;

  Schema schema;
  std::vector<Column> columns;  // in the schema's order
  // Of their strings, and perhaps of others. It lacks those that releases before 0.8 wrote, and those that a
  // replica has from the item log.
  Texts texts;
};

}  // namespace genpin
