// Tools spell one column's name in several ways.
#pragma once

#include <string>
#include <string_view>

#include "search/filter/attributes.h"

namespace genpin {

// `name` in lower case and without separators: ITEM_ID, itemId and "Item ID" are one name.
std::string PlainName(std::string_view name);

// The one of that name, or else the only one that differs from it in case and separators, as a warehouse's
// AGE_RATING does. Null if there is none.
const pb::Attribute* KnownAttribute(const Schema& known, std::string_view column);

// The one of a write's `columns` that is for that attribute of `schema`: that of its name, or else the first
// whose KnownAttribute it is, unless that is `not_for` it. One that is `not_for` its own name is for none.
std::optional<uint32_t> FindColumn(const Schema& columns, const Schema& schema, size_t attribute);
// That column with the attribute's type, as in Attributes::Under.
std::optional<Column> ColumnFor(const Attributes& write, const Schema& schema, size_t attribute);

}  // namespace genpin
