#include "commands/input/requests.h"

#include <re2/re2.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/parquet_parts.h"
#include "commands/input/parquet_requests.h"
#include "commands/input/text_file.h"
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
    const std::string_view line = absl::StripAsciiWhitespace(raw);
    if (!line.empty()) lines.push_back({number, line});
  }
  return lines;
}

// The place and the first words of the parser's error. The rest may quote a user's values, and a pipeline
// logs it.
std::string CauseOf(const absl::Status& parsed) {
  static const LazyRE2 kStart = {R"(^(.*?\(offset \d+\):[-,A-Za-z ]*[A-Za-z]))"};
  std::string message(parsed.message());
  absl::RemoveExtraAsciiWhitespace(&message);  // which the parser adds at random
  std::string cause = "invalid JSON";
  RE2::PartialMatch(message, *kStart, &cause);
  return cause;
}

absl::Status ParseLine(std::string_view line, const RequestCheck& check, v1::CandidatesRequest& request) {
  const absl::Status parsed = ReadJson(line, UnknownFields::kIgnore, request);
  if (!parsed.ok()) {
    return absl::InvalidArgumentError(absl::StrCat(
        CauseOf(parsed), "; each line or row must be one request, such as ",
        R"({"item_ids": [12, 34], "weights": [0.5, 1]}, with ids that are signed 64-bit integers)"));
  }
  return check ? check(request) : absl::OkStatus();
}

// `unit` is what the lines' numbers count.
absl::StatusOr<std::vector<v1::CandidatesRequest>> ParseLines(const std::vector<Line>& lines,
                                                              const std::string& file, std::string_view unit,
                                                              const RequestCheck& check) {
  std::vector<v1::CandidatesRequest> requests(lines.size());
  RETURN_IF_ERROR(ParallelTry(lines.size(), [&](size_t i) {
    return Annotate(ParseLine(lines[i].text, check, requests[i]),
                    absl::StrFormat("%s %s %d", file, unit, lines[i].number));
  }));
  // Unknown keys are ignored, so a misspelt key would otherwise read as a file of empty histories.
  const auto has_history = [](const Line& line) {
    return absl::StrContains(line.text, "\"item_ids\"") || absl::StrContains(line.text, "\"itemIds\"");
  };
  if (std::ranges::none_of(lines, has_history)) {
    return absl::InvalidArgumentError(
        absl::StrCat(file, R"( holds no requests; write one on each line, such as {"item_ids": [12, 34]})"));
  }
  return requests;
}

}  // namespace

absl::StatusOr<std::vector<v1::CandidatesRequest>> ReadRequests(const Path& path, const RequestCheck& check) {
  if (!IsParquet(path)) {
    ASSIGN_OR_RETURN(const std::string text, ReadText(path));
    return ParseLines(FilledLines(text), NameOfText(path), "line", check);
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> rows, ParquetRequestsAsJson(path));
  std::vector<Line> lines;
  lines.reserve(rows.size());
  for (const std::string& row : rows) lines.push_back({lines.size(), row});
  return ParseLines(lines, path.string(), "row", check);
}

}  // namespace genpin
