// One pass over a shard for a batch of queries.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/formats.h"
#include "index/kernels.h"
#include "index/messages.h"

namespace genpin {

struct ScanStats {
  uint64_t queries = 0;
  uint64_t items_scanned = 0;
  uint64_t candidates = 0;  // items that passed the first sieve
  uint64_t rows_read = 0;   // float32 rows, which come from the file and not from our own memory
};

// Items pass through three sieves. All of a probed list have their heads scored, together for all
// the queries that want that list. A few in a hundred are then scored whole at 8 bits, and a tenth
// of those at 12 bits, or in float32 for a precise query.
//
// Each thread keeps one, for its buffers.
class ScanPass {
 public:
  ScanPass();

  // As Shard::Scan.
  ScanStats Run(const ShardFile& shard, std::span<const std::string_view> requests,
                std::span<std::string> replies);

 private:
  // One query of a request, in one cache line.
  struct alignas(64) Job {
    QueryHeader header;
    const char* body = nullptr;
    uint32_t hits = 0;
    uint32_t last_hit = 0;  // in found_
  };

  // A label is a job's number times 256, plus a probe's tag.
  struct Visit {
    uint32_t label;
    float base;
  };

  struct Queue {
    explicit Queue(size_t most);

    std::vector<uint32_t> storage;
    Candidates items;
  };

  struct alignas(64) Line {
    std::array<int8_t, 64> codes;
  };

  // All jobs' hits go into one array, which is kinder to the cache than an array for each.
  struct Found {
    Hit hit;
    uint32_t job;      // or kDropped
    uint32_t earlier;  // the job's hit before this one
  };

  bool Parse(std::string_view bytes);
  const int8_t* CodesOf(size_t job) const {
    return reinterpret_cast<const int8_t*>(codes_.data()) + job * width_;
  }
  void GroupByList();
  void SieveHeads(uint32_t list, const uint8_t* next);
  void SieveCandidates(bool all);
  void ScoreFinalists(size_t count);
  void Score(uint32_t place, uint32_t label, int32_t sum);
  void KeepBest(uint32_t job);
  void Reply(std::span<std::string> replies);

  const ShardFile* shard_ = nullptr;
  size_t width_ = 0;
  ScanStats stats_;
  std::vector<Job> jobs_;
  std::vector<size_t> request_ends_;  // in jobs_
  std::vector<char*> cursors_;        // where each job's next hit goes
  std::vector<Line> codes_;           // [jobs, width], since a request's own bytes are not aligned
  std::vector<std::pair<uint32_t, Visit>> probes_;  // of all jobs, with their lists
  size_t probe_count_ = 0;
  std::vector<Visit> visits_;     // by list
  std::vector<uint32_t> ends_;    // of each list's visits
  std::vector<uint32_t> wanted_;  // the lists with visits

  Queue candidates_;
  Queue finalists_;
  std::vector<Found> found_;
  std::vector<Hit> best_;
  std::vector<float> vector_;
};

}  // namespace genpin
