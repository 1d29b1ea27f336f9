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

}  // namespace genpin
