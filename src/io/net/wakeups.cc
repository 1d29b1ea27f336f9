#include "io/net/wakeups.h"

#include <algorithm>

namespace genpin::net {
namespace {

thread_local WakeBurst* current_burst = nullptr;

}  // namespace

void Waker::Close() {
  const absl::MutexLock lock(mutex_);
  notify_ = nullptr;
}

void Waker::NotifySoon() {
  if (current_burst == nullptr) return Notify();
  std::vector<std::shared_ptr<Waker>>& held = current_burst->held_;
  if (std::ranges::count(held, this, &std::shared_ptr<Waker>::get) == 0) held.push_back(shared_from_this());
}

void Waker::Notify() {
  const absl::MutexLock lock(mutex_);
  if (notify_ && !std::exchange(notified_, true)) notify_();
}

WakeBurst::WakeBurst() : outer_(std::exchange(current_burst, this)) {}

WakeBurst::~WakeBurst() {
  current_burst = outer_;
  for (const std::shared_ptr<Waker>& waker : held_) waker->Notify();
}

}  // namespace genpin::net
