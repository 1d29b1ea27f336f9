#include "gateway/pace.h"

namespace genpin {
namespace {

constexpr Duration kWindow = std::chrono::milliseconds(100);
// The tick may grow on this few arrivals, since each that goes alone costs a frame to every shard. It
// shrinks only at the end of a window.
constexpr size_t kEnoughArrivals = 16;

Duration TickFor(double requests_per_second) {
  if (requests_per_second >= 2000) return Pace::kLongestTick;
  if (requests_per_second >= 600) return Pace::kLongestTick / 2;
  if (requests_per_second >= 250) return Pace::kLongestTick / 4;
  return Duration::zero();
}

Duration WallTime() { return std::chrono::system_clock::now().time_since_epoch(); }

}  // namespace

void Pace::Count(size_t requests, Instant now) {
  arrivals_ += requests;
  const std::chrono::duration<double> elapsed = now - window_began_;
  const Duration fitting = TickFor(static_cast<double>(arrivals_) / elapsed.count());
  if (elapsed < kWindow && (arrivals_ < kEnoughArrivals || fitting <= tick())) return;
  tick_.store(fitting, std::memory_order_relaxed);
  window_began_ = now;
  arrivals_ = 0;
}

Duration Pace::UntilNextTick() const {
  const Duration period = tick();
  return period == Duration::zero() ? period : period - WallTime() % period;
}

uint64_t Pace::Turn() { return WallTime() / kLongestTick; }

}  // namespace genpin
