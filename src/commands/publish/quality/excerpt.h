// A catalog in small, taken in one pass over its shards. Two that are taken by one plan have the same ids.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/synchronization/mutex.h"
#include "base/id_set.h"
#include "search/format/items.h"

namespace genpin {

struct ExcerptPlan {
  // For catalogs of up to so many items.
  explicit ExcerptPlan(uint64_t items);
  bool Draws(int64_t id) const;
  bool Wants(int64_t id) const { return Draws(id) || watched.contains(id) || held_out.contains(id); }

  uint64_t stride;                            // one id in so many is drawn
  absl::flat_hash_map<int64_t, int> watched;  // of how many sample users each id is the newest view
  absl::flat_hash_set<int64_t> held_out;      // the views that are to be ranked
  IdSet taken_down;                           // No answer has these, so only their lengths count.
};

struct Excerpt {
  using Rows = std::map<int64_t, std::vector<float>>;

  // The items that only a pass over all vectors finds. Given these and those that a plan wants, an Excerpter
  // makes this excerpt again, but for the count.
  std::vector<int64_t> NotableIds() const;

  uint64_t items = 0;
  double longest = 0;  // of all its vectors
  int64_t longest_id = 0;
  Rows rows;  // the drawn, the watched and the held out
  // Those that are likeliest to top answers. A few can fill every answer, and a draw would miss them.
  Rows prominent;
};

class Excerpter {
 public:
  // `users` are those of HeldOut. Without any, no item is prominent. `plan` must outlive this.
  Excerpter(const ExcerptPlan& plan, std::span<const std::vector<float>> users, size_t dim);

  // Thread-safe.
  void Add(const Items& shard);
  Excerpt Finish() &&;

 private:
  struct Rival {
    float prominence;
    int64_t id;
    std::vector<float> vector;
  };

  const ExcerptPlan& plan_;
  std::vector<float> mean_user_;
  float spread_ = 0;
  absl::Mutex mutex_;
  Excerpt excerpt_ ABSL_GUARDED_BY(mutex_);
  std::vector<Rival> rivals_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
