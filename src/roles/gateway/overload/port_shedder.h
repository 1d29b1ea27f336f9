// Keeps the queue before one thread of a port short. That queue lies in the sockets, where no window reaches
// it.
//
// If the thread is busy and its messages keep waiting for long, and this is no backlog that is on its way
// out, then those that have waited are refused unparsed, until next to none is. Light senders pass.
#pragma once

#include <functional>

#include "base/clock.h"
#include "base/threads.h"
#include "roles/gateway/api/candidate_source.h"
#include "roles/gateway/overload/cpu_ledger.h"

namespace genpin {

// Used by that thread only.
class PortShedder {
 public:
  explicit PortShedder(std::function<double()> cpu_seconds = ThreadCpuSeconds)
      : cpu_seconds_(std::move(cpu_seconds)) {}

  // Whether to parse the message.
  bool Admit(const Unparsed& message, Instant now);
  // Notes how long a request that was parsed may live.
  void NoteLife(Duration life);

 private:
  using Seconds = std::chrono::duration<double>;

  void Judge(Instant now);

  const std::function<double()> cpu_seconds_;
  CpuLedger senders_;     // kept only while the thread is behind
  double mean_work_ = 0;  // of a message, lately
  struct Period {
    Instant began;
    double cpu_seconds = 0;  // by then
    double messages = 0;
    double came = 0;  // their work
    double refused = 0;
    Seconds waited{};  // times the work
    Seconds lives{};
    double requests = 0;
  } period_;
  Seconds behind_for_{};
  Seconds wait_if_draining_{};
  double refused_share_ = 0;
  bool shedding_ = false;
};

}  // namespace genpin
