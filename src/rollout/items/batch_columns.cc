#include "rollout/items/batch_columns.h"

#include "absl/container/flat_hash_set.h"
#include "base/mix.h"
#include "base/status.h"
#include "rollout/items/item_client.h"

namespace genpin {

void SetColumns(const Attributes& attributes, size_t first, pb::ItemBatch& batch) {
  for (size_t number = 0; const pb::Attribute& attribute : attributes.schema) {
    pb::ItemColumn& column = *batch.add_columns();
    column.mutable_attribute()->set_name(attribute.name());
    column.mutable_attribute()->set_type(attribute.type());
    column.mutable_attribute()->set_list(attribute.list());
    *column.mutable_attribute()->mutable_not_for() = attribute.not_for();
    column.add_starts(0);
    for (size_t item = first; item < first + batch.ids_size(); ++item) {
      const std::span<const Value> values = attributes.columns[number][item];
      column.mutable_values()->Add(values.begin(), values.end());
      column.add_starts(column.values_size());
    }
    ++number;
    if (attribute.type() != pb::Attribute::STRING) continue;
    const Texts texts = attributes.texts.Only({column.values().begin(), column.values().end()});
    for (size_t i = 0; i < texts.size(); ++i) column.add_texts(texts[i]);
  }
}

absl::StatusOr<Attributes> ColumnsOf(const pb::ItemBatch& batch) {
  Attributes attributes;
  TextsBuilder texts;
  for (const pb::ItemColumn& stored : batch.columns()) {
    std::optional<Column> column = Column::Of(stored.starts(), stored.values(), nullptr);
    if (!column) return absl::InvalidArgumentError("a column of attributes is malformed");
    *attributes.schema.Add() = stored.attribute();
    attributes.columns.push_back(*std::move(column));
    for (const std::string& text : stored.texts()) texts.Add(StringValue(text), text);
  }
  attributes.texts = texts.Build();
  RETURN_IF_ERROR(attributes.Check(batch.ids_size()));
  return attributes;
}

uint64_t DigestOfValues(const Attributes& attributes, size_t item) {
  uint64_t digest = 0;
  for (const Column& column : attributes.columns) {
    digest = Mix(digest + column[item].size());
    for (const Value value : column[item]) digest += Mix(value);  // a list has no order
  }
  return digest;
}

std::vector<size_t> CutIntoBatches(size_t items, size_t dim, const Attributes& attributes) {
  std::vector<size_t> starts;
  absl::flat_hash_set<Value> strings;  // of the last batch
  for (size_t item = 0, bytes = kMostItemChangeBytes; item < items; ++item) {
    if (bytes >= kMostItemChangeBytes) {
      starts.push_back(item);
      bytes = 0;
      strings.clear();
    }
    bytes += sizeof(int64_t) + (dim * sizeof(float));
    for (int number = 0; const Column& column : attributes.columns) {
      bytes += sizeof(uint32_t) + column[item].size_bytes();
      if (attributes.schema[number++].type() != pb::Attribute::STRING) continue;
      for (const Value& value : column[item]) {
        if (strings.insert(value).second) bytes += attributes.texts.BytesOf({&value, 1});
      }
    }
  }
  starts.push_back(items);
  return starts;
}

}  // namespace genpin
