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
  const std::string ends = {text.front(), text.back()};
  return ends == "[]" || ends == "{}" || (ends == "()" && (text == ends || HasCommaOrQuote(text)));
}

bool LooksLikeList(std::string_view text) { return CouldBeList(text) && HasCommaOrQuote(text); }

std::string ValidUtf8(std::string_view text) {
  std::string valid(text);
  for (size_t at = 0; (at += utf8_range::SpanStructurallyValid(text.substr(at))) < text.size(); ++at) {
    valid[at] = '?';
  }
  return valid;
}

}  // namespace genpin
