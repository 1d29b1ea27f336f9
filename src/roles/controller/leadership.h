#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "io/etcd/etcd.h"

namespace genpin {

// Picks one controller to do the work. Safety does not rest on it: it only keeps controllers from
// undoing each other's progress. Not thread-safe.
class Leadership {
 public:
  Leadership(Etcd& etcd, const std::string& name);
  ~Leadership() { Resign(); }

  // Call about once a second. Takes the lead if it is free, and returns whether we have it.
  bool Renew();
  // Frees the lead at once.
  void Resign();
  // For a transaction that only the leader may make.
  Etcd::Entry Guard() const;

 private:
  Etcd& etcd_;
  const std::string identity_;
  int64_t lease_ = 0;
};

}  // namespace genpin
