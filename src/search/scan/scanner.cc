#include "search/scan/scanner.h"

#include <algorithm>
#include <bit>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {
namespace {

// More would push the tile out of the core's cache.
constexpr size_t kQueriesAtOnce = 2048;
// With fewer visits, most of a tile's columns are not read at all.
constexpr size_t kVisitsToFetchAhead = 16;
constexpr size_t kMostPassing = (kMostVisits * kTileItems) + kPairsPadding;
constexpr size_t kContendersAtOnce = 1024;
constexpr size_t kCacheLine = 64;

uint32_t High(uint64_t key) { return key >> 32U; }
uint32_t Low(uint64_t key) { return static_cast<uint32_t>(key); }

// Sorts as `need` does, which is not negative.
uint64_t Key(float need, size_t query) { return uint64_t{std::bit_cast<uint32_t>(need)} << 32U | query; }
float NeedOf(uint64_t key) { return std::bit_cast<float>(High(key)); }

void Fetch(const void* first, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kCacheLine)
    __builtin_prefetch(static_cast<const char*>(first) + at, 0, 2);
}

}  // namespace

ScanStats& ScanStats::operator+=(const ScanStats& other) {
  visits += other.visits;
  columns += other.columns;
  sweeps += other.sweeps;
  rows += other.rows;
  exact += other.exact;
  return *this;
}

Scanner::Scanner()
    : passing_(kMostPassing),
      passed_(kMostPassing),
      products_(kMostPassing),
      contenders_(kContendersAtOnce + kMostPassing) {}

// In reads of a column.
double ScanStats::work(size_t dim) const {
  const uint64_t lines = ByteWidth(dim) / kCacheLine;
  return static_cast<double>(columns + (sweeps * 140 * lines) + (rows * (4 + (2 * lines))) +
                             (exact * 16 * lines));
}

ScanStats Scanner::Scan(const Shard& shard, size_t first_run, size_t runs, std::span<ScanJob* const> jobs,
                        std::span<const Bits> hidden) {
  shard_ = &shard;
  hidden_ = hidden.empty() ? shard.tiles().padding() : hidden;
  stats_ = {};
  while (!jobs.empty()) {
    sources_.clear();
    columns_.clear();
    vectors_.clear();
    bytes_.clear();
    for (; !jobs.empty() && sources_.size() < kQueriesAtOnce; jobs = jobs.subspan(1)) {
      for (uint32_t query = 0; query < jobs.front()->size(); ++query) {
        sources_.emplace_back(jobs.front(), query);
        columns_.push_back(jobs.front()->columns(query));
        vectors_.push_back(jobs.front()->vector(query));
        bytes_.push_back(jobs.front()->bytes(query));
      }
    }
    for (size_t run = first_run; run < first_run + runs; ++run) ScanRun(run);
  }
  return stats_;
}

void Scanner::ScanRun(size_t run) {
  const Tiles::Run& tiles = shard_->tiles().runs()[run];
  if (tiles.tiles == 0) return;
  AimAt(run);
  for (size_t tile = tiles.first_tile; tile < tiles.first_tile + tiles.tiles; ++tile) ScanTile(tile);
  TestRows();
  ScoreContenders();
}

void Scanner::AimAt(size_t run_number) {
  const Tiles::Run& run = shard_->tiles().runs()[run_number];
  const std::span centroid = RowOf(shard_->tiles().centroids(), run_number);
  const bool lossy = shard_->lossy();
  const float most_possible = shard_->looks().most_possible();
  const float radius = 1 / shard_->tiles().inverse_radii()[run.first_tile];
  centroid_scores_.resize(sources_.size());
  least_radii_.resize(sources_.size());
  bounds_.resize(sources_.size());
  needs_.resize(sources_.size());
  Dots(vectors_, centroid.data(), centroid.size(), centroid_scores_.data());
  size_t kept = 0;
  for (size_t i = 0; i < sources_.size(); ++i) {
    const auto [job, query] = sources_[i];
    const ScanJob::Aim& aim = job->aim(query);
    const float need = job->threshold(query) - centroid_scores_[i] - run.score_error;
    const float look_need = lossy ? aim.first_threshold - centroid_scores_[i] - run.score_error : need;
    const float mapped_need = std::max(0.F, look_need * aim.inverse_length);
    least_radii_[i] = mapped_need / std::min(most_possible, aim.most_needed);
    // By Cauchy-Schwarz, each side's rounding changes a product by at most its error times the other's
    // length.
    bounds_[i] = {aim.product_bias, run.row_error * aim.inverse_scale,
                  (need * aim.inverse_scale) - (aim.error * run.longest_row)};
    needs_[kept] = Key(mapped_need, i);
    kept += least_radii_[i] <= radius ? 1 : 0;
  }
  needs_.resize(kept);
  blocks_.Clear(ByteWidth(centroid.size()));
  // Then neighbours take looks of one length, and those that are best swept come first.
  hwy::VQSort(needs_.data(), needs_.size(), hwy::SortAscending());
}

