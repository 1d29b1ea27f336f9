#include "io/net/uploads.h"

#include <chrono>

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
  bool has_one = false;  // every machine may, whatever the others claim
  const absl::MutexLock lock(uploads_.mutex_);
  for (const Claim& claim : uploads_.claims_) {
    if (now >= claim.began + kClaimLife) break;
    claimed += claim.bytes;
    has_one |= claim.machine == machine;
  }
  refused_ = has_one && claimed > account.budget().allowed() / kPartsOfBudget;
  if (!refused_) claim_ = uploads_.claims_.insert(uploads_.claims_.begin(), {machine, bytes, now});
}

Uploads::Place::~Place() {
  if (!claim_) return;
  const absl::MutexLock lock(uploads_.mutex_);
  uploads_.claims_.erase(*claim_);
}

}  // namespace genpin::net
