#include "search/scan/scan_job.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ranges>

#include "search/filter/tiled/rough_ranges.h"
#include "search/scan/slice_attempt.h"

namespace genpin {
namespace {

constexpr uint32_t kDropped = FoundHit::kDropped;

size_t MostHits(size_t limit) { return limit + (limit / 2); }

}  // namespace

ScanJob::ScanJob(Selections selections, std::vector<Part> parts, size_t dim)
    : dim_(dim),
      asked_(selections.size()),
      selections_(std::move(selections)),
      judges_(std::ranges::any_of(selections_,
                                  [](const auto& own) { return own != nullptr && own->tests_hits(); })),
      sees_(std::ranges::any_of(selections_,
                                [](const auto& own) { return own != nullptr && !own->seen.empty(); })),
      parts_(std::move(parts)),
      headers_(asked_ + parts_.size()),
      most_bytes_(size() * (sizeof(QueryHeader) + (dim * sizeof(float)) + PreparedQueries::Bytes(dim))),
      vectors_(size() * dim),
      thresholds_(size()),
      least_(asked_),
      passed_over_(asked_),
      hits_(asked_),
      last_kept_(asked_, INT64_MAX) {
  if (!judges_) return;
  for (const std::unique_ptr<ScanSelection>& selection : selections_) judge_.Add(selection.get());
  for (const Part& part : parts_) judge_.Repeat(part.query);
  most_bytes_ += judge_.bytes();
}

std::vector<ScanJob::Part> ScanJob::Split(const Selections& selections, const BoostedQueries& boosts) {
  std::vector<Part> parts;
  for (uint32_t query = 0; query < selections.size(); ++query) {
    ScanSelection* const selection = selections[query].get();
    const size_t first = parts.size();
    if (selection != nullptr) {
      for (size_t tier = 0; Filter& masked : selection->SplitByTier())
        parts.emplace_back(query, selection->tiers[tier++].floor, std::move(masked));
    }
    if (!boosts.Has(query)) continue;
    // These are of the first band, which has no mask.
    std::vector<Part> whole(parts.begin() + static_cast<ptrdiff_t>(first), parts.end());
    whole.emplace_back(query, kNoThreshold, selection == nullptr ? Filter() : selection->masked);
    for (uint32_t band = 1; band < boosts.BandsOf(query).size(); ++band) {
      const Filter& mask = boosts.BandsOf(query)[band].mask;
      for (Part part : whole) {
        part.masked.insert(part.masked.begin(), mask.begin(), mask.end());
        part.band = band;
        parts.push_back(std::move(part));
      }
    }
  }
  return parts;
}

std::unique_ptr<ScanJob> ScanJob::Parse(std::string_view request, size_t dim, const Sections& sections,
                                        const Schema& schema) {
  const size_t each = sizeof(QueryHeader) + (dim * sizeof(float));
  if (request.empty() || request.size() % each != 0 || request.size() / each > kMostQueries) return nullptr;
  Selections selections(request.size() / each);
  std::optional<SiblingQueries> siblings = SiblingQueries::Parse(sections, selections.size());
  if (!siblings) return nullptr;
  std::optional<BoostedQueries> boosts =
      BoostedQueries::Parse(sections, *siblings, selections.size(), schema);
  if (!boosts) return nullptr;
  size_t selection_bytes = 0;
  for (const auto [query, bytes] : sections.Entries(SectionId::kSelection)) {
    std::optional<ScanSelection> selection = ScanSelection::Decode(bytes, schema);
    if (query >= selections.size() || !selection) return nullptr;
    const size_t bands = boosts->Has(query) ? boosts->BandsOf(query).size() : 1;
    selection_bytes += siblings->CountOf(query) * (1 + selection->tiers.size()) * bands * bytes.size();
    selections[query] = std::make_unique<ScanSelection>(*std::move(selection));
  }
  siblings->Spread(selections);
  std::vector<Part> parts = Split(selections, *boosts);
  for (const Part& part : parts) {
    if (part.band == 0) continue;
    ForEachTest(boosts->BandsOf(part.query)[part.band].mask, [&](const Condition& test) {
      selection_bytes += sizeof test + ((test.any_of.size() + test.none_of.size()) * sizeof(Value));
    });
  }
  std::unique_ptr<ScanJob> job(new ScanJob(std::move(selections), std::move(parts), dim));
  static_assert(kMostAttributes <= 64);
  for (size_t i = 0; i < job->size(); ++i) {
    job->found_lists_.MakeRoomFor(job->masked(i));
    for (const Condition& condition : job->masked(i))
      job->ranged_ |= (condition.has_range() ? uint64_t{1} : 0) << condition.attribute;
  }
  job->most_bytes_ += selection_bytes + job->found_lists_.most_bytes();
  job->siblings_ = *std::move(siblings);
  job->boosts_ = *std::move(boosts);
  for (size_t i = 0; QueryHeader& header : std::span(job->headers_).first(job->asked_)) {
    float* vector = &job->vectors_[i * dim];
    Consume(request, &header);
    Consume(request, vector, dim);
    constexpr float kNearlyUnit = 1.01F;
    if (header.limit == 0 || std::isnan(header.threshold) || header.end_level > kLevels ||
        header.caution > Caution::kLoose || header.extra_depth >= kLevels ||
        !(Dot(vector, vector, dim) < kNearlyUnit)) {
      return nullptr;
    }
    job->least_[i].store(header.threshold, std::memory_order_relaxed);
    job->thresholds_[i++].store(header.threshold, std::memory_order_relaxed);
    job->most_bytes_ += MostHits(header.limit) * sizeof(Hit);
  }
  for (size_t i = job->asked_; const Part& part : job->parts_) {
    QueryHeader& header = job->headers_[i] = job->headers_[part.query];
    header.threshold = std::max(header.threshold, part.floor);
    std::copy_n(job->vector(part.query), dim, &job->vectors_[i * dim]);
    job->thresholds_[i++].store(header.threshold, std::memory_order_relaxed);
  }
  for (size_t i = 0; job->boosts_.any() && i < job->size(); ++i) {
    if (!job->boosts_.Has(job->WholeOf(i))) continue;
    QueryHeader& header = job->headers_[i];
    header.threshold = job->boosts_.ProductFor(job->WholeOf(i), job->BandOf(i), header.threshold);
    if (header.threshold == kNoThreshold) header.caution = Caution::kExact;
    job->thresholds_[i].store(header.threshold, std::memory_order_relaxed);
  }
  const absl::MutexLock lock(job->mutex_);
  for (const QueryEntry& entry : sections.Entries(SectionId::kHitRows)) {
    if (entry.query >= job->asked_) return nullptr;
    job->rows_.Want(entry.query);
    job->most_bytes_ += MostHits(job->headers_[entry.query].limit) * KeptRows::BytesForAHit(dim);
  }
  std::optional<RankCounters> counters = RankCounters::Parse(sections, job->siblings_, job->asked_);
  if (!counters) return nullptr;
  job->most_bytes_ += counters->bytes();
  job->counters_ = *std::move(counters);
  return job;
}

void ScanJob::SetTakedowns(const std::shared_ptr<const IdSet>& ids, bool as_named) {
  const absl::MutexLock lock(mutex_);
  if (counters_.any()) counters_.SetTakedowns(ids, as_named);
}

void ScanJob::Prepare(const Codebook& codebook) {
  Preparation& preparation = codebook.lossy() ? lossy_ : guaranteed_;
  std::call_once(preparation.once, [&] {
    preparation.queries = PreparedQueries(
        ViewOf(vectors_, dim_), codebook.rotation(), codebook.plan(),
        [&](size_t i) { return headers_[i].caution == Caution::kFirstRound ? 1 : kAnyLookShare; });
  });
}

void ScanJob::DropOutscored(std::span<Found> found, Floats rows) const {
  for (Found& one : found) {
    if (one.query == kDropped) continue;
    const uint32_t query = WholeOf(one.query);
    if (!siblings_.Has(query) || boosts_.Has(query)) continue;
    if (one.hit.score < least(query) ||
        !siblings_.Keeps(query, vector(0), rows.subspan(one.item * dim_, dim_), one.hit))
      one.query = kDropped;
  }
}

void ScanJob::DropSeen(std::span<Found> found) {
  thread_local std::vector<std::pair<Found*, uint64_t>> hashed;
  hashed.clear();
  for (Found& one : found) {
    if (one.query == kDropped || seen(one.query).empty() || one.hit.score < least(WholeOf(one.query)))
      continue;
    seen(one.query).Fetch(hashed.emplace_back(&one, BloomFilter::HashOf(one.hit.id)).second);
  }
  for (const auto& [one, hash] : hashed) {
    if (seen(one->query).Probe(hash)) PassOver(std::exchange(one->query, kDropped), 1);
  }
}

// It goes by attribute, so that each step's trips to memory overlap.
void ScanJob::DropOutOfRange(std::span<Found> found, const Attributes& attributes) const {
  for (uint64_t rest = ranged_; rest != 0; rest &= rest - 1) {
    const uint32_t attribute = std::countr_zero(rest);
    const Column& column = attributes.columns[attribute];
    if (!MayBeRough(column)) continue;
    for (const Found& one : found) __builtin_prefetch(column.AddressOf(one.item));
    for (const Found& one : found) __builtin_prefetch(column[one.item].data());
    for (Found& one : found) {
      const auto fails = [&](const Condition& condition) {
        return condition.attribute == attribute && condition.has_range() &&
               !condition.Admits(column[one.item]);
      };
      if (one.query != kDropped && std::ranges::any_of(masked(one.query), fails)) one.query = kDropped;
    }
  }
}

void ScanJob::AddBoosts(std::span<Found> found, const Attributes& attributes, Floats rows) const {
  const auto boosted = [&](const Found& one) {
    return one.query != kDropped && boosts_.Has(WholeOf(one.query));
  };
  for (uint64_t rest = boosts_.attributes(); rest != 0; rest &= rest - 1) {
    const Column& column = attributes.columns[std::countr_zero(rest)];
    for (const Found& one : found | std::views::filter(boosted))
      __builtin_prefetch(column.AddressOf(one.item));
    for (const Found& one : found | std::views::filter(boosted)) __builtin_prefetch(column[one.item].data());
  }
  const auto keeps = [&](Found& one) {
    const uint32_t query = WholeOf(one.query);
    const std::optional<double> boost = boosts_.BoostIn(query, BandOf(one.query), attributes, one.item);
    if (!boost) return false;
    const auto score_of = [&](size_t sibling, float product) {
      return boosts_.ScoreOf(sibling, product, *boost);
    };
    one.hit.score = score_of(query, one.hit.score);
    if (one.hit.score < least(query) ||
        (one.query >= asked_ && one.hit.score < parts_[one.query - asked_].floor))
      return false;
    return !siblings_.Has(query) ||
           siblings_.Keeps(query, vector(0), rows.subspan(one.item * dim_, dim_), one.hit, score_of);
  };
  for (Found& one : found) {
    if (boosted(one) && !keeps(one)) one.query = kDropped;
  }
}

void ScanJob::RaiseLeast(size_t query, float score) {
  least_[query].store(score, std::memory_order_relaxed);
  if (!boosts_.Has(query)) return thresholds_[query].store(score, std::memory_order_relaxed);
  const auto raise = [&](size_t i) {
    const float product = std::max(threshold(i), boosts_.ProductFor(query, BandOf(i), score));
    thresholds_[i].store(product, std::memory_order_relaxed);
  };
  raise(query);
  for (const Part& part : std::ranges::equal_range(parts_, query, {}, &Part::query))
    raise(asked_ + (&part - parts_.data()));
}

// Hits are judged before the lock is taken, since that waits for memory.
void ScanJob::Add(std::span<const Found> found, const Attributes& attributes, Floats rows) {
  if (!SliceAttempt::Wins()) return;
  thread_local std::vector<Found> judged;
  if (!judges_ && !siblings_.any() && !boosts_.any() && ranged_ == 0) return Keep(found, rows);
  judged.assign(found.begin(), found.end());
  if (boosts_.any()) AddBoosts(judged, attributes, rows);
  if (siblings_.any()) DropOutscored(judged, rows);
  DropOutOfRange(judged, attributes);
  judge_.Judge(judged, attributes);
  if (sees_) DropSeen(judged);
  Keep(judged, rows);
}

void ScanJob::PassOver(size_t query, uint64_t items) {
  if (SliceAttempt::Wins()) passed_over_[WholeOf(query)].fetch_add(items, std::memory_order_relaxed);
}

void ScanJob::Keep(std::span<const Found> found, Floats rows) {
  constexpr size_t kUsualHits = 32;
  const absl::MutexLock lock(mutex_);
  // Another core may have written the last hit.
  for (size_t query = 0; judges_ && query < asked_; ++query) {
    const std::vector<Hit>& all = hits_[query];
    const size_t coming = std::min(2 + (2 * found.size() / asked_), all.capacity() - all.size());
    FetchSoon(std::to_address(all.end()), static_cast<ptrdiff_t>(coming * sizeof(Hit)));
  }
  for (const auto& [part, hit, item] : found) {
    if (part == kDropped) continue;
    const uint32_t query = WholeOf(part);
    if (hit.score < least(query)) continue;
    if (counters_.Has(query)) {
      if (!counters_.Count(query, hit.id, ToCommonUnit(hit.score, siblings_.ScaleOf(query))))
        RaiseLeast(query, std::numeric_limits<float>::max());
      continue;
    }
    std::vector<Hit>& all = hits_[query];
    // Of equal scores the lowest ids are kept, so this would only be sorted away again.
    if (hit.score == least(query) && hit.id > last_kept_[query]) continue;
    if (all.size() == all.capacity())
      all.reserve(std::min(std::max(kUsualHits, 4 * all.size()), MostHits(headers_[query].limit) + 1));
    all.push_back(hit);
    if (rows_.any()) rows_.Note(query, hit.id, rows.subspan(item * dim_, dim_));
    if (all.size() > MostHits(headers_[query].limit)) {
      Trim(query);
      rows_.Trim(query, all);
    }
  }
}

void ScanJob::Trim(size_t query) {
  std::vector<Hit>& all = hits_[query];
  const size_t limit = headers_[query].limit;
  if (all.size() <= limit) return;
  const ScanSelection* const selection = selections_[query].get();
  // The count depends on the order of the hits, and any count fails a loose round.
  if (selection != nullptr && selection->cap &&
      !(selection->counts_capped && headers_[query].caution == Caution::kLoose)) {
    const size_t capped = KeepBestOfEachValue(all, selection->cap->most);
    if (selection->counts_capped) PassOver(query, capped);
  }
  if (all.size() <= limit) return;
  const Hit last = DropWorst(all, limit);
  RaiseLeast(query, last.score);
  last_kept_[query] = last.id;
}

std::string ScanJob::Reply(HitsForm form) {
  const absl::MutexLock lock(mutex_);
  size_t hits = 0;
  for (size_t query = 0; query < asked_; ++query) {
    Trim(query);
    hits += hits_[query].size();
  }
  std::string reply;
  reply.reserve((asked_ * sizeof(HitsHeader)) + (hits * sizeof(Hit)));
  for (size_t query = 0; query < asked_; ++query)
    AppendHits(reply, hits_[query], {least(query), passed_over_[query].load(std::memory_order_relaxed)},
               form);
  return reply;
}

Sections ScanJob::WithReplySections(Sections sections) {
  const absl::MutexLock lock(mutex_);
  if (!rows_.any() && !counters_.any()) return sections;
  SectionsBuilder more;
  more.Join(sections, 0);
  if (rows_.any()) rows_.Reply(hits_, more);
  counters_.Reply(more);
  return std::move(more).Build();
}

}  // namespace genpin
