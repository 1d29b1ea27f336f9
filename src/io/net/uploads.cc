#include "io/net/uploads.h"

#include <chrono>

#include "absl/container/flat_hash_set.h"

namespace genpin::net {
namespace {

// Such a body takes a few reads at most.
constexpr uint64_t kSmallBytes = 64 << 10;
// A slower one no longer counts, so stalled ones keep nobody out. The budget closes those.
constexpr std::chrono::seconds kClaimLife{1};
// Connections are closed at a half, and a body that grows takes more than its length.
constexpr uint64_t kPartsOfBudget = 3;

}  // namespace

Uploads::Place::Place(Uploads& uploads, const Account& account, uint64_t bytes, Instant now)
    : uploads_(uploads) {
  if (bytes <= kSmallBytes) return;
  const uint64_t machine = account.peer().machine;
  uint64_t claimed = bytes;
  uint64_t own = 0;
  absl::flat_hash_set<uint64_t> machines;
  const absl::MutexLock lock(uploads_.mutex_);
  for (const Claim& claim : uploads_.claims_) {
    if (now >= claim.began + kClaimLife) break;
    claimed += claim.bytes;
    machines.insert(claim.machine);
    if (claim.machine == machine) own += claim.bytes;
  }
  const uint64_t limit = account.budget().allowed() / kPartsOfBudget;
  // Whatever the others claim, a machine may have one, and an equal share.
  refused_ = own > 0 && claimed > limit && own + bytes > limit / machines.size();
  if (!refused_) claim_ = uploads_.claims_.insert(uploads_.claims_.begin(), {machine, bytes, now});
}

Uploads::Place::~Place() {
  if (!claim_) return;
  const absl::MutexLock lock(uploads_.mutex_);
  uploads_.claims_.erase(*claim_);
}

}  // namespace genpin::net
