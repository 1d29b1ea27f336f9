#include "commands/input/requests.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "io/json/read.h"

namespace genpin {
namespace {

struct Line {
  size_t number;
  std::string_view text;
};

std::vector<Line> FilledLines(std::string_view text) {
  std::vector<Line> lines;
  size_t number = 0;
  for (const std::string_view raw : absl::StrSplit(text, '\n')) {
    ++number;
    // Files that were joined have byte-order marks in the middle too.
    const std::string_view line = absl::StripAsciiWhitespace(absl::StripPrefix(raw, "\xEF\xBB\xBF"));
    if (!line.empty()) lines.push_back({number, line});
  }
  return lines;
}

absl::Status ParseLine(std::string_view line, const RequestCheck& check, v1::CandidatesRequest& request) {
  const absl::Status parsed = ReadJson(line, UnknownFields::kIgnore, request);
  if (!parsed.ok()) {
    return absl::InvalidArgumentError(absl::StrCat(
        parsed.message(), "; each line must be one UTF-8 JSON object such as ",
        R"({"item_ids": [12, 34], "weights": [0.5, 1]}, with ids that are signed 64-bit integers)"));
  }
  return check ? check(request) : absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::vector<v1::CandidatesRequest>> ReadRequests(const Path& path, const RequestCheck& check) {
  ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  const std::vector<Line> lines = FilledLines(text);
  std::vector<v1::CandidatesRequest> requests(lines.size());
  RETURN_IF_ERROR(ParallelTry(lines.size(), [&](size_t i) {
    return Annotate(ParseLine(lines[i].text, check, requests[i]),
                    absl::StrFormat("%s line %d", path.string(), lines[i].number));
  }));
  // Unknown keys are ignored, so a misspelt key would otherwise read as a file of empty histories.
  const auto has_history = [](const Line& line) {
    return absl::StrContains(line.text, "\"item_ids\"") || absl::StrContains(line.text, "\"itemIds\"");
  };
  if (std::ranges::none_of(lines, has_history)) {
    return absl::InvalidArgumentError(absl::StrCat(
        path.string(), R"( holds no requests; write one on each line, such as {"item_ids": [12, 34]})"));
  }
  return requests;
}

}  // namespace genpin
