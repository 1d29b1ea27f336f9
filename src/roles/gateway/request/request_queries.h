// The queries of a group's requests. A request owns one query for each of its vectors, and is answered once
// all of them are. An item's score is then its highest.
//
// Add every request first. Then give queries() to one SearchBatch, and pass each of that batch's answers to
// Take. To give a request up, drop all of QueriesOf(request) from the batch.
#pragma once

#include <cstdint>
#include <map>
#include <ranges>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "search/plan/search_batch.h"

namespace genpin {

// One thread at a time.
class RequestQueries {
 public:
  // The answer is valid only during the call. It is UNAVAILABLE if the request's queries were answered by
  // different shards, since no list of missing shards is then true of all its items.
  using OnAnswer = absl::FunctionRef<void(size_t request, const absl::StatusOr<Answer>&)>;

  // Requests are numbered in the order of these calls. `all.vector` holds one or more vectors of `dim` values
  // end to end, and like its other spans must outlive this object. Its other fields apply to each query.
  void Add(const Query& all, size_t dim);

  std::span<const Query> queries() const { return queries_; }
  auto QueriesOf(size_t request) const { return std::views::iota(starts_[request], starts_[request + 1]); }
  // As they were added.
  std::span<const float> VectorsOf(size_t request) const;

  // Calls `on_answer` if this was the last open query of its request.
  void Take(size_t query, const Answer& answer, OnAnswer on_answer);

 private:
  struct Gathered {
    size_t answers = 0;
    std::vector<Hit> hits;
    std::vector<uint32_t> missing_shards;
    bool same_shards = true;
  };

  std::vector<Query> queries_;
  std::vector<size_t> starts_ = {0};     // of each request's queries, and the end of the last
  std::map<size_t, Gathered> gathered_;  // by request, for those with several queries
};

}  // namespace genpin
