#include "io/net/uploads.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "io/net/budget.h"

namespace genpin::net {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestWait = 3s;
// For filling a step while another body waits. The shorter is for a machine that holds far more than that
// one's.
constexpr Duration kPatience = 1s;
constexpr Duration kPatienceWithGreed = 50ms;
// A review looks at every upload, so those that wait share one.
constexpr Duration kReviewInterval = 5ms;

// For a buffer that is about to be freed. The allocator alone would keep its pages.
void GiveBackPages(std::string& buffer) {
  static const size_t kPage = getpagesize();
  void* first = buffer.data();
  size_t bytes = buffer.size();
  if (std::align(kPage, kPage, first, bytes) != nullptr) madvise(first, bytes / kPage * kPage, MADV_DONTNEED);
}

}  // namespace

Upload::Upload(Account& account, size_t length, std::function<void()> on_change)
    : account_(account),
      uploads_(account.budget().uploads()),
      machine_(account.peer().machine),
      length_(length),
      on_change_(std::make_shared<std::function<void()>>(std::move(on_change))) {
  const absl::MutexLock lock(uploads_.mutex_);
  place_ = uploads_.all_.insert(uploads_.all_.end(), this);
}

Upload::~Upload() {
  const absl::MutexLock lock(uploads_.mutex_);
  uploads_.all_.erase(place_);
  uploads_.bytes_ -= held_;
  if (held_ > 0) Review(uploads_.clock_());
}

Upload::State Upload::MakeRoom(std::string& buffer) {
  if (const size_t needed = std::min(buffer.size() + kReadBytes, length_); needed > held_) {
    const absl::MutexLock lock(uploads_.mutex_);
    const Instant now = uploads_.clock_();
    if (state_ == State::kReading && needed > held_) {
      // Steps grow, so that the buffer is copied only a few times over.
      wanted_ = std::clamp(held_ + (held_ / 2), needed, length_);
      if (held_ > 0) sending_ += now - stepped_;
      asked_ = now;
      state_ = State::kWaiting;
      if (lacking() <= Free()) TakeStep(now);
    }
    if (state_ == State::kWaiting && now >= uploads_.reviewed_ + kReviewInterval) Review(now);
    if (state_ == State::kWaiting && now >= asked_ + kLongestWait) state_ = State::kRefused;
  }
  const State state = state_;
  if (state == State::kReading && buffer.capacity() < held_) {
    std::string larger;  // The buffer itself would double.
    larger.reserve(held_);
    buffer.swap(larger.append(buffer));
    // Many bodies that grow together leave holes that are too small for their next steps. A few do not, and
    // would only pay for faulting the pages in again.
    if (uploads_.bytes() > account_.budget().allowed() / 16) GiveBackPages(larger);
  }
  return state;
}

// Uploads get half of the budget, and with all else three quarters.
size_t Upload::Free() const {
  const Budget& budget = account_.budget();
  const size_t quarter = budget.allowed() / 4;
  const size_t taken = uploads_.bytes() + std::max(budget.bytes(), quarter);
  return std::max(3 * quarter, taken) - taken;
}

void Upload::TakeStep(Instant now) {
  uploads_.bytes_ += wanted_ - held_.exchange(wanted_);
  uploads_.all_.splice(uploads_.all_.end(), uploads_.all_, place_);
  stepped_ = now;
  state_ = State::kReading;
}

void Upload::Review(Instant now) {
  uploads_.reviewed_ = now;
  std::vector<Upload*> waiting;
  std::ranges::copy_if(uploads_.all_, std::back_inserter(waiting),
                       [](const Upload* upload) { return upload->state_ == State::kWaiting; });
  if (waiting.empty()) return;
  absl::flat_hash_map<uint64_t, size_t> held_by;
  size_t coming = 0;  // from those that are refused
  for (const Upload* upload : uploads_.all_)
    (upload->state_ == State::kRefused ? coming : held_by[upload->machine_]) += upload->held_;
  std::ranges::stable_sort(waiting, {}, [&](const Upload* upload) {
    return std::pair(held_by[upload->machine_], upload->sending_);
  });
  for (bool is_first = true; Upload* waiter : waiting) {
    if (waiter->lacking() <= Free()) {
      waiter->uploads_.mutex_.AssertHeld();
      waiter->TakeStep(now);
      waiter->Notify();
    } else if (std::exchange(is_first, false)) {
      const size_t fair = 2 * (held_by[waiter->machine_] + waiter->lacking());
      for (Upload* holder : uploads_.all_) {
        // What comes free is then kept for this one.
        if (waiter->lacking() <= Free() + coming) return;
        const bool greedy = held_by[holder->machine_] > fair;
        const bool late = now >= holder->stepped_ + (greedy ? kPatienceWithGreed : kPatience);
        if (!late || holder->held_ == 0 || holder->state_ == State::kRefused) continue;
        if (!greedy && holder->state_ == State::kWaiting) continue;
        holder->state_ = State::kRefused;
        holder->Notify();
        coming += holder->held_;
      }
    }
  }
}

void Upload::Notify() const {
  account_.Run([weak = std::weak_ptr(on_change_)] {
    if (const auto on_change = weak.lock()) (*on_change)();
  });
}

}  // namespace genpin::net
