#include "frontend/response_json.h"

#include <charconv>
#include <cmath>

#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

void Append(uint32_t number, std::string& out) { absl::StrAppend(&out, number); }

// Quoted, since JavaScript would round a bare one.
void Append(int64_t number, std::string& out) { absl::StrAppend(&out, "\"", number, "\""); }

void Append(float number, std::string& out) {
  if (std::isnan(number)) return absl::StrAppend(&out, R"("NaN")");
  if (std::isinf(number)) return absl::StrAppend(&out, number > 0 ? R"("Infinity")" : R"("-Infinity")");
  char text[24];
  out.append(text, std::to_chars(std::begin(text), std::end(text), number).ptr);
}

template <typename Number>
void AppendList(std::string_view name, const google::protobuf::RepeatedField<Number>& numbers,
                std::string& out) {
  absl::StrAppend(&out, ",\"", name, "\":[");
  for (const Number number : numbers) {
    Append(number, out);
    out += ',';
  }
  if (!numbers.empty()) out.pop_back();
  out += ']';
}

}  // namespace

std::string ResponseJson(const v1::CandidatesResponse& response) {
  std::string json;
  json.reserve(128 + (36 * response.item_ids_size()) + (14 * response.user_vector_size()));
  absl::StrAppend(&json, R"({"generation":")", response.generation(), "\"");
  AppendList("itemIds", response.item_ids(), json);
  AppendList("scores", response.scores(), json);
  absl::StrAppend(&json, R"(,"partial":)", response.partial() ? "true" : "false");
  AppendList("missingShards", response.missing_shards(), json);
  AppendList("userVector", response.user_vector(), json);
  absl::StrAppend(&json, R"(,"tag":")", response.tag(), "\"}\n");
  return json;
}

}  // namespace genpin
