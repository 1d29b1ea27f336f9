#include "search/dealt/crowds.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "absl/container/inlined_vector.h"
#include "search/dealt/query_kernels.h"

namespace genpin {
namespace {

// Queries that are rotated at once. They and their coordinates stay in the nearest cache.
constexpr size_t kRotatedAtOnce = 12;

template <class Vector>
void Grow(Vector& vector, size_t size) {
  if (vector.size() < size) vector.resize(size);
}

}  // namespace

void Crowds::Gather(const DealtShard& shard, std::span<const ScanReader> readers, Choice choice,
                    size_t skipped) {
  shard_ = &shard;
  readers_ = readers;
  choice_ = choice;
  kernels_ = &DealtKernelsHere();
  size = crowd_count_ = 0;
  derived_.clear();
  absl::InlinedVector<const LookRules*, 4> kinds;
  for (size_t reader = 0; reader < readers.size(); ++reader) {
    derived_.push_back(&shard.QueriesOf(*readers[reader].job));
    for (size_t query = 0; query < readers[reader].job->size(); ++query) {
      if (std::ranges::count(kinds, RulesOf(reader, query)) == 0) kinds.push_back(RulesOf(reader, query));
    }
  }
  std::ranges::sort(kinds, std::greater());  // so that null comes last
  for (size_t met = 0; const LookRules* const rules : kinds) {
    for (uint32_t reader = 0; reader < readers.size(); ++reader) {
      for (uint32_t query = 0, alike = 0; query < readers[reader].job->size(); ++query) {
        if (RulesOf(reader, query) != rules) continue;
        const Member member{reader, query, alike++, &(*derived_[reader])[query]};
        if (choice.Has(reader, query) && met++ >= skipped && size < kMostQueries) Add(member, rules);
      }
    }
  }
  ReadThresholds();
}

void Crowds::Place(const Member& member, const LookRules& rules) {
  if (crowd_count_ == 0 || all().back().rules != &rules || all().back().size == kCrowd) {
    Grow(crowds_, ++crowd_count_);
    Placed& crowd = all().back();
    crowd.rules = &rules;
    crowd.axes = CodeAxes(shard_->dim());
    crowd.first = size;
    crowd.size = 0;
  }
  all().back().least_depths[all().back().size++] = member.derived->least_depth;
}

void Crowds::Add(const Member& member, const LookRules* rules) {
  if (rules != nullptr) Place(member, *rules);
  const DealtQueries::Query& derived = *member.derived;
  const size_t i = size++;
  members[i] = member;
  vectors[i] = readers_[member.reader].job->vector(member.query);
  scores[i] = derived.scores;
  reaches[i] = derived.reaches;
  bytes[i] = derived.bytes;
  inverse_scales[i] = derived.inverse_scale;
  errors[i] = derived.rounding.error;
  sums[i] = derived.rounding.sum;
}

void Crowds::ReadThresholds() {
  for (size_t i = 0; i < size; ++i)
    thresholds[i] = readers_[members[i].reader].job->threshold(members[i].query);
}

void Crowds::CodeStrictly(std::span<const double> coordinates, StrictTerms& terms, int8_t* weights) const {
  const StrictRules& rules = shard_->rules().strict();
  CodeQuery(coordinates, rules.plan, rules.plan.miss_chance(), terms.coded);
  std::fill(weights + coordinates.size(), weights + ByteWidth(coordinates.size()), 0);
  terms.sieve = PrepareForSieve(shard_->dim(), coordinates, rules.sieve_margin, weights);
}

void Crowds::RotateWaiting(uint32_t group) {
  const size_t axes = CodeAxes(shard_->dim());
  Grow(steps_, kRotatedAtOnce * axes);
  if (!loose_.empty()) shard_->StepsOf(group).Find(loose_, steps_.data());
  for (size_t i = 0; const auto& [picks, weights] : loose_places_)
    PickAxes({&steps_[i++ * axes], axes}, *picks, weights);
  const PackedMatrix<double>& matrix = shard_->RotationOf(group).query_axes();
  Grow(coordinates_, kRotatedAtOnce * matrix.stride());
  matrix.Multiply(units_.data(), strict_places_.size(), coordinates_.data());
  for (size_t i = 0; const auto& [terms, weights] : strict_places_)
    CodeStrictly({&coordinates_[i++ * matrix.stride()], axes}, *terms, weights);
  loose_.clear();
  loose_places_.clear();
  strict_places_.clear();
}

// Small jobs are rotated together, so that the matrix is read less often. Threads that start on one group at
// once share its jobs out. None waits for another, but does again what that has not finished.
size_t Crowds::RotateJobs(uint32_t group, bool kept) {
  const size_t dim = shard_->dim();
  const size_t axes = CodeAxes(dim);
  Grow(units_, kRotatedAtOnce * dim);
  const auto waiting = [&] { return loose_places_.size() + strict_places_.size(); };
  const uint32_t number = shard_->NumberOf(group);
  absl::InlinedVector<size_t, kRotatedAtOnce> unkept;  // readers whose queries are all done, or waiting
  const auto flush = [&] {
    RotateWaiting(group);
    for (const size_t reader : unkept) derived_[reader]->Keep(number);
    unkept.clear();
  };
  size_t count = 0;
  const auto rotate = [&](size_t reader, RotatedQueries* claimed) {
    const ScanJob& job = *readers_[reader].job;
    RotatedQueries* const rotated = claimed != nullptr ? claimed : &own_[reader];
    const auto count_of = [&](const LookRules& rules) {
      return std::ranges::count_if(std::views::iota(size_t{0}, job.size()),
                                   [&](size_t query) { return RulesOf(reader, query) == &rules; });
    };
    rotated->loose.Reserve(count_of(shard_->rules().loose()), axes);
    rotated->strict.Reserve(count_of(shard_->rules().strict()), axes);
    for (size_t query = 0, loose_ones = 0, strict_ones = 0; query < job.size(); ++query) {
      const bool loose = RulesOf(reader, query) == &shard_->rules().loose();
      if (!loose && RulesOf(reader, query) != &shard_->rules().strict()) continue;
      const size_t alike = loose ? loose_ones++ : strict_ones++;
      if (claimed == nullptr && !choice_.Has(reader, query)) continue;
      if (waiting() == kRotatedAtOnce) flush();
      ++count;
      const DealtQueries::Query& own = (*derived_[reader])[query];
      if (loose) {
        loose_.emplace_back(job.vector(query), own.inverse_length, own.length);
        loose_places_.emplace_back(&rotated->loose.terms(alike), rotated->loose.weights(alike));
        continue;
      }
      std::transform(job.vector(query), job.vector(query) + dim, &units_[strict_places_.size() * dim],
                     [scale = own.inverse_length](float value) { return value * scale; });
      strict_places_.emplace_back(&rotated->strict.terms(alike), rotated->strict.weights(alike));
    }
    rotated_[reader] = rotated;
    if (claimed == nullptr) return;
    unkept.push_back(reader);
    if (waiting() >= kRotatedAtOnce / 2) flush();
  };
  for (const DealtQueries* const job : derived_) job->Fetch(number);
  Grow(own_, readers_.size());
  rotated_.assign(readers_.size(), nullptr);
  for (size_t reader = 0; kept && reader < readers_.size(); ++reader) {
    if (RotatedQueries* const claimed = derived_[reader]->Claim(number)) rotate(reader, claimed);
  }
  flush();
  for (size_t reader = 0; reader < readers_.size(); ++reader) {
    if (kept && rotated_[reader] == nullptr) rotated_[reader] = derived_[reader]->Kept(number);
    if (rotated_[reader] == nullptr) rotate(reader, nullptr);
  }
  flush();
  return count;
}

size_t Crowds::Rotate(uint32_t group, bool kept) {
  const size_t count = RotateJobs(group, kept);
  scored_.assign(readers_.size(), 0);
  const size_t axes = CodeAxes(shard_->dim());
  Grow(weights_, crowd_count_ * axes);
  Grow(weight_rows_, (size + kCrowd) * axes);
  for (size_t i = 0; i < crowd_count_; ++i) {
    if (crowds_[i].rules == &shard_->rules().loose()) FillLoose(crowds_[i], &weights_[i * axes]);
    if (crowds_[i].rules == &shard_->rules().strict()) FillStrict(crowds_[i]);
  }
  return count;
}

void Crowds::FillStrict(const Placed& crowd) {
  for (size_t i = crowd.first; i < crowd.first + crowd.size; ++i) {
    const Member& member = members[i];
    const Rotated<StrictTerms>& own = rotated_[member.reader]->strict;
    coded[i] = &own.terms(member.alike).coded;
    strict[i] = {own.weights(member.alike), own.terms(member.alike).sieve,
                 static_cast<float>(member.derived->inverse_length)};
  }
}

void Crowds::FillLoose(Placed& crowd, CrowdBytes* weights) {
  const size_t axes = crowd.axes;
  uint8_t* const rows = &weight_rows_[crowd.first * axes];
  for (size_t i = 0; const Member& member : std::span(members).subspan(crowd.first, crowd.size)) {
    const Rotated<Picks>& rotated = rotated_[member.reader]->loose;
    const auto start = static_cast<uint16_t>((crowd.picks[i] = rotated.terms(member.alike)).sieve_start);
    crowd.sieve_starts[0][i] = start;
    crowd.sieve_starts[1][i] = start >> 8U;
    std::copy_n(rotated.weights(member.alike), axes, &rows[i++ * axes]);
  }
  for (size_t axis = 0; axis < axes; axis += 32)
    kernels_->turn(&rows[axis], axes, crowd.size, weights + axis);
  crowd.weights = weights;
  crowd.weight_rows = reinterpret_cast<const int8_t*>(rows);
}

void Crowds::ScoreForAll(size_t list) const {
  for (const DealtQueries* const job : derived_) job->ScoreLists(shard_->lists(), list, list + 1);
}

// Within a group, windows only move up.
void Crowds::ScoreWindow(size_t reader, size_t first_list) {
  if (scored_[reader] < first_list + kWindow)
    scored_[reader] = derived_[reader]->ScoreLists(shard_->lists(), first_list, first_list + kWindow);
}

void Crowds::MoveWindows(size_t first_list, const PassMasks& masks, Blocks blocks) {
  for (size_t reader = 0; !masks.differ() && reader < readers_.size(); ++reader)
    ScoreWindow(reader, first_list);
  for (Placed& crowd : all()) {
    std::array<uint8_t, kCrowd> visitors;
    std::iota(visitors.begin(), visitors.end(), 0);
    size_t count = crowd.size;
    if (masks.differ()) {
      count = 0;
      for (size_t i = 0; i < crowd.size; ++i) {
        visitors[count] = i;
        count += (masks.PossibleFor(crowd.first + i) & blocks) != 0 ? 1 : 0;
      }
      for (const uint8_t i : std::span(visitors).first(count))
        ScoreWindow(members[crowd.first + i].reader, first_list);
    }
    crowd.visits = count > 0;
    if (!crowd.visits) continue;
    FillWindows(&reaches[crowd.first], std::span(visitors).first(count), shard_->tiles().list_sizes().data(),
                first_list, crowd);
    kernels_->turn(crowd.windows[0].data(), kWindow, crowd.size, crowd.depths.data());
  }
}

}  // namespace genpin
