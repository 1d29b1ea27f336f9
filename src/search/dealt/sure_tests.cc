#include "search/dealt/sure_tests.h"

#include <algorithm>
#include <bit>

#include "search/scan/scoring_burst.h"

namespace genpin {
namespace {

constexpr size_t kBurst = 128;
// So few queries had better test their rows one by one than have the tile rounded.
constexpr size_t kMostUnswept = 2;
// Jobs get their hits at the end of a pass. With this many for each query they get them at once, so that
// thresholds can rise.
constexpr size_t kMostFoundEach = 32;

}  // namespace

void SureTests::Start(const DealtShard& shard, std::span<const ScanReader> readers,
                      const Attributes& attributes) {
  shard_ = &shard;
  tiles_ = &shard.tiles();
  readers_ = readers;
  attributes_ = &attributes;
  width_ = ByteWidth(shard.dim());
  swept_tile_ = needs_list_ = SIZE_MAX;
  found_.resize(std::max(found_.size(), readers.size()));
  sweeper_.Forget();
  waiting_.Start(shard, crowds_);
  for (size_t i = 0; i < crowds_.size; ++i) {
    const BloomFilter own = readers[crowds_.members[i].reader].job->seen(crowds_.members[i].query);
    if (own.empty()) continue;
    seen_.resize(crowds_.size);
    seen_[i].filter = own;
  }
}

RowTest SureTests::RowTestOf(size_t number) {
  const TileRows& tile = tiles_->RowsIn(number);
  if (std::exchange(needs_list_, tile.list) != tile.list) {
    for (size_t i = 0; i < crowds_.size; ++i) needs_[i] = crowds_.NeedOf(i, tile.list);
  }
  FindStarts({needs_.data(), crowds_.size},
             {crowds_.inverse_scales.data(), crowds_.errors.data(), crowds_.sums.data(), 1}, tile.rounding,
             starts_.data());
  return {bytes_.data(), width_, crowds_.bytes.data(), starts_.data()};
}

void SureTests::Test(size_t tile, std::span<Pair> pairs) {
  const size_t first = tile * kTileItems;
  if (tile != swept_tile_) {
    for (const Pair pair : pairs) Test(first + pair.item, pair.query);
    return;
  }
  stats_.rows += pairs.size();
  for (const Pair pair : pairs.first(TestPairs(RowTestOf(tile), pairs, nothing_, nullptr)))
    Wait(first + pair.item, pair.query);
}

void SureTests::Test(size_t place, size_t query) {
  ++stats_.rows;
  Wait(place, query);
}

void SureTests::Wait(size_t place, size_t query) {
  waiting_.Add(place, query);
  if (waiting_.full()) TestWaitingRows();
}

void SureTests::SweepSingly(size_t tile, std::span<const Key> queries) {
  for (size_t word = 0; word < kTileItems / 64; ++word) {
    for (const Key query : queries) {
      for (uint64_t rest = ~masks_.Hidden(query, tile).words[word]; rest != 0; rest &= rest - 1)
        Wait((tile * kTileItems) + (64 * word) + std::countr_zero(rest), query);
    }
  }
}

// It goes a part at a time, so that the next part's rows arrive while one is swept.
void SureTests::Sweep(size_t tile, const Bits& hidden, std::span<const Key> queries) {
  constexpr size_t kPartWords = 2;
  stats_.sweeps += queries.size();
  if (queries.size() <= kMostUnswept && tile != swept_tile_) return SweepSingly(tile, queries);
  const bool rounded = std::exchange(swept_tile_, tile) == tile;
  const Items& all = shard_->items();
  const uint32_t* const items = &tiles_->places().items()[tile * kTileItems];
  const auto& [list, rounding] = tiles_->RowsIn(tile);
  bytes_.resize(kTileItems * width_);
  RowTest test = RowTestOf(tile);
  test.spread = BytesOf(all.rows.precision());
  test.coming = all.Row(std::min(all.size() - 1, items[0] + (64 * kPartWords))).bytes().data();
  for (size_t word = 0; word < hidden.words.size(); word += kPartWords) {
    Bits others;
    others.words.fill(UINT64_MAX);
    std::copy_n(&hidden.words[word], kPartWords, &others.words[word]);
    if (!rounded)
      RoundRows({all, items, others, &all.centroids[list * all.dim]}, rounding.scale, bytes_.data());
    for (size_t done = 0; done < queries.size(); done += Sweeper::kMostAtOnce) {
      for (const Pair pair :
           std::span(swept_.get(), sweeper_.Sweep(test, others, queries, done, swept_.get()))) {
        if (masks_.Admits(pair.query, tile, pair.item)) Wait((tile * kTileItems) + pair.item, pair.query);
      }
    }
  }
}

void SureTests::TestWaitingRows() {
  waiting_.Test([&](size_t, PlacedPair pair) { AddContender(pair.place, pair.query); });
}

void SureTests::AddContender(size_t place, uint32_t query) {
  contenders_.emplace_back(place, query);
  if (contenders_.size() < kBurst) return;
  DropSeen();
  if (contenders_.size() > kBurst / 4) ScoreContenders();
}

// A rare one would have missed the threshold, so the count is on the cautious side.
void SureTests::DropSeen() {
  if (seen_.empty()) return;
  const std::span some = std::span(contenders_).subspan(unseen_);
  std::array<const int64_t*, kBurst> ids;
  std::array<uint64_t, kBurst> hashes;
  for (size_t i = 0; i < some.size(); ++i)
    __builtin_prefetch(ids[i] = &shard_->items().ids[tiles_->places().items()[some[i].place]]);
  for (size_t i = 0; i < some.size(); ++i) {
    const BloomFilter& filter = seen_[some[i].query].filter;
    if (!filter.empty()) filter.Fetch(hashes[i] = BloomFilter::HashOf(*ids[i]));
  }
  for (size_t i = 0; i < some.size(); ++i) {
    Seen& own = seen_[some[i].query];
    const uint32_t seen = !own.filter.empty() && own.filter.Probe(hashes[i]) ? 1 : 0;
    own.dropped += seen;
    contenders_[unseen_] = some[i];
    unseen_ += 1 - seen;
  }
  contenders_.resize(unseen_);
}

void SureTests::ScoreContenders() {
  static_assert(kBurst <= ScoringBurst::kMost);
  for (const Candidate& contender : contenders_) __builtin_prefetch(&tiles_->ResidualAt(contender.place));
  ScoringBurst burst;
  for (const auto [place, query] : contenders_)
    burst.Add(crowds_.vectors[query], crowds_.thresholds[query], tiles_->places().items()[place]);
  const std::span hits = burst.Run(shard_->items());
  for (const ScoringBurst::Reached& hit : hits) {
    const auto [place, query] = contenders_[hit.number];
    __builtin_prefetch(&crowds_.scores[query][tiles_->ResidualAt(place).list]);
    __builtin_prefetch(&crowds_.reaches[query][tiles_->ResidualAt(place).list]);
  }
  for (const auto [number, item, score] : hits) AddHit(contenders_[number], item, score);
  stats_.exact += contenders_.size();
  contenders_.clear();
  unseen_ = 0;
  if (found_count_ < kMostFoundEach * crowds_.size) return;
  Deliver();
  crowds_.ReadThresholds();
  needs_list_ = SIZE_MAX;
}

// Its chance follows from its own length and cosine, and not from those that it was dealt with.
void SureTests::AddHit(Candidate candidate, uint32_t item, float score) {
  const Crowds::Member& member = crowds_.members[candidate.query];
  Hit hit{shard_->items().ids[item], score};
  if (readers_[member.reader].job->header(member.query).caution == Caution::kLoose) {
    const Residual& residual = tiles_->ResidualAt(candidate.place);
    hit.chance = shard_->rules().loose().table.Code(member.derived->Need(residual),
                                                    member.derived->Has(residual, score));
  }
  found_[member.reader].push_back({member.query, hit, item});
  ++found_count_;
}

void SureTests::Deliver() {
  for (size_t reader = 0; reader < readers_.size(); ++reader) {
    if (!found_[reader].empty())
      readers_[reader].job->Add(found_[reader], *attributes_, shard_->items().rows);
    found_[reader].clear();
  }
  found_count_ = 0;
}

void SureTests::Finish() {
  TestWaitingRows();
  DropSeen();
  ScoreContenders();
  Deliver();
  for (size_t i = 0; i < seen_.size(); ++i)
    readers_[crowds_.members[i].reader].job->PassOver(crowds_.members[i].query, seen_[i].dropped);
  seen_.clear();
}

}  // namespace genpin
