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
uint32_t BitOf(uint64_t hash, size_t word) { return (static_cast<uint32_t>(hash) * kSalt[word]) >> 27; }

}  // namespace

uint64_t BloomFilter::HashOf(int64_t id) { return XXH64(&id, sizeof id, 0); }

void BloomFilter::Insert(int64_t id, std::span<char> bitset) {
  const uint64_t hash = HashOf(id);
  char* const own = &bitset[BloomFilter({bitset.data(), bitset.size()}).OffsetOf(hash)];
  Block block;
  std::memcpy(block.data(), own, sizeof block);
  for (size_t word = 0; word < block.size(); ++word) block[word] |= 1U << BitOf(hash, word);
  std::memcpy(own, block.data(), sizeof block);
}

void BloomFilter::Fetch() const {
  for (size_t at = 0; at < bitset_.size(); at += 64) __builtin_prefetch(&bitset_[at]);
  asm volatile("");  // Or GCC drops the loop.
}

bool BloomFilter::Probe(uint64_t hash) const {
  const char* const block = &bitset_[OffsetOf(hash)];
  uint32_t all = 1;
  for (size_t word = 0; word < kSalt.size(); ++word) {
    uint32_t bits = 0;
    std::memcpy(&bits, block + (word * sizeof bits), sizeof bits);
    all &= bits >> BitOf(hash, word);
  }
  return all != 0;
}

}  // namespace genpin
