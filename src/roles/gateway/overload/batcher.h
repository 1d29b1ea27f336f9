// Gathers the requests that may start. A frame costs both ends about the same whatever it holds, so batches
// start no more often than their frames are worth. A batch is cut into groups, which the workers plan side by
// side.
#pragma once

#include <vector>

#include "roles/gateway/overload/ticket.h"

namespace genpin {

// One thread at a time.
class Batcher {
 public:
  explicit Batcher(size_t workers) : workers_(workers) {}

  // It is `single` unless it came in a batch of its client's.
  void Add(Ticket ticket, bool single);
  size_t work() const { return work_; }
  // When the batch should start, beside so much work that has. There must be some `work`.
  Instant Due(size_t in_flight) const;
  // Each group is of one class. The next batch is due a `gap` from `now` at the earliest.
  std::vector<Tickets> Take(Instant now, Duration gap);

  // How long a worker takes to embed and plan a typical request. It must be positive. Where cores are
  // `pooled`, the CPU that larger groups save is worth their time.
  void ExpectPlanning(Duration each, bool pooled);

 private:
  // Of one class, and with deadlines that agree.
  struct Alike {
    Tickets tickets;
    size_t work = 0;  // of planning
  };

  void CutIntoGroups(Alike whole, std::vector<Tickets>& groups) const;

  const size_t workers_;
  size_t usual_group_ = 6;
  std::vector<Alike> open_;
  size_t work_ = 0;
  bool only_singles_ = true;
  Instant last_batch_;
  Instant next_batch_;
};

}  // namespace genpin
