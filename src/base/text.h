#pragma once

#include <string>
#include <string_view>

namespace genpin {

// `text` with a question mark for each byte that is not valid UTF-8. An error may quote any bytes, or be cut
// inside a character, and protobuf's readers refuse a whole message over one such string.
std::string ValidUtf8(std::string_view text);

// Whether it is a list of strings as JSON, Python or a database writes one, even with a single bare member or
// none, such as {DE}.
bool CouldBeList(std::string_view text);

}  // namespace genpin
