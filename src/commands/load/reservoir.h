#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "absl/synchronization/mutex.h"
#include "base/file.h"
#include "commands/load/event.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

// A uniform sample of a run of unknown length: each request draws a ticket from 0 to 1 before it is
// sent, and the lowest tickets stay. So a request's outcome has no part in the choice. Thread-safe.
class Reservoir {
 public:
  struct Entry {
    v1::CandidatesRequest request;
    Event event;
    absl::StatusOr<v1::CandidatesResponse> outcome = absl::UnknownError("no outcome");
  };

  // The sample fills if the run has `fewest_requests`. Wanting every request at first would stall the
  // start of a fast run.
  Reservoir(size_t size, double fewest_requests)
      : size_(size), cutoff_(size == 0 ? 0 : 2 * static_cast<double>(size + 50) / fewest_requests) {}

  // Every request whose ticket is wanted must later be added.
  bool Wants(double ticket) const { return ticket < cutoff_.load(std::memory_order_relaxed); }
  void Add(double ticket, Entry entry);

  // Writes JSON Lines, in the order of sending.
  absl::Status Write(const File& file) const;

 private:
  size_t size_;
  std::atomic<double> cutoff_;
  mutable absl::Mutex mutex_;
  std::multimap<double, Entry> entries_;
};

}  // namespace genpin
