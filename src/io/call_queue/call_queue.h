// Hands calls of one request from a server's thread to threads that may block, many at a time.
#pragma once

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

class QueuedCall final : public rpc::ServerCall, public std::enable_shared_from_this<QueuedCall> {
 public:
  using Submit = std::function<absl::Status(std::shared_ptr<QueuedCall>)>;
  explicit QueuedCall(Submit submit) : submit_(std::move(submit)) {}

  // These are for whoever has taken it from the queue. Call one of the last two, once.
  const std::string& request() const { return request_; }
  void Reply(const google::protobuf::MessageLite& response);
  // `messages` have their prefixes.
  void End(absl::Status status, std::string messages = "");

  void OnMessage(std::string_view message) override;
  void OnInputEnd() override;
  std::optional<absl::Status> Pull(std::string& out) override;

 private:
  const Submit submit_;
  size_t messages_ = 0;
  std::string request_;
  net::Charge charge_;
  absl::Mutex mutex_;
  std::optional<absl::Status> status_ ABSL_GUARDED_BY(mutex_);
  std::string reply_ ABSL_GUARDED_BY(mutex_);
};

// Thread-safe. The server's budget bounds it, as each call is charged to that.
class CallQueue {
 public:
  using Calls = std::vector<std::shared_ptr<QueuedCall>>;
  // `serve` gets all that wait, in order, up to about `most_bytes`, and must end each. Its StoreDeadline ends
  // with the queue.
  CallQueue(size_t threads, size_t most_bytes, std::function<void(const Calls&)> serve);

  // For rpc::Methods. The queue must outlive the server.
  std::shared_ptr<rpc::ServerCall> NewCall();

 private:
  void Work(const std::stop_token& stop);

  const size_t most_threads_;
  const size_t most_bytes_;
  const std::function<void(const Calls&)> serve_;
  absl::Mutex mutex_;
  absl::CondVar changed_;
  std::deque<std::weak_ptr<QueuedCall>> waiting_ ABSL_GUARDED_BY(mutex_);  // a caller may give up
  std::vector<std::jthread> threads_;  // started under the lock, with the first call
};

}  // namespace genpin
