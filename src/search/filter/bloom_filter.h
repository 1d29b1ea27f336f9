// Parquet's split-block Bloom filter of int64 ids, in which a request names the items that its user has seen.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace genpin {

// A view of the bitset, which need not be aligned.
class BloomFilter {
 public:
  static constexpr size_t kBlockBytes = 32;
  static constexpr size_t kMostBytes = 128 << 10;

  static constexpr bool IsValidSize(size_t bytes) { return bytes % kBlockBytes == 0 && bytes <= kMostBytes; }
  // `bitset` has a valid size, and is not empty.
  static void Insert(int64_t id, std::span<char> bitset);

  // One that holds nothing.
  BloomFilter() = default;
  // `bitset` has a valid size.
  explicit BloomFilter(std::string_view bitset) : bitset_(bitset) {}

  bool empty() const { return bitset_.empty(); }
  std::string_view bitset() const { return bitset_; }
  bool contains(int64_t id) const { return !empty() && Probe(HashOf(id)); }
  // Asks for all of its memory.
  void Fetch() const;

  // The steps of `contains`, for many ids whose trips to memory should overlap. It must not be empty.
  static uint64_t HashOf(int64_t id);
  void Fetch(uint64_t hash) const {
    __builtin_prefetch(&bitset_[OffsetOf(hash)]);
    __builtin_prefetch(&bitset_[OffsetOf(hash) + kBlockBytes - 1]);
  }
  bool Probe(uint64_t hash) const;

 private:
  size_t OffsetOf(uint64_t hash) const {
    return (((hash >> 32) * (bitset_.size() / kBlockBytes)) >> 32) * kBlockBytes;
  }

  std::string_view bitset_;
};

}  // namespace genpin
