#include "io/call_queue/call_queue.h"

#include <utility>

#include "io/grpc/protocol.h"
#include "io/store/deadline.h"

namespace genpin {
namespace {

constexpr size_t kLongestQueue = 100'000;
constexpr size_t kMostCallsAtOnce = 10'000;

}  // namespace

void QueuedCall::Reply(const google::protobuf::MessageLite& response) {
  std::string message;
  rpc::AppendMessage(response, message);
  End(absl::OkStatus(), std::move(message));
}

void QueuedCall::End(absl::Status status, std::string messages) {
  {
    const absl::MutexLock lock(mutex_);
    status_ = std::move(status);
    reply_ = std::move(messages);
  }
  Wake();
}

void QueuedCall::ReplaceRequest(std::string request) {
  request_.swap(request);
  charge_.Set(request_.size());
}

void QueuedCall::PassTo(CallQueue& queue) { queue.Take({shared_from_this()}); }

void QueuedCall::PassIfAwaited(CallQueue& queue) {
  queue_ = &queue;
  wants_echo_ = true;
  Wake();
}

void QueuedCall::OnEcho() {
  if (BootClock::now() >= deadline()) return End(absl::DeadlineExceededError("the deadline has passed"));
  PassTo(*queue_);
}

void QueuedCall::OnMessage(std::string_view message) {
  if (++messages_ > 1) return;
  request_ = message;
  charge_ = net::Charge(account(), message.size());
}

void QueuedCall::OnInputEnd() {
  if (messages_ != 1) return End(absl::UnimplementedError("this call takes exactly one request"));
  PassTo(*queue_);
}

std::optional<absl::Status> QueuedCall::Pull(std::string& out) {
  const absl::MutexLock lock(mutex_);
  out += std::exchange(reply_, {});
  return status_;
}

CallQueue::CallQueue(size_t threads, size_t most_bytes, std::function<void(const Calls&)> serve)
    : most_threads_(threads), most_bytes_(most_bytes), serve_(std::move(serve)) {}

std::shared_ptr<rpc::ServerCall> CallQueue::NewCall() { return std::make_shared<QueuedCall>(*this); }

void CallQueue::Take(const Calls& calls) {
  if (const absl::Status queued = Submit(calls); !queued.ok()) {
    for (const auto& call : calls) call->End(queued);
  }
}

absl::Status CallQueue::Submit(const Calls& calls) {
  const absl::MutexLock lock(mutex_);
  if (stopped_) return absl::UnavailableError("the server is stopping");
  if (waiting_.size() >= kLongestQueue) return absl::ResourceExhaustedError("too many calls are waiting");
  try {
    while (threads_.size() < most_threads_) threads_.emplace_back(std::bind_front(&CallQueue::Work, this));
  } catch (const std::system_error& error) {
    if (threads_.empty()) return absl::ResourceExhaustedError(error.what());
  }
  waiting_.insert(waiting_.end(), calls.begin(), calls.end());
  changed_.Signal();
  return absl::OkStatus();
}

void CallQueue::Stop() {
  std::vector<std::jthread> threads;  // joined after the lock is released
  const absl::MutexLock lock(mutex_);
  stopped_ = true;
  threads.swap(threads_);
}

void CallQueue::Work(const std::stop_token& stop) {
  const StoreDeadline deadline(stop);
  const std::stop_callback on_stop(stop, [this] {
    const absl::MutexLock lock(mutex_);
    changed_.SignalAll();
  });
  while (!stop.stop_requested()) {
    Calls calls;
    absl::ReleasableMutexLock lock(mutex_);
    while (waiting_.empty() && !stop.stop_requested()) changed_.Wait(&mutex_);
    for (size_t bytes = 0;
         !waiting_.empty() && (calls.empty() || bytes < most_bytes_) && calls.size() < kMostCallsAtOnce;
         waiting_.pop_front()) {
      if (std::shared_ptr<QueuedCall> call = waiting_.front().lock())
        bytes += calls.emplace_back(std::move(call))->request().size();
    }
    if (!waiting_.empty()) changed_.Signal();
    lock.Release();
    if (!calls.empty()) serve_(calls);
  }
}

}  // namespace genpin
