// Makes senders pay for what their requests cost the tower or the scan beyond their price. Nothing in a
// request says that it will crash the tower or keep it running, so the sender's next ones bear that: while it
// is in debt they are costly, and priced at what its last ones took.
//
// A debt is a connection's, and also its machine's. While a machine is in debt, so are its connections that
// owe anything, and its new ones until a request has shown otherwise. So more connections buy nothing.
#pragma once

#include <atomic>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "io/net/peer.h"

namespace genpin {

// Thread-safe.
class Debts {
 public:
  // A request took `seconds` of a tower, or of a scan, whose mean request takes `usual_seconds`.
  void Charge(const net::Peer& sender, double seconds, double usual_seconds, Instant now);
  // The least work that a request of `sender` counts as. 0 unless it is in debt.
  size_t Price(const net::Peer& sender, Instant now);

 private:
  using Key = std::pair<uint64_t, uint64_t>;
  struct Debt {
    double SecondsAt(Instant now) const;
    void Add(double more, double its_price, Instant now);

    double seconds = 0;
    double price = 1;
    Instant charged;
  };

  void ForgetPaid(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  std::atomic<bool> any_ = false;
  absl::Mutex mutex_;
  absl::flat_hash_map<Key, Debt> debts_ ABSL_GUARDED_BY(mutex_);
  Instant next_sweep_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
