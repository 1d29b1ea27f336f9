#include "search/dealt/dealt_scanner.h"

#include <algorithm>
#include <vector>

#include "search/dealt/crowds.h"
#include "search/dealt/strict_looks.h"
#include "search/filter/tiled/pass_masks.h"

namespace genpin {
namespace {

constexpr size_t kLine = 64;
constexpr size_t kPage = 4096;
// In a virtual machine, a fetch that misses the TLB holds up the core for the whole walk, unless others
// follow at once. So pairs wait until there are this many, and pages are touched in bursts.
constexpr size_t kBurst = 128;
constexpr size_t kTouchedTiles = 8;
// Jobs get their hits at the end of a pass. With this many for each query they get them at once, so that
// thresholds can rise.
constexpr size_t kMostFoundEach = 32;

template <size_t kStep = kLine>
void Fetch(const void* first, ptrdiff_t bytes) {
  for (ptrdiff_t at = 0; at < bytes; at += kStep) __builtin_prefetch(static_cast<const char*>(first) + at);
  asm volatile("");  // Or GCC drops the loop.
}

}  // namespace

class DealtScanner::Pass {
 public:
  // `readers` have at most kMostQueries together.
  ScanStats Scan(const DealtShard& shard, size_t first_run, size_t end_run,
                 std::span<const ScanReader> readers) {
    shard_ = &shard;
    tiles_ = &shard.tiles();
    readers_ = readers;
    kernels_ = &DealtKernelsHere();
    width_ = ByteWidth(shard.dim());
    stats_ = {};
    attributes_ = shard.attributes().Current();
    eligibilities_.clear();
    for (const ScanReader& reader : readers) {
      const Eligibility* const own = &EligibleFor(reader);
      if (std::ranges::count(eligibilities_, own) == 0) eligibilities_.push_back(own);
    }
    found_.resize(std::max(found_.size(), readers.size()));
    crowds_.Gather(shard, readers);
    plans_.resize(crowds_.all().size());
    sweeper_.Forget();
    for (size_t run = first_run; run < end_run;) {
      DealtShard::Stretch stretch = shard.Run(run);
      for (; run < end_run && shard.Run(run).group == stretch.group; ++run) stretch.end = shard.Run(run).end;
      if (stretch.first < stretch.end) ScanStretch(stretch);
    }
    ScoreContenders();
    Deliver();
    crowds_.Release();
    attributes_ = nullptr;
    return stats_;
  }

 private:
  // A query, and an item.
  struct Candidate {
    uint32_t place;
    uint32_t query;
  };

  const Eligibility& EligibleFor(const ScanReader& reader) const {
    return reader.eligible == nullptr ? tiles_->places().every_item() : *reader.eligible;
  }

  void ScanStretch(const DealtShard::Stretch& stretch) {
    const auto& [group, first, end] = stretch;
    crowds_.Rotate(group, first > tiles_->FirstOf(group) || end < tiles_->FirstOf(group + 1));
    stats_.rotations += crowds_.size;
    for (size_t tile = first; tile < end; tile += DealtShard::kSliceTiles)
      ScanTiles(tile, std::min(end, tile + DealtShard::kSliceTiles));
  }

  // So few that their masks stay in the cache, and their places fit a Pair.
  void ScanTiles(size_t first, size_t end) {
    static_assert(DealtShard::kSliceTiles * kTileItems <= 1U << 16U);
    masks_.Start(first, end - first, crowds_.size);
    for (size_t i = 0; i < crowds_.size; ++i) {
      const ScanReader& reader = readers_[crowds_.members[i].reader];
      masks_.Set(i, EligibleFor(reader), reader.job->masked(crowds_.members[i].query), *attributes_);
    }
    Fetching fetching{{tiles_->Address(first)}};
    for (size_t tile = first, window = SIZE_MAX; tile < end; ++tile) {
      if ((tile - first) % kTouchedTiles == 0) {
        const char* const from = tiles_->Address(tile + 2);
        Fetch<kPage>(from, tiles_->Address(std::min(end, tile + 2 + kTouchedTiles)) - from);
      }
      // What is left of this tile comes now, and the next while this is visited.
      Fetch(fetching.stream.next, tiles_->Address(tile + 1) - fetching.stream.next);
      fetching.stream = {std::max(fetching.stream.next, tiles_->Address(tile + 1)),
                         std::min(tiles_->Address(tile + 2) + 2048, tiles_->Address(end))};
      if (window != tiles_->At(tile).first_list) crowds_.MoveWindows(window = tiles_->At(tile).first_list);
      Visit(tile, fetching);
      if (candidates_.size() >= 2 * kBurst) TestRows();
      if (contenders_.size() >= 2 * kBurst) ScoreContenders();
    }
    TestRows();
  }

