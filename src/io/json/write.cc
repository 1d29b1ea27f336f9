#include "io/json/write.h"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <cmath>
#include <utility>

#include "absl/log/check.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "google/protobuf/json/json.h"

namespace genpin {
namespace {

// With its quotes and its comma.
constexpr size_t kLongestNumber = 24;

constexpr uint32_t kEightDigits = 100'000'000;
constexpr uint64_t kZeros = 0x3030'3030'3030'3030;

// A byte for each digit, the first lowest. Each step divides all parts of the word at once: by 10,000, by 100
// and by 10. The libraries' loops and calls took a third of a JSON port's time.
uint64_t EightDigits(uint64_t number) {
  const uint64_t fours = (number / 10'000) | ((number % 10'000) << 32);
  const uint64_t hundreds = ((fours * 10'486) >> 20) & 0x0000'007F'0000'007F;
  const uint64_t twos = hundreds | ((fours - (100 * hundreds)) << 16);
  const uint64_t tens = ((twos * 103) >> 10) & 0x000F'000F'000F'000F;
  return tens | ((twos - (10 * tens)) << 8);
}

// All of these return the end of what they wrote, and may spoil the rest of kLongestNumber.
char* WriteDigits(uint64_t digits, int count, char* out) {
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(out), digits | kZeros);
  return out + count;
}

char* Write(uint64_t number, char* out) {
  const uint64_t digits = EightDigits(number % kEightDigits);
  if (number >= kEightDigits) return WriteDigits(digits, 8, Write(number / kEightDigits, out));
  const int zeros = std::min(std::countr_zero(digits) / 8, 7);
  return WriteDigits(digits >> (8 * zeros), 8 - zeros, out);
}

char* Write(uint32_t number, char* out) { return Write(uint64_t{number}, out); }

// Quoted, since JavaScript would round a bare one.
char* Write(int64_t number, char* out) {
  *out++ = '"';
  *out = '-';
  const auto bits = static_cast<uint64_t>(number);
  out = Write(number < 0 ? -bits : bits, number < 0 ? out + 1 : out);
  *out = '"';
  return out + 1;
}

char* Write(float number, char* out) {
  // From 1/8 on, floats lie over 10^-8 apart, so eight decimals are exact. Finding the fewest takes far
  // longer.
  if (const double size = std::abs(number); size >= 0.125 && size < kEightDigits) {
    const auto fixed = static_cast<uint64_t>((size * 2 * kEightDigits) + 1) / 2;
    *out = '-';
    out = Write(fixed / kEightDigits, number < 0 ? out + 1 : out);
    *out = '.';
    const uint64_t decimals = EightDigits(fixed % kEightDigits);
    return decimals == 0 ? out : WriteDigits(decimals, 8 - (std::countl_zero(decimals) / 8), out + 1);
  }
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
  json.reserve(256 + (kLongestNumber * (2 * response.item_ids_size() + response.user_vector_size())));
  absl::StrAppend(&json, R"({"generation":")", response.generation(), "\"");
  AppendList("itemIds", response.item_ids(), json);
  AppendList("scores", response.scores(), json);
  absl::StrAppend(&json, R"(,"partial":)", response.partial() ? "true" : "false");
  AppendList("missingShards", response.missing_shards(), json);
  AppendList("userVector", response.user_vector(), json);
  absl::StrAppend(&json, R"(,"trainingRun":)", boost::json::serialize(response.training_run()));
  if (!response.vector_index().empty()) AppendList("vectorIndex", response.vector_index(), json);
  if (!response.item_vectors().empty()) AppendList("itemVectors", response.item_vectors(), json);
  if (response.has_explanation()) {
    std::string explanation;
    CHECK_OK(google::protobuf::json::MessageToJsonString(response.explanation(), &explanation));
    absl::StrAppend(&json, R"(,"explanation":)", explanation);
  }
  if (!response.applied_fields().empty()) AppendList("appliedFields", response.applied_fields(), json);
  if (response.has_currency()) {
    absl::StrAppend(&json, R"(,"currency":{"currentMs":)", response.currency().current_ms(),
                    R"(,"takedownVersion":")", response.currency().takedown_version(), "\"}");
  }
  if (response.position() > 0) absl::StrAppend(&json, R"(,"position":")", response.position(), "\"");
  absl::StrAppend(&json, R"(,"tag":")", response.tag(), "\"}\n");
  return json;
}

std::string RequestJson(v1::CandidatesRequest request) {
  std::string lists;
  AppendList("itemIds", std::exchange(*request.mutable_item_ids(), {}), lists);
  AppendList("weights", std::exchange(*request.mutable_weights(), {}), lists);
  AppendList("excludeItemIds", std::exchange(*request.mutable_exclude_item_ids(), {}), lists);
  if (const std::string bloom = std::exchange(*request.mutable_exclude_bloom(), {}); !bloom.empty())
    absl::StrAppend(&lists, R"(,"excludeBloom":")", absl::Base64Escape(bloom), "\"");
  std::string rest;
  CHECK_OK(google::protobuf::json::MessageToJsonString(request, &rest));
  lists.front() = '{';
  absl::StrAppend(&lists, rest == "{}" ? "" : ",", std::string_view(rest).substr(1));
  return lists;
}

}  // namespace genpin
