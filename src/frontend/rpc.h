// What unary calls and streams share.
#pragma once

#include <atomic>
#include <chrono>

#include "frontend/candidate_source.h"
#include "genpin/v1/candidates.grpc.pb.h"

namespace genpin {

// Streams carry bytes, so that each Deliver serialises its part once and writes only concatenate.
using RpcService = v1::Candidates::WithAsyncMethod_GetCandidates<
    v1::Candidates::WithRawMethod_StreamCandidates<v1::Candidates::Service>>;

// Every tag on a completion queue is one of these.
class Completion {
 public:
  virtual void OnDone(bool ok) = 0;

 protected:
  ~Completion() = default;
};

// One completion queue, and what its calls need.
struct RpcQueue {
  RpcService& service;
  CandidateSource& source;
  std::unique_ptr<grpc::ServerCompletionQueue> completions;
  // Calls that may still start an operation. The queue must stay open until there are none.
  std::atomic<size_t> live_calls = 0;
};

// Counts a call in its queue. Make it the call's first member, so that it goes last.
class LiveCall {
 public:
  explicit LiveCall(RpcQueue& queue) : queue_(queue) { ++queue_.live_calls; }
  LiveCall(const LiveCall&) = delete;
  LiveCall& operator=(const LiveCall&) = delete;
  ~LiveCall() { --queue_.live_calls; }

  RpcQueue& queue() const { return queue_; }

 private:
  RpcQueue& queue_;
};

inline Instant DeadlineOf(const grpc::ServerContext& context) {
  const auto left = context.deadline() - std::chrono::system_clock::now();
  return left > std::chrono::hours(24) ? Instant::max() : BootClock::now() + left;
}

}  // namespace genpin
