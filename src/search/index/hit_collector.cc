#include "search/index/hit_collector.h"

#include <algorithm>

namespace genpin {
namespace {

constexpr uint32_t kDropped = ~0U;

}  // namespace

void HitCollector::Start(std::span<ScanJob> jobs) {
  jobs_ = jobs;
  found_.clear();
  free_.clear();
}

// Cuts the job's hits down to its limit, and raises its threshold to the last of them.
void HitCollector::KeepBest(uint32_t number) {
  ScanJob& job = jobs_[number];
  best_.clear();
  for (uint32_t at = job.last_hit; best_.size() < job.hits; at = found_[at].earlier)
    best_.push_back(found_[at].hit);
  job.hits = job.header.limit;
  std::ranges::nth_element(best_, best_.begin() + job.hits - 1, std::greater(), &Hit::score);
  for (uint32_t i = 0, at = job.last_hit; i < best_.size(); ++i, at = found_[at].earlier) {
    found_[at].hit = best_[i];
    if (i < job.hits) continue;
    found_[at].job = kDropped;
    free_.push_back(at);
  }
  job.header.threshold = std::max(job.header.threshold, best_[job.hits - 1].score);
}

void HitCollector::Write(std::span<const size_t> ends, std::span<std::string> replies) {
  cursors_.resize(jobs_.size());
  for (size_t request = 0, first = 0; request < replies.size(); first = ends[request++]) {
    size_t bytes = 0;
    for (size_t number = first; number < ends[request]; ++number) {
      const ScanJob& job = jobs_[number];
      if (job.hits > job.header.limit) KeepBest(number);
      bytes += job.hits == 0 ? 0 : sizeof(HitsHeader) + job.hits * sizeof(Hit);
    }
    char* out = Extend(replies[request], bytes);
    for (size_t number = first; number < ends[request]; ++number) {
      const ScanJob& job = jobs_[number];
      if (job.hits == 0) continue;
      cursors_[number] = Put(out, HitsHeader{job.header.query, job.hits, job.header.threshold});
      out = cursors_[number] + job.hits * sizeof(Hit);
    }
  }
  for (const Found& found : found_) {
    if (found.job != kDropped) cursors_[found.job] = Put(cursors_[found.job], found.hit);
  }
}

}  // namespace genpin
