// A node's one account of its memory.
//
// The invariant: whatever grows with the data is entered here before it is allocated, and stays entered until
// it is freed. An entry is granted only if the process, with all that has been granted, stays under its
// limit. Requests get what is left, and the figures that placement and the admission of writes go by are read
// from here. journal/memory-ledger.md has the reasons.
//
// Entries are prices, which err on the high side. Before one is granted to a load, and before any is refused,
// the sum is corrected by what the process is measured to use.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "absl/status/status.h"
#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"

namespace genpin {

class MemoryLedger;

enum class MemoryUse : uint8_t {
  kProcess,     // what it began with, and the takedowns
  kGeneration,  // shards, towers and samples, and the scratch of the load that is under way
  kItemLog,     // added items and changed attributes
  kLoan,        // see MemoryLedger::Borrow
  kAwaited,     // loads that are to come. Requests and loans make way for them, and nothing else does.
};

enum class MemoryClaim : uint8_t {
  kOrdinary,   // leaves kHeadroom to requests
  kConfirmed,  // may take that too, since a client has been told that these writes will be served
};

// One thing's line in a ledger, for as long as this lives. Thread-safe.
class MemoryEntry {
 public:
  MemoryEntry(std::shared_ptr<MemoryLedger> ledger, MemoryUse use) : ledger_(std::move(ledger)), use_(use) {}
  MemoryEntry(const MemoryEntry&) = delete;
  MemoryEntry& operator=(const MemoryEntry&) = delete;
  ~MemoryEntry() { Settle(0); }

  // Call before it grows to `total` bytes. What was reserved earlier counts as allocated by now.
  // RESOURCE_EXHAUSTED, with the sizes, if that does not fit.
  absl::Status Reserve(uint64_t total, MemoryClaim claim = MemoryClaim::kOrdinary);
  // It has so many bytes now, and grows no further.
  void Settle(uint64_t bytes);
  uint64_t bytes() const { return allocated_ + open_; }

 private:
  friend class MemoryLedger;

  const std::shared_ptr<MemoryLedger> ledger_;
  const MemoryUse use_;
  // Both change under the ledger's lock.
  std::atomic<uint64_t> allocated_ = 0;
  std::atomic<uint64_t> open_ = 0;  // granted, and perhaps not allocated yet
};

// Thread-safe. Make it with std::make_shared.
class MemoryLedger : public std::enable_shared_from_this<MemoryLedger> {
 public:
  struct Process {
    std::function<absl::StatusOr<uint64_t>()>
        measure;                              // if null, the memory of this process and its children
    std::function<void()> free_idle = [] {};  // frees what is kept only for speed
  };

  MemoryLedger() = default;  // with no limit
  MemoryLedger(uint64_t limit, Process process) : process_(std::move(process)), limit_(limit) {}

  void SetLimit(uint64_t limit) { limit_ = limit; }
  // The last measurement no longer counts. Each walks all of the process's pages, so until this is called the
  // reservations share one.
  void ForgetMeasurement();

  // For work that can do with less, or in smaller steps: up to `most` bytes of what is spare, and perhaps
  // none. The smallest step comes out of kHeadroom. A load waits a few seconds for loans that are in its way.
  std::unique_ptr<MemoryEntry> Borrow(uint64_t most);
  // Whether work that has a loan should give up, if it can.
  bool overdrawn() const;

  // These four take no lock.
  uint64_t limit() const { return limit_; }
  uint64_t listed() const { return listed_; }  // the sum of all entries
  uint64_t for_requests() const;               // never less than kHeadroom
  uint64_t spare() const;                      // of that, what lies beyond kHeadroom

  uint64_t BytesOf(MemoryUse use) const;
  // What an ordinary reservation could still get, by the last measurement.
  uint64_t Left() const;

 private:
  friend class MemoryEntry;

  absl::Status Reserve(MemoryEntry& entry, uint64_t total, MemoryClaim claim);
  void Set(MemoryEntry& entry, uint64_t allocated, uint64_t open) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  absl::Status Measure() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // What the process will use once all that is granted has been allocated, and the loans are back.
  uint64_t Used() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  uint64_t Sum(MemoryUse use) const ABSL_SHARED_LOCKS_REQUIRED(mutex_) {
    return sums_[static_cast<size_t>(use)];
  }
  bool LoansFit() const ABSL_SHARED_LOCKS_REQUIRED(mutex_);

  const Process process_;
  std::atomic<uint64_t> limit_ = UINT64_MAX;
  std::atomic<uint64_t> listed_ = 0;

  mutable absl::Mutex mutex_;
  std::array<uint64_t, static_cast<size_t>(MemoryUse::kAwaited) + 1> sums_ ABSL_GUARDED_BY(mutex_) = {};
  uint64_t open_ ABSL_GUARDED_BY(mutex_) = 0;  // of all entries
  // What the process uses beyond the entries. It is negative if their prices are too high.
  int64_t unlisted_ ABSL_GUARDED_BY(mutex_) = 0;
  bool measured_ ABSL_GUARDED_BY(mutex_) = false;
  bool tight_ ABSL_GUARDED_BY(mutex_) = false;  // and that with all freed that can be
};

}  // namespace genpin
