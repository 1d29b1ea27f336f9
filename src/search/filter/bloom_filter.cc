#include "search/filter/bloom_filter.h"

#include <array>
#include <bit>
#include <cstring>

#define XXH_INLINE_ALL
#include "arrow/vendored/xxhash.h"

namespace genpin {
namespace {

static_assert(std::endian::native == std::endian::little);

using Block = std::array<uint32_t, 8>;
// From the Parquet format's BloomFilter.md.
constexpr Block kSalt{0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d,
                      0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31};

// An id sets one bit in each word of one block.
struct Position {
  Position(int64_t id, size_t bytes)
      : hash(XXH64(&id, sizeof id, 0)),
        offset((((hash >> 32) * (bytes / sizeof(Block))) >> 32) * sizeof(Block)) {}

  uint32_t BitOf(size_t word) const { return 1U << ((static_cast<uint32_t>(hash) * kSalt[word]) >> 27); }

  uint64_t hash;
  size_t offset;
};

}  // namespace

void BloomFilter::Insert(int64_t id, std::span<char> bitset) {
  const Position position(id, bitset.size());
  Block block;
  std::memcpy(block.data(), &bitset[position.offset], sizeof block);
  for (size_t word = 0; word < block.size(); ++word) block[word] |= position.BitOf(word);
  std::memcpy(&bitset[position.offset], block.data(), sizeof block);
}

bool BloomFilter::Probe(int64_t id) const {
  const Position position(id, bitset_.size());
  Block block;
  std::memcpy(block.data(), &bitset_[position.offset], sizeof block);
  uint32_t lacking = 0;
  for (size_t word = 0; word < block.size(); ++word) lacking |= position.BitOf(word) & ~block[word];
  return lacking == 0;
}

}  // namespace genpin
