#include "tower/process/failure_text.h"

#include <re2/re2.h>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/strip.h"

namespace genpin {

std::string WithoutValues(std::string_view error, bool takes_strings) {
  static const LazyRE2 kNode = {
      R"(Non-zero status code returned while running (\w+) node\. Name:'([^']*)' Status Message: )"};
  static const LazyRE2 kNumber = {R"(-?\d+(?:\.\d+)?(?:e[-+]?\d+)?)"};
  std::string place;
  if (std::string type, name; RE2::Consume(&error, *kNode, &type, &name))
    place = absl::StrCat(type, " node", name.empty() ? "" : " ", name, ": ");
  if (absl::ConsumePrefix(&error, kQuotesNoValue)) return absl::StrCat(place, error);
  if (takes_strings) return place + "the cause is left out, as it may quote a string feature";
  std::string cause(absl::StripTrailingAsciiWhitespace(error));
  RE2::GlobalReplace(&cause, *kNumber, "#");
  return place + cause;
}

}  // namespace genpin
