#include "commands/input/requests.h"

#include <re2/re2.h>

#include <algorithm>
#include <atomic>
#include <map>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/table_files.h"
#include "commands/input/table_requests.h"
#include "commands/input/text_file.h"
#include "io/json/read.h"

namespace genpin {
namespace {

struct Line {
  size_t number;
  std::string_view text;
};

std::vector<Line> FilledLines(std::string_view text, size_t number) {
  std::vector<Line> lines;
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

absl::Status ParseLine(std::string_view line, Ambiguities refused, const RequestCheck& check,
                       v1::CandidatesRequest& request) {
  const absl::Status parsed = ReadJson(line, UnknownFields::kIgnore, request, refused);
  if (parsed.message().starts_with("routing_key")) return parsed;
  if (!parsed.ok()) {
    return absl::InvalidArgumentError(absl::StrCat(
        CauseOf(parsed), "; each line or row must be one request, such as ",
        R"({"item_ids": [12, 34], "weights": [0.5, 1]}, with ids that are signed 64-bit integers)"));
  }
  return check ? check(request) : absl::OkStatus();
}

// The `most` requests whose numbers times `factor` are lowest, in that order.
absl::StatusOr<std::vector<v1::CandidatesRequest>> Read(const Path& path, Ambiguities refused,
                                                        const RequestCheck& check, uint64_t factor,
                                                        size_t most) {
  absl::Mutex mutex;
  std::map<uint64_t, v1::CandidatesRequest> kept;
  // Unknown keys are ignored, so a misspelt key would otherwise read as a file of empty histories.
  std::atomic<bool> has_history = false;
  const auto take = [&](std::string_view unit, size_t number, std::string_view json) {
    v1::CandidatesRequest request;
    RETURN_IF_ERROR(Annotate(ParseLine(json, refused, check, request), absl::StrCat(unit, " ", number)));
    static const LazyRE2 kSource = {
        R"re("(item_ids|itemIds|query_vectors|queryVectors|like_item_ids|likeItemIds)")re"};
    if (!has_history && RE2::PartialMatch(json, *kSource)) has_history = true;
    const absl::MutexLock lock(mutex);
    kept.emplace(number * factor, std::move(request));
    if (kept.size() > most) kept.erase(std::prev(kept.end()));
    return absl::OkStatus();
  };
  if (IsTable(path)) {
    RETURN_IF_ERROR(VisitTableRequests(path, std::bind_front(take, "row")));
  } else {
    const std::string unit = NameOfText(path) + " line";
    RETURN_IF_ERROR(ReadTextInPieces(path, [&](std::string_view piece, size_t lines_before) {
      const std::vector<Line> lines = FilledLines(piece, lines_before);
      return ParallelTry(lines.size(), [&](size_t i) { return take(unit, lines[i].number, lines[i].text); });
    }));
  }
  if (!has_history) {
    return absl::InvalidArgumentError(absl::StrCat(
        NameOfText(path), R"( holds no requests; write one on each line, such as {"item_ids": [12, 34]})"));
  }
  std::vector<v1::CandidatesRequest> requests;
  requests.reserve(kept.size());
  for (auto& [key, request] : kept) requests.push_back(std::move(request));
  return requests;
}

}  // namespace

absl::StatusOr<std::vector<v1::CandidatesRequest>> ReadRequests(const Path& path, const RequestCheck& check) {
  // A log may have filters that a gateway would refuse.
  return Read(path, {.conditions = false}, check, 1, SIZE_MAX);
}

absl::StatusOr<std::vector<v1::CandidatesRequest>> DrawRequests(const Path& path, size_t most,
                                                                const RequestCheck& check) {
  // A sample is sent to no arm. Multiples of the golden ratio wrap around most evenly.
  return Read(path, {.conditions = false, .routing_keys = false}, check, 0x9e3779b97f4a7c15, most);
}

}  // namespace genpin
