// Where all requests spend their time, and where the slowest hundredth does, which means and percentiles of
// single steps hide.
#pragma once

#include <array>
#include <atomic>

#include "base/clock.h"
#include "prometheus/counter.h"
#include "prometheus/registry.h"

namespace genpin {

// A request's time from its arrival to its answer. From `plan` to `merge` the steps are of its first round,
// in which `hedge`, `network` and `replica` follow the reply that came last.
struct Journey {
  Duration gather{};
  Duration look_up{};  // in place of that, if it had to ask for the items that it names
  Duration plan{};
  Duration join{};     // waiting for the other groups of its batch
  Duration hedge{};    // until that frame was sent
  Duration network{};  // both ways, with the queues at the gateway's end
  Duration replica{};
  Duration merge{};
  Duration later_rounds{};
};

// Thread-safe. The registry must outlive it.
class TailShares {
 public:
  explicit TailShares(prometheus::Registry& registry);
  // So many `requests` have made it together.
  void Note(const Journey& journey, size_t requests);

 private:
  struct Tally {
    Tally(prometheus::Counter& count, prometheus::Family<prometheus::Counter>& by_step);
    void Add(const Journey& journey, size_t count);

    prometheus::Counter& requests;
    std::array<prometheus::Counter*, sizeof(Journey) / sizeof(Duration)> seconds{};
  };

  std::atomic<Duration> p99_{std::chrono::milliseconds(10)};
  Tally all_;
  Tally slowest_;
};

}  // namespace genpin
