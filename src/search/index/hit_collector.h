// Gathers a scan's hits, holds each query to its limit, and writes the replies.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "search/index/messages.h"

namespace genpin {

// One query of a scan, in one cache line.
struct alignas(64) ScanJob {
  QueryHeader header;
  uint32_t hits = 0;
  uint32_t last_hit = 0;
};
static_assert(sizeof(ScanJob) == 64);

class HitCollector {
 public:
  // `jobs` must last until the replies are written.
  void Start(std::span<ScanJob> jobs);

  // Returns whether that raised the job's threshold, as happens when it has twice its limit.
  bool Add(uint32_t number, const Hit& hit) {
    ScanJob& job = jobs_[number];
    const Found found{hit, number, job.last_hit};
    if (free_.empty()) {
      job.last_hit = found_.size();
      found_.push_back(found);
    } else {
      job.last_hit = free_.back();
      free_.pop_back();
      found_[job.last_hit] = found;
    }
    if (++job.hits < 2U * job.header.limit) return false;
    KeepBest(number);
    return true;
  }

  // Appends to reply i the hits of the jobs before ends[i] that no earlier reply has.
  void Write(std::span<const size_t> ends, std::span<std::string> replies);

 private:
  // All jobs' hits go into one array, which is kinder to the cache than an array for each.
  struct Found {
    Hit hit;
    uint32_t job;      // or kDropped
    uint32_t earlier;  // the job's hit before this one
  };

  void KeepBest(uint32_t number);

  std::span<ScanJob> jobs_;
  std::vector<Found> found_;
  std::vector<uint32_t> free_;  // the dropped ones, whose reuse bounds the memory however many items tie
  std::vector<Hit> best_;
  std::vector<char*> cursors_;  // where each job's next hit goes
};

}  // namespace genpin
