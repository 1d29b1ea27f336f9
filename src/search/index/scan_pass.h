// One pass over a shard for a batch of queries.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "search/index/formats.h"
#include "search/index/hit_collector.h"
#include "search/index/messages.h"
#include "search/index/sieves.h"

namespace genpin {

struct ScanStats {
  uint64_t queries = 0;
  uint64_t visits = 0;  // of a query to a list
  uint64_t items_scanned = 0;
  uint64_t candidates = 0;  // items whose head passed
  uint64_t rows_read = 0;   // float32 rows, which come from the file and not from our own memory
};

// Each list's centroid is scored for every query. The queries that it is near enough to go down the
// list together, and each leaves when the items get too short for it. They score the items' heads, the
// tails of a few in a hundred, and a fifth of those at 12 bits, or in float32 for a precise query.
//
// Each thread keeps one, for its buffers.
class ScanPass {
 public:
  ScanPass();

  // As Shard::Scan.
  ScanStats Run(const ShardFile& shard, std::span<const std::string_view> requests,
                std::span<std::string> replies);

 private:
  struct Queue {
    explicit Queue(size_t most);

    std::vector<uint32_t> storage;
    Candidates items;
  };

  struct alignas(64) Line {
    std::array<uint8_t, 64> bytes;
  };

  // Some blocks of a list, for one company of its visits.
  struct Strip {
    uint32_t block;
    uint32_t items;
    uint32_t company;
  };

  bool Parse(std::string_view bytes);
  void LayOutQueries();
  const int8_t* CodesOf(size_t job) const {
    return reinterpret_cast<const int8_t*>(codes_.data()) + job * width_;
  }
  void ScanLists(size_t first, size_t count);
  void AddVisits(const ListHeader& list, const Visitors& visitors, size_t first, size_t count);
  void SieveCandidates(bool all);
  void ScoreFinalists(size_t count);
  void Offer(uint32_t place, uint32_t label, float product);

  const ShardFile* shard_ = nullptr;
  size_t width_ = 0;
  ScanStats stats_;

  // For each query.
  std::vector<ScanJob> jobs_;
  std::vector<const uint8_t*> nibbles_;  // in its request
  std::vector<Line> codes_;              // [jobs, width], since a request's own bytes are not aligned
  std::vector<Line> code_blocks_;
  std::vector<QueryLanes> lanes_;
  std::vector<size_t> request_ends_;  // in jobs_

  // For the lists in hand.
  std::vector<uint32_t> visitor_queries_;
  std::vector<float> visitor_scores_;
  std::vector<Visit> visits_;
  std::vector<uint32_t> visit_numbers_;
  std::vector<float> visit_limits_;
  size_t visit_count_ = 0;
  std::vector<Company> companies_;
  std::vector<Strip> strips_;

  Queue candidates_;
  Queue finalists_;
  std::vector<float> products_;
  std::vector<float> vector_;
  HitCollector hits_;
};

}  // namespace genpin
