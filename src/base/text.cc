#include "base/text.h"

#include <utf8_validity.h>

namespace genpin {

std::string ValidUtf8(std::string_view text) {
  std::string valid(text);
  for (size_t at = 0; (at += utf8_range::SpanStructurallyValid(text.substr(at))) < text.size(); ++at) {
    valid[at] = '?';
  }
  return valid;
}

}  // namespace genpin
