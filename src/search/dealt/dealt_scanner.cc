#include "search/dealt/dealt_scanner.h"

#include <algorithm>
#include <bit>
#include <vector>

#include "search/codes/touch.h"
#include "search/dealt/prober.h"
#include "search/dealt/single_sieve.h"
#include "search/dealt/strict_looks.h"
#include "search/dealt/sure_tests.h"
#include "search/scan/slice_attempt.h"

namespace genpin {
namespace {

constexpr size_t kLine = 64;
// Fewer pairs skip the strict sieve, which turns the tile first.
constexpr size_t kLeastSifted = 32;
// A pair that is sieved singly waits for memory as long as so many scattered lines of codes do.
constexpr size_t kLinesForAPair = 2;
// For each query and tile. A pass begins with this guess.
constexpr size_t kUsualWork = 36;
constexpr size_t kPage = 4096;
// The pages of so many tiles are touched at once, for the reason that sure_tests.h gives.
constexpr size_t kTouchedTiles = 8;

// Brings in the lines that a tile's looks will read. The looks would wait for them a few at a time.
void TouchPicks(const LaneTile& tile, const Crowd& crowd, const TilePlan& plan) {
  const uint64_t* const highs = tile.codes()->high.words.data();
  const uint64_t* const lows = tile.codes()->low.words.data();
  for (size_t shape = 0; shape < kShapeCount; ++shape) {
    const Look& look = kShapes[shape].look;
    for (size_t i = plan.firsts[shape]; i < plan.firsts[shape + 1]; ++i) {
      const Pick* picks = crowd.picks[plan.order[i]].data();
      for (int rank = 0; rank < look.ranks[0]; ++rank, picks += 2) {
        Touch(highs + picks[0]);
        Touch(highs + picks[1]);
        if (rank >= look.ranks[1]) continue;
        Touch(lows + picks[0]);
        Touch(lows + picks[1]);
      }
    }
  }
}

// The next tile mostly has the same visitors. This asks for as many of their lines as Zen 3 will not drop,
// which are those that the longest look begins with.
void FetchFirstPicks(const LaneTile& next, const Crowd& crowd, const TilePlan& plan) {
  if (plan.firsts[kBlind] == 0) return;
  const Picks& picks = crowd.picks[plan.order[plan.firsts[kBlind] - 1]];
  for (size_t i = 0; i < 8; ++i) __builtin_prefetch(next.codes()->low.words.data() + picks[i]);
  for (size_t i = 0; i < 16; ++i) __builtin_prefetch(next.codes()->high.words.data() + picks[i]);
  asm volatile("");  // Or GCC drops the loops.
}

}  // namespace

class DealtScanner::Pass {
 public:
  // The readers have so many `queries`.
  ScanStats Scan(const DealtShard& shard, size_t first_run, size_t end_run,
                 std::span<const ScanReader> readers, size_t queries) {
    shard_ = &shard;
    tiles_ = &shard.tiles();
    readers_ = readers;
    kernels_ = &DealtKernelsHere();
    stats_ = {};
    attributes_ = shard.attributes().Current();
    narrow_.Find(*attributes_, readers, shard.Run(first_run).first, shard.Run(end_run - 1).end);
    for (size_t done = 0; done < queries - narrow_.count(); done += kMostQueries)
      ScanRuns(first_run, end_run, /*of_narrow=*/false, done);
    for (size_t done = 0; done < narrow_.count() && !narrow_.tiles().empty(); done += kMostQueries)
      ScanRuns(first_run, end_run, /*of_narrow=*/true, done);
    attributes_ = nullptr;
    return stats_;
  }

 private:
  // For the queries that Crowds::Gather takes.
  void ScanRuns(size_t first_run, size_t end_run, bool of_narrow, size_t skipped) {
    const DealtShard& shard = *shard_;
    of_narrow_ = of_narrow;
    crowds_.Gather(shard, readers_, {&narrow_, of_narrow}, skipped);
    usual_lines_ = std::min(most_lines(), 32 * crowds_.in_crowds());
    usual_work_ = kUsualWork * crowds_.in_crowds();
    plans_.resize(crowds_.all().size());
    singles_.Start(*tiles_);
    sure_.Start(shard, readers_, attributes_->attributes());
    for (size_t run = first_run; run < end_run;) {
      DealtShard::Stretch stretch = shard.Run(run);
      for (; run < end_run && shard.Run(run).group == stretch.group; ++run) stretch.end = shard.Run(run).end;
      if (stretch.first < stretch.end) ScanStretch(stretch);
    }
    sure_.Finish();
  }

