#include "search/filter/attributes.h"

// The interface that replaces these three functions takes several times as long for a short string.
#define OPENSSL_SUPPRESS_DEPRECATED
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/threads.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/filter/spelling.h"
#include "search/filter/unreadable.h"

namespace genpin {
namespace {

// Of `size` items, whose values `of` gives. It is asked once for each, in a loop so short that many reads
// from memory are under way at once.
Column Gathered(size_t size, const auto& of) {
  struct Storage {
    std::vector<uint32_t> starts;
    std::vector<Value> values;
  };
  constexpr size_t kAhead = 16;
  const auto kept = std::make_shared<Storage>();
  auto& [starts, values] = *kept;
  starts.resize(size + 1);
  std::vector<const Value*> sources(size + kAhead);
  size_t count = 0;
  bool one_each = true;
  for (size_t item = 0; item < size; ++item) {
    const std::span<const Value> own = of(item);
    sources[item] = own.data();
    starts[item + 1] = count += own.size();
    one_each &= own.size() == 1;
  }
  CHECK_LE(count, kMostColumnValues);
  values.resize(count);
  for (size_t item = 0; item < size; ++item) {
    __builtin_prefetch(sources[item + kAhead]);
    const size_t own = starts[item + 1] - starts[item];
    if (own == 1) {
      values[starts[item]] = *sources[item];
    } else {
      std::copy_n(sources[item], own, values.begin() + starts[item]);
    }
  }
  if (one_each) starts = std::vector<uint32_t>();
  return *Column::Of(starts, values, kept);  // NOLINT(bugprone-unchecked-optional-access)
}

}  // namespace

Column ConvertedColumn(const Column& column, const pb::Attribute& from, const pb::Attribute& to) {
  if (from.type() == to.type() && from.list() == to.list()) return column;
  ColumnBuilder converted;
  std::vector<Value> values;
  for (size_t item = 0; item < column.size(); ++item, values.clear()) {
    for (const Value value : column[item]) {
      if (const std::optional<Value> same = Converted(value, from.type(), to.type())) values.push_back(*same);
    }
    const bool fits = values.size() == column[item].size() && (to.list() || values.size() <= 1);
    converted.Add(fits ? std::span<const Value>(values) : kUnreadable);
  }
  return std::move(converted).Build();
}

Value StringValue(std::string_view text) {
  SHA256_CTX context;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest;
  SHA256_Init(&context);
  SHA256_Update(&context, text.data(), text.size());
  SHA256_Final(digest.data(), &context);
  Value value = 0;
  std::memcpy(&value, digest.data(), sizeof value);
  return value;
}

Value FloatValue(double number) {
  const auto bits = std::bit_cast<Value>(number);
  return bits < 0 ? INT64_MIN - bits : bits;
}

double FloatOf(Value value) { return std::bit_cast<double>(value < 0 ? INT64_MIN - value : value); }

std::optional<Value> Converted(Value value, pb::Attribute::Type from, pb::Attribute::Type to) {
  if (from == to) return value;
  if (from == pb::Attribute::STRING || to == pb::Attribute::STRING) return std::nullopt;
  if (to == pb::Attribute::FLOAT) {
    const auto number = static_cast<double>(value);
    return number < 0x1p63 && static_cast<Value>(number) == value ? std::optional(FloatValue(number))
                                                                  : std::nullopt;
  }
  // A larger float may be an integer that has lost digits.
  const double number = FloatOf(value);
  return number == std::trunc(number) && std::abs(number) < 0x1p53 ? std::optional(static_cast<Value>(number))
                                                                   : std::nullopt;
}

std::optional<uint32_t> FindAttribute(const Schema& schema, std::string_view name) {
  const auto found = std::ranges::find(schema, name, &pb::Attribute::name);
  return found == schema.end() ? std::nullopt : std::optional<uint32_t>(found - schema.begin());
}

bool Alike(const pb::Attribute& one, const pb::Attribute& other) {
  return one.name() == other.name() && one.type() == other.type() && one.list() == other.list();
}

std::string_view TypeName(const pb::Attribute& attribute) {
  if (attribute.type() == pb::Attribute::STRING) return attribute.list() ? "a list of strings" : "a string";
  if (attribute.type() == pb::Attribute::INT64) return attribute.list() ? "a list of int64s" : "an int64";
  if (attribute.time()) return attribute.list() ? "a list of times" : "a time";
  return attribute.list() ? "a list of floats" : "a float";
}

absl::Status CheckSchema(const Schema& schema) {
  if (std::cmp_greater(schema.size(), kMostAttributes)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("there are %d attributes, and an index holds up to %d; leave out those that no "
                        "request filters or caps by",
                        schema.size(), kMostAttributes));
  }
  for (uint32_t number = 0; const pb::Attribute& attribute : schema) {
    const std::string_view name = attribute.name();
    if (name.empty() || name.size() > kLongestAttributeName) {
      return absl::InvalidArgumentError(absl::StrFormat("an attribute's name has %d bytes, and needs 1 to %d",
                                                        name.size(), kLongestAttributeName));
    }
    if (FindAttribute(schema, name) != number++)
      return absl::InvalidArgumentError(absl::StrFormat("two attributes are named \"%s\"", name));
    if (!pb::Attribute::Type_IsValid(attribute.type()) ||
        (attribute.type() == pb::Attribute::FLOAT ? attribute.list() : attribute.time())) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "the attribute \"%s\" must be a string, an int64, a float, a time, or a list of strings or int64s",
          name));
    }
  }
  return absl::OkStatus();
}

