#include "io/store/deadline.h"

#include <algorithm>
#include <utility>

namespace genpin {
namespace {

thread_local StoreDeadline::Terms current;

}  // namespace

StoreDeadline::StoreDeadline(Duration timeout, std::stop_token stop)
    : StoreDeadline(Terms{BootClock::now() + timeout, {std::move(stop)}}) {}

StoreDeadline::StoreDeadline(std::stop_token stop) : StoreDeadline(Terms{.stops = {std::move(stop)}}) {}

StoreDeadline::StoreDeadline(const Terms& terms) : outer_(current) {
  Terms inner = terms;
  inner.end = std::min(inner.end, outer_.end);
  inner.stops.insert(inner.stops.end(), outer_.stops.begin(), outer_.stops.end());
  current = std::move(inner);
}

StoreDeadline::~StoreDeadline() { current = std::move(outer_); }

const StoreDeadline::Terms& StoreDeadline::Current() { return current; }

absl::Status StoreDeadline::Check() {
  if (std::ranges::any_of(current.stops, &std::stop_token::stop_requested))
    return absl::UnavailableError("the call to the store was cancelled");
  if (BootClock::now() >= current.end) return absl::UnavailableError("the store did not answer in time");
  return absl::OkStatus();
}

}  // namespace genpin
