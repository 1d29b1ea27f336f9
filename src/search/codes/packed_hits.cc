// After a Layout come all hits' details, which vary in length, and then a head of one length for each hit.
// The hits are ordered by id. The loops over them have no branch, since any would be mispredicted.
#include "search/codes/packed_hits.h"

#include <array>
#include <bit>
#include <utility>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

#pragma pack(push, 1)
struct Layout {
  uint64_t least_id = 0;
  uint64_t least_value = 0;
  uint32_t least_score = 0;  // of the scores' bits
  uint8_t head_bytes = 0;
  uint8_t value_bytes = 0;
};
#pragma pack(pop)

// A head's lowest bits say which details its hit has, in this order.
constexpr int kGapBytesAt = 0;     // 3 bits, less one. The gap leads from the last id to this one.
constexpr int kNewChanceAt = 3;    // a byte; without it, the chance is the last hit's
constexpr int kNewValueAt = 4;     // its distance from the least
constexpr int kRecentValueAt = 5;  // a byte, which is its place in RecentValues; with neither it has none
constexpr int kScoreAt = 6;        // the rest of the head is the score's distance from the least
constexpr size_t kMostDetailBytes = 8 + 1 + 8;
constexpr uint8_t kLeastHeadBytes = 2;
constexpr uint8_t kMostHeadBytes = 5;
// Details are read a word at a time, which may reach into the heads.
static_assert(kLeastPackedHits * kLeastHeadBytes >= kMostDetailBytes);

// Those of the last hits, by the low byte of their numbers.
using RecentValues = std::array<uint64_t, 256>;

constexpr std::array<uint64_t, 9> kLowBytes = [] {
  std::array<uint64_t, 9> masks{};
  for (size_t i = 1; i < masks.size(); ++i) masks[i] = (masks[i - 1] << 8) | 0xff;
  return masks;
}();

// At least 1.
uint8_t BytesFor(uint64_t number) { return (std::bit_width(number | 1) + 7) / 8; }

// `number` if `bit` is 1, and 0 if it is 0.
uint64_t OnlyIf(uint64_t bit, uint64_t number) { return -bit & number; }

uint64_t WordAt(const char* at) {
  uint64_t word = 0;
  std::memcpy(&word, at, sizeof word);
  return word;
}

// Writes all of `word`, and keeps its first bytes.
void Put(char*& at, uint64_t word, size_t kept) {
  std::memcpy(at, &word, sizeof word);
  at += kept;
}

// Distances are unsigned and wrap around, so they also lead from a negative number to a positive one.
template <class T>
struct Range {
  void Add(T number) {
    least = std::min(least, number);
    most = std::max(most, number);
  }
  uint64_t span() const { return static_cast<uint64_t>(most) - static_cast<uint64_t>(least); }

  T least = std::numeric_limits<T>::max();
  T most = std::numeric_limits<T>::min();
};

// The places of `hits`, until the next call. Ids that span nearly all 64 bits go by their high ones, and a
// pair that is then out of order only has a long gap.
std::span<const uint64_t> OrderById(std::span<const Hit> hits, Range<int64_t> ids) {
  thread_local std::vector<uint64_t> room;
  room.resize(std::max(room.size(), hits.size()));
  const std::span keys = std::span(room).first(hits.size());
  const int place_bits = std::bit_width(hits.size());
  const int dropped = std::max(0, static_cast<int>(std::bit_width(ids.span())) + place_bits - 64);
  for (size_t i = 0; i < hits.size(); ++i)
    keys[i] = ((static_cast<uint64_t>(hits[i].id) - ids.least) >> dropped << place_bits) | i;
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  for (uint64_t& key : keys) key &= (uint64_t{1} << place_bits) - 1;
  return keys;
}

// Finds most values among the recent ones. One that it misses only takes more bytes.
class ValueFinder {
 public:
  struct Finding {
    uint64_t found;  // 1 or 0
    uint8_t place;
  };

  Finding Next(uint64_t value) {
    constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
    const uint8_t place = std::exchange(places_[(value * kOdd) >> (64 - kHashBits)], next_);
    const Finding finding{static_cast<uint64_t>(recent_[place] == value), place};
    recent_[next_++] = value;
    return finding;
  }

 private:
  static constexpr int kHashBits = 10;

  RecentValues recent_{};
  std::array<uint8_t, 1U << kHashBits> places_{};  // by hash
  uint8_t next_ = 0;
};

