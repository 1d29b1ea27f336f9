#pragma once

#include <string_view>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

inline void AddColumn(Attributes& attributes, std::string_view name, pb::Attribute::Type type,
                      const std::vector<std::vector<Value>>& by_item, bool list = false) {
  pb::Attribute& attribute = *attributes.schema.Add();
  attribute.set_name(name);
  attribute.set_type(type);
  attribute.set_list(list);
  ColumnBuilder column;
  for (const std::vector<Value>& values : by_item) column.Add(values);
  attributes.columns.push_back(std::move(column).Build());
}

// What AttributeIndex::With is to mean, in whole columns.
inline Attributes Changed(Attributes attributes, std::span<const uint32_t> items, const Attributes& changes) {
  for (size_t number = 0; const pb::Attribute& attribute : changes.schema) {
    const Column& given = changes.columns[number++];
    const std::optional<uint32_t> own = FindAttribute(attributes.schema, attribute.name());
    if (!own || !Alike(attributes.schema[static_cast<int>(*own)], attribute)) continue;
    Column& column = attributes.columns[*own];
    std::vector<std::span<const Value>> values(column.size());
    for (size_t item = 0; item < values.size(); ++item) values[item] = column[item];
    for (size_t i = 0; i < items.size(); ++i) values[items[i]] = given[i];
    ColumnBuilder changed;
    for (const std::span<const Value> one : values) changed.Add(one);
    column = std::move(changed).Build();
  }
  return attributes;
}

}  // namespace genpin
