#include "base/text.h"

#include <utf8_validity.h>

#include "absl/strings/ascii.h"

namespace genpin {
namespace {

bool HasCommaOrQuote(std::string_view text) { return text.find_first_of(",'\"") != std::string_view::npos; }

}  // namespace

bool CouldBeList(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  if (text.empty()) return false;
  if (text == "set()") return true;
  const std::string ends = {text.front(), text.back()};
  if (ends != "[]" && ends != "{}" && ends != "()") return false;
  // In a title such as "[MV] Song [4K]", the first bracket closes early.
  const size_t next = text.find_first_of(ends + "'\"", 1);
  if (text[next] == text.back() && next + 1 < text.size()) return false;
  return ends != "()" || text == ends || HasCommaOrQuote(text);
}

std::string ValidUtf8(std::string_view text) {
  std::string valid(text);
  for (size_t at = 0; (at += utf8_range::SpanStructurallyValid(text.substr(at))) < text.size(); ++at) {
    valid[at] = '?';
  }
  return valid;
}

}  // namespace genpin
