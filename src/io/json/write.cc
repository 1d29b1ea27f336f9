#include "io/json/write.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <boost/json/serialize.hpp>
#include <charconv>
#include <cmath>
#include <utility>

#include "absl/base/attributes.h"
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

// A byte for each digit, the first lowest. The libraries' loops and calls took a third of a JSON port's time.
constexpr auto kThreeDigits = [] {
  std::array<uint32_t, 1000> all{};
  for (uint32_t i = 0; i < all.size(); ++i) all[i] = (i / 100) | (i / 10 % 10 << 8) | (i % 10 << 16);
  return all;
}();

ABSL_ATTRIBUTE_ALWAYS_INLINE inline uint64_t EightDigits(uint64_t number) {
  const auto whole = static_cast<uint32_t>(number);
  const uint32_t thousands = whole / 1000;
  const uint32_t millions = whole / 1'000'000;
  return (kThreeDigits[millions] >> 8) | (uint64_t{kThreeDigits[thousands - (1000 * millions)]} << 16) |
         (uint64_t{kThreeDigits[whole - (1000 * thousands)]} << 40);
}

// All of these return the end of what they wrote, and may spoil the rest of kLongestNumber.
char* WriteDigits(uint64_t digits, int count, char* out) {
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(out), digits | kZeros);
  return out + count;
}

// Of up to eight digits.
ABSL_ATTRIBUTE_ALWAYS_INLINE inline char* WriteShort(uint64_t number, char* out) {
  if (number < 10) return WriteDigits(number, 1, out);
  const uint64_t digits = EightDigits(number);
  const int zeros = std::countr_zero(digits) / 8;
  return WriteDigits(digits >> (8 * zeros), 8 - zeros, out);
}

ABSL_ATTRIBUTE_ALWAYS_INLINE inline char* Write(uint64_t number, char* out) {
  if (number < kEightDigits) return WriteShort(number, out);
  const uint64_t high = number / kEightDigits;
  out = high < kEightDigits
            ? WriteShort(high, out)
            : WriteDigits(EightDigits(high % kEightDigits), 8, WriteShort(high / kEightDigits, out));
  return WriteDigits(EightDigits(number % kEightDigits), 8, out);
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

uint64_t Rounded(double size) { return static_cast<uint64_t>(static_cast<int64_t>((2 * size) + 1)) / 2; }

char* Write(float number, char* out) {
  // From 1/8 on, floats lie over 10^-8 apart, so eight decimals are exact. Finding the fewest takes far
  // longer.
  if (const double size = std::abs(number); size >= 0.125 && size < kEightDigits) {
    const auto fixed = Rounded(size * kEightDigits);
    *out = '-';
    out = WriteShort(fixed / kEightDigits, number < 0 ? out + 1 : out);
    *out = '.';
    const uint64_t decimals = EightDigits(fixed % kEightDigits);
    return decimals == 0 ? out : WriteDigits(decimals, 8 - (std::countl_zero(decimals) / 8), out + 1);
  }
  // Likewise with eleven from 2^-13 on, as most values of a vector are.
  if (const double size = std::abs(number); size >= 0x1p-13 && size < 1) {
    const uint64_t fixed = Rounded(size * 1e11);
    *out = '-';
    out = std::copy_n("0.", 2, number < 0 ? out + 1 : out);
    return WriteDigits(EightDigits(fixed % kEightDigits), 8,
                       WriteDigits(kThreeDigits[fixed / kEightDigits], 3, out));
  }
  if (std::isfinite(number)) return std::to_chars(out, out + kLongestNumber, number).ptr;
  const std::string_view name = std::isnan(number) ? R"("NaN")"
                                : number > 0       ? R"("Infinity")"
                                                   : R"("-Infinity")";
  return out + name.copy(out, name.size());
}

template <typename Number>
size_t MostBytes(const google::protobuf::RepeatedField<Number>& numbers) {
  constexpr size_t kLongestFloat = 17;  // with its comma
  return kLongestNumber + ((std::is_same_v<Number, float> ? kLongestFloat : kLongestNumber) * numbers.size());
}

template <typename Number>
void AppendList(std::string_view name, const google::protobuf::RepeatedField<Number>& numbers,
                std::string& out) {
  absl::StrAppend(&out, ",\"", name, "\":[");
  const size_t start = out.size();
  out.resize(start + MostBytes(numbers));
  char* end = out.data() + start;
  for (const Number number : numbers) {
    end = Write(number, end);
    *end++ = ',';
  }
  out.resize(end - out.data() - (numbers.empty() ? 0 : 1));
  out += ']';
}

void AppendMessage(std::string_view name, const google::protobuf::Message& message, std::string& out) {
  std::string json;
  CHECK_OK(google::protobuf::json::MessageToJsonString(message, &json));
  absl::StrAppend(&out, ",\"", name, "\":", json);
}

void AppendMember(const std::string& text, std::string& out) {
  const auto is_plain = [](unsigned char byte) { return byte >= ' ' && byte != '"' && byte != '\\'; };
  if (std::ranges::all_of(text, is_plain)) return absl::StrAppend(&out, "\"", text, "\"");
  out += boost::json::serialize(text);
}

void AppendMember(int64_t number, std::string& out) { absl::StrAppend(&out, "\"", number, "\""); }

// An attribute is never NaN.
void AppendMember(double number, std::string& out) {
  if (std::isinf(number)) return absl::StrAppend(&out, number > 0 ? R"("Infinity")" : R"("-Infinity")");
  std::array<char, 32> digits{};
  out.append(digits.data(), std::to_chars(digits.data(), digits.data() + digits.size(), number).ptr);
}

// All that is not empty is followed by a comma, whose place the closing bracket takes.
void Close(char bracket, std::string& out) {
  if (out.back() == ',') out.pop_back();
  out += bracket;
  out += ',';
}

void AppendMembers(std::string_view name, const auto& members, std::string& out) {
  if (members.empty()) return;
  absl::StrAppend(&out, "\"", name, "\":[");
  for (const auto& member : members) {
    AppendMember(member, out);
    out += ',';
  }
  Close(']', out);
}

void AppendAttributes(const v1::CandidatesResponse& response, std::string& out) {
  out += R"(,"attributes":[)";
  for (const auto& column : response.attributes()) {
    absl::StrAppend(&out, R"({"name":)", boost::json::serialize(column.name()), R"(,"values":[)");
    for (const auto& value : column.values()) {
      out += '{';
      AppendMembers("strings", value.strings(), out);
      AppendMembers("ints", value.ints(), out);
      AppendMembers("floats", value.floats(), out);
      if (value.list()) out += R"("list":true,)";
      Close('}', out);
    }
    Close(']', out);
    Close('}', out);
  }
  Close(']', out);
  out.pop_back();
}

size_t MostAttributeBytes(const v1::CandidatesResponse& response) {
  constexpr size_t kLongestEscape = 6;
  constexpr size_t kAround = 32;  // a name, a value or a member
  size_t bytes = 0;
  for (const auto& column : response.attributes()) {
    bytes += kAround + (kLongestEscape * column.name().size());
    for (const auto& value : column.values()) {
      bytes += kAround * (1 + value.strings_size() + value.ints_size() + value.floats_size());
      for (const std::string& text : value.strings()) bytes += kLongestEscape * text.size();
    }
  }
  return bytes;
}

}  // namespace

