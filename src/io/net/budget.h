// What a server's clients may make it hold: memory, and connections.
//
// A large body that is arriving has a reservation (uploads.h). Whatever else is held for a connection is
// charged to its account, for as long as it is held. Three rules follow.
// 1. An account that holds over a quarter of the free memory is beyond its share. Its server refuses it more,
//    unless it holds no more than one large message takes and half of the memory is free.
// 2. When over half of the memory is taken, the connections with the most byte-seconds are closed. A busy
//    client's bytes are milliseconds old, so it outlasts any number of stalled ones. For both rules, one that
//    is nearly alone may take three quarters, if one large message needs them.
// 3. Beyond the limit on connections, the longest idle of the machines that have most are closed: of those
//    that have carried a request or of those that have not, whichever are more. So none can crowd out
//    another.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "io/net/peer.h"
#include "io/net/uploads.h"

namespace genpin::net {

class Budget;

// Why a server closed a connection that its client wanted open.
enum class Eviction : uint8_t { kMemory, kConnections, kUnreadFrames };

// One connection's part of a budget. Thread-safe, except where it says otherwise.
class Account : public std::enable_shared_from_this<Account> {
 public:
  // Runs a task on the connection's thread.
  using Post = std::function<void(std::function<void()>)>;

  Account(std::shared_ptr<Budget> budget, Post post, Peer peer)
      : budget_(std::move(budget)), post_(std::move(post)), peer_(peer) {}

  Budget& budget() const { return *budget_; }
  void Run(std::function<void()> task) const { post_(std::move(task)); }
  bool WithinShare() const;
  bool HasRoom() const;

  // Both on the connection's thread.
  void NoteRequest(Instant arrived) {
    peer_.first = last_request_.load(std::memory_order_relaxed) == Instant();
    last_request_.store(arrived, std::memory_order_relaxed);
  }
  const Peer& peer() const { return peer_; }

  // On the connection's thread: `close` is called there if the connection is evicted while it is open. It may
  // first answer the requests that have arrived, for as long as `grace`.
  void OnEviction(std::function<void(Duration grace)> close) { close_ = std::move(close); }

 private:
  friend class Budget;
  friend class Charge;
  friend struct CloseAccount;

  // Both wrap around, so either may be negative.
  void Add(uint64_t bytes, uint64_t byte_times);

  const std::shared_ptr<Budget> budget_;
  const Post post_;
  Peer peer_;
  std::function<void(Duration)> close_;
  const Instant opened_ = BootClock::now();
  std::atomic<Instant> last_request_;  // zero before the first

  absl::Mutex mutex_;
  std::atomic<uint64_t> bytes_ = 0;                  // written under the mutex
  uint64_t byte_times_ ABSL_GUARDED_BY(mutex_) = 0;  // each charge's bytes times its start in ms
};

// Held by the connection, for as long as it has its socket. Charges may outlive it.
struct CloseAccount {
  void operator()(Account* account) const;
};
using OpenAccount = std::unique_ptr<Account, CloseAccount>;

// Bytes that count against an account until the charge is destroyed. Used by one thread at a time.
class Charge {
 public:
  Charge() = default;
  explicit Charge(Account& account, size_t bytes = 0) : account_(account.shared_from_this()) { Set(bytes); }
  Charge(Charge&& other) noexcept { *this = std::move(other); }
  Charge& operator=(Charge&& other) noexcept;
  ~Charge() { Set(0); }

  // The bytes stay as old as they were, unless there were none.
  void Set(size_t bytes) {
    if (bytes != bytes_) Change(bytes, bytes_ == 0);
  }
  // Unless that would take the budget to where connections are closed.
  bool SetIfFree(size_t bytes);
  // For memory that has been put to use again.
  void Renew(size_t bytes) { Change(bytes, true); }
  size_t bytes() const { return bytes_; }

 private:
  void Change(size_t bytes, bool renew);

  std::shared_ptr<Account> account_;
  size_t bytes_ = 0;
  uint64_t start_ms_ = 0;
};

// Thread-safe. Several servers may share one.
class Budget : public std::enable_shared_from_this<Budget> {
 public:
  struct Options {
    size_t bytes = size_t{512} << 20;
    // Lowered to half of the limit on descriptors, since the process needs some for itself.
    size_t connections = 16'384;
    // For metrics. Called from any thread, while a server runs.
    std::function<void(absl::StatusCode)> on_refusal = [](absl::StatusCode) {};
    std::function<void(Eviction)> on_eviction = [](Eviction) {};
    std::function<Instant()> upload_clock = BootClock::now;
  };

  static std::shared_ptr<Budget> Make(Options options) {
    return std::shared_ptr<Budget>(new Budget(std::move(options)));
  }

  OpenAccount Open(Account::Post post, uint64_t machine = 0);
  // Whether the limit is reached, and has lately closed connections that this machine was using. Its client
  // connects again for each, and so would close others without end.
  bool Churns(uint64_t machine);
  // False while many evicted connections still wait for their threads to close them.
  bool TakesConnections() const { return sockets_ < options_.connections + (options_.connections / 2); }

  Uploads& uploads() { return uploads_; }
  const Uploads& uploads() const { return uploads_; }
  // Leaves out those, and up to 16 KiB of each account.
  size_t bytes() const { return std::max<int64_t>(bytes_.load(std::memory_order_relaxed), 0); }
  size_t connections() const { return sockets_; }
  const Options& options() const { return options_; }
  // Of `options().bytes`, for now.
  void AllowOnly(size_t bytes) { allowed_ = std::min(bytes, options_.bytes); }
  size_t allowed() const { return allowed_.load(std::memory_order_relaxed); }

 private:
  friend class Account;
  friend class Charge;
  friend struct CloseAccount;
  using Accounts = std::vector<std::shared_ptr<Account>>;

  explicit Budget(Options options);
  void Add(int64_t bytes);
  Accounts TakeCostliest();
  Accounts TakeIdlest() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Evict(const Accounts& accounts, Eviction why) const;

  Options options_;
  Uploads uploads_{options_.upload_clock};
  std::atomic<size_t> allowed_ = options_.bytes;
  std::atomic<int64_t> bytes_ = 0;
  std::atomic<size_t> growth_ = 0;  // since the accounts were last ranked
  std::atomic<size_t> sockets_ = 0;
  std::atomic<uint64_t> last_connection_ = 0;

  absl::Mutex asking_ ABSL_ACQUIRED_BEFORE(mutex_);  // so that two do not take the same free bytes
  absl::Mutex mutex_;
  absl::flat_hash_set<std::shared_ptr<Account>> open_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_set<std::shared_ptr<Account>> evicted_ ABSL_GUARDED_BY(mutex_);  // and not yet closed
  absl::flat_hash_set<uint64_t> churning_ ABSL_GUARDED_BY(mutex_);
  Instant churning_until_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin::net
