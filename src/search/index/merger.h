// Ranks one query's hits, and judges whether they make a good answer.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/id_set.h"
#include "search/index/messages.h"
#include "search/index/search.h"

namespace genpin {

// Why a round did not settle a query.
enum class Shortfall : uint8_t {
  kTooFew,      // the threshold or the limit left too few eligible items
  kTooShallow,  // the deepest lists held so many hits that deeper ones will hold more
  kTooCoarse,   // so many hits tie for the last place that their codes cannot order them
  kNone,
};
inline constexpr size_t kShortfalls = 3;

// Each thread keeps one, for its buffers.
class Merger {
 public:
  // Starts a round for so many queries.
  void Clear(size_t queries);

  // Takes in a shard's reply, which must outlive the round. Takes in nothing if it is malformed.
  bool Add(std::string_view reply);

  // Raises the search's effort to mend every shortfall, and returns the one that risks most recall.
  Shortfall Judge(uint32_t query, Search& search, const IdSet* taken_down);

  // The answer that Judge has just accepted.
  Answer Write(const Search& search, std::span<const uint32_t> missing);

  // In this round.
  size_t hits_judged() const { return judged_; }
  size_t hits_taken_down() const { return taken_down_; }

 private:
  // A query's entry in one reply.
  struct Entry {
    const char* bytes;
    uint32_t query;
    uint32_t earlier;  // that query's entry before this one
  };

  void Gather(uint32_t query, float threshold);
  // Returns whether any hit may be excluded.
  bool NoteExclusions(std::span<const int64_t> ids);
  void Rank(const Search& search, const IdSet* taken_down);
  void AskForMore(Search& search) const;
  bool TooManyTies(size_t wanted) const;

  std::vector<Entry> entries_;
  std::vector<uint32_t> last_entries_;  // for each query
  size_t judged_ = 0;
  size_t taken_down_ = 0;

  std::vector<const char*> hits_;
  std::vector<uint64_t> keys_;
  size_t hit_count_ = 0;
  float complete_above_ = 0;  // every item of the probed lists that reaches this is among the hits
  std::vector<uint64_t> hit_bits_;
  absl::flat_hash_set<int64_t> excluded_;  // all that are among the hits
  size_t excluded_hits_ = 0;
  // The eligible hits, best first, as far as the judgement needs them.
  std::vector<int64_t> ids_;
  std::vector<float> scores_;
  std::vector<uint32_t> errors_and_tags_;
  size_t ranked_ = 0;
};

}  // namespace genpin
