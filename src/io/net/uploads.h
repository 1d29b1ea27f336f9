// Keeps the large bodies or messages that arrive at once within the budget. If all were read side by side,
// they would pass it together, and each would have its connection closed before it was whole.
#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "io/net/budget.h"

namespace genpin::net {

// Thread-safe.
class Uploads {
  struct Claim {
    uint64_t machine = 0;
    uint64_t bytes = 0;
    Instant began;
  };

 public:
  // One body's place, until it is destroyed.
  class Place {
   public:
    Place(Uploads& uploads, const Account& account, uint64_t bytes, Instant now);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

    bool refused() const { return refused_; }

   private:
    Uploads& uploads_;
    std::optional<std::list<Claim>::iterator> claim_;
    bool refused_ = false;
  };

 private:
  absl::Mutex mutex_;
  std::list<Claim> claims_ ABSL_GUARDED_BY(mutex_);  // the newest first
};

}  // namespace genpin::net
