#include "search/lookup/item_values.h"

#include <bit>

#include "base/raw_bytes.h"

namespace genpin {
namespace {

// A count takes one byte if it is under these, and else kLong and four more.
constexpr uint8_t kLong = 254;
constexpr uint8_t kAbsent = 255;

void AppendWords(std::string& bytes, std::span<const int64_t> words) {
  const auto count = static_cast<uint32_t>(words.size());
  Append(bytes, &count);
  Append(bytes, words.data(), words.size());
}

bool ConsumeWords(std::string_view& bytes, std::vector<int64_t>& words) {
  uint32_t count = 0;
  if (!Consume(bytes, &count) || count > bytes.size() / sizeof(int64_t)) return false;
  words.resize(count);
  return Consume(bytes, words.data(), count);
}

}  // namespace

void ValuesWanted::AppendTo(std::string& bytes) const {
  Append(bytes, &attributes);
  AppendWords(bytes, ids);
  AppendWords(bytes, texts);
}

std::optional<ValuesWanted> ValuesWanted::Consume(std::string_view& bytes) {
  ValuesWanted wanted;
  if (!genpin::Consume(bytes, &wanted.attributes) || !ConsumeWords(bytes, wanted.ids) ||
      !ConsumeWords(bytes, wanted.texts))
    return std::nullopt;
  return wanted;
}

void FoundValues::AppendTo(std::string& bytes) const {
  bytes += static_cast<char>(too_large);
  if (too_large) return;
  for (const uint32_t count : counts) {
    const uint8_t first = count == kNotHere ? kAbsent : std::min<uint32_t>(count, kLong);
    Append(bytes, &first);
    if (first == kLong) Append(bytes, &count);
  }
  AppendWords(bytes, values);
  AppendWords(bytes, texts.words());
}

std::optional<FoundValues> FoundValues::Consume(std::string_view& bytes, const ValuesWanted& wanted) {
  uint8_t first = 0;
  if (!genpin::Consume(bytes, &first)) return std::nullopt;
  FoundValues found{.too_large = first != 0};
  if (found.too_large) return found;
  found.counts.resize(wanted.ids.size() * std::popcount(wanted.attributes));
  size_t values = 0;
  for (uint32_t& count : found.counts) {
    if (!genpin::Consume(bytes, &first)) return std::nullopt;
    count = first == kAbsent ? kNotHere : first;
    if (first == kLong && !genpin::Consume(bytes, &count)) return std::nullopt;
    if (count != kNotHere) values += count;
  }
  std::vector<int64_t> words;
  if (!ConsumeWords(bytes, found.values) || found.values.size() != values || !ConsumeWords(bytes, words))
    return std::nullopt;
  std::optional<Texts> texts = Texts::Of(words);
  if (!texts) return std::nullopt;
  found.texts = *std::move(texts);
  return found;
}

}  // namespace genpin
