// Deletes the parts of the item log that no kept generation reads.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <set>
#include <string>

#include "rollout/items/item_log.h"
#include "rollout/items/kept_runs.h"

namespace genpin {

// A part goes only once this object has found it unused for a while. So a run that is staged again soon after
// an abort has its additions, and a copy of the store that is under way finds all that it needs. Changes of
// attributes go only where a pack replaces them. Not thread-safe.
class ItemTrimmer {
 public:
  ItemTrimmer(Etcd& etcd, StoreLayout catalog, Environment& environment, Duration grace)
      : etcd_(etcd), log_(catalog), environment_(environment), grace_(grace) {}

  // `read_kept` is called after the head is read, so it knows of every run that has a stream.
  using ReadKept = absl::FunctionRef<absl::StatusOr<std::vector<KeptGeneration>>()>;
  absl::Status Sweep(ReadKept read_kept);

 private:
  // Since when each object has been replaced by a pack, or known never to have been committed.
  using Superseded = std::map<std::string, Instant>;
  struct Look {
    Instant at;
    uint64_t position = 0;
    std::map<std::string, uint64_t> unused;  // by run: the position up to which it is
    std::set<std::string> changes;           // the keys of those that are stored
  };

  absl::Status Trim(const pb::ItemLogHead& head, const pb::ItemStream& stream, uint64_t through,
                    ReadKept read_kept);
  absl::Status DeleteSuperseded(const pb::ItemStream& stream, Superseded& since, Instant now) const;
  absl::Status Delete(const pb::ItemLogHead& head, uint64_t aged) const;

  Etcd& etcd_;
  const ItemLog log_;
  Environment& environment_;
  const Duration grace_;
  std::map<std::string, Superseded> superseded_;  // by run
  std::deque<Look> looks_;                        // of which only the first may be older than the grace
};

// For the leader, as it takes a trim. That may have been held up while a generation of its run was staged.
absl::Status CheckTrim(const pb::ItemChange& trim, ItemTrimmer::ReadKept read_kept);

}  // namespace genpin
