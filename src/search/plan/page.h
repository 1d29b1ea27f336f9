// A query with sources, over all of its rounds. Each source is a QuerySearch of its own. They are scanned
// together, and settled in order, each with the items of those before it. See journal/sources.md.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "search/plan/earlier_items.h"
#include "search/plan/query_search.h"

namespace genpin {

// The source as if it were asked for alone.
Query QueryOf(const Query& whole, const Source& source);

// One thread at a time. All of an answer is of one set of covered shards: if that changes between rounds,
// what was found before is searched again.
class Page {
 public:
  using MakeSearch = absl::FunctionRef<QuerySearch(const Query&)>;
  // The query's spans must outlive this.
  Page(const Query& query, MakeSearch make_search);
  Page(const Page&) = delete;
  Page& operator=(const Page&) = delete;

  // Gives `plan` each search that the next round must scan for, in order.
  void Plan(absl::FunctionRef<void(QuerySearch&)> plan);
  // Of those together.
  size_t planned_vectors() const { return planned_vectors_; }
  std::optional<ScanPrice> Price() const;

  // Takes their hits from the front of all replies, which covered all `shards` but the `missing`.
  // Returns the setback of the source that is now the first open one, if it has had one.
  std::optional<Setback> Settle(std::span<std::string_view> replies, uint32_t shards,
                                std::span<const uint32_t> missing);
  bool settled() const { return settled_ == parts_.size(); }

  // The answer so far, source by source.
  std::span<const Hit> hits() const { return hits_; }
  std::span<const int64_t> ids() const { return ids_; }
  std::span<const float> scores() const { return scores_; }
  std::span<const uint8_t> source_index() const { return source_index_; }
  std::span<const uint8_t> vector_index() const { return vector_index_; }

 private:
  struct Part {
    const Source* source;
    QuerySearch search;
    bool planned = false;
    // Its share of each reply, from when it is scanned until its turn to be settled.
    std::optional<std::vector<std::string_view>> replies;
    std::string kept;  // what those point into, if its turn comes in a later round
  };

  void ForgetWhatWasFound();
  void Take(Part& part, std::span<const Hit> hits);
  static void KeepReplies(Part& part);

  EarlierItems earlier_;
  std::vector<Part> parts_;
  size_t planned_vectors_ = 0;
  size_t settled_ = 0;             // the first so many are
  std::vector<uint32_t> missing_;  // in the last round
  std::vector<Hit> hits_;
  std::vector<int64_t> ids_;
  std::vector<float> scores_;
  std::vector<uint8_t> source_index_;
  std::vector<uint8_t> vector_index_;
};

}  // namespace genpin
