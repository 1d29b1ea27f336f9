// The form that lost: in place of search/codes/packed_hits.cc, it takes fewer bytes and much more time.
// See journal/packed-hits.md.
#include <array>
#include <bit>

#include "absl/hash/hash.h"
#include "bit_stream.h"
#include "hwy/contrib/sort/vqsort.h"
#include "search/codes/packed_hits.h"

namespace genpin {
namespace {

// Numbers that are written as their distance from the least, each in as many bits as the greatest takes.
#pragma pack(push, 1)
template <class T>
struct Range {
  T least = 0;
  uint8_t width = 0;
};

// Then comes a stream of bits, with these columns:
//
//  - Each hit's score.
//  - The length of each id's distance from the one before, and then those distances without their top bits.
//    The hits are ordered by id, which makes them short.
//  - A bit for each hit that says whether its chance is not the usual one, and then those chances.
//  - The distinct values, as the hits first have them. A bit for each hit that says whether it has the next
//    of those. For each other hit, the number of its value, or the number after the last if it has none.
struct Layout {
  int64_t first_id = 0;
  Range<uint8_t> gap_lengths;
  Range<uint32_t> scores;  // their bits
  ChanceCode usual_chance = 0;
  Range<ChanceCode> chances;
  uint32_t distinct_values = 0;
  Range<int64_t> values;
};
#pragma pack(pop)

// So that a few bytes cannot stand for more hits than fit in memory.
constexpr uint8_t kLeastScoreWidth = 8;
// For one hit, in all columns.
constexpr size_t kMostBytes = 28;

// Distances wrap around, so they also work between numbers of different signs.
template <class T>
uint64_t Distance(T from, T to) {
  return static_cast<uint64_t>(to) - static_cast<uint64_t>(from);
}
int64_t Beyond(int64_t from, uint64_t distance) {
  return static_cast<int64_t>(static_cast<uint64_t>(from) + distance);
}

// Of some things, but not none.
template <class T>
Range<T> RangeOf(const auto& things, auto number) {
  T least = std::invoke(number, things.front());
  T most = least;
  for (const auto& thing : things) {
    least = std::min<T>(least, std::invoke(number, thing));
    most = std::max<T>(most, std::invoke(number, thing));
  }
  return {least, static_cast<uint8_t>(std::bit_width(Distance(least, most)))};
}

// Ids that span nearly all 64 bits are ordered by their high ones. A pair that is then out of order only has
// a longer gap.
std::span<const Hit> ById(std::span<const Hit> hits) {
  thread_local std::vector<uint64_t> keys;
  thread_local std::vector<Hit> ordered;
  const auto [least, width] = RangeOf<int64_t>(hits, &Hit::id);
  const int place_width = std::bit_width(hits.size());
  const int dropped = std::max(0, width + place_width - 64);
  keys.resize(hits.size());
  for (size_t i = 0; uint64_t& key : keys) {
    key = (Distance(least, hits[i].id) >> dropped << place_width) | i;
    ++i;
  }
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  ordered.resize(std::max(ordered.size(), hits.size()));
  std::ranges::transform(keys, ordered.begin(),
                         [&](uint64_t key) { return hits[LowBits(key, place_width)]; });
  return std::span(ordered).first(hits.size());
}

void PutScores(std::span<const Hit> hits, Layout& layout, BitWriter& out) {
  const auto bits = [](const Hit& hit) { return std::bit_cast<uint32_t>(hit.score); };
  Range range = RangeOf<uint32_t>(hits, bits);
  range.width = std::max(range.width, kLeastScoreWidth);
  layout.scores = range;
  for (const Hit& hit : hits) out.Put(bits(hit) - range.least, range.width);
}

void TakeScores(const Layout layout, BitReader& in, std::span<Hit> hits) {
  for (Hit& hit : hits)
    hit.score =
        std::bit_cast<float>(static_cast<uint32_t>(layout.scores.least + in.Take(layout.scores.width)));
}

void PutIds(std::span<const Hit> hits, Layout& layout, BitWriter& out) {
  layout.first_id = hits.front().id;
  if (hits.size() == 1) return;
  const std::span later = hits.subspan(1);
  const auto gap = [](const Hit& hit) { return Distance((&hit - 1)->id, hit.id); };
  const auto length = [&](const Hit& hit) { return static_cast<uint8_t>(std::bit_width(gap(hit))); };
  const Range range = layout.gap_lengths = RangeOf<uint8_t>(later, length);
  for (const Hit& hit : later) out.Put(length(hit) - range.least, range.width);
  for (const Hit& hit : later) {
    const uint32_t below_top = std::max<uint32_t>(length(hit), 1) - 1;
    out.PutWide(LowBits(gap(hit), below_top), below_top);
  }
}

void TakeIds(const Layout layout, BitReader& in, std::span<Hit> hits) {
  BitReader lengths = in.Split((hits.size() - 1) * layout.gap_lengths.width);
  int64_t id = hits.front().id = layout.first_id;
  for (Hit& hit : hits.subspan(1)) {
    const uint64_t length = layout.gap_lengths.least + lengths.Take(layout.gap_lengths.width);
    const auto top = static_cast<uint64_t>(length > 0);
    const uint32_t below_top = (length - top) % 64;
    hit.id = id = Beyond(id, (top << below_top) | in.TakeWide(below_top));
  }
}

void PutChances(std::span<const Hit> hits, Layout& layout, BitWriter& out) {
  std::array<uint32_t, 256> counts{};
  for (const Hit& hit : hits) ++counts[hit.chance];
  const Range range = layout.chances = RangeOf<ChanceCode>(hits, &Hit::chance);
  const ChanceCode usual = layout.usual_chance =
      std::ranges::max(hits, {}, [&](const Hit& hit) { return counts[hit.chance]; }).chance;
  for (const Hit& hit : hits) out.Put(static_cast<uint64_t>(hit.chance != usual), 1);
  for (const Hit& hit : hits) {
    const auto rare = static_cast<uint32_t>(hit.chance != usual);
    out.Put(rare * Distance(range.least, hit.chance), rare * range.width);
  }
}

void TakeChances(const Layout layout, BitReader& in, std::span<Hit> hits) {
  BitReader rarities = in.Split(hits.size());
  const uint64_t usual = Distance(layout.chances.least, layout.usual_chance);
  for (Hit& hit : hits) {
    const uint64_t rare = rarities.Take(1);
    hit.chance = layout.chances.least + in.Take(rare * layout.chances.width) + ((1 - rare) * usual);
  }
}

// Numbers values in the order in which they first come.
class ValueNumbers {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  // Returns each hit's number, or kNone, until the next call. Some hit has a value.
  std::span<const uint32_t> Of(std::span<const Hit> hits) {
    slots_.assign(std::bit_ceil(4 * hits.size()), 0);
    values_.resize(hits.size() + 1);
    numbers_.resize(hits.size());
    uint32_t distinct = 0;
    for (size_t i = 0; const Hit& hit : hits)
      numbers_[i++] = hit.has_value ? Find(hit.value, distinct) : kNone;
    values_.resize(distinct + 1);
    return numbers_;
  }
  std::span<const int64_t> distinct() const { return std::span(values_).subspan(1); }