size_t MostJsonBytes(const v1::CandidatesResponse& response) {
  return 512 + MostBytes(response.item_ids()) + MostBytes(response.scores()) +
         MostBytes(response.vector_index()) + MostBytes(response.source_index()) +
         MostBytes(response.user_vector()) + MostBytes(response.item_vectors()) +
         MostAttributeBytes(response);
}

std::string ResponseJson(const v1::CandidatesResponse& response) {
  std::string json;
  json.reserve(MostJsonBytes(response));
  absl::StrAppend(&json, R"({"generation":")", response.generation(), "\"");
  AppendList("itemIds", response.item_ids(), json);
  AppendList("scores", response.scores(), json);
  absl::StrAppend(&json, R"(,"partial":)", response.partial() ? "true" : "false");
  AppendList("missingShards", response.missing_shards(), json);
  AppendList("userVector", response.user_vector(), json);
  absl::StrAppend(&json, R"(,"trainingRun":)", boost::json::serialize(response.training_run()));
  if (!response.model().empty())
    absl::StrAppend(&json, R"(,"model":)", boost::json::serialize(response.model()));
  if (!response.cluster_id().empty())
    absl::StrAppend(&json, R"(,"clusterId":)", boost::json::serialize(response.cluster_id()));
  if (!response.vector_index().empty()) AppendList("vectorIndex", response.vector_index(), json);
  if (!response.source_index().empty()) AppendList("sourceIndex", response.source_index(), json);
  if (!response.item_vectors().empty()) AppendList("itemVectors", response.item_vectors(), json);
  if (!response.attributes().empty()) AppendAttributes(response, json);
  if (response.has_explanation()) AppendMessage("explanation", response.explanation(), json);
  if (response.has_timing()) AppendMessage("timing", response.timing(), json);
  if (!response.applied_fields().empty()) AppendList("appliedFields", response.applied_fields(), json);
  if (response.has_currency()) {
    absl::StrAppend(&json, R"(,"currency":{"currentMs":)", response.currency().current_ms(),
                    R"(,"takedownVersion":")", response.currency().takedown_version(), "\"");
    if (const uint64_t version = response.currency().routes_version())
      absl::StrAppend(&json, R"(,"routesVersion":")", version, "\"");
    if (const uint64_t canary = response.currency().canary())
      absl::StrAppend(&json, R"(,"canary":")", canary, "\"");
    json += '}';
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
