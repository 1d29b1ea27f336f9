// Plans and merges a group of queries. It does no I/O: the caller carries bytes to a ScanJob and back.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "base/id_set.h"
#include "io/sections/sections.h"
#include "search/codes/messages.h"
#include "search/plan/searcher.h"
#include "search/plan/selection_plan.h"

namespace genpin {

// The spans must outlive the batch, or last until the query is answered or dropped.
struct Query {
  std::span<const float> vector;  // [dim], finite
  uint32_t count = 200;           // 1 to 2,000
  std::span<const int64_t> excluded;
  const Selection* selection = nullptr;  // checked against the searcher's schema
};

// Valid only during the callback that receives it.
struct Answer {
  std::span<const int64_t> item_ids;  // best first
  std::span<const float> scores;
  std::span<const uint32_t> missing_shards;  // ascending; may be all of them
};

// What one ScanJob replied, after it had scanned these shards.
struct ScanReply {
  std::span<const uint32_t> shards;
  std::string_view bytes;
  Sections sections;
};

// A search runs in rounds. A round asks for the items above a threshold, and a query is answered if
// enough come. About one in a thousand goes round again, with a lower one:
//
//   while (!batch.finished()) {
//     std::string request = batch.Plan();
//     ... have each shard scanned once for it and batch.sections(), in any grouping ...
//     batch.Merge(replies, on_answer);
//   }
//
// One thread at a time. It takes up to kMostQueries, and planning is cheapest from 24 up.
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

  // Stops work on a query, which gets no answer. Not between Plan and Merge.
  void Drop(size_t query);

  // Starts a round. Saying how many shards are known to be out of reach saves further rounds.
  std::string Plan(size_t unreachable_shards = 0);
  // They belong to the last Plan's request, and must travel with it.
  const Sections& sections() const { return sections_; }

  // Ends the round. Its answers list as missing each shard that no reply covers, and keep the recall floor
  // over the rest. A reply that is malformed, or names a shard that an earlier one did, counts for nothing.
  void Merge(std::span<const ScanReply> replies,
             absl::FunctionRef<void(size_t query, const Answer&)> on_answer);

  size_t open() const { return open_.size(); }  // queries neither answered nor dropped
  bool finished() const { return open_.empty(); }

 private:
  struct Search {
    uint32_t wanted() const { return std::max(count, kLeastCount); }

    uint32_t count = 0;
    absl::flat_hash_set<int64_t> excluded;
    std::optional<SelectionPlan> selection;
    double length = 0;   // of the query. All scores here are of its direction.
    double surplus = 1;  // ask for this many times the wanted items
    uint32_t limit = 0;
    float threshold = kNoThreshold;          // of this round
    Caution caution = Caution::kFirstRound;  // of the next
  };

  bool TakenDown(int64_t id) const { return taken_down_ != nullptr && taken_down_->contains(id); }
  bool Eligible(const Search& search, int64_t id) const {
    return !search.excluded.contains(id) && !TakenDown(id);
  }
  // The threshold for a query's next round. It may raise the search's caution.
  Sample::Cut CutFor(uint32_t query, double covered);
  // Takes the search's hits from the front of each reply. Returns whether they settle it.
  bool Collect(Search& search, std::span<std::string_view> replies, std::vector<Hit>& hits) const;

  const Searcher& searcher_;
  const std::shared_ptr<const IdSet> taken_down_;
  const SampleMask::Mask in_sample_ = searcher_.MaskFor(taken_down_);
  Matrix units_;
  PreparedQueries prepared_;  // for the sample
  std::vector<Search> searches_;
  std::vector<uint32_t> open_;
  Sections sections_;
};

}  // namespace genpin
