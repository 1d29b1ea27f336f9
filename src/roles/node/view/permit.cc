#include "roles/node/view/permit.h"

#include <algorithm>

namespace genpin {

Duration Permit::StoreDueIn(Instant now) const {
  if (!Held(now)) return Duration::zero();
  const Instant renewal_due = expiry_ - life_ + renew_interval();
  const Duration patience_with_etcd = life_ / 8;
  return renewal_due + patience_with_etcd - now;
}

bool Permit::Finish(const Renewal& renewal, Instant now) {
  Fence read;
  if (renewal.etcd) read.Raise(*renewal.etcd);
  if (renewal.store) read.Raise(*renewal.store);
  Learn(read);

  // After a gap in the readings, etcd may have been wiped or restored unseen. Only the store can tell.
  const bool counts = renewal.store || (renewal.etcd && (Held(now) || now < unbroken_until_));
  if (!counts) return false;
  // A wait for the takedown list is no such gap. But etcd may have gone back since it named that list.
  unbroken_until_ = std::max(unbroken_until_, renewal.began + life_);
  if (applied_ < (renewal.store || Held(now) ? read : highest_).takedowns) return false;
  expiry_ = std::max(expiry_, renewal.began + life_);
  return true;
}

void Permit::Applied(uint64_t takedowns) { applied_ = std::max(applied_, takedowns); }

}  // namespace genpin
