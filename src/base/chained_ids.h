#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "absl/hash/hash.h"

namespace genpin {

// Ids that one request looks through. It asks for far fewer than a long list holds, so this is made without
// comparing any: they are only chained by their hashes.
class ChainedIds {
 public:
  explicit ChainedIds(std::span<const int64_t> ids)
      : links_(ids.size()), chains_(ids.empty() ? 0 : std::bit_ceil(ids.size() / 2)) {
    for (uint32_t place = 0; const int64_t id : ids) {
      const size_t hash = absl::HashOf(id);
      Chain& chain = chains_[ChainOf(hash)];
      chain.marks |= MarkOf(hash);
      links_[place] = {id, std::exchange(chain.first, place + 1)};
      ++place;
    }
  }

  bool contains(int64_t id) const {
    const size_t hash = absl::HashOf(id);
    if (empty() || (chains_[ChainOf(hash)].marks & MarkOf(hash)) == 0) return false;
    uint32_t next = chains_[ChainOf(hash)].first;
    while (next != 0 && links_[next - 1].id != id) next = links_[next - 1].next;
    return next != 0;
  }
  // Asks for all of its memory. After a trip to the replicas it has left the cache, and each `contains` would
  // wait for two or three lines in turn.
  void Fetch() const {
    for (const std::span bytes : {std::as_bytes(std::span(chains_)), std::as_bytes(std::span(links_))}) {
      for (size_t at = 0; at < bytes.size(); at += 64) __builtin_prefetch(&bytes[at]);
    }
    asm volatile("");  // Or GCC drops the loop.
  }
  bool empty() const { return links_.empty(); }
  // With repeats.
  size_t size() const { return links_.size(); }

 private:
  // Places count from 1, and 0 ends a chain.
  struct Link {
    int64_t id;
    uint32_t next;
  };
  struct Chain {
    uint32_t first;
    uint32_t marks;  // of its ids, so that it is seldom walked in vain
  };

  static uint32_t MarkOf(size_t hash) { return 1U << (hash % 32); }
  size_t ChainOf(size_t hash) const { return (hash / 32) & (chains_.size() - 1); }

  std::vector<Link> links_;
  std::vector<Chain> chains_;
};

}  // namespace genpin
