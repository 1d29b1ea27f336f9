#include "io/store/hedged_store.h"

#include <system_error>

#include "io/store/deadline.h"

namespace genpin {
namespace {

constexpr int kMostRequests = 3;

}  // namespace

template <typename Request>
std::invoke_result_t<Request> HedgedStore::Hedge(Request request) {
  struct Race {
    std::stop_source won;
    std::promise<std::invoke_result_t<Request>> answer;
  };
  const auto race = std::make_shared<Race>();
  auto answer = race->answer.get_future();
  bool running = false;
  for (int sent = 0; sent < kMostRequests; ++sent) {
    if (answer.wait_for(sent * delay_) == std::future_status::ready) break;
    const absl::MutexLock lock(mutex_);
    requests_.remove_if(
        [](const auto& other) { return other.wait_for(Duration()) == std::future_status::ready; });
    try {
      requests_.push_back(std::async(std::launch::async, [race, request, terms = StoreDeadline::Current()] {
        const StoreDeadline callers(terms);
        const StoreDeadline until_won(race->won.get_token());
        auto result = request();
        if (race->won.request_stop()) race->answer.set_value(std::move(result));
      }));
      running = true;
    } catch (const std::system_error&) {
      break;  // no thread is to be had
    }
  }
  return running ? answer.get() : request();
}

absl::StatusOr<std::string> HedgedStore::Get(std::string_view key) {
  return Hedge([&store = store_, key = std::string(key)] { return store.Get(key); });
}

absl::StatusOr<std::vector<StoredObject>> HedgedStore::List(std::string_view prefix) {
  return Hedge([&store = store_, prefix = std::string(prefix)] { return store.List(prefix); });
}

}  // namespace genpin