std::optional<Column> Column::Of(std::span<const uint32_t> starts, std::span<const Value> values,
                                 std::shared_ptr<const void> storage) {
  if (!starts.empty() &&
      (starts[0] != 0 || starts.back() != values.size() || !std::ranges::is_sorted(starts)))
    return std::nullopt;
  Column column;
  column.starts_ = starts;
  column.values_ = values;
  column.storage_ = std::move(storage);
  return column;
}

struct Column::Patch {
  static constexpr size_t kBlockItems = 32;
  struct Block {
    uint32_t changed = 0;  // a bit for each item
    uint32_t before = 0;   // how many of the earlier blocks' items are
  };

  static uint32_t BitOf(size_t item) { return 1U << (item % kBlockItems); }
  bool Has(size_t item) const { return (blocks[item / kBlockItems].changed & BitOf(item)) != 0; }
  size_t RowOf(size_t item) const {
    const Block& block = blocks[item / kBlockItems];
    return block.before + std::popcount(block.changed & (BitOf(item) - 1));
  }

  // For a column of that size: `given[i]` for `named[i]`, and for other items what `earlier` has.
  static Patch Joined(const Patch* earlier, std::span<const uint32_t> named, const Column& given,
                      size_t size);

  std::vector<Block> blocks;
  std::vector<uint32_t> items;  // by row
  Column values;                // likewise
  bool settled = false;
  std::shared_ptr<const Patch> under;  // settled, and only under one that is not
};

Column::Patch Column::Patch::Joined(const Patch* earlier, std::span<const uint32_t> named,
                                    const Column& given, size_t size) {
  Patch patch;
  if (earlier != nullptr) patch.blocks = earlier->blocks;
  patch.blocks.resize((size / kBlockItems) + 1);
  for (const uint32_t item : named) patch.blocks[item / kBlockItems].changed |= BitOf(item);
  patch.items.reserve((earlier == nullptr ? 0 : earlier->items.size()) + named.size());
  for (uint32_t first = 0; Block& block : patch.blocks) {
    block.before = patch.items.size();
    for (uint32_t rest = block.changed; rest != 0; rest &= rest - 1)
      patch.items.push_back(first + std::countr_zero(rest));
    first += kBlockItems;
  }
  std::vector<uint32_t> source(patch.items.size(), Attributes::kNoItem);
  for (uint32_t i = 0; i < named.size(); ++i) source[patch.RowOf(named[i])] = i;
  patch.values = Gathered(source.size(), [&](size_t row) {
    return source[row] != Attributes::kNoItem || earlier == nullptr
               ? given[source[row]]
               : earlier->values[earlier->RowOf(patch.items[row])];
  });
  return patch;
}

std::span<const Value> Column::Patched(size_t item) const {
  for (const Patch* patch = patch_.get(); patch != nullptr; patch = patch->under.get()) {
    if (patch->Has(item)) return patch->values.Original(patch->RowOf(item));
  }
  return Original(item);
}

std::span<const uint32_t> Column::changed() const {
  return patch_ == nullptr || patch_->settled ? std::span<const uint32_t>() : patch_->items;
}

Column Column::With(std::span<const uint32_t> items, const Column& values) const {
  const bool goes_on = patch_ != nullptr && !patch_->settled;
  Patch patch = Patch::Joined(goes_on ? patch_.get() : nullptr, items, values, size());
  patch.under = goes_on ? patch_->under : patch_;
  Column patched = *this;
  patched.patch_ = std::make_shared<const Patch>(std::move(patch));
  return patched;
}

