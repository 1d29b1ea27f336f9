// The last two tests of the scan of a dealt shard, which lose nothing: the rows at 8 bits, and the score.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "search/dealt/crowds.h"
#include "search/filter/tiled/pass_masks.h"
#include "search/scan/scoring_burst.h"

namespace genpin {

// One thread's working memory. In a virtual machine, a fetch that misses the TLB holds up the core for the
// whole walk, unless others follow at once. So pairs wait until there are many, and are fetched in bursts.
class SureTests {
 public:
  // All three outlive this. A pair's query is its number among the `crowds`.
  SureTests(Crowds& crowds, const PassMasks& masks, ScanStats& stats)
      : crowds_(crowds), masks_(masks), stats_(stats) {}

  // Once the crowds are gathered.
  void Start(const DealtShard& shard, std::span<const ScanReader> readers, const Attributes& attributes);
  // So many pairs of one tile, which `pair_at` gives by their numbers.
  template <class PairAt>
  void Test(size_t tile, size_t count, const PairAt& pair_at) {
    stats_.rows += count;
    Add(tile, count, pair_at);
  }
  void Test(size_t tile, std::span<const Pair> pairs) {
    Test(tile, pairs.size(), [pairs](size_t i) { return pairs[i]; });
  }
  void Test(size_t place, size_t query) {
    const Pair pair{static_cast<uint16_t>(place % kTileItems), static_cast<uint16_t>(query)};
    Test(place / kTileItems, {&pair, 1});
  }
  // Tests all of a tile's items that are not `hidden`.
  void Sweep(size_t tile, const Bits& hidden, std::span<const Key> queries);
  // Gives the jobs their hits.
  void Finish();

 private:
  void ReadThresholds();
  RowTest RowTestOf(size_t tile);
  template <class PairAt>
  void Add(size_t tile, size_t count, const PairAt& pair_at) {
    for (size_t done = 0; done < count;) {
      done = candidates_.Add(tile, done, count, pair_at);
      if (candidates_.full()) TestRows();
    }
  }
  void TestRows();
  void DropSeen();
  // Leaves fewer than `least` waiting.
  void ScoreContenders(size_t least);
  void ScoreSome(std::span<const Candidate> some);
  void AddHits(std::span<const Candidate> scored, std::span<const ScoringBurst::Reached> hits);
  void Deliver();

  Crowds& crowds_;
  const PassMasks& masks_;
  ScanStats& stats_;
  const DealtShard* shard_ = nullptr;
  const LaneTiles* tiles_ = nullptr;
  std::span<const ScanReader> readers_;
  const Attributes* attributes_ = nullptr;
  size_t width_ = 0;

  ByQuery<FineQuery> fine_;
  ByQuery<bool> states_chances_;
  size_t needs_list_ = 0;  // whose centroid the needs allow for
  ByQuery<float> needs_;
  ByQuery<int32_t> starts_;
  Sweeper sweeper_;
  // Only what is used of it is ever touched.
  std::unique_ptr<Pair[]> swept_ =
      std::make_unique_for_overwrite<Pair[]>((Sweeper::kMostAtOnce * kTileItems) + kPadding);
  Candidates candidates_;
  std::vector<Candidate> contenders_;  // have passed their rows, and wait for their vectors
  std::vector<Candidate> maybe_seen_;  // and these first for their Bloom filters
  std::vector<uint64_t> hashes_;
  std::vector<std::vector<ScanJob::Found>> found_;  // by reader
  size_t found_count_ = 0;
  struct Seen {
    BloomFilter filter;
    uint32_t dropped = 0;
  };
  std::vector<Seen> seen_;  // by query, or empty if none has a Bloom filter
};

}  // namespace genpin
