// A gateway's side of the fence: when it may pin requests, and to what. No I/O and no clock.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"
#include "rollout/record/record.h"

namespace genpin {

// One attempt to renew the permit. Every reading in it was asked for at or after `began`.
struct Renewal {
  Instant began;
  std::optional<Fence> etcd;  // from a transaction that also wrote, and found a record
  std::optional<Fence> store;
};

// Not thread-safe. The caller's loop is:
//
//   every renew_interval(): ask etcd
//   when StoreDueIn() runs out: ask the store
//   after each reading: Finish its Renewal
class Permit {
 public:
  // `life` is T. A model that is new to a gateway has no gap behind it, so etcd alone can begin its permit
  // for as long as the one lasts under which the gateway heard of it: until `unbroken_until`.
  explicit Permit(Duration life, Instant unbroken_until = Instant::min())
      : life_(life), unbroken_until_(unbroken_until) {}

  // etcd has renewed that other permit.
  void KeepUnbroken(Instant until, Instant now) {
    if (expiry_ == Instant::min() && now < unbroken_until_) unbroken_until_ = until;
  }

  Duration renew_interval() const { return life_ / 4; }

  // How long until the store must be asked: at once without a permit, or else when etcd's renewal is late.
  Duration StoreDueIn(Instant now) const;

  // Learns the renewal's readings, and returns whether they earn a permit from `renewal.began` on.
  // May be called again for a renewal that has gained a reading or was waiting for takedowns.
  bool Finish(const Renewal& renewal, Instant now);

  // Raises the fence from outside a renewal, as from a watch. The permit is neither lost nor extended.
  void Learn(const Fence& fence) { highest_.Raise(fence); }

  // Says that requests pinned from now on exclude this version of the takedown list.
  void Applied(uint64_t takedowns);

  // Requests may be pinned to the floor or the canary of highest(), and to nothing else, while this holds.
  bool Held(Instant now) const { return now < expiry_; }
  Instant expiry() const { return expiry_; }
  const Fence& highest() const { return highest_; }
  uint64_t applied() const { return applied_; }

 private:
  Duration life_;
  Instant unbroken_until_;
  Fence highest_;
  uint64_t applied_ = 0;
  Instant expiry_ = Instant::min();
};

}  // namespace genpin
