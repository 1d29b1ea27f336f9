#include "io/json/write.h"

#include <charconv>
#include <cmath>
#include <utility>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"
#include "google/protobuf/json/json.h"

namespace genpin {
namespace {

// With its quotes and its comma.
constexpr size_t kLongestNumber = 24;

// These return the end of what they wrote.
char* Write(uint32_t number, char* out) { return std::to_chars(out, out + kLongestNumber, number).ptr; }

// Quoted, since JavaScript would round a bare one.
char* Write(int64_t number, char* out) {
  *out = '"';
  out = std::to_chars(out + 1, out + kLongestNumber, number).ptr;
  *out = '"';
  return out + 1;
}

char* Write(float number, char* out) {
  if (std::isfinite(number)) return std::to_chars(out, out + kLongestNumber, number).ptr;
  const std::string_view name = std::isnan(number) ? R"("NaN")"
                                : number > 0       ? R"("Infinity")"
                                                   : R"("-Infinity")";
  return out + name.copy(out, name.size());
}

template <typename Number>
void AppendList(std::string_view name, const google::protobuf::RepeatedField<Number>& numbers,
                std::string& out) {
  absl::StrAppend(&out, ",\"", name, "\":[");
  const size_t start = out.size();
  out.resize(start + (kLongestNumber * numbers.size()));
  char* end = out.data() + start;
  for (const Number number : numbers) {
    end = Write(number, end);
    *end++ = ',';
  }
  out.resize(end - out.data() - (numbers.empty() ? 0 : 1));
  out += ']';
}

}  // namespace

std::string ResponseJson(const v1::CandidatesResponse& response) {
  std::string json;
  json.reserve(128 + (kLongestNumber * (2 * response.item_ids_size() + response.user_vector_size())));
  absl::StrAppend(&json, R"({"generation":")", response.generation(), "\"");
  AppendList("itemIds", response.item_ids(), json);
  AppendList("scores", response.scores(), json);
  absl::StrAppend(&json, R"(,"partial":)", response.partial() ? "true" : "false");
  AppendList("missingShards", response.missing_shards(), json);
  AppendList("userVector", response.user_vector(), json);
  // Only on request, since strict parsers refuse a field that their schema lacks.
  if (response.has_currency()) {
    absl::StrAppend(&json, R"(,"currency":{"currentMs":)", response.currency().current_ms(),
                    R"(,"takedownVersion":")", response.currency().takedown_version(), "\"}");
  }
  absl::StrAppend(&json, R"(,"tag":")", response.tag(), "\"}\n");
  return json;
}

std::string RequestJson(v1::CandidatesRequest request) {
  std::string lists;
  AppendList("itemIds", std::exchange(*request.mutable_item_ids(), {}), lists);
  AppendList("weights", std::exchange(*request.mutable_weights(), {}), lists);
  AppendList("excludeItemIds", std::exchange(*request.mutable_exclude_item_ids(), {}), lists);
  std::string rest;
  CHECK_OK(google::protobuf::json::MessageToJsonString(request, &rest));
  lists.front() = '{';
  absl::StrAppend(&lists, rest == "{}" ? "" : ",", std::string_view(rest).substr(1));
  return lists;
}

}  // namespace genpin
