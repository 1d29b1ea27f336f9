// An etcd in memory, with no leases, whose watches can be made to go quiet.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "base/pause.h"
#include "io/etcd/etcd.h"

namespace genpin {

class MemoryEtcd final : public Etcd {
 public:
  absl::StatusOr<Result> Run(const Transaction& transaction, Duration /*timeout*/ = {}) override {
    if (down) return absl::UnavailableError("etcd is down");
    if (before_run) before_run(transaction);
    const absl::MutexLock lock(mutex_);
    std::map<std::string, Entry> entries;
    for (const Entry& change : log_) entries[change.key] = change;
    Result result{.applied = std::ranges::all_of(transaction.expect, [&](const Entry& expected) {
                    return entries[expected.key].value == expected.value;
                  })};
    result.revision = log_.empty() ? 1 : log_.back().revision;
    if (result.applied && !transaction.writes.empty()) {
      ++result.revision;
      for (const Entry& write : transaction.writes)
        entries[write.key] = log_.emplace_back(write.key, write.value, 0, result.revision);
    }
    for (const auto& [key, entry] : entries) {
      if (!entry.value || !Covers(transaction.reads, key)) continue;
      result.values[key] = *entry.value;
      result.last_write = std::max(result.last_write, entry.revision);
    }
    return result;
  }

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds, Duration) override { return 1; }
  absl::Status KeepAlive(int64_t, Duration) override { return absl::OkStatus(); }
  absl::Status RevokeLease(int64_t, Duration) override { return absl::OkStatus(); }

  // Lasts until `stop`.
  void Watch(const std::vector<std::string>& keys, int64_t revision, Duration /*duration*/,
             std::stop_token stop, absl::FunctionRef<void(std::vector<Entry>)> changed) override {
    while (Pause(stop, std::chrono::milliseconds(1))) {
      std::vector<Entry> changes;
      {
        const absl::MutexLock lock(mutex_);
        for (const Entry& change : log_) {
          if (!quiet && change.revision > revision && Covers(keys, change.key)) changes.push_back(change);
        }
      }
      if (changes.empty()) continue;
      revision = changes.back().revision;
      changed(std::move(changes));
    }
  }

  void Restore(int64_t revision) {
    const absl::MutexLock lock(mutex_);
    std::erase_if(log_, [&](const Entry& change) { return change.revision > revision; });
  }

  std::atomic<bool> quiet = false;
  std::atomic<bool> down = false;
  std::function<void(const Transaction&)> before_run;

 private:
  static bool Covers(const std::vector<std::string>& keys, const std::string& key) {
    return std::ranges::any_of(
        keys, [&](const std::string& one) { return one.ends_with('/') ? key.starts_with(one) : key == one; });
  }

  absl::Mutex mutex_;
  std::vector<Entry> log_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
