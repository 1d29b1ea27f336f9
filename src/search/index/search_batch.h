// Plans and merges a group of queries. It does no I/O: the caller carries bytes to Shard::Scan and back.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/id_set.h"
#include "search/index/searcher.h"
#include "search/index/shard_requests.h"

namespace genpin {

// A search runs in rounds. Nearly all queries finish in the first, and none takes more than a few:
//
//   while (!batch.finished()) {
//     ShardRequests requests = batch.Plan();
//     ... scan each request that is not empty on its shard, or else call Lose(shard) ...
//     batch.Merge(replies, on_answer);
//   }
//
// One thread at a time. Planning is cheapest with 16 to 256 queries.
class SearchBatch {
 public:
  enum class Mode : uint8_t {
    kCalibrated,
    kExact,  // the float32 top of the whole catalog, for audits
  };

  // `searcher` must outlive the batch. `taken_down` may be null.
  SearchBatch(const Searcher& searcher, std::span<const Query> queries,
              std::shared_ptr<const IdSet> taken_down, Mode mode = Mode::kCalibrated);

  // Gives a shard up, at any time. Every later answer lists it as missing, holds none of its
  // items, and keeps the recall floor over the other shards, which may take a further round.
  void Lose(uint32_t shard);

  // Stops work on a query, which gets no answer.
  void Drop(size_t query);

  // Starts a round.
  ShardRequests Plan();

  // Ends the round, with each shard's reply (ignored if it is lost).
  // A malformed reply loses its shard.
  void Merge(std::span<const std::string_view> replies,
             absl::FunctionRef<void(size_t query, const Answer&)> on_answer);

  size_t open() const { return open_; }  // queries neither answered nor dropped
  bool finished() const { return open_ == 0; }

 private:
  const Searcher& searcher_;
  std::shared_ptr<const IdSet> taken_down_;
  Mode mode_;
  Searcher::Levels levels_;
  std::vector<float> units_;  // [queries, dim]
  std::string bodies_;        // of the searches' codes
  std::vector<Search> searches_;
  size_t open_ = 0;
  std::vector<uint32_t> missing_;  // ascending
};

}  // namespace genpin
