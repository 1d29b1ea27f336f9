#include "search/filter/texts.h"

#include <algorithm>
#include <utility>

#include "absl/numeric/int128.h"
#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

size_t WordsFor(size_t bytes) { return (bytes + sizeof(int64_t) - 1) / sizeof(int64_t); }

}  // namespace

Texts::Texts(std::span<const Entry> entries) {
  if (entries.empty()) return;
  size_t bytes = 0;
  for (const Entry& entry : entries) bytes += entry.text.size();
  std::vector<int64_t> words(1 + (2 * entries.size()) + WordsFor(bytes));
  words[0] = std::ssize(entries);
  char* const first = reinterpret_cast<char*>(words.data() + 1 + (2 * entries.size()));
  char* end = first;
  for (size_t i = 0; i < entries.size(); ++i) {
    end = std::ranges::copy(entries[i].text, end).out;
    words[1 + i] = entries[i].value;
    words[1 + entries.size() + i] = end - first;
  }
  words_ = std::make_shared<const std::vector<int64_t>>(std::move(words));
}

std::optional<Texts> Texts::Of(std::span<const int64_t> words) {
  Texts texts;
  if (words.empty()) return texts;
  if (words[0] <= 0 || words[0] > (std::ssize(words) - 1) / 2) return std::nullopt;
  texts.words_ = std::make_shared<const std::vector<int64_t>>(words.begin(), words.end());
  const std::span ends = texts.ends();
  if (ends.front() < 0 || !std::ranges::is_sorted(ends) ||
      1 + (2 * texts.size()) + WordsFor(ends.back()) != words.size() ||
      std::ranges::adjacent_find(texts.values(), std::greater_equal()) != texts.values().end())
    return std::nullopt;
  return texts;
}

std::string_view Texts::operator[](size_t i) const {
  const char* const bytes = reinterpret_cast<const char*>(std::to_address(ends().end()));
  return {bytes + (i == 0 ? 0 : ends()[i - 1]), bytes + ends()[i]};
}

// Values are spread evenly, so each lies near its share of the way through them.
std::optional<std::string_view> Texts::Find(int64_t value) const {
  const std::span all = values();
  const uint64_t rank = static_cast<uint64_t>(value) ^ (uint64_t{1} << 63);
  size_t low = absl::Uint128High64(absl::uint128(rank) * all.size());
  size_t high = low;
  constexpr size_t kGrowth = 8;
  for (size_t step = 1; low > 0 && all[low] > value; step *= kGrowth)
    high = std::exchange(low, low - std::min(low, step));
  for (size_t step = 1; high < all.size() && all[high] <= value; step *= kGrowth)
    high = std::min(all.size(), high + step);
  const std::span near = all.subspan(low, high - low);
  const auto found = std::ranges::lower_bound(near, value);
  if (found == near.end() || *found != value) return std::nullopt;
  return (*this)[low + (found - near.begin())];
}

size_t Texts::BytesOf(std::span<const int64_t> some) const {
  size_t bytes = 0;
  for (const int64_t value : some) {
    if (const std::optional<std::string_view> text = Find(value)) bytes += kBytesOfEach + text->size();
  }
  return bytes;
}

Texts Texts::Only(std::vector<int64_t> wanted) const {
  if (size() == 0 || wanted.empty()) return {};
  hwy::VQSort(wanted.data(), wanted.size(), hwy::SortAscending());
  std::vector<Entry> entries;
  for (const int64_t value : std::span(wanted.begin(), std::ranges::unique(wanted).begin())) {
    if (const std::optional<std::string_view> text = Find(value)) entries.push_back({value, *text});
  }
  return Texts(entries);
}

void TextsBuilder::Add(int64_t value, std::string_view text) {
  if (places_.try_emplace(value, Place{bytes_.size(), text.size()}).second) bytes_ += text;
}

void TextsBuilder::Add(const Texts& texts) {
  for (size_t i = 0; i < texts.size(); ++i) Add(texts.values()[i], texts[i]);
}

Texts TextsBuilder::Build() const {
  std::vector<Texts::Entry> entries;
  entries.reserve(places_.size());
  for (const auto& [value, place] : places_)
    entries.push_back({value, std::string_view(bytes_).substr(place.first, place.size)});
  std::ranges::sort(entries, {}, &Texts::Entry::value);
  return Texts(entries);
}

}  // namespace genpin
