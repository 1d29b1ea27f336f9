// Plans and merges a group of queries. It does no I/O: the caller carries bytes to a ScanJob and back.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/id_set.h"
#include "io/sections/sections.h"
#include "search/codes/messages.h"
#include "search/plan/page.h"
#include "search/plan/query_search.h"

namespace genpin {

// Valid only during the callback that receives it.
struct Answer {
  std::span<const int64_t> item_ids;  // best first, or so within each source
  std::span<const float> scores;
  std::span<const uint32_t> missing_shards;  // ascending; may be all of them
  std::span<const uint8_t> vector_index;     // by item, if the query has several vectors
  std::span<const float> item_vectors;       // [items, dim], if the query asks for them
  std::span<const Hit> hits;                 // by item
  std::span<const uint8_t> source_index;  // by item, if the query has sources; it then has a vector_index too
};

// The items that one source has in an answer, without their vectors.
Answer PartOf(const Answer& whole, const Source& source);

// What one ScanJob replied, after it had scanned these shards.
struct ScanReply {
  std::span<const uint32_t> shards;
  std::string_view bytes;
  Sections sections;
};

// A search runs in rounds. A round asks for the items above a threshold, and a query is answered if
// enough come and they certify the answer. A few in a thousand go round again:
//
//   while (!batch.finished()) {
//     std::string request = batch.Plan();
//     ... have each shard scanned once for it and batch.sections(), in any grouping ...
//     batch.Merge(replies, on_answer);
//   }
//
// One thread at a time. It takes up to kMostQueries vectors, and planning is cheapest from 24 up.
class SearchBatch {
 public:
  enum class Mode : uint8_t {
    kAsPublished,
    kExact,  // for audits
  };

  // A shorter answer is the head of one this long.
  static constexpr uint32_t kLeastCount = kLeastAnswer;

  // `searcher` must outlive the batch. `taken_down` may be null. The scans may leave out those ids, and no
  // others.
  SearchBatch(const Searcher& searcher, std::span<const Query> queries,
              std::shared_ptr<const IdSet> taken_down, Mode mode = Mode::kAsPublished);

  SearchBatch(const SearchBatch&) = delete;
  SearchBatch& operator=(const SearchBatch&) = delete;

  // Stops work on a query, which gets no answer. Not between Plan and Merge.
  void Drop(size_t query);

  // Starts a round. Saying how many shards are known to be out of reach saves further rounds.
  std::string Plan(size_t unreachable_shards = 0);
  // They belong to the last Plan's request, and must travel with it.
  const Sections& sections() const { return sections_; }
  // In that request, one for each vector of an open query.
  size_t planned() const { return planned_; }
  // Of that request, for a query that is in it and has a Selection.
  std::optional<ScanPrice> PriceOf(size_t query) const;
  // Likewise, the CPU that planning it took.
  double PlanningSecondsOf(size_t query) const { return planning_seconds_[query]; }

  // Ends the round. Its answers list as missing each shard that no reply covers, and keep the recall floor
  // over the rest. A reply that is malformed, or names a shard that an earlier one did, counts for nothing.
  // Returns how many queries stay open for each Setback.
  using Setbacks = std::array<uint32_t, kSetbackNames.size()>;
  Setbacks Merge(std::span<const ScanReply> replies,
                 absl::FunctionRef<void(size_t query, const Answer&)> on_answer);

  size_t open() const { return open_.size(); }  // queries neither answered nor dropped
  bool finished() const { return open_.empty(); }

 private:
  // Null unless the query has sources.
  Page* PageOf(size_t query) const;

  const SearchedCatalog catalog_;
  Matrix units_;
  SampleQueries prepared_;  // for the sample
  std::vector<Direction> directions_;
  std::vector<std::variant<QuerySearch, std::unique_ptr<Page>>> searches_;
  std::vector<double> planning_seconds_;
  std::vector<uint32_t> open_;
  std::vector<uint32_t> wanting_rows_;  // ascending
  Sections sections_;
  uint32_t planned_ = 0;
};

}  // namespace genpin
