#include "io/grpc/wakeups.h"

#include <algorithm>

namespace genpin::rpc {
namespace {

thread_local WakeBurst* current_burst = nullptr;

}  // namespace

void Wakeups::Add(std::span<const Entry> entries) {
  const absl::MutexLock lock(mutex_);
  if (!notify_) return;
  entries_.insert(entries_.end(), entries.begin(), entries.end());
  if (entries_.size() == entries.size()) notify_();
}

WakeBurst::WakeBurst() : outer_(std::exchange(current_burst, this)) {}

WakeBurst::~WakeBurst() {
  current_burst = outer_;
  for (const auto& [thread, entries] : held_) thread->Add(entries);
}

void WakeBurst::Wake(const std::shared_ptr<Wakeups>& thread, Wakeups::Entry entry) {
  if (current_burst == nullptr) return thread->Add({&entry, 1});
  std::vector<Held>& held = current_burst->held_;
  const auto found = std::ranges::find(held, thread, &Held::thread);
  (found == held.end() ? held.emplace_back(Held{thread}) : *found).entries.push_back(entry);
}

}  // namespace genpin::rpc
