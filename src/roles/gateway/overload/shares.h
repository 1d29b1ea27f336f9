// Divides what a queue serves fairly: among machines, and each machine's part among its connections. Whoever
// asks for less than an equal part has all of it, and the others share the rest.
#pragma once

#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "io/net/peer.h"

namespace genpin {

// One thread at a time.
class Shares {
 public:
  // Notes that `sender` asks for `work`. Returns how much of its share was left before that.
  double Ask(const net::Peer& sender, double work);
  // Call at the end of each period, with the work that was served in it.
  void Divide(double served);

 private:
  // Each period counts half as much as the next.
  struct Demand {
    double Left(double share) const { return before > share ? 0 : share - (before / 2) - since; }
    double EndPeriod();

    double before = 0;
    double since = 0;
  };
  struct Machine : Demand {
    double share = 0;  // of each connection
    absl::flat_hash_map<uint64_t, Demand> connections;
  };

  absl::flat_hash_map<uint64_t, Machine> machines_;
  double served_ = 0;
  double share_ = 0;  // of each machine
};

}  // namespace genpin