void Scanner::ScanTile(size_t tile) {
  const Tiles& tiles = shard_->tiles();
  const Looks& looks = shard_->looks();
  const float inverse_radius = tiles.inverse_radii()[tile];
  const size_t width = ByteWidth(tiles.dim());
  // Tiles get narrower, so a query that leaves does not come back.
  size_t kept = 0;
  for (size_t i = 0; i < needs_.size(); ++i) {
    const bool stays = least_radii_[Low(needs_[i])] <= 1 / inverse_radius;
    if (i < blocks_.size() && !stays) blocks_.Clear(width);
    needs_[kept] = needs_[i];
    kept += stays ? 1 : 0;
  }
  needs_.resize(kept);
  std::span<const uint64_t> visitors = needs_;
  stats_.visits += visitors.size();
  visitors = visitors.subspan(Sweep(tile, visitors));

  Ahead ahead{tiles.Columns(tile) + kHyperplanes};
  if (visitors.size() >= kVisitsToFetchAhead)
    ahead.for_each_visit = (kHyperplanes + visitors.size() - 1) / visitors.size();

  std::array<Visit, kMostVisits> visits;
  for (size_t first = 0; first < visitors.size(); first += kMostVisits) {
    const size_t count = std::min(kMostVisits, visitors.size() - first);
    size_t steps = 0;
    for (size_t i = 0; i < count; ++i) {
      const uint64_t key = visitors[first + i];
      visits[i] = {columns_[Low(key)], Low(key), looks.For(NeedOf(key) * inverse_radius)};
      steps += visits[i].look.steps;
    }
    stats_.columns += steps * kStepPlanes;
    const size_t passing = LookAtTile(tiles.Columns(tile), hidden_[tile], tile * kTileItems,
                                      std::span(visits).first(count), ahead, passing_.data());
    ahead.first += count * ahead.for_each_visit;
    TestRows();
    passed_.swap(passing_);
    passed_count_ = passing;
    for (const Pair& pair : std::span(passed_).first(std::min(passing, kTileItems))) {
      Fetch(tiles.rows() + (pair.place * width), width);
      Fetch(&tiles.row_scales()[pair.place], 1);
    }
  }
}

// Returns how many of the first visitors it has dealt with.
size_t Scanner::Sweep(size_t tile, std::span<const uint64_t> visitors) {
  const Tiles& tiles = shard_->tiles();
  const size_t width = ByteWidth(tiles.dim());
  const RowKernels kernels = RowKernelsHere();
  const size_t block_lines = width / 64 * kernels.block_size;
  const float block_cost = kernels.sweep_cost * static_cast<float>(block_lines);
  size_t swept = 0;
  while (swept < visitors.size()) {
    const std::span block = visitors.subspan(swept, std::min(kernels.block_size, visitors.size() - swept));
    float look_cost = 0;
    for (const uint64_t key : block)
      look_cost += shard_->looks().Cost(NeedOf(key) * tiles.inverse_radii()[tile]);
    if (look_cost < block_cost) break;
    const Looks& looks = shard_->looks();
    if (shard_->lossy() && looks.For(NeedOf(block.back()) * tiles.inverse_radii()[tile]).steps > 0) break;
    swept += block.size();
  }
  while (blocks_.size() < swept) {
    const uint32_t query = Low(visitors[blocks_.size()]);
    blocks_.Add(query, bytes_[query], bounds_[query]);
  }
  const size_t place = tile * kTileItems;
  for (size_t first = 0; first < swept; first += QueryBlocks::kMostAtOnce) {
    contender_count_ += blocks_.Sweep(first, std::min(QueryBlocks::kMostAtOnce, swept - first),
                                      tiles.rows() + (place * width), &tiles.row_scales()[place],
                                      hidden_[tile], place, &contenders_[contender_count_]);
    if (contender_count_ >= kContendersAtOnce) ScoreContenders();
  }
  stats_.sweeps += swept;
  return swept;
}

void Scanner::TestRows() {
  const std::span pairs = std::span(passed_).first(std::exchange(passed_count_, 0));
  if (pairs.empty()) return;
  const Tiles& tiles = shard_->tiles();
  MultiplyPairs(tiles.rows(), bytes_.data(), ByteWidth(tiles.dim()), pairs, products_.data());
  const float* scales = tiles.row_scales().data();
  size_t kept = contender_count_;
  for (size_t i = 0; i < pairs.size(); ++i) {
    const RowBound& bound = bounds_[pairs[i].query];
    contenders_[kept] = pairs[i];
    kept +=
        (static_cast<float>(products_[i] - bound.bias) + bound.slack) * scales[pairs[i].place] >= bound.least
            ? 1
            : 0;
  }
  stats_.rows += pairs.size();
  contender_count_ = kept;
  if (kept >= kContendersAtOnce) ScoreContenders();
}

void Scanner::ScoreContenders() {
  constexpr size_t kFetchAhead = 6;
  const Items& items = shard_->items();
  // By query, so that each job is locked once.
  exact_.clear();
  for (const auto [query, place] : std::span(contenders_).first(std::exchange(contender_count_, 0)))
    exact_.push_back(uint64_t{query} << 32U | shard_->tiles().items()[place]);
  hwy::VQSort(exact_.data(), exact_.size(), hwy::SortAscending());
  for (size_t i = 0, fetched = 0; i < exact_.size(); ++i) {
    for (; fetched < std::min(exact_.size(), i + kFetchAhead); ++fetched) {
      Fetch(items.Row(Low(exact_[fetched])).data(), items.dim * sizeof(float));
      Fetch(&items.ids[Low(exact_[fetched])], 1);
    }
    const uint32_t query = High(exact_[i]);
    const uint32_t item = Low(exact_[i]);
    const Source& source = sources_[query];
    const float score = Dot(vectors_[query], items.Row(item).data(), items.dim);
    if (score >= source.job->threshold(source.query))
      found_.push_back({source.query, {items.ids[item], score}});
    if (found_.empty() || (i + 1 < exact_.size() && sources_[High(exact_[i + 1])].job == source.job))
      continue;
    source.job->Add(found_);
    found_.clear();
  }
  stats_.exact += exact_.size();
}

}  // namespace genpin
