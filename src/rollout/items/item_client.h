// Appends to the item log, for commands and for the service Items.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "genpin/internal/index.pb.h"
#include "rollout/items/item_log.h"

namespace genpin {

// Of one change. Every reader of its run holds all of it for a moment.
inline constexpr size_t kMostItemChangeBytes = 4 << 20;

// INVALID_ARGUMENT unless these are vectors that an index like `index` could hold.
absl::Status CheckVectors(const pb::IndexDescription& index, std::span<const int64_t> ids,
                          std::span<const float> vectors);

// The message with which the leader refuses `change`. Only a client that sends `seen` is told the batches.
std::string ReasonFor(const pb::ItemChange& change, const pb::ItemRefusal& refusal);
// The reverse. Any other message refuses all batches.
pb::ItemRefusal RefusalIn(std::string_view reason, size_t batches);

// Thread-safe.
class ItemClient {
 public:
  ItemClient(Etcd& etcd, StoreLayout catalog, Environment& environment)
      : place_(ItemLog::Place(etcd, catalog, environment)) {}

  // Returns the change's position once it is durable. It goes on through a change of leader and a restore of
  // etcd, until `deadline` or the end of this thread's StoreDeadline. FAILED_PRECONDITION is the leader's
  // refusal, and changes nothing. After any other error the change may yet be appended.
  absl::StatusOr<uint64_t> Append(pb::ItemChange change, Instant deadline) const;

 private:
  absl::StatusOr<pb::LogReceipt> Try(const pb::ItemChange& change, Instant deadline) const;

  const LogPlace place_;
};

}  // namespace genpin
