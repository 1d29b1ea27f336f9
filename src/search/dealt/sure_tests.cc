#include "search/dealt/sure_tests.h"

#include <algorithm>

#include "search/scan/scoring_burst.h"

namespace genpin {
namespace {

constexpr size_t kBurst = 128;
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
  return {tiles_->Rows(number * kTileItems), width_, crowds_.bytes.data(), starts_.data()};
}

void SureTests::Test(size_t tile, std::span<Pair> pairs) {
  stats_.rows += pairs.size();
  const size_t first = tile * kTileItems;
  if (tile != swept_tile_ && pairs.size() < std::max(2 * kBurst, 4 * crowds_.size)) {
    for (const Pair pair : pairs) candidates_.emplace_back(first + pair.item, pair.query);
    if (candidates_.size() >= 2 * kBurst) TestWaitingRows();
    return;
  }
  if (tile != swept_tile_) FetchRows(first, pairs);
  for (const Pair pair : pairs.first(TestPairs(RowTestOf(tile), pairs, nothing_, nullptr)))
    AddContender(first + pair.item, pair.query);
}

void SureTests::FetchRows(size_t first, std::span<const Pair> pairs) const {
  const auto width = static_cast<ptrdiff_t>(width_);
  if (pairs.size() >= kTileItems) return FetchSoon(tiles_->Rows(first), width * ptrdiff_t{kTileItems});
  for (const Pair pair : pairs) FetchSoon(tiles_->Rows(first + pair.item), width);
}

void SureTests::Test(size_t place, size_t query) {
  ++stats_.rows;
  candidates_.emplace_back(place, query);
  if (candidates_.size() >= 2 * kBurst) TestWaitingRows();
}

void SureTests::Sweep(size_t tile, const Bits& hidden, std::span<const Key> queries) {
  stats_.sweeps += queries.size();
  swept_tile_ = tile;
  const RowTest test = RowTestOf(tile);
  for (size_t first = 0; first < queries.size(); first += Sweeper::kMostAtOnce) {
    for (const Pair pair :
         std::span(swept_.get(), sweeper_.Sweep(test, hidden, queries, first, swept_.get()))) {
      if (masks_.Admits(pair.query, tile, pair.item))
        AddContender((tile * kTileItems) + pair.item, pair.query);
    }
  }
}

void SureTests::TestWaitingRows() {
  // A burst's places must lie so close together that a Pair can number them.
  constexpr int64_t kMostApart = INT16_MAX;
  for (std::span left = candidates_; !left.empty();) {
    size_t count = 1;
    while (count < std::min(kBurst, left.size()) &&
           std::abs(int64_t{left[count].place} - left[0].place) <= kMostApart)
      ++count;
    TestRows(std::exchange(left, left.subspan(count)).first(count));
  }
  candidates_.clear();
}

// The kernels take each candidate for a query of its own, since the tiles differ.
void SureTests::TestRows(std::span<const Candidate> some) {
  for (const auto [place, query] : some) {
    FetchSoon(tiles_->Rows(place), static_cast<ptrdiff_t>(width_));
    __builtin_prefetch(&crowds_.scores[query][tiles_->RowsIn(place / kTileItems).list]);
  }
  std::array<const int8_t*, kBurst> bytes;
  std::array<float, kBurst> needs;
  std::array<float, kBurst> inverse_scales;
  std::array<float, kBurst> errors;
  std::array<int32_t, kBurst> sums;
  std::array<int32_t, kBurst + kPadding> starts;
  std::array<Pair, kBurst + kPadding> pairs;
  const size_t first_place = std::ranges::min(some, {}, &Candidate::place).place;
  for (uint16_t i = 0; const auto [place, query] : some) {
    // As if all were of one tile, whose scale and length are 1.
    const auto& [list, rounding] = tiles_->RowsIn(place / kTileItems);
    const float inverse_scale = 1 / rounding.scale;
    needs[i] = (crowds_.NeedOf(query, list) - rounding.error) * inverse_scale;
    errors[i] = crowds_.errors[query] * (rounding.longest * inverse_scale);
    bytes[i] = crowds_.bytes[query];
    inverse_scales[i] = crowds_.inverse_scales[query];
    sums[i] = crowds_.sums[query];
    pairs[i] = {static_cast<uint16_t>(place - first_place), i};
    ++i;
  }
  FindStarts(std::span(needs).first(some.size()), {inverse_scales.data(), errors.data(), sums.data(), 1},
             {.scale = 1, .longest = 1}, starts.data());
  const RowTest test{tiles_->Rows(first_place), width_, bytes.data(), starts.data()};
  for (const Pair pair :
       std::span(pairs).first(TestPairs(test, {pairs.data(), some.size()}, nothing_, nullptr)))
    AddContender(some[pair.query].place, some[pair.query].query);
}

void SureTests::AddContender(size_t place, uint32_t query) {
  contenders_.emplace_back(place, query);
  if (contenders_.size() < kBurst) return;
  DropSeen();
  if (contenders_.size() > kBurst / 4) ScoreContenders();
}

// A few of them would have missed the threshold, so the count is on the cautious side.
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
    burst.Add(crowds_.vectors[query], crowds_.thresholds[query], tiles_->ResidualAt(place).item);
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
