#include "roles/node/loading/ledger.h"

#include <malloc.h>

#include <algorithm>

#include "base/status.h"
#include "roles/node/loading/memory.h"

namespace genpin {
namespace {

constexpr absl::Duration kPatienceWithLoans = absl::Seconds(5);

uint64_t Less(uint64_t bytes, uint64_t taken) { return bytes - std::min(bytes, taken); }

}  // namespace

absl::Status MemoryEntry::Reserve(uint64_t total, MemoryClaim claim) {
  return ledger_->Reserve(*this, total, claim);
}

void MemoryEntry::Settle(uint64_t bytes) {
  const absl::MutexLock lock(ledger_->mutex_);
  ledger_->Set(*this, bytes, 0);
}

void MemoryLedger::Set(MemoryEntry& entry, uint64_t allocated, uint64_t open) {
  const uint64_t freed = Less(entry.allocated_, allocated);
  const uint64_t change = allocated + open - entry.bytes();  // wraps round if it shrinks
  sums_[static_cast<size_t>(entry.use_)] += change;
  listed_ += change;
  open_ += open - entry.open_;
  entry.allocated_ = allocated;
  entry.open_ = open;
  if (freed == 0 || entry.use_ == MemoryUse::kAwaited) return;
  // It may have been the one whose price was too high.
  if (unlisted_ < 0) unlisted_ = std::min<int64_t>(0, unlisted_ + static_cast<int64_t>(freed));
  measured_ = tight_ = false;
}

void MemoryLedger::ForgetMeasurement() {
  const absl::MutexLock lock(mutex_);
  measured_ = tight_ = false;
}

uint64_t MemoryLedger::Used() const {
  const auto granted = static_cast<int64_t>(listed_ - Sum(MemoryUse::kAwaited) - Sum(MemoryUse::kLoan));
  return std::max<int64_t>(0, granted + (measured_ ? unlisted_ : std::max<int64_t>(0, unlisted_)));
}

// Nobody knows how much of the open reservations is allocated, so the correction moves no more than it must.
absl::Status MemoryLedger::Measure() {
  ASSIGN_OR_RETURN(const uint64_t in_use, process_.measure ? process_.measure() : MemoryInUse());
  const auto if_all_is = static_cast<int64_t>(in_use - (listed_ - Sum(MemoryUse::kAwaited)));
  unlisted_ = std::clamp(unlisted_, if_all_is, if_all_is + static_cast<int64_t>(open_));
  measured_ = true;
  return absl::OkStatus();
}

bool MemoryLedger::LoansFit() const {
  return Sum(MemoryUse::kLoan) == 0 || CheckFits(Sum(MemoryUse::kLoan), Used(), limit_).ok();
}

absl::Status MemoryLedger::Reserve(MemoryEntry& entry, uint64_t total, MemoryClaim claim) {
  const absl::MutexLock lock(mutex_);
  Set(entry, std::min(entry.bytes(), total), 0);
  const uint64_t more = total - entry.allocated_;
  const auto check = [&] {
    mutex_.AssertHeld();
    return CheckFits(more, Used(), limit_, claim == MemoryClaim::kConfirmed ? 0 : kHeadroom);
  };
  // Writes come many times a second, and are rarely near the limit.
  if (!measured_ && (entry.use_ == MemoryUse::kGeneration || !check().ok())) RETURN_IF_ERROR(Measure());
  if (!tight_ && !check().ok()) {
    // Only now, because it locks the request threads' heaps, perhaps from a thread of low priority.
    mutex_.unlock();
    process_.free_idle();
    malloc_trim(0);
    mutex_.lock();
    RETURN_IF_ERROR(Measure());
    tight_ = true;
  }
  RETURN_IF_ERROR(check());
  Set(entry, total - more, more);
  tight_ = false;
  if (entry.use_ == MemoryUse::kGeneration)
    mutex_.AwaitWithTimeout(absl::Condition(this, &MemoryLedger::LoansFit), kPatienceWithLoans);
  return absl::OkStatus();
}

std::unique_ptr<MemoryEntry> MemoryLedger::Borrow(uint64_t most) {
  auto loan = std::make_unique<MemoryEntry>(shared_from_this(), MemoryUse::kLoan);
  const absl::MutexLock lock(mutex_);
  Set(*loan, 0, std::min(most, spare()));
  return loan;
}

bool MemoryLedger::overdrawn() const {
  const absl::MutexLock lock(mutex_);
  return listed_ > Less(limit_, kHeadroom) || !LoansFit();
}

uint64_t MemoryLedger::for_requests() const { return RequestMemory(listed_, limit_); }

uint64_t MemoryLedger::spare() const { return for_requests() - kHeadroom; }

uint64_t MemoryLedger::BytesOf(MemoryUse use) const {
  const absl::MutexLock lock(mutex_);
  return Sum(use);
}

uint64_t MemoryLedger::Left() const {
  const absl::MutexLock lock(mutex_);
  return Less(limit_, Used() + Sum(MemoryUse::kLoan) + kHeadroom);
}

}  // namespace genpin
