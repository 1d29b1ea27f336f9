#pragma once

#include <atomic>
#include <functional>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "io/grpc/server_call.h"

namespace genpin {

// gRPC's health service, for the whole server and for genpin.v1.Candidates.
class Health {
 public:
  // `serving` must be thread-safe.
  explicit Health(std::function<bool()> serving);

  // This must outlive the server that gets the methods.
  void AddTo(rpc::Methods& methods);

 private:
  class Probe;

  // Looks at the state ten times a second, tells the watchers of a change, and forgets those that have ended.
  void Watch(const std::stop_token& stop);

  const std::function<bool()> serving_;
  std::atomic<bool> announced_;  // to watchers
  absl::Mutex mutex_;
  std::vector<std::weak_ptr<rpc::ServerCall>> watchers_ ABSL_GUARDED_BY(mutex_);
  std::jthread thread_;
};

}  // namespace genpin