  // The items that every reader hides.
  const Bits& HiddenIn(size_t tile) {
    const Bits* hidden = &eligibilities_.front()->HiddenIn(tile);
    __builtin_prefetch(hidden + 2);
    for (const Eligibility* const other : std::span(eligibilities_).subspan(1)) {
      std::ranges::transform(hidden->words, other->HiddenIn(tile).words, hidden_.words.begin(),
                             std::bit_and());
      hidden = &hidden_;
    }
    return *hidden;
  }

  void Visit(size_t number, Fetching& fetching) {
    const LaneTile& tile = tiles_->At(number);
    const Bits& hidden = HiddenIn(number);
    size_t work = 1;
    for (TilePlan* plan = plans_.data(); const Crowd& crowd : crowds_.all()) {
      kernels_->plan(tile, crowd, *plan);
      work += plan++->work;
    }
    // The sieve fetches the last tenth.
    fetching.pace = std::max<ptrdiff_t>(0, fetching.stream.end - fetching.stream.next) * 232 / work;
    ++stats_.tiles;
    swept_.clear();
    for (const TilePlan* next = plans_.data(); const Crowds::Placed& crowd : crowds_.all()) {
      const TilePlan& plan = *next++;
      for (const uint8_t query : plan.swept()) swept_.push_back(static_cast<Key>(crowd.first + query));
      stats_.visits += plan.firsts[kSkipped];
      if (plan.lookers() == 0) continue;
      if (crowd.rules == &shard_->rules().strict()) {
        LookStrictly(number, crowd, plan, fetching);
      } else {
        LookLoosely(number, hidden, crowd, plan, fetching);
      }
      if (candidates_.size() >= kMostQueries) TestRows();
    }
    if (!swept_.empty()) Sweep(number, hidden);
  }

  const Bits& HiddenFrom(size_t query, size_t tile) const {
    return masks_.hidden()[query][tile - masks_.first_tile()];
  }

  void LookLoosely(size_t number, const Bits& hidden, const Crowds::Placed& crowd, const TilePlan& plan,
                   Fetching& fetching) {
    const LaneTile& tile = tiles_->At(number);
    kernels_->look(tile, hidden, crowd, plan, *room_, fetching);
    for (size_t i = 0; masks_.any_filtered() && i < plan.lookers(); ++i) {
      std::ranges::transform(room_->passed[i].words, HiddenFrom(crowd.first + plan.order[i], number).words,
                             room_->passed[i].words.begin(),
                             [](uint64_t passed, uint64_t own) { return passed & ~own; });
    }
    const size_t pairs = kernels_->list(plan.lookers(), *room_);
    const size_t kept = kernels_->sieve(tile, crowd, plan, pairs, *room_, fetching);
    for (const uint32_t pair : std::span(room_->pairs).first(kept))
      AddCandidate(number, pair % kTileItems, crowd.first + plan.order[pair / kTileItems]);
    stats_.lines += plan.lines;
    stats_.sieved += pairs;
  }

  void LookStrictly(size_t number, const Crowds::Placed& crowd, const TilePlan& plan, Fetching& fetching) {
    for (const uint8_t i : std::span(plan.order).first(plan.lookers())) {
      const size_t query = crowd.first + i;
      for (const Pair pair :
           strict_.Take(tiles_->At(number), HiddenFrom(query, number), shard_->rules().strict_plan(),
                        crowds_.CodedOf(query), crowd.windows[i], fetching, stats_.lines)) {
        AddCandidate(number, pair.item, query);
      }
    }
  }

