#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <functional>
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
  // Sets found[i] for each of `things` whose `id` it holds. Where a good part are, `contains` would
  // mispredict a branch or two for each. This walks all chains a link at a time, and takes none.
  void FindEach(const auto& things, auto id, std::span<uint8_t> found) const {
    if (empty()) return;
    thread_local std::vector<Walk> room;
    room.resize(std::max(room.size(), things.size()));
    Walk* const walks = room.data();
    size_t count = 0;
    for (uint32_t i = 0; i < things.size(); ++i) {
      const size_t hash = absl::HashOf(std::invoke(id, things[i]));
      const Chain chain = chains_[ChainOf(hash)];
      walks[count] = {i, chain.first};
      count += (chain.marks & MarkOf(hash)) != 0 ? 1 : 0;
    }
    while (count > 0) {
      for (const Walk walk : std::span(walks, std::exchange(count, 0))) {
        const Link& link = links_[walk.next - 1];
        const auto same = static_cast<uint8_t>(link.id == std::invoke(id, things[walk.thing]));
        walks[count] = {walk.thing, link.next};
        count += static_cast<size_t>(link.next != 0) & (same ^ 1U);
        found[walk.thing] |= same;
      }
    }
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

  struct Walk {
    uint32_t thing;
    uint32_t next;
  };

  static uint32_t MarkOf(size_t hash) { return 1U << (hash % 32); }
  size_t ChainOf(size_t hash) const { return (hash / 32) & (chains_.size() - 1); }

  std::vector<Link> links_;
  std::vector<Chain> chains_;
};

}  // namespace genpin
