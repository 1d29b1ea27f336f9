#include "search/scan/itinerary.h"

#include <algorithm>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {

void PassQueries::Add(uint32_t job_number, const ScanJob& job, uint32_t query, const Codebook& codebook) {
  const bool exact = job.header(query).caution == Caution::kExact;
  const PreparedQueries::Query& prepared = job.prepared(codebook, query);
  const size_t i = size++;
  sources[i] = {job_number, query};
  vectors[i] = job.vector(query);
  coded[i] = prepared.coded;
  bytes[i] = prepared.bytes;
  first_thresholds[i] = exact ? kNoThreshold : job.header(query).threshold;
  thresholds[i] = job.threshold(query);
  inverse_lengths[i] = prepared.inverse_length;
  end_levels[i] = codebook.lossy() ? job.header(query).end_level : kLevels;
  inverse_scales[i] = prepared.inverse_scale;
  errors[i] = prepared.rounding.error;
  sums[i] = prepared.rounding.sum;
  rotated_bytes[i] = prepared.rotated_bytes;
  sieve_alongs[i] = prepared.sieve.along;
  sieve_acrosses[i] = prepared.sieve.across;
  sieve_starts[i] = prepared.sieve.start;
}

void Itinerary::Start(const Shard& shard, size_t first_run, size_t runs, const PassQueries& queries) {
  tiles_ = &shard.tiles();
  lossy_ = shard.codebook().lossy();
  lagged_ = shard.codebook().lagged();
  queries_ = &queries;
  ends_differ_ = std::ranges::min(std::span(queries.end_levels).first(queries.size)) < kLevels;
  next_run_ = first_run;
  end_run_ = first_run + runs;
  count_ = 0;
}

void Itinerary::Enter(size_t run_number) {
  const Tiles::Run& run = tiles_->runs()[run_number];
  const size_t size = queries_->size;
  next_tile_ = run.first_tile;
  end_tile_ = run.first_tile + run.tiles;
  count_ = 0;
  if (run.tiles == 0) return;
  const std::span centroid = RowOf(tiles_->centroids(), run_number);
  Dots(std::span(queries_->vectors).first(size), centroid.data(), centroid.size(), needs_.data());
  for (size_t i = 0; i < size; ++i) {
    const float given = needs_[i] + run.score_error;
    first_needs_[i] = queries_->first_thresholds[i] - given;
    needs_[i] = queries_->thresholds[i] - given;
    lengths_[i] = first_needs_[i] * queries_->inverse_lengths[i];
  }
  count_ = KeysOf(std::span(first_needs_).first(size), queries_->inverse_lengths.data(),
                  queries_->end_levels.data(), tiles_->all()[next_tile_].key, keys_.data());
  // Then neighbours take the same look, and those that are best swept come first.
  hwy::VQSort(keys_.data(), count_, hwy::SortAscending());
}

void Itinerary::Next(Stop& stop) {
  for (stop.count = 0; stop.count == 0;) {
    while (count_ == 0 || next_tile_ == end_tile_) {
      if (next_run_ == end_run_) return;
      Enter(next_run_++);
    }
    // A run's tiles get narrower, so a query that leaves does not come back.
    const Key tile = tiles_->all()[stop.tile = next_tile_++].key;
    if (ends_differ_) {
      const int lag = lagged_ ? tiles_->all()[stop.tile].lag : 0;
      size_t kept = 0;
      for (const Key key : std::span(keys_).first(count_)) {
        keys_[kept] = key;
        const int end = queries_->end_levels[QueryOf(key)];
        kept += LevelOf(key, tile) < (end < kLevels ? end - lag : end) ? 1 : 0;
      }
      count_ = kept;
    }
    while (count_ > 0 && LevelOf(keys_[count_ - 1], tile) >= kLevels) --count_;
    stop.count = count_;
  }
  std::copy_n(keys_.begin(), count_, stop.keys.begin());
  std::copy_n(lengths_.begin(), queries_->size, stop.lengths.begin());
  const auto find_starts = [&](const ByQuery<float>& needs, float slack, ByQuery<int32_t>& starts) {
    FindStarts(std::span(needs).first(queries_->size),
               {queries_->inverse_scales.data(), queries_->errors.data(), queries_->sums.data(), slack},
               tiles_->all()[stop.tile].rounding, starts.data());
  };
  find_starts(needs_, 1, stop.starts);
  if (!lossy_) return;
  // A test that may lose an item must not follow the risen threshold, which depends on the batch and on
  // timing.
  find_starts(first_needs_, LikelySlack(tiles_->dim()), likely_starts_);
  for (size_t i = 0; i < queries_->size; ++i) stop.starts[i] = std::min(stop.starts[i], likely_starts_[i]);
}

}  // namespace genpin