  // The first tile from `tile` on that the present queries visit, or else `end`.
  size_t NextVisited(size_t tile, size_t end) const {
    if (!of_narrow_) return tile;
    const auto next = std::ranges::lower_bound(narrow_.tiles(), tile);
    return next == narrow_.tiles().end() ? end : std::min<size_t>(*next, end);
  }

  void ScanStretch(const DealtShard::Stretch& stretch) {
    const auto& [group, first, end] = stretch;
    if (crowds_.in_crowds() < crowds_.size) prober_.Scan(*shard_, first, end, readers_);
    if (crowds_.in_crowds() == 0) return;
    const bool whole = first == tiles_->FirstOf(group) && end == tiles_->FirstOf(group + 1);
    stats_.rotations += crowds_.Rotate(group, !whole || shard_->rules().lossy());
    for (size_t tile = first; (tile = NextVisited(tile, end)) < end; tile += DealtShard::kSliceTiles)
      ScanTiles(tile, std::min(end, tile + DealtShard::kSliceTiles));
  }

  // So few that their masks are small.
  void ScanTiles(size_t first, size_t end) {
    masks_.Start(tiles_->places().every_item(), *attributes_, first, end - first);
    for (size_t i = 0; i < crowds_.in_crowds(); ++i) {
      const ScanReader& reader = readers_[crowds_.members[i].reader];
      masks_.Add(reader.eligible, reader.job->masked(crowds_.members[i].query), reader.job->found_lists());
    }
    Fetching fetching{{tiles_->Address(first), tiles_->Address(first)}};
    Blocks ready = 0;  // in which all visitors have the window's depths
    for (size_t tile = first, window = SIZE_MAX; tile < end && SliceAttempt::GoesOn(); ++tile) {
      if (const size_t next = NextVisited(masks_.NextWanted(tile), end); next > tile) {
        if (next == end) break;
        tile = next;
        fetching.stream = {tiles_->Address(tile), tiles_->Address(tile)};
      }
      FetchAhead(tile, end, fetching.stream);
      if (window != tiles_->At(tile).first_list || (ready & BlockOf(tile - first)) == 0) {
        // A window seldom has more tiles than a block.
        ready =
            masks_.differ() ? BlockOf(tile - first) | BlockOf(tile - first + kBlockTiles - 1) : kAllBlocks;
        crowds_.MoveWindows(window = tiles_->At(tile).first_list, masks_, ready);
      }
      const uint64_t before = lines_wanted();
      Visit(tile, fetching);
      const size_t lines = std::min(lines_wanted() - before, most_lines());
      usual_lines_ = (lines + (3 * usual_lines_)) / 4;
    }
    singles_.Finish();
  }

  size_t tile_lines() const { return tiles_->stride() / kLine; }
  // What one tile can add to the usual lines.
  size_t most_lines() const { return 4 * tile_lines(); }
  // Under a narrow filter, items skip the look, and it is the sieve that reads the tile.
  uint64_t lines_wanted() const { return stats_.lines + (kLinesForAPair * stats_.sieved); }
  // Looks that read fewer lines than these leave a third of the tile unread, and had better wait for their
  // own.
  bool AreMany(size_t lines) const { return 8 * lines >= 9 * tile_lines(); }
  bool Streams() const { return AreMany(usual_lines_); }
  bool StreamKeepsUp() const {
    return static_cast<float>(usual_lines_) >=
           kernels_->least_reads_to_stream * static_cast<float>(tile_lines());
  }

  void TouchTile(size_t tile) {
    if (!std::exchange(in_cache_, true)) Touch(tiles_->Address(tile), tiles_->stride());
  }

