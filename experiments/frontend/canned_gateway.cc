// The frontend over a source that does no search, to measure the protocols alone. Like a gateway,
// it answers from a thread of its own, a few milliseconds' requests at a time.
// An argument names its TLS directory.
// Prints its gRPC and HTTP ports, and runs until its standard input closes.
#include <iostream>
#include <random>
#include <thread>

#include "absl/log/check.h"
#include "absl/synchronization/mutex.h"
#include "roles/gateway/api/frontend.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

class CannedSource final : public CandidateSource {
 public:
  CannedSource() {
    std::mt19937_64 random;
    answer_.set_generation(1);
    for (int i = 0; i < 200; ++i) {
      answer_.add_item_ids(static_cast<int64_t>(random() >> 11));
      answer_.add_scores(std::generate_canonical<float, 24>(random));
    }
    for (size_t i = 0; i < kWorkers; ++i) {
      workers_.emplace_back([this](const std::stop_token& stop) { Work(stop); });
    }
  }

  absl::Status Screen(const Unparsed&) override { return absl::OkStatus(); }

  void Submit(std::shared_ptr<Call> call) override {
    const absl::MutexLock lock(mutex_);
    waiting_.push_back(std::move(call));
  }

 private:
  static constexpr size_t kWorkers = 4;

  void Work(const std::stop_token& stop) {
    v1::ResponseBatch outcomes;
    while (!stop.stop_requested()) {
      std::this_thread::sleep_for(4ms);
      for (const std::shared_ptr<Call>& call : TakeWaiting()) {
        outcomes.Clear();
        for (const v1::CandidatesRequest* request : call->requests()) {
          (*outcomes.add_responses() = answer_).set_tag(request->tag());
        }
        call->Deliver(outcomes, call->arrived + 1s);
      }
    }
  }

  std::vector<std::shared_ptr<Call>> TakeWaiting() {
    const absl::MutexLock lock(mutex_);
    return std::exchange(waiting_, {});
  }

  v1::CandidatesResponse answer_;
  absl::Mutex mutex_;
  std::vector<std::shared_ptr<Call>> waiting_;
  std::vector<std::jthread> workers_;
};

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::CannedSource source;
  prometheus::Registry metrics;
  const auto frontend = genpin::Frontend::Start({.grpc_listen = "127.0.0.1:0",
                                                 .http_listen = "127.0.0.1:0",
                                                 .security = {.tls_dir = argc > 1 ? argv[1] : ""},
                                                 .ready = absl::OkStatus},
                                                source, metrics);
  CHECK_OK(frontend);
  std::cout << (*frontend)->grpc_port() << ' ' << (*frontend)->http_port() << '\n' << std::flush;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}
