// Items.TakeDown. It queues a change and awaits its fence just as `genpin takedown add` does.
//
// Calls that arrive together share one change. A second thread awaits the changes' fences in their order, so
// that the next change is made meanwhile. However many call, that costs a few changes a second and two
// threads. See journal/takedowns-from-a-service.md.
#pragma once

#include <memory>

#include "io/call_queue/call_queue.h"
#include "rollout/operator/operator.h"

namespace genpin {

// Thread-safe. What it is given must outlive it.
class TakedownCalls {
 public:
  TakedownCalls(Etcd& etcd, Store& store);

  std::shared_ptr<rpc::ServerCall> NewCall() { return changes_.NewCall(); }

 private:
  using Calls = CallQueue::Calls;

  Operator NewOperator(Environment& environment) const;
  // Passes each call on with its change's version as its mark, and the change's digest as its request.
  void Change(const Calls& calls);
  void OnRefusal(const Calls& calls, const absl::Status& why);
  void Fence(const Calls& calls) const;

  Etcd& etcd_;
  Store& store_;
  CallQueue fences_;
  CallQueue changes_;  // It passes calls to `fences_`, and so stops first.
};

}  // namespace genpin
