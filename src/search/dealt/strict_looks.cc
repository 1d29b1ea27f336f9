#include "search/dealt/strict_looks.h"

#include <algorithm>

#include "hwy/contrib/sort/vqsort.h"
#include "search/dealt/strict_kernels.h"

namespace genpin {

size_t StrictLooks::Take(const LaneTile& tile, const Bits& hidden, const StrictRules& rules,
                         const Crowds::Placed& crowd, std::span<const uint8_t> visitors, Fetching& fetching,
                         Pair* pairs, std::vector<Key>& swept) {
  std::array<Choice, kCrowd> all;
  const std::span choices(all.data(), visitors.size());
  ChooseLooks(tile, crowd, rules.costs, visitors, choices.data());
  const size_t sweeping = rules.MoveSweepersAhead(choices);
  for (const Choice choice : choices.first(sweeping))
    swept.push_back(static_cast<Key>(crowd.first + QueryOf(choice)));
  const std::span<Key> keys = choices.subspan(sweeping);
  for (Key& key : keys) key = rules.KeyOf(key);
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());

  for (const Key key : keys)
    __builtin_prefetch(&crowds_.scores[crowd.first + QueryOf(key)][tile.first_list + tile.slots[0]]);
  FindClasses(tile, crowd, keys, classes_.data());
  ahead_.stream = fetching.stream;
  const Passed passed = LookAtTile({.codes = tile.codes(),
                                    .classes = classes_.data(),
                                    .hidden = &hidden,
                                    .own = crowd.hidden,
                                    .own_classes = true},
                                   rules.plan, keys, &crowds_.coded[crowd.first], ahead_, pairs);
  fetching.stream = ahead_.stream;
  stats_.lines += passed.lines;
  for (Pair& pair : std::span(pairs, passed.pairs)) pair.query += crowd.first;
  return passed.pairs;
}

size_t StrictLooks::Sift(const LaneTiles& tiles, size_t number, std::span<Pair> pairs) {
  const LaneTile& tile = tiles.At(number);
  const SievedTile sieved = tiles.Sieved(number);
  FetchSoon(sieved.fits, kTileItems * sizeof(Fit));
  size_t kept = 0;
  for (size_t first = 0; first < pairs.size(); first += kMostQueries) {
    uint16_t count = 0;
    for (const Pair pair : pairs.subspan(first, std::min<size_t>(kMostQueries, pairs.size() - first))) {
      const Crowds::Strict& prepared = crowds_.strict[pair.query];
      const float length = crowds_.NeedOf(pair.query, tile.first_list + tile.slots[pair.item / kLaneItems]) *
                           prepared.inverse_length;
      if (!(length > 0)) {
        pairs[kept++] = pair;
        continue;
      }
      asked_[count] = {pair.item, count};
      queries_[count] = pair.query;
      bytes_[count] = prepared.weights;
      alongs_[count] = prepared.sieve.along;
      acrosses_[count] = prepared.sieve.across;
      starts_[count] = prepared.sieve.start;
      lengths_[count++] = length;
    }
    if (count == 0) continue;
    ++stats_.turns;
    stats_.sieved += count;
    const size_t passed = sieve_.Keep(
        sieved, {count, bytes_.data(), alongs_.data(), acrosses_.data(), starts_.data(), lengths_.data()},
        std::span(asked_).first(count), ahead_);
    for (const Pair pair : std::span(asked_).first(passed)) pairs[kept++] = {pair.item, queries_[pair.query]};
  }
  return kept;
}

}  // namespace genpin
