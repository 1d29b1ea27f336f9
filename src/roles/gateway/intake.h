// Admits requests, and gathers them into groups that travel the request path together.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "io/net/timer.h"
#include "roles/gateway/admission.h"
#include "roles/gateway/api/candidate_source.h"
#include "roles/gateway/pace.h"

namespace genpin {

// A request that is owed its one outcome.
struct Ticket {
  std::shared_ptr<Call> call;  // keeps `request` valid; null once the outcome is delivered
  const v1::CandidatesRequest* request = nullptr;
  Instant deadline;
  size_t work = 0;  // 0 if it was not admitted
};

inline absl::Status Overload() {
  return absl::ResourceExhaustedError("overloaded; try later, or add gateways or replicas");
}

// Thread-safe.
class Intake {
 public:
  // `dispatch` takes each group, and must not block. `clock` must stop before the intake is destroyed.
  Intake(boost::asio::io_context& clock, Pace& pace, std::function<void(std::vector<Ticket>)> dispatch);

  // Returns the requests that there is no room for. None of the others lives longer than `life`.
  std::vector<Ticket> Add(const std::shared_ptr<Call>& call, Duration life);

  // Gives back the room that requests took.
  void Finish(const Finished& finished);

  // Whether requests are being refused for load.
  bool Overloaded();

  // A group's scan on one shard is not split over cores, so few shards call for small groups.
  void FitGroupsTo(uint32_t shards);

 private:
  struct Group {
    std::vector<Ticket> tickets;
    size_t work = 0;
  };
  using Groups = std::vector<std::vector<Ticket>>;

  Group& GroupFor(const Ticket& ticket, Instant now);
  void CloseAll(Groups& closed);
  void CloseLater(Duration linger);

  boost::asio::io_context& clock_;
  Pace& pace_;
  const std::function<void(std::vector<Ticket>)> dispatch_;
  std::atomic<size_t> group_work_;

  absl::Mutex mutex_;
  Admission admission_;
  // A group gives a shard up as one, and moves at the pace of its slowest. So it holds only deadlines
  // within a factor of two, and either heavy or ordinary requests.
  static constexpr size_t kDeadlineClasses = 11;
  std::array<Group, 2 * kDeadlineClasses> open_;
  bool closing_later_ = false;
};

}  // namespace genpin