  void AddCandidate(size_t tile, size_t item, size_t query) {
    __builtin_prefetch(&crowds_.scores[query][tiles_->At(tile).main_list]);
    candidates_.emplace_back((tile * kTileItems) + item, query);
  }

  // What a query's product with a row of the tile must reach.
  float NeedOf(size_t query, const LaneTile& tile) const {
    return ProductUnder(crowds_.thresholds[query]) - crowds_.scores[query][tile.main_list];
  }

  void TestRows() {
    stats_.rows += candidates_.size();
    for (size_t first = 0; first < candidates_.size(); first += kBurst)
      TestRows(std::span(candidates_).subspan(first, std::min(kBurst, candidates_.size() - first)));
    candidates_.clear();
  }

  // The kernels take each candidate for a query of its own, since the tiles differ.
  void TestRows(std::span<const Candidate> some) {
    for (const Candidate& candidate : some)
      Fetch(tiles_->Rows(candidate.place), static_cast<ptrdiff_t>(width_));
    std::array<const int8_t*, kBurst> bytes;
    std::array<float, kBurst> needs;
    std::array<float, kBurst> inverse_scales;
    std::array<float, kBurst> errors;
    std::array<int32_t, kBurst> sums;
    std::array<int32_t, kBurst + kPadding> starts;
    std::array<Pair, kBurst + kPadding> pairs;
    const size_t first_place = some.front().place / kTileItems * kTileItems;
    for (size_t i = 0; i < some.size();) {
      const size_t first = i;
      const size_t number = some[i].place / kTileItems;
      const LaneTile& tile = tiles_->At(number);
      for (; i < some.size() && some[i].place / kTileItems == number; ++i) {
        const size_t query = some[i].query;
        bytes[i] = crowds_.bytes[query];
        needs[i] = NeedOf(query, tile);
        inverse_scales[i] = crowds_.inverse_scales[query];
        errors[i] = crowds_.errors[query];
        sums[i] = crowds_.sums[query];
        pairs[i] = {static_cast<uint16_t>(some[i].place - first_place), static_cast<uint16_t>(i)};
      }
      FindStarts({&needs[first], i - first}, {&inverse_scales[first], &errors[first], &sums[first], 1},
                 tile.rounding, &starts[first]);
    }
    const RowTest test{tiles_->Rows(first_place), width_, bytes.data(), starts.data()};
    for (const Pair pair :
         std::span(pairs).first(TestPairs(test, {pairs.data(), some.size()}, nothing_, nullptr)))
      AddContender(some[pair.query]);
  }

  void Sweep(size_t number, const Bits& hidden) {
    const LaneTile& tile = tiles_->At(number);
    stats_.sweeps += swept_.size();
    for (const Key query : swept_) needs_[query] = NeedOf(query, tile);
    FindStarts({needs_.data(), crowds_.size},
               {crowds_.inverse_scales.data(), crowds_.errors.data(), crowds_.sums.data(), 1}, tile.rounding,
               starts_.data());
    const RowTest test{tiles_->Rows(number * kTileItems), width_, crowds_.bytes.data(), starts_.data()};
    for (size_t first = 0; first < swept_.size(); first += Sweeper::kMostAtOnce) {
      for (const Pair pair :
           std::span(pairs_.get(), sweeper_.Sweep(test, hidden, swept_, first, pairs_.get()))) {
        AddContender({static_cast<uint32_t>((number * kTileItems) + pair.item), pair.query});
        if (contenders_.size() >= kMostQueries) ScoreContenders();
      }
    }
  }

  void AddContender(Candidate candidate) {
    if (masks_.Admits(candidate.query, candidate.place / kTileItems, candidate.place % kTileItems))
      contenders_.push_back(candidate);
  }

