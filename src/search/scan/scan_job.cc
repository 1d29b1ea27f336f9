#include "search/scan/scan_job.h"

#include <algorithm>
#include <cmath>

namespace genpin {
namespace {

size_t MostHits(size_t limit) { return limit + (limit / 2); }

}  // namespace

ScanJob::ScanJob(size_t queries, size_t dim)
    : stride_(ByteWidth(dim)),
      most_bytes_(queries * (sizeof(PreparedQuery) + (stride_ * (sizeof(float) + sizeof(int8_t))))),
      vectors_(queries * stride_),
      bytes_(queries * stride_),
      thresholds_(queries),
      hits_(queries) {
  queries_.reserve(queries);
  aims_.reserve(queries);
}

std::unique_ptr<ScanJob> ScanJob::Parse(std::string_view request, size_t dim) {
  const size_t each = sizeof(QueryHeader) + (dim * sizeof(float));
  if (request.empty() || request.size() % each != 0 || request.size() / each > kMostQueries) return nullptr;
  std::unique_ptr<ScanJob> job(new ScanJob(request.size() / each, dim));
  const absl::MutexLock lock(job->mutex_);
  QueryHeader header;
  for (size_t i = 0; Consume(request, &header); ++i) {
    float* vector = &job->vectors_[i * job->stride_];
    Consume(request, vector, dim);
    constexpr float kNearlyUnit = 1.01F;
    if (header.limit == 0 || std::isnan(header.threshold) || !(Dot(vector, vector, dim) < kNearlyUnit))
      return nullptr;
    const PreparedQuery& query =
        job->queries_.emplace_back(std::span(vector, dim), header.picks, &job->bytes_[i * job->stride_]);
    job->aims_.emplace_back(header.threshold, query.inverse_length, header.most_needed,
                            1 / query.rounding.scale, query.rounding.error, query.product_bias());
    job->thresholds_[i].store(header.threshold, std::memory_order_relaxed);
    job->hits_[i].limit = header.limit;
    job->most_bytes_ += MostHits(header.limit) * sizeof(Hit);
  }
  return job;
}

void ScanJob::Add(std::span<const Found> found) {
  constexpr size_t kUsualHits = 16;
  const absl::MutexLock lock(mutex_);
  for (const auto& [query, hit] : found) {
    if (hit.score < threshold(query)) continue;
    auto& [limit, all] = hits_[query];
    if (all.empty()) all.reserve(kUsualHits);
    all.push_back(hit);
    if (all.size() > MostHits(limit)) Trim(query);
  }
}

void ScanJob::Trim(size_t query) {
  auto& [limit, all] = hits_[query];
  if (all.size() <= limit) return;
  KeepBest(all, limit);
  thresholds_[query].store(all.back().score, std::memory_order_relaxed);
}

std::string ScanJob::Reply() {
  const absl::MutexLock lock(mutex_);
  size_t hits = 0;
  for (size_t query = 0; query < size(); ++query) {
    Trim(query);
    hits += hits_[query].all.size();
  }
  std::string reply;
  reply.reserve((size() * sizeof(HitsHeader)) + (hits * sizeof(Hit)));
  for (size_t query = 0; query < size(); ++query) {
    const std::vector<Hit>& all = hits_[query].all;
    const HitsHeader header{threshold(query), static_cast<uint32_t>(all.size())};
    Append(reply, &header);
    Append(reply, all.data(), all.size());
  }
  return reply;
}

}  // namespace genpin
