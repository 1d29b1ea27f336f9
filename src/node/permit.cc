#include "node/permit.h"

#include <algorithm>

namespace genpin {
namespace {

bool HasFloor(const std::optional<Fence>& reading) { return reading && reading->floor.id != 0; }

}  // namespace

void Fence::Raise(const Fence& other) {
  if (other.floor.id > floor.id) floor = other.floor;
  takedowns = std::max(takedowns, other.takedowns);
}

bool Permit::NeedsStore(const Round& round, Instant now) const {
  if (round.store) return false;
  if (!Held(now)) return true;
  if (round.etcd) return !HasFloor(round.etcd);
  return now - round.began >= etcd_patience();
}

bool Permit::Finish(const Round& round, Instant now) {
  Fence read;
  if (round.etcd) read.Raise(*round.etcd);
  if (round.store) read.Raise(*round.store);
  Learn(read);

  // After a gap in the permit, etcd may have been wiped or restored unseen. Only the store can tell.
  const bool counts = HasFloor(round.store) || (HasFloor(round.etcd) && Held(now));
  if (!counts || applied_ < read.takedowns) return false;
  expiry_ = std::max(expiry_, round.began + life_);
  return true;
}

void Permit::Applied(uint64_t takedowns) { applied_ = std::max(applied_, takedowns); }

}  // namespace genpin
