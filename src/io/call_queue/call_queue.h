// Hands calls of one request from a server's thread to threads that may block, many at a time.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "google/protobuf/message_lite.h"
#include "io/grpc/server_call.h"

namespace genpin {

class CallQueue;

class QueuedCall final : public rpc::ServerCall, public std::enable_shared_from_this<QueuedCall> {
 public:
  explicit QueuedCall(CallQueue& queue) : queue_(&queue) {}

  // These are for whoever has taken it from a queue.
  const std::string& request() const { return request_; }
  // These are for whoever takes it next.
  void ReplaceRequest(std::string request);
  uint64_t mark() const { return mark_; }
  void set_mark(uint64_t mark) { mark_ = mark; }

  // The taker must call one of these four, once.
  void Reply(const google::protobuf::MessageLite& response);
  // `messages` have their prefixes.
  void End(absl::Status status, std::string messages = "");
  void PassTo(CallQueue& queue);
  // The same, once the client has shown that it has not given the call up by now.
  void PassIfAwaited(CallQueue& queue);

  void OnMessage(std::string_view message) override;
  void OnInputEnd() override;
  bool WantsEcho() override { return wants_echo_.exchange(false); }
  void OnEcho() override;
  std::optional<absl::Status> Pull(std::string& out) override;

 private:
  CallQueue* queue_;  // that the server's thread is to pass it to
  std::atomic<bool> wants_echo_ = false;
  size_t messages_ = 0;
  std::string request_;
  uint64_t mark_ = 0;
  net::Charge charge_;
  absl::Mutex mutex_;
  std::optional<absl::Status> status_ ABSL_GUARDED_BY(mutex_);
  std::string reply_ ABSL_GUARDED_BY(mutex_);
};

// Thread-safe. The server's budget bounds it, as each call is charged to that.
class CallQueue {
 public:
  using Calls = std::vector<std::shared_ptr<QueuedCall>>;
  // `serve` gets all that wait, in order, up to about `most_bytes`, and must end each or pass it on. Its
  // StoreDeadline ends with the queue.
  CallQueue(size_t threads, size_t most_bytes, std::function<void(const Calls&)> serve);

  // For rpc::Methods. The queue must outlive the server.
  std::shared_ptr<rpc::ServerCall> NewCall();
  // From another queue, all at once, so that one thread gets them.
  void Take(const Calls& calls);
  // Ends its threads for good. Queues that pass calls to each other must all stop before any is destroyed.
  void Stop();

 private:
  absl::Status Submit(const Calls& calls);
  void Work(const std::stop_token& stop);

  const size_t most_threads_;
  const size_t most_bytes_;
  const std::function<void(const Calls&)> serve_;
  absl::Mutex mutex_;
  absl::CondVar changed_;
  std::deque<std::weak_ptr<QueuedCall>> waiting_ ABSL_GUARDED_BY(mutex_);  // a caller may give up
  bool stopped_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<std::jthread> threads_;  // started under the lock, with the first call
};

}  // namespace genpin
