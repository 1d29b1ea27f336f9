// The hold `lost-writes`. `publish` finds the writes that an export would lose, and names them in its
// manifest. The leader only follows whether they have been repeated since, or their items taken down.
#pragma once

#include <cstdint>
#include <string>

#include "base/id_set.h"
#include "genpin/internal/manifest.pb.h"
#include "rollout/items/item_log.h"

namespace genpin {

// Words that complete "generation 7 ...". Empty if it loses none.
std::string DescribeLostWrites(const pb::LostWrites& lost);

// Not thread-safe.
class UnmendedWrites {
 public:
  UnmendedWrites(ItemLog log, const pb::Manifest& manifest)
      : log_(log), index_(manifest.index()), lost_(manifest.lost_writes()) {}

  // If not, Update and takedowns make no difference to whether it is held.
  bool CanBeMended() const;
  // Reads only what no earlier call has.
  absl::Status Update(const pb::ItemLogHead& head);
  std::string Describe(const IdSet& taken_down) const;

 private:
  absl::Status NoteChanges(const pb::ItemBatch& batch);

  const ItemLog log_;
  const pb::IndexDescription index_;
  pb::LostWrites lost_;  // as of its `checked_at`
};

}  // namespace genpin