// Returns the end of the details.
template <bool kValues>
char* PutHits(const Layout layout, std::span<const Hit> hits, std::span<const uint64_t> order, char* heads,
              char* details) {
  ValueFinder finder;
  uint64_t id = layout.least_id;
  ChanceCode chance = kNoChance;
  for (const uint64_t place : order) {
    const Hit hit = hits[place];
    const uint64_t gap = hit.id - std::exchange(id, hit.id);
    const uint64_t gap_bytes = BytesFor(gap);
    Put(details, gap, gap_bytes);
    const auto new_chance = static_cast<uint64_t>(hit.chance != std::exchange(chance, hit.chance));
    Put(details, chance, new_chance);
    uint64_t head = (uint64_t{std::bit_cast<uint32_t>(hit.score) - layout.least_score} << kScoreAt) |
                    ((gap_bytes - 1) << kGapBytesAt) | (new_chance << kNewChanceAt);
    if constexpr (kValues) {
      const auto has_value = static_cast<uint64_t>(hit.has_value);
      const auto [found, where] = finder.Next(OnlyIf(has_value, hit.value));
      const uint64_t recent = has_value & found;
      const uint64_t is_new = has_value - recent;
      Put(details, OnlyIf(is_new, hit.value - layout.least_value) | OnlyIf(recent, where),
          OnlyIf(is_new, layout.value_bytes) + recent);
      head |= (is_new << kNewValueAt) | (recent << kRecentValueAt);
    }
    Put(heads, head, layout.head_bytes);
  }
  return details;
}

template <bool kValues>
void TakeHits(const Layout layout, const char* details, const char* const heads, std::span<Hit> hits) {
  RecentValues recent_values{};
  const uint64_t value_mask = kLowBytes[layout.value_bytes];
  // A head is read with the bytes before it, since none need follow.
  const char* head_end = heads;
  const int foreign_bits = 64 - (8 * layout.head_bytes);
  uint64_t id = layout.least_id;
  uint64_t chance = kNoChance;
  for (uint8_t next = 0; Hit& hit : hits) {
    head_end += layout.head_bytes;
    const uint64_t head = WordAt(head_end - sizeof head) >> foreign_bits;
    hit.score = std::bit_cast<float>(static_cast<uint32_t>(layout.least_score + (head >> kScoreAt)));
    details = std::min(details, heads);
    const uint64_t gap_bytes = ((head >> kGapBytesAt) & 7) + 1;
    hit.id = static_cast<int64_t>(id += WordAt(details) & kLowBytes[gap_bytes]);
    details += gap_bytes;
    const uint64_t new_chance = (head >> kNewChanceAt) & 1;
    hit.chance = chance ^= OnlyIf(new_chance, chance ^ static_cast<uint8_t>(*details));
    details += new_chance;
    if constexpr (kValues) {
      const uint64_t is_new = (head >> kNewValueAt) & 1;
      const uint64_t recent = (head >> kRecentValueAt) & 1;
      const uint64_t word = WordAt(details);
      const uint64_t value = OnlyIf(is_new, layout.least_value + (word & value_mask)) |
                             OnlyIf(recent, recent_values[word & 0xff]);
      hit.value = static_cast<int64_t>(recent_values[next++] = value);
      hit.has_value = (is_new | recent) != 0;
      details += OnlyIf(is_new, layout.value_bytes) + recent;
    }
  }
}

}  // namespace

void PackHits(const HitsHeader& header, std::span<const Hit> hits, std::string& out) {
  Range<int64_t> ids;
  Range<int64_t> values;
  Range<uint32_t> scores;
  for (const Hit& hit : hits) {
    ids.Add(hit.id);
    scores.Add(std::bit_cast<uint32_t>(hit.score));
    values.Add(hit.value);
  }
  const Layout layout{.least_id = static_cast<uint64_t>(ids.least),
                      .least_value = static_cast<uint64_t>(values.least),
                      .least_score = scores.least,
                      .head_bytes = std::max(kLeastHeadBytes, BytesFor(scores.span() << kScoreAt)),
                      .value_bytes = BytesFor(values.span())};

  thread_local std::vector<char> room;
  const size_t head_bytes = hits.size() * layout.head_bytes;
  room.resize(std::max(room.size(), head_bytes + sizeof(uint64_t) + (hits.size() * kMostDetailBytes)));
  char* const heads = room.data();
  char* const details = heads + head_bytes + sizeof(uint64_t);
  const auto put = header.values ? PutHits<true> : PutHits<false>;
  const char* const end = put(layout, hits, OrderById(hits, ids), heads, details);
  Append(out, &layout);
  out.append(details, end - details).append(heads, head_bytes);
}

bool MayUnpack(const HitsHeader& header, std::string_view packed) {
  Layout layout;
  return Consume(packed, &layout) && header.hits >= kLeastPackedHits &&
         layout.head_bytes >= kLeastHeadBytes && layout.head_bytes <= kMostHeadBytes &&
         layout.value_bytes <= sizeof(uint64_t) && packed.size() >= size_t{header.hits} * layout.head_bytes;
}

void UnpackHits(const HitsHeader& header, std::string_view packed, std::span<Hit> hits) {
  Layout layout;
  Consume(packed, &layout);
  const auto take = header.values ? TakeHits<true> : TakeHits<false>;
  take(layout, packed.begin(), packed.end() - (hits.size() * layout.head_bytes), hits);
}

}  // namespace genpin