  // Fetches what is left of this tile, and leaves the next to the kernels that visit this.
  void FetchAhead(size_t tile, size_t end, Ahead::Stream& stream) {
    const char* const next = tiles_->Address(tile + 1);
    in_cache_ = stream.end >= next && StreamKeepsUp();
    if (tile % kTouchedTiles == 0) {
      const size_t last = std::min(end, tile + 2 + kTouchedTiles);
      for (size_t later = tile + 2; later < last; ++later) {
        FetchSoon(tiles_->Address(later), 3 * kLine);
        if (Streams())
          FetchSoon<kPage>(tiles_->Address(later) + kPage, static_cast<ptrdiff_t>(tiles_->stride() - kPage));
      }
    }
    if (!Streams()) {
      stream = {next, next};
      return;
    }
    FetchSoon(stream.next, next - stream.next);
    stream = {std::max(stream.next, next), std::min(tiles_->Address(tile + 2) + 2048, tiles_->Address(end))};
  }

  void Visit(size_t number, Fetching& fetching) {
    const LaneTile& tile = tiles_->At(number);
    const Bits& hidden = masks_.HiddenFromAll(number);
    __builtin_prefetch(&hidden + 2);
    masks_.MoveTo(number);
    size_t work = 1;
    for (TilePlan* plan = plans_.data(); Crowds::Placed& crowd : crowds_.all()) {
      crowd.hidden = masks_.differ() ? masks_.HiddenByQuery(number) + crowd.first : nullptr;
      crowd.shown = masks_.differ() ? masks_.ShownByQuery(number) + crowd.first : nullptr;
      crowd.visits ? kernels_->plan(tile, crowd, *plan) : plan->SkipAll();
      work += plan++->work;
    }
    usual_work_ = ((15 * usual_work_) + work) / 16;
    fetching.density =
        (usual_work_ <= 11 * tile_lines() ? 1 : 0) + (2 * usual_work_ <= 11 * tile_lines() ? 1 : 0);
    // The sieve fetches the last eighth.
    const size_t bytes = std::max<ptrdiff_t>(0, fetching.stream.end - fetching.stream.next) * 7 / 8;
    const size_t in_looks = std::min(bytes * 13 / 16, work * kLine * 5 / 4 / kWorkPerFetch[fetching.density]);
    fetching.pace = in_looks * 256 / work;
    burst_ = (bytes - in_looks) / 4;
    Burst(fetching.stream);
    ++stats_.tiles;
    for (const TilePlan* next = plans_.data(); const Crowds::Placed& crowd : crowds_.all()) {
      const TilePlan& plan = *next++;
      for (const uint8_t query : plan.swept()) swept_.push_back(static_cast<Key>(crowd.first + query));
      stats_.visits += plan.firsts[kSkipped];
      if (plan.lookers() == 0) continue;
      if (crowd.rules == &shard_->rules().loose()) {
        LookLoosely(number, hidden, crowd, plan, fetching);
      } else {
        LookStrictly(number, crowd, plan, fetching);
      }
      sure_.Test(number, {pairs_.get(), std::exchange(pair_count_, 0)});
    }
    Burst(fetching.stream);
    if (!swept_.empty()) Sweep(number);
  }

  void Sweep(size_t number) {
    sure_.Sweep(number, masks_.HiddenFromAll(number), swept_);
    swept_.clear();
  }

  void LookLoosely(size_t number, const Bits& hidden, const Crowds::Placed& crowd, const TilePlan& plan,
                   Fetching& fetching) {
    const LaneTile& tile = tiles_->At(number);
    if (AreMany(plan.lines)) TouchTile(number);
    if (!in_cache_) TouchPicks(tile, crowd, plan);
    if (!Streams()) FetchFirstPicks(tiles_->At(number + 1), crowd, plan);
    kernels_->look(tile, hidden, crowd, plan, *room_, fetching);
    Burst(fetching.stream);
    size_t pairs = kernels_->list(plan.lookers(), *room_);
    Burst(fetching.stream);
    stats_.lines += plan.lines;
    if (!shard_->rules().lossy()) {
      stats_.sieved += pairs;
      // About so many lines are still in memory. Two of those cost what a pair does if it is sieved singly.
      const size_t unread =
          in_cache_ ? 0 : tile_lines() * tile_lines() / (tile_lines() + (2 * size_t{plan.lines}));
      if (pairs - std::min(pairs, unread / kLinesForAPair) < kernels_->least_sieved)
        return singles_.Add(number, crowd, plan, std::span(room_->pairs).first(pairs));
      TouchTile(number);
      pairs = kernels_->sieve(tile, crowd, plan, pairs, *room_, fetching);
    }
    sure_.Test(number, pairs, [&, all = room_->pairs.data(), first = crowd.first](size_t i) {
      return Pair{static_cast<uint16_t>(all[i] % kTileItems),
                  static_cast<uint16_t>(first + plan.order[all[i] / kTileItems])};
    });
  }