  void ScoreContenders() {
    stats_.exact += contenders_.size();
    for (size_t first = 0; first < contenders_.size(); first += kBurst)
      ScoreSome(std::span(contenders_).subspan(first, std::min(kBurst, contenders_.size() - first)));
    contenders_.clear();
    if (found_count_ < kMostFoundEach * crowds_.size) return;
    Deliver();
    crowds_.ReadThresholds();
  }

  void ScoreSome(std::span<const Candidate> some) {
    constexpr size_t kAhead = 8;
    const Items& items = shard_->items();
    std::array<uint32_t, kBurst> numbers;
    for (size_t i = 0; i < some.size(); ++i) numbers[i] = tiles_->places().items()[some[i].place];
    for (size_t i = 0; i < some.size(); ++i) __builtin_prefetch(items.Row(numbers[i]).data());
    std::array<float, kBurst> scores;
    std::array<uint8_t, kBurst> hits;
    size_t count = 0;
    for (size_t i = 0; i < some.size() + kAhead; ++i) {
      if (i < some.size())
        Fetch(items.Row(numbers[i]).data(), static_cast<ptrdiff_t>(items.dim * sizeof(float)));
      if (i < kAhead) continue;
      const size_t own = hits[count] = i - kAhead;
      scores[own] = Score(crowds_.vectors[some[own].query], items.Row(numbers[own]).data(), items.dim);
      count += scores[own] >= crowds_.thresholds[some[own].query] ? 1 : 0;
    }
    for (const size_t i : std::span(hits).first(count)) {
      __builtin_prefetch(&items.ids[numbers[i]]);
      __builtin_prefetch(&tiles_->ResidualAt(some[i].place));
    }
    for (const size_t i : std::span(hits).first(count)) AddHit(some[i], numbers[i], scores[i]);
  }

  // Its chance follows from its own length and cosine, and not from those that it was dealt with.
  void AddHit(Candidate candidate, uint32_t item, float score) {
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

  void Deliver() {
    for (size_t reader = 0; reader < readers_.size(); ++reader) {
      if (!found_[reader].empty()) readers_[reader].job->Add(found_[reader], attributes_->attributes());
      found_[reader].clear();
    }
    found_count_ = 0;
  }

  const DealtShard* shard_ = nullptr;
  const LaneTiles* tiles_ = nullptr;
  std::span<const ScanReader> readers_;
  std::vector<const Eligibility*> eligibilities_;  // of the readers, each once
  const DealtKernels* kernels_ = nullptr;
  size_t width_ = 0;
  ScanStats stats_;

  std::shared_ptr<const AttributeIndex> attributes_;
  Crowds crowds_;
  PassMasks masks_;
  StrictLooks strict_;
  std::vector<TilePlan> plans_;  // by crowd
  Bits hidden_;
  // Only what is used of these two is ever touched.
  std::unique_ptr<VisitRoom> room_ = std::make_unique_for_overwrite<VisitRoom>();
  std::unique_ptr<Pair[]> pairs_ =
      std::make_unique_for_overwrite<Pair[]>((Sweeper::kMostAtOnce * kTileItems) + kPadding);
  std::vector<Key> swept_;
  ByQuery<float> needs_{};
  ByQuery<int32_t> starts_;
  Sweeper sweeper_;
  Ahead nothing_;
  std::vector<Candidate> candidates_;               // wait for their rows
  std::vector<Candidate> contenders_;               // and for their vectors
  std::vector<std::vector<ScanJob::Found>> found_;  // by reader
  size_t found_count_ = 0;
};

DealtScanner::DealtScanner() : pass_(std::make_unique<Pass>()) {}
DealtScanner::~DealtScanner() = default;

ScanStats DealtScanner::Scan(const LoadedShard& shard, size_t first_run, size_t runs,
                             std::span<const ScanReader> readers) {
  ScanStats stats;
  while (!readers.empty()) {
    size_t count = 0;
    for (size_t queries = 0;
         count < readers.size() && (queries += readers[count].job->size()) <= kMostQueries;)
      ++count;
    stats +=
        pass_->Scan(static_cast<const DealtShard&>(shard), first_run, first_run + runs, readers.first(count));
    readers = readers.subspan(count);
  }
  return stats;
}

}  // namespace genpin
