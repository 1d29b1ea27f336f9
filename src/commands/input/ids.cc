#include "commands/input/ids.h"

#include <re2/re2.h>

#include <limits>

#include "absl/algorithm/container.h"
#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_replace.h"

namespace genpin {
namespace {

constexpr size_t kMostQuoted = 60;
constexpr int64_t kExactInDouble = int64_t{1} << std::numeric_limits<double>::digits;
const LazyRE2 kRounded = {R"([-+]?\d+(\.0|([.,]\d*)?[eE]\+?\d+))"};

}  // namespace

absl::StatusOr<Id> ParseId(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  if (int64_t id = 0; absl::SimpleAtoi(text, &id)) return Id{id};
  if (uint64_t id = 0; absl::SimpleAtoi(text, &id)) return Id{static_cast<int64_t>(id), true};
  if (int64_t id = 0; text.ends_with(".0") && absl::SimpleAtoi(text.substr(0, text.size() - 2), &id) &&
                      -kExactInDouble < id && id < kExactInDouble) {
    return Id{id};
  }
  return absl::InvalidArgumentError(
      absl::StrFormat("\"%s\" is not an item id: %s", absl::CHexEscape(text.substr(0, kMostQuoted)),
                      RE2::FullMatch(text, *kRounded)
                          ? "it was a float and may have lost digits, so keep ids as text or integers"
                          : "an id is a whole number of 64 bits, without separators"));
}

std::vector<size_t> FindIdColumns(const std::vector<std::string>& columns, const std::string& wanted) {
  const auto where = [&](auto matches) {
    std::vector<size_t> found;
    for (size_t i = 0; i < columns.size(); ++i) {
      if (matches(columns[i])) found.push_back(i);
    }
    return found;
  };
  const auto among = [&](std::initializer_list<std::string_view> names) {
    return where([&](const std::string& column) { return absl::c_linear_search(names, PlainName(column)); });
  };
  if (!wanted.empty()) return where([&](const std::string& column) { return column == wanted; });
  std::vector<size_t> found = among({"itemid", "itemids"});
  if (!found.empty() || among({"id", "ids", "videoid", "videoids"}).empty()) return found;
  static const LazyRE2 kIdWord = {"(?i:(^|[^a-z]|video)ids?($|[^a-z]))|[a-z]I[dD]s?$"};
  return where([](const std::string& column) { return RE2::PartialMatch(column, *kIdWord); });
}

bool NamesItems(std::string_view name) {
  static const LazyRE2 kNames = {"(item|video)ids?"};
  return RE2::FullMatch(PlainName(name), *kNames);
}

}  // namespace genpin
