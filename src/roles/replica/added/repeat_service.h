// Tells a controller which ids of an addition the run had already.
#pragma once

#include <memory>

#include "io/call_queue/call_queue.h"
#include "roles/replica/added/item_follower.h"

namespace genpin {

// Thread-safe. `follower` must outlive it, and it must outlive the server that has its calls.
class RepeatService {
 public:
  explicit RepeatService(const ItemFollower& follower);

  std::shared_ptr<rpc::ServerCall> NewCall() { return calls_.NewCall(); }

 private:
  void Serve(CallQueue::Calls calls) const;
  // False if it is too early to say.
  bool Answer(QueuedCall& call) const;

  const ItemFollower& follower_;
  CallQueue calls_;
};

}  // namespace genpin