 private:
  // An empty slot names the first entry, so one test ends the search, whether the value is new or not.
  uint32_t Find(int64_t value, uint32_t& distinct) {
    values_[0] = values_[distinct + 1] = value;
    size_t slot = absl::HashOf(value);
    while (values_[slots_[slot &= slots_.size() - 1]] != value) ++slot;
    const auto is_new = static_cast<uint32_t>(slots_[slot] == 0);
    distinct += is_new;
    return (slots_[slot] += is_new * distinct) - 1;
  }

  std::vector<uint32_t> slots_;
  std::vector<int64_t> values_;
  std::vector<uint32_t> numbers_;
};

void PutValues(std::span<const Hit> hits, Layout& layout, BitWriter& out) {
  thread_local ValueNumbers values;
  const std::span numbers = values.Of(hits);
  const uint32_t distinct = layout.distinct_values = values.distinct().size();
  const Range range = layout.values = RangeOf<int64_t>(values.distinct(), std::identity());
  for (const int64_t value : values.distinct()) out.PutWide(Distance(range.least, value), range.width);
  for (uint32_t next = 0; const uint32_t number : numbers) {
    const auto is_next = static_cast<uint32_t>(number == next);
    out.Put(is_next, 1);
    next += is_next;
  }
  const uint32_t width = std::bit_width(distinct);
  for (uint32_t next = 0; const uint32_t number : numbers) {
    const auto other = static_cast<uint32_t>(number != next);
    out.Put(uint64_t{other} * std::min(number, distinct), other * width);
    next += 1 - other;
  }
}

void TakeValues(const Layout layout, BitReader& in, std::span<Hit> hits) {
  thread_local std::vector<int64_t> room;
  const uint64_t distinct = layout.distinct_values;
  room.resize(std::max(room.size(), distinct + 1));
  const std::span values(room);
  for (int64_t& value : values.first(distinct))
    value = Beyond(layout.values.least, in.TakeWide(layout.values.width));
  values[distinct] = 0;
  BitReader nexts = in.Split(hits.size());
  const uint32_t width = std::bit_width(distinct);
  for (uint64_t next = 0; Hit& hit : hits) {
    const uint64_t is_next = nexts.Take(1);
    const uint64_t number = std::min(distinct, (is_next * next) + in.Take((1 - is_next) * width));
    next += is_next;
    hit.has_value = number < distinct;
    hit.value = values[number];
  }
}

}  // namespace

// Flattening keeps the stream's state in registers.
[[gnu::flatten]] void PackHits(const HitsHeader& header, std::span<const Hit> hits, std::string& out) {
  thread_local std::vector<char> room;
  room.resize(std::max(room.size(), (hits.size() * kMostBytes) + kBitStreamPadding));
  hits = ById(hits);
  Layout layout;
  BitWriter bits(room.data());
  PutScores(hits, layout, bits);
  PutIds(hits, layout, bits);
  if (header.chances) PutChances(hits, layout, bits);
  if (header.values) PutValues(hits, layout, bits);
  Append(out, &layout);
  out.append(room.data(), bits.Finish() - room.data());
}

bool MayUnpack(const HitsHeader& header, std::string_view packed) {
  Layout layout;
  return Consume(packed, &layout) && header.hits > 0 && packed.size() >= header.hits + kBitStreamPadding &&
         layout.gap_lengths.width <= 8 && layout.scores.width <= 32 && layout.chances.width <= 8 &&
         layout.values.width <= 64 && layout.distinct_values <= header.hits;
}

[[gnu::flatten]] void UnpackHits(const HitsHeader& header, std::string_view packed, std::span<Hit> hits) {
  Layout layout;
  Consume(packed, &layout);
  BitReader bits(packed);
  TakeScores(layout, bits, hits);
  TakeIds(layout, bits, hits);
  if (header.chances) TakeChances(layout, bits, hits);
  if (header.values) TakeValues(layout, bits, hits);
}

}  // namespace genpin
