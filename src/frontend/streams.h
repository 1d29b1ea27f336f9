#pragma once

#include <atomic>
#include <memory>

#include "absl/container/flat_hash_map.h"
#include "absl/synchronization/mutex.h"
#include "frontend/rpc.h"

namespace genpin {

// A server's StreamCandidates calls. Thread-safe, and must outlive the queues' calls.
class Streams {
 public:
  // Waits for one stream. Each stream that arrives posts its successor, until shutdown.
  void Await(RpcQueue& queue);

  // Every stream stops reading, answers what it has read, and ends with UNAVAILABLE.
  void Drain();

 private:
  class Stream;
  class Batch;

  // Why a new stream cannot be served, or OK.
  grpc::Status Admit(const std::shared_ptr<Stream>& stream);
  void Forget(const Stream* stream);

  absl::Mutex mutex_;
  absl::flat_hash_map<const Stream*, std::weak_ptr<Stream>> open_;
  bool draining_ = false;
  std::atomic<size_t> unwritten_bytes_ = 0;  // in all outboxes
};

}  // namespace genpin