  void LookStrictly(size_t number, const Crowds::Placed& crowd, const TilePlan& plan, Fetching& fetching) {
    for (const uint8_t i : plan.blind()) {
      for (size_t first = 0; const uint64_t word : crowd.hidden[i].words) {
        for (uint64_t rest = ~word; rest != 0; rest &= rest - 1)
          AddPair(first + std::countr_zero(rest), crowd.first + i);
        first += 64;
      }
    }
    const size_t unseen = pair_count_;
    if (plan.firsts[kBlind] == 0) return;
    if (plan.firsts[kBlind] > 1) TouchTile(number);
    pair_count_ +=
        strict_.Take(tiles_->At(number), masks_.HiddenFromAll(number), shard_->rules().strict(), crowd,
                     std::span(plan.order).first(plan.firsts[kBlind]), fetching, &pairs_[unseen], swept_);
    // A sweep brings the rows into the cache, where testing one is as cheap as sieving it.
    if (!swept_.empty()) return Sweep(number);
    const std::span passed(&pairs_[unseen], pair_count_ - unseen);
    if (passed.size() < (in_cache_ ? kLeastSifted : 3 * kLeastSifted)) return;
    TouchTile(number);
    pair_count_ = unseen + strict_.Sift(*tiles_, number, passed);
  }

  // What the looks are too few to fetch comes in four parts, between the kernels.
  void Burst(Ahead::Stream& stream) const {
    for (size_t done = 0; done < burst_ && stream.Fetch<4>();) done += 4 * Ahead::kSpan;
  }

  void AddPair(size_t item, size_t query) {
    pairs_[pair_count_++] = {static_cast<uint16_t>(item), static_cast<uint16_t>(query)};
  }

  const DealtShard* shard_ = nullptr;
  const LaneTiles* tiles_ = nullptr;
  std::span<const ScanReader> readers_;
  const DealtKernels* kernels_ = nullptr;
  ScanStats stats_;
  bool in_cache_ = false;  // whether all of the present tile is
  size_t burst_ = 0;
  size_t usual_work_ = 0;
  size_t usual_lines_ = 0;  // that the last few tiles have had read

  std::shared_ptr<const AttributeIndex> attributes_;
  NarrowQueries narrow_;
  bool of_narrow_ = false;  // whether the crowds are of those, or of the others
  Crowds crowds_;
  PassMasks masks_;
  StrictLooks strict_{crowds_, stats_};
  SureTests sure_{crowds_, masks_, stats_};
  SingleSieve singles_{sure_};
  Prober prober_{crowds_, sure_, stats_};
  std::vector<TilePlan> plans_;  // by crowd
  // Only what is used of these two is ever touched.
  std::unique_ptr<VisitRoom> room_ = std::make_unique_for_overwrite<VisitRoom>();
  std::unique_ptr<Pair[]> pairs_ = std::make_unique_for_overwrite<Pair[]>((kCrowd * kTileItems) + kPadding);
  size_t pair_count_ = 0;  // of the present crowd and tile
  std::vector<Key> swept_;
};

DealtScanner::DealtScanner() : pass_(std::make_unique<Pass>()) {}
DealtScanner::~DealtScanner() = default;

ScanStats DealtScanner::Scan(const LoadedShard& shard, size_t first_run, size_t runs,
                             std::span<const ScanReader> readers) {
  ScanStats stats;
  while (runs > 0 && !readers.empty()) {
    size_t count = 1;
    size_t queries = readers[0].job->size();
    while (count < readers.size() && queries + readers[count].job->size() <= kMostQueries)
      queries += readers[count++].job->size();
    stats += pass_->Scan(static_cast<const DealtShard&>(shard), first_run, first_run + runs,
                         readers.first(count), queries);
    readers = readers.subspan(count);
  }
  return stats;
}

}  // namespace genpin
