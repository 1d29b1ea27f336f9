#pragma once

#include <deque>
#include <future>
#include <stop_token>
#include <utility>

#include "io/store/deadline.h"

namespace genpin {

// Calls to a store that run side by side, under the StoreDeadline of the thread that started them. Their
// results are taken in the order of their starts. The destructor cancels the rest, and waits for them.
template <typename Result>
class InFlight {
 public:
  InFlight() = default;
  InFlight(const InFlight&) = delete;
  InFlight& operator=(const InFlight&) = delete;
  ~InFlight() { abandoned_.request_stop(); }

  size_t size() const { return calls_.size(); }
  bool empty() const { return calls_.empty(); }

  // If no thread is to be had, `call` runs when its result is taken.
  template <typename Call>
  void Start(Call call) {
    StoreDeadline::Terms terms = StoreDeadline::Current();
    terms.stops.push_back(abandoned_.get_token());
    const auto under_terms = [call, terms]() -> Result {
      const StoreDeadline deadline(terms);
      return call();
    };
    calls_.push_back(std::async(under_terms));  // by copy, since a failed start would use up a moved one
  }

  Result TakeOldest() {
    Result result = calls_.front().get();
    calls_.pop_front();
    return result;
  }

 private:
  std::stop_source abandoned_;
  std::deque<std::future<Result>> calls_;
};

}  // namespace genpin
