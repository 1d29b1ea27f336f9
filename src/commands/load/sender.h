#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "absl/random/random.h"
#include "absl/synchronization/mutex.h"
#include "absl/time/time.h"
#include "client/client.h"
#include "commands/load/event.h"
#include "commands/load/reservoir.h"
#include "commands/load/variation.h"

namespace genpin {

struct Schedule {
  double rate = 0;
  absl::Time start;
  absl::Time measure_from;  // earlier requests are the warm-up, and leave no trace
  absl::Time end;
  uint64_t users = 0;  // as in LoadOptions
  const Variation* variation = nullptr;
};

// One thread that sends Poisson arrivals through a client of its own, however the answers lag.
class Sender {
 public:
  struct Harvest {
    std::vector<Event> events;
    std::vector<EventDetails> details;
    absl::Status first_refusal;
    absl::Duration max_lag;
    bool finished = false;  // there will be no more events
  };

  // Starts sending. `requests` and `sample` must outlive the sender.
  Sender(std::unique_ptr<Client> client, std::span<const v1::CandidatesRequest> requests, Schedule schedule,
         Reservoir& sample);

  // Sends nothing more. What is in flight is still counted.
  void Stop() { sender_.request_stop(); }

  // Takes the events so far.
  Harvest Collect();

 private:
  struct Draw {
    size_t request;
    absl::Time due;
  };

  void Run(const std::stop_token& stop);
  std::vector<ClientQuery> QueriesFor(std::span<const Draw> drawn);
  ClientQuery QueryFor(const Draw& draw);
  Event Note(const Draw& draw, const Outcome& outcome);

  const std::span<const v1::CandidatesRequest> requests_;
  const Schedule schedule_;
  Reservoir& sample_;
  absl::InsecureBitGen random_;
  std::atomic<size_t> unfinished_ = 1;  // the measured requests in flight, and the sender

  absl::Mutex mutex_;
  Harvest harvest_;

  std::unique_ptr<Client> client_;  // after all that its callbacks use
  std::jthread sender_;
};

}  // namespace genpin
