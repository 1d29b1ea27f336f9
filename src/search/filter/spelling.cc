#include "search/filter/spelling.h"

#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"

namespace genpin {

std::string PlainName(std::string_view name) {
  return absl::AsciiStrToLower(absl::StrReplaceAll(name, {{"_", ""}, {" ", ""}, {"-", ""}}));
}

const pb::Attribute* KnownAttribute(const Schema& known, std::string_view column) {
  std::vector<const pb::Attribute*> similar;
  for (const pb::Attribute& attribute : known) {
    if (attribute.name() == column) return &attribute;
    if (PlainName(attribute.name()) == PlainName(column)) similar.push_back(&attribute);
  }
  return similar.size() == 1 ? similar[0] : nullptr;
}

}  // namespace genpin
