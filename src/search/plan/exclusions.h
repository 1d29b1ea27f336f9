#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/chained_ids.h"
#include "search/filter/bloom_filter.h"
#include "search/plan/earlier_items.h"

namespace genpin {

// The items that a query must not get: those of its list, of its Bloom filter, and of earlier sources. They
// may hold earlier answers, which know something of the seed, so docs/search-proof.md limits what may depend
// on them.
class Exclusions {
 public:
  // What `seen` and `earlier` point to must outlive this.
  Exclusions(std::span<const int64_t> listed, BloomFilter seen, Earlier earlier)
      : listed_(listed), seen_(seen), earlier_(earlier) {}

  const Earlier& earlier() const { return earlier_; }
  // These two leave the Bloom filter out.
  size_t listed() const { return listed_.size() + earlier_.most; }
  bool Lists(int64_t id) const { return listed_.contains(id) || earlier_.contains(id); }

  bool any() const { return listed() > 0 || !seen_.empty(); }
  // Roughly. A Bloom filter has a little over a byte for each.
  size_t size() const { return listed() + seen_.bitset().size(); }
  bool contains(int64_t id) const { return Lists(id) || seen_.contains(id); }

  // Asks for all of their memory.
  void Fetch() const {
    listed_.Fetch();
    seen_.Fetch();
  }
  // Says for each of `things` whether its `id` is excluded. That is faster than asking for one at a time.
  void FindEach(const auto& things, std::vector<uint8_t>& excluded) const {
    excluded.assign(things.size(), 0);
    listed_.FindEach(things, [](const auto& thing) { return thing.id; }, excluded);
    for (size_t i = 0; !seen_.empty() && i < things.size(); ++i)
      excluded[i] |= seen_.contains(things[i].id) ? 1 : 0;
    for (size_t i = 0; earlier_.items != nullptr && i < things.size(); ++i)
      excluded[i] |= earlier_.contains(things[i].id) ? 1 : 0;
  }

 private:
  ChainedIds listed_;
  BloomFilter seen_;
  Earlier earlier_;
};

}  // namespace genpin
