#include "base/text.h"

#include <utf8_validity.h>

#include "absl/strings/ascii.h"
#include "absl/strings/strip.h"

namespace genpin {

bool LooksLikeList(std::string_view text) {
  if (!absl::ConsumePrefix(&text, "[") || !absl::ConsumeSuffix(&text, "]")) return false;
  text = absl::StripAsciiWhitespace(text);
  return text.size() > 1 && text.front() == text.back() && (text.front() == '"' || text.front() == '\'');
}

std::string ValidUtf8(std::string_view text) {
  std::string valid(text);
  for (size_t at = 0; (at += utf8_range::SpanStructurallyValid(text.substr(at))) < text.size(); ++at) {
    valid[at] = '?';
  }
  return valid;
}

}  // namespace genpin
