// The leading controller's part of the item log.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "absl/status/status.h"
#include "rollout/items/item_log.h"
#include "rollout/items/recent_writes.h"

namespace genpin {

// Any number may run at once without harm. Make a new one for each term of leadership. Not thread-safe.
class ItemWriter {
 public:
  // Called for each change that is well formed, in order. An error refuses it.
  using Admission = absl::FunctionRef<absl::Status(const pb::ItemChange&)>;

  ItemWriter(Etcd& etcd, StoreLayout catalog, Environment& environment)
      : etcd_(etcd), log_(catalog), writer_(ItemLog::Place(etcd, catalog, environment)) {}

  // Commits one entry of the changes that wait, if any do, or brings etcd's head up to the store's. `staged`
  // is the id of the staged generation, or 0. Returns whether it found anything to do.
  absl::StatusOr<bool> Step(uint64_t staged, Admission admit, const std::vector<std::string>& relays = {});
  // For an Admission: the head that its change is to follow.
  const pb::ItemLogHead& head() const { return head_; }

 private:
  Etcd& etcd_;
  const ItemLog log_;
  LogWriter writer_;
  RecentWrites recent_;
  pb::ItemLogHead head_;
  std::optional<uint64_t> expected_;  // the head's position, unless etcd has gone back or another has written
};

}  // namespace genpin
