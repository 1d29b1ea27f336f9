#include "roles/gateway/pace.h"

namespace genpin {
namespace {

constexpr Duration kWindow = std::chrono::milliseconds(100);
// The tick may grow on this few arrivals, since each that goes alone costs a frame to every shard. It
// shrinks only at the end of a window.
constexpr size_t kEnoughArrivals = 16;
// The tick is halved when that costs little. A long scan gains little from more queries, and all of
// them wait for it. And a large cluster can afford twice as many cheap scans, to make up for the time
// that its network takes. Each state ends only well past the change that halving itself makes.
constexpr Duration kLongScan = std::chrono::milliseconds(8);
constexpr Duration kNoLongerLong = std::chrono::milliseconds(3);
constexpr Duration kCheapScan = std::chrono::milliseconds(2);
constexpr Duration kNoLongerCheap = std::chrono::microseconds(2500);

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
  if (elapsed < kWindow && (arrivals_ < kEnoughArrivals || fitting <= for_rate_.load())) return;
  for_rate_ = fitting;
  window_began_ = now;
  arrivals_ = 0;
}

void Pace::ObserveScan(Duration took, bool crowded) {
  const Duration mean = scan_.load() + (took - scan_.load()) / 64;
  scan_ = mean;
  long_scans_ = mean > (long_scans_ ? kNoLongerLong : kLongScan);
  cheap_scans_ = mean < (cheap_scans_ ? kNoLongerCheap : kCheapScan);
  beat_ = long_scans_ || (crowded && cheap_scans_) ? kLongestTick / 2 : kLongestTick;
}

Duration Pace::UntilNextTick() const {
  const Duration period = tick();
  return period == Duration::zero() ? period : period - WallTime() % period;
}

uint64_t Pace::Turn() const { return WallTime() / beat_.load(); }

Duration Pace::Linger(Duration until_tick) const {
  const Duration period = tick();
  if (period == Duration::zero()) return period;
  const Duration until_last_call = period - (planning_.value() + kLongestTick - until_tick) % period;
  return std::min(period / 3, until_last_call);
}

}  // namespace genpin
