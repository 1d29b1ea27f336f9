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

// Whether `one` lists the name of `other` as another attribute's.
bool IsNotFor(const pb::Attribute& one, const pb::Attribute& other);

// The one of a write's `columns` that is for that attribute of `schema`. That is the one of its name, but a
// generation or a write from before 0.8 may spell it otherwise. Then it is the first whose KnownAttribute it
// is, unless either IsNotFor the other. A column that IsNotFor itself is for none.
std::optional<uint32_t> FindColumn(const Schema& columns, const Schema& schema, size_t attribute);
// That column with the attribute's type, as in Attributes::Under.
std::optional<Column> ColumnFor(const Attributes& write, const Schema& schema, size_t attribute);

}  // namespace genpin
