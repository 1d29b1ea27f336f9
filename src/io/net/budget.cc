#include "io/net/budget.h"

#include <malloc.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_map.h"

namespace genpin::net {
namespace {

// An account tells the budget only of whole units, so most charges touch nothing that threads share.
constexpr uint64_t kUnit = 16 << 10;
// Ranking looks at every account, so it is done once for this part of a limit.
constexpr size_t kRankings = 32;
// What a connection may hold for one message of the largest size: parsed, answered, and with the next in
// line.
constexpr uint64_t kOneMessageBytes = 48 << 20;

constexpr Duration kRequestLife = std::chrono::seconds(1);

uint64_t NowMs() { return BootClock::now().time_since_epoch() / std::chrono::milliseconds(1); }

// Whether connections are closed while all hold `total`, of which one holds `own`. On a small server one
// message takes over half of the budget, so a connection that is nearly alone may go further.
bool IsPressed(uint64_t allowed, uint64_t total, uint64_t own) {
  const bool alone = total < own + (allowed / 8);
  return total >= std::max(allowed / 2, alone ? std::min(kOneMessageBytes, allowed / 4 * 3) : 0);
}

}  // namespace

bool Account::WithinShare() const {
  return (4 * bytes_.load(std::memory_order_relaxed)) + budget_->bytes() < budget_->allowed();
}

bool Account::HasRoom() const {
  const uint64_t own = bytes_.load(std::memory_order_relaxed);
  return WithinShare() || (own < kOneMessageBytes && !IsPressed(budget_->allowed(), budget_->bytes(), own));
}

void Account::Add(uint64_t bytes, uint64_t byte_times) {
  absl::ReleasableMutexLock lock(mutex_);
  const uint64_t before = bytes_.load(std::memory_order_relaxed);
  bytes_.store(before + bytes, std::memory_order_relaxed);
  byte_times_ += byte_times;
  lock.Release();
  const uint64_t units = ((before + bytes) / kUnit) - (before / kUnit);
  if (units != 0) budget_->Add(static_cast<int64_t>(units * kUnit));
}

void CloseAccount::operator()(Account* account) const {
  const std::shared_ptr<Account> closing = account->shared_from_this();
  closing->close_ = nullptr;
  Budget& budget = closing->budget();
  const absl::MutexLock lock(budget.mutex_);
  budget.sockets_ -= budget.open_.erase(closing) + budget.evicted_.erase(closing);
}

Charge& Charge::operator=(Charge&& other) noexcept {
  Set(0);
  account_ = std::move(other.account_);
  bytes_ = std::exchange(other.bytes_, 0);
  start_ms_ = other.start_ms_;
  return *this;
}

bool Charge::SetIfFree(size_t bytes) {
  Budget& budget = account_->budget();
  const absl::MutexLock lock(budget.asking_);
  if (budget.bytes() + bytes > bytes_ + (budget.allowed() / 2)) return false;
  Set(bytes);
  return true;
}

void Charge::Change(size_t bytes, bool renew) {
  const uint64_t start_ms = renew ? NowMs() : start_ms_;
  account_->Add(bytes - bytes_, (bytes * start_ms) - (bytes_ * start_ms_));
  bytes_ = bytes;
  start_ms_ = start_ms;
}

Budget::Budget(Options options) : options_(std::move(options)) {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  options_.connections = std::min<size_t>(options_.connections, descriptors.rlim_cur / 2);
}

OpenAccount Budget::Open(Account::Post post, uint64_t machine) {
  const auto account =
      std::make_shared<Account>(shared_from_this(), std::move(post), Peer{machine, ++last_connection_});
  absl::ReleasableMutexLock lock(mutex_);
  const Accounts idlest = open_.size() < options_.connections ? Accounts() : TakeIdlest();
  open_.insert(account);
  ++sockets_;
  lock.Release();
  Evict(idlest, Eviction::kConnections);
  return OpenAccount(account.get());
}

bool Budget::Churns(uint64_t machine) {
  const absl::MutexLock lock(mutex_);
  return open_.size() >= options_.connections && BootClock::now() < churning_until_ &&
         churning_.contains(machine);
}

void Budget::Add(int64_t bytes) {
  const bool pressed = (bytes_ += bytes) > static_cast<int64_t>(allowed() / 2);
  if (bytes < 0 || !pressed) return;
  growth_ += bytes;
  if (growth_ < allowed() / kRankings) return;
  growth_ = 0;
  const Accounts costliest = TakeCostliest();
  Evict(costliest, Eviction::kMemory);
  // The allocator keeps what a thread frees for that thread, so each could otherwise keep its own peak.
  if (!costliest.empty()) costliest.back()->post_([] { malloc_trim(0); });
}

Budget::Accounts Budget::TakeCostliest() {
  struct Holding {
    uint64_t byte_ms;
    uint64_t bytes;
    std::shared_ptr<Account> account;
  };
  std::vector<Holding> holdings;
  uint64_t largest = 0;
  uint64_t total = 0;  // without what closed connections are about to give back
  const absl::MutexLock lock(mutex_);
  for (const std::shared_ptr<Account>& account : open_) {
    if (account->bytes_ < kUnit) continue;
    const absl::MutexLock steady(account->mutex_);
    const uint64_t bytes = account->bytes_;
    holdings.push_back({(bytes * (NowMs() + 1)) - account->byte_times_, bytes, account});
    total += bytes;
    largest = std::max(largest, bytes);
  }
  if (!IsPressed(allowed(), total, largest)) return {};
  std::ranges::sort(holdings, {}, &Holding::byte_ms);
  Accounts taken;
  for (; total > allowed() / 2; holdings.pop_back()) {
    total -= holdings.back().bytes;
    evicted_.insert(open_.extract(taken.emplace_back(holdings.back().account)));
  }
  return taken;
}

Budget::Accounts Budget::TakeIdlest() {
  std::vector<std::pair<Instant, Account*>> used;
  std::vector<std::pair<Instant, Account*>> unused;
  absl::flat_hash_map<uint64_t, size_t> counts;
  for (const std::shared_ptr<Account>& account : open_) ++counts[account->peer_.machine];
  size_t most = 0;
  for (const auto& [machine, count] : counts) most = std::max(most, count);
  for (const std::shared_ptr<Account>& account : open_) {
    if (2 * counts[account->peer_.machine] <= most) continue;
    const Instant last = account->last_request_;
    last == Instant() ? unused.emplace_back(account->opened_, account.get())
                      : used.emplace_back(last, account.get());
  }
  auto& requests = unused.size() >= used.size() ? unused : used;
  const auto end = requests.begin() + static_cast<ptrdiff_t>((requests.size() + kRankings - 1) / kRankings);
  std::ranges::nth_element(requests, end);
  Accounts taken;
  const Instant now = BootClock::now();
  if (now >= churning_until_) churning_.clear(), churning_until_ = now + kRequestLife;
  for (const auto& [time, account] : std::ranges::subrange(requests.begin(), end)) {
    if (&requests == &used && now < time + kRequestLife) churning_.insert(account->peer_.machine);
    evicted_.insert(open_.extract(taken.emplace_back(account->shared_from_this())));
  }
  return taken;
}

void Budget::Evict(const Accounts& accounts, Eviction why) const {
  // Not while so many are still closing that newcomers would soon have to wait.
  const bool patient =
      why == Eviction::kConnections && sockets_ <= options_.connections + (options_.connections / 4) + 1;
  const Duration grace = patient ? kRequestLife : Duration();
  for (const std::shared_ptr<Account>& account : accounts) {
    options_.on_eviction(why);
    account->post_([account, grace] {
      if (const auto close = std::exchange(account->close_, nullptr)) close(grace);
    });
  }
}

}  // namespace genpin::net
