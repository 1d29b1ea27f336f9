// Where the item log ended at each `recover`. The store may have been restored from a backup then, and the
// log uses its later positions again. So a position names the last recovery before it, and each
// recovery begins an epoch of the log, which its entries name. See journal/bugs/B1780.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

struct PastRecovery {
  uint64_t position = 0;
  std::string token;    // random hex digits
  absl::Time time;      // of its file
  bool padded = false;  // The log went on only after every generation's position, which 0.6.0 did not see to.
};

// Call before any controller can append to the log.
absl::Status NoteRecovery(const StoreLayout& catalog, uint64_t random);
// Oldest first.
absl::StatusOr<std::vector<PastRecovery>> ListRecoveries(const StoreLayout& catalog);

// How much of this store's log is the same as one that reached `position` after the recovery `token`, or
// before any if that is empty. 0 if the store does not know that recovery.
uint64_t SharedPosition(std::span<const PastRecovery> recoveries, std::string_view token, uint64_t position);

}  // namespace genpin
