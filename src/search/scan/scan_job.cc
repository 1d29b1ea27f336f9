#include "search/scan/scan_job.h"

#include <algorithm>
#include <cmath>

#include "search/scan/selected_hits.h"

namespace genpin {
namespace {

size_t MostHits(size_t limit) { return limit + (limit / 2); }

}  // namespace

ScanJob::ScanJob(size_t queries, size_t dim)
    : dim_(dim),
      most_bytes_(queries * (sizeof(QueryHeader) + (dim * sizeof(float)) + PreparedQueries::Bytes(dim))),
      headers_(queries),
      vectors_(queries * dim),
      selections_(queries),
      thresholds_(queries),
      passed_over_(queries),
      hits_(queries),
      last_kept_(queries, INT64_MAX) {}

std::unique_ptr<ScanJob> ScanJob::Parse(std::string_view request, size_t dim, const Sections& sections,
                                        const Schema& schema) {
  const size_t each = sizeof(QueryHeader) + (dim * sizeof(float));
  if (request.empty() || request.size() % each != 0 || request.size() / each > kMostQueries) return nullptr;
  std::unique_ptr<ScanJob> job(new ScanJob(request.size() / each, dim));
  for (size_t i = 0; QueryHeader& header : job->headers_) {
    float* vector = &job->vectors_[i * dim];
    Consume(request, &header);
    Consume(request, vector, dim);
    constexpr float kNearlyUnit = 1.01F;
    if (header.limit == 0 || std::isnan(header.threshold) || header.end_level > kLevels ||
        header.caution > Caution::kLoose || header.extra_depth >= kLevels ||
        !(Dot(vector, vector, dim) < kNearlyUnit)) {
      return nullptr;
    }
    job->thresholds_[i++].store(header.threshold, std::memory_order_relaxed);
    job->most_bytes_ += MostHits(header.limit) * sizeof(Hit);
  }
  return job->Select(sections, schema) ? std::move(job) : nullptr;
}

bool ScanJob::Select(const Sections& sections, const Schema& schema) {
  for (const auto [query, bytes] : sections.Entries(SectionId::kSelection)) {
    std::optional<ScanSelection> selection = ScanSelection::Decode(bytes, schema);
    if (query >= size() || !selection) return false;
    selections_[query] = std::make_unique<const ScanSelection>(*std::move(selection));
    most_bytes_ += bytes.size();
    selects_ = true;
  }
  return true;
}

void ScanJob::Prepare(const Codebook& codebook) {
  std::call_once(preparing_, [&] {
    prepared_ = PreparedQueries(ViewOf(vectors_, dim_), codebook.rotation(), codebook.plan(), [&](size_t i) {
      return headers_[i].caution == Caution::kFirstRound ? 1 : kAnyLookShare;
    });
  });
}

void ScanJob::Add(std::span<const Found> found, const Attributes& attributes) {
  constexpr size_t kUsualHits = 16;
  for (int step = 0; selects_ && step < kFetchSteps; ++step) {
    for (const auto& [query, hit, item] : found) {
      if (selections_[query] != nullptr) FetchToJudge(*selections_[query], attributes, item, step);
    }
  }
  const absl::MutexLock lock(mutex_);
  for (auto [query, hit, item] : found) {
    if (hit.score < threshold(query)) continue;
    if (selects_ && selections_[query] != nullptr) {
      const HitVerdict verdict = Judge(*selections_[query], attributes, item, hit);
      if (verdict == HitVerdict::kSeen) PassOver(query, 1);
      if (verdict != HitVerdict::kKept) continue;
    }
    std::vector<Hit>& all = hits_[query];
    // Of equal scores the lowest ids are kept, so this would only be sorted away again.
    if (hit.score == threshold(query) && hit.id > last_kept_[query]) continue;
    if (all.empty()) all.reserve(kUsualHits);
    all.push_back(hit);
    if (all.size() > MostHits(headers_[query].limit)) Trim(query);
  }
}

void ScanJob::Trim(size_t query) {
  std::vector<Hit>& all = hits_[query];
  const size_t limit = headers_[query].limit;
  if (all.size() <= limit) return;
  if (const ScanSelection* const selection = selections_[query].get();
      selection != nullptr && selection->cap) {
    const size_t capped = KeepBestOfEachValue(all, selection->cap->most);
    if (selection->counts_capped) PassOver(query, capped);
  }
  if (all.size() <= limit) return;
  KeepBest(all, limit);
  thresholds_[query].store(all.back().score, std::memory_order_relaxed);
  last_kept_[query] = all.back().id;
}

std::string ScanJob::Reply() {
  const absl::MutexLock lock(mutex_);
  size_t hits = 0;
  for (size_t query = 0; query < size(); ++query) {
    Trim(query);
    hits += hits_[query].size();
  }
  std::string reply;
  reply.reserve((size() * sizeof(HitsHeader)) + (hits * sizeof(Hit)));
  for (size_t query = 0; query < size(); ++query)
    AppendHits(reply, hits_[query], {threshold(query), passed_over_[query].load(std::memory_order_relaxed)});
  return reply;
}

}  // namespace genpin
