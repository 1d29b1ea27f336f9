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

}  // namespace genpin
