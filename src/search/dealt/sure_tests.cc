#include "search/dealt/sure_tests.h"

#include <algorithm>

namespace genpin {
namespace {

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
  for (size_t i = 0; i < crowds_.size; ++i) fine_[i] = crowds_.members[i].derived->fine;
  ReadThresholds();
  candidates_.Start(shard.dim(), tiles_->Rows(0), tiles_->tile_rows().data(), fine_.data());
  found_.resize(std::max(found_.size(), readers.size()));
  sweeper_.Forget();
  for (size_t i = 0; i < crowds_.size; ++i) {
    const Crowds::Member& member = crowds_.members[i];
    const ScanJob& job = *readers[member.reader].job;
    states_chances_[i] = job.header(member.query).caution == Caution::kLoose;
    const BloomFilter own = job.seen(member.query);
    if (own.empty()) continue;
    seen_.resize(crowds_.size);
    seen_[i].filter = own;
  }
}

void SureTests::ReadThresholds() {
  crowds_.ReadThresholds();
  for (size_t i = 0; i < crowds_.size; ++i) fine_[i].least = ProductUnder(crowds_.thresholds[i]);
  needs_list_ = SIZE_MAX;
}

RowTest SureTests::RowTestOf(size_t number) {
  const TileRows& tile = tiles_->RowsIn(number);
  if (std::exchange(needs_list_, tile.list) != tile.list) {
    crowds_.ScoreForAll(tile.list);
    for (size_t i = 0; i < crowds_.size; ++i) needs_[i] = crowds_.NeedOf(i, tile.list);
  }
  FindStarts({needs_.data(), crowds_.size},
             {crowds_.inverse_scales.data(), crowds_.errors.data(), crowds_.sums.data(), 1}, tile.rounding,
             starts_.data());
  return {tiles_->Rows(number * kTileItems), width_, crowds_.bytes.data(), starts_.data()};
}

// A sweep's queries have only 7 or 8 bits, so what it passes is worth testing again.
void SureTests::Sweep(size_t tile, const Bits& hidden, std::span<const Key> queries) {
  stats_.sweeps += queries.size();
  const RowTest test = RowTestOf(tile);
  for (size_t first = 0; first < queries.size(); first += Sweeper::kMostAtOnce) {
    Pair* const pairs = swept_.get();
    const Pair* const end =
        std::remove_if(pairs, pairs + sweeper_.Sweep(test, hidden, queries, first, pairs),
                       [&](Pair pair) { return !masks_.Admits(pair.query, tile, pair.item); });
    Add(tile, end - pairs, [pairs](size_t i) { return pairs[i]; });
  }
}

void SureTests::TestRows() {
  const std::span passed = candidates_.Test();
  for (const Candidate& one : passed) __builtin_prefetch(&tiles_->ResidualAt(one.place));
  if (seen_.empty()) {
    contenders_.insert(contenders_.end(), passed.begin(), passed.end());
  } else {
    for (const Candidate& one : passed)
      (seen_[one.query].filter.empty() ? contenders_ : maybe_seen_).push_back(one);
    if (maybe_seen_.size() >= ScoringBurst::kMost / 2) DropSeen();
  }
  ScoreContenders(ScoringBurst::kMost);
}

// A few of them would have missed the threshold, so the count is on the cautious side.
void SureTests::DropSeen() {
  const auto id_of = [&](const Candidate& one) {
    return &shard_->items().ids[tiles_->ResidualAt(one.place).item];
  };
  for (const Candidate& one : maybe_seen_) __builtin_prefetch(id_of(one));
  hashes_.clear();
  for (const Candidate& one : maybe_seen_)
    seen_[one.query].filter.Fetch(hashes_.emplace_back(BloomFilter::HashOf(*id_of(one))));
  size_t kept = 0;
  for (size_t i = 0; i < maybe_seen_.size(); ++i) {
    Seen& own = seen_[maybe_seen_[i].query];
    const uint32_t seen = own.filter.Probe(hashes_[i]) ? 1 : 0;
    own.dropped += seen;
    maybe_seen_[kept] = maybe_seen_[i];
    kept += 1 - seen;
  }
  maybe_seen_.resize(kept);
  contenders_.insert(contenders_.end(), maybe_seen_.begin(), maybe_seen_.end());
  maybe_seen_.clear();
}

void SureTests::ScoreContenders(size_t least) {
  auto first = contenders_.begin();
  while (std::cmp_greater_equal(contenders_.end() - first, least)) {
    const auto end = first + std::min<ptrdiff_t>(ScoringBurst::kMost, contenders_.end() - first);
    ScoreSome({std::exchange(first, end), end});
  }
  contenders_.erase(contenders_.begin(), first);
}

void SureTests::ScoreSome(std::span<const Candidate> some) {
  ScoringBurst burst;
  for (const auto [place, query] : some)
    burst.Add(crowds_.vectors[query], crowds_.thresholds[query], tiles_->ResidualAt(place).item);
  AddHits(some, burst.Run(shard_->items()));
  stats_.exact += some.size();
  if (found_count_ < kMostFoundEach * crowds_.size) return;
  Deliver();
  ReadThresholds();
}

// A hit's chance follows from its own length and cosine, and not from those that it was dealt with.
void SureTests::AddHits(std::span<const Candidate> scored, std::span<const ScoringBurst::Reached> hits) {
  const Residual* const residuals = &tiles_->ResidualAt(0);
  const int64_t* const ids = shard_->items().ids.data();
  const LossTable& table = shard_->rules().loose().table;
  for (const auto [number, item, score] : hits) {
    const auto [place, query] = scored[number];
    const Crowds::Member& member = crowds_.members[query];
    // It is filled in where it lies, since a copy would have to wait for the chance.
    ScanJob::Found& found = found_[member.reader].emplace_back();
    found.query = member.query;
    found.hit.id = ids[item];
    found.hit.score = score;
    found.item = item;
    if (states_chances_[query])
      found.hit.chance =
          table.Code(member.derived->Need(residuals[place]), member.derived->Has(residuals[place], score));
  }
  found_count_ += hits.size();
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
  TestRows();
  DropSeen();
  ScoreContenders(1);
  Deliver();
  for (size_t i = 0; i < seen_.size(); ++i)
    readers_[crowds_.members[i].reader].job->PassOver(crowds_.members[i].query, seen_[i].dropped);
  seen_.clear();
}

}  // namespace genpin