Column Column::Settled() const {
  if (patch_ == nullptr || patch_->settled) return *this;
  Patch all = Patch::Joined(patch_->under.get(), patch_->items, patch_->values, size());
  all.settled = true;
  Column settled = *this;
  settled.patch_ = std::make_shared<const Patch>(std::move(all));
  return settled;
}

Column Column::Select(std::span<const uint32_t> items) const {
  return Gathered(items.size(), [&](size_t i) {
    return items[i] == Attributes::kNoItem ? std::span<const Value>() : (*this)[items[i]];
  });
}

void ColumnBuilder::Add(std::span<const Value> values) {
  values_.insert(values_.end(), values.begin(), values.end());
  CHECK_LE(values_.size(), kMostColumnValues);
  starts_.push_back(values_.size());
  one_each_ &= values.size() == 1;
}

void ColumnBuilder::Reserve(size_t items, size_t values) {
  starts_.reserve(items + 1);
  values_.reserve(values);
}

Column ColumnBuilder::Build() && {
  if (one_each_) starts_.clear();
  starts_.shrink_to_fit();
  values_.shrink_to_fit();
  const auto kept = std::make_shared<const ColumnBuilder>(std::move(*this));
  return *Column::Of(kept->starts_, kept->values_, kept);  // NOLINT(bugprone-unchecked-optional-access)
}

Attributes Attributes::Select(std::span<const uint32_t> items) const {
  Attributes selected{.schema = schema, .texts = texts};
  for (const Column& column : columns) selected.columns.push_back(column.Select(items));
  return selected;
}

Attributes Attributes::Copied() const {
  std::vector<uint32_t> all(columns.empty() ? 0 : columns[0].size());
  std::iota(all.begin(), all.end(), 0);
  return Attributes{schema, columns}.Select(all);
}

Attributes Attributes::Under(const Schema& other, size_t size) const {
  Attributes under{.schema = other, .texts = texts};
  for (const pb::Attribute& attribute : other) {
    const std::optional<uint32_t> own = FindColumn(schema, other, under.columns.size());
    under.columns.push_back(own ? ConvertedColumn(columns[*own], schema[static_cast<int>(*own)], attribute)
                                : Column().Select(std::vector(size, kNoItem)));
  }
  return under;
}

Texts Attributes::TextsOf(size_t first, size_t count) const {
  std::vector<Value> strings;
  for (size_t number = 0; number < columns.size() && texts.size() > 0; ++number) {
    if (schema[static_cast<int>(number)].type() != pb::Attribute::STRING) continue;
    for (size_t item = first; item < first + count; ++item)
      std::ranges::copy(columns[number][item], std::back_inserter(strings));
  }
  return texts.Only(std::move(strings));
}

Schema Attributes::Counted() const {
  Schema counted = schema;
  ParallelFor(columns.size(), [&](size_t number) {
    pb::Attribute& attribute = counted[static_cast<int>(number)];
    const Column& column = columns[number];
    uint64_t items = 0;
    uint64_t values = 0;
    for (size_t item = 0; item < column.size(); ++item) {
      items += column[item].empty() ? 0 : 1;
      values += column[item].size();
    }
    attribute.set_items(items);
    attribute.set_values(values);
    std::vector<Value> sorted(column.values().begin(), column.values().end());
    hwy::VQSort(sorted.data(), sorted.size(), hwy::SortAscending());
    attribute.set_distinct(std::ranges::unique(sorted).begin() - sorted.begin());
    attribute.set_text_bytes(attribute.type() == pb::Attribute::STRING
                                 ? texts.BytesOf(std::span(sorted).first(attribute.distinct()))
                                 : 0);
  });
  return counted;
}

absl::Status Attributes::Check(size_t size) const {
  RETURN_IF_ERROR(CheckSchema(schema));
  const auto fits = [&](const pb::Attribute& attribute, const Column& column) {
    const auto several = [](uint32_t start, uint32_t end) { return end - start > 1; };
    return column.size() == size &&
           (attribute.list() ||
            std::ranges::adjacent_find(column.starts(), several) == column.starts().end());
  };
  return std::ranges::equal(schema, columns, fits)
             ? absl::OkStatus()
             : absl::InvalidArgumentError("the attributes' columns do not fit their schema or their items");
}

}  // namespace genpin
