#include "io/net/listener.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

#include "base/clock.h"
#include "base/status.h"
#include "io/net/timer.h"

namespace genpin::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;

// A request lives for at most 1 s, so only a client that has stopped reading needs longer.
constexpr auto kDrainTime = 2s;

// A connection that would feed a churn is left unread for this long. Closing it would only bring the next.
constexpr auto kParkingTime = 1s;

uint64_t MachineOf(const tcp::endpoint& remote) { return std::hash<asio::ip::address>()(remote.address()); }

size_t Descriptors() {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  return descriptors.rlim_cur;
}

// Accepted sockets inherit these.
void SetOptions(int listening) {
  const int on = 1;
  setsockopt(listening, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
  // Or the kernel would queue megabytes, outside the budget, for each client that does not read.
  LimitUnsentBytes(listening);
}

// A process has up to two such ports, and they must leave it descriptors for its real work.
std::shared_ptr<Budget> SideBudget() {
  Budget::Options options;
  options.connections = std::min<size_t>(options.connections, Descriptors() / 8);
  return Budget::Make(options);
}

}  // namespace

absl::StatusOr<std::unique_ptr<Listener>> Listener::Start(const std::string& address,
                                                          const Security& security,
                                                          std::vector<std::shared_ptr<Worker>> workers,
                                                          std::shared_ptr<Budget> budget) {
  RETURN_IF_ERROR(CheckListen(security, address));
  std::unique_ptr<Listener> listener(
      new Listener(std::move(workers), budget ? std::move(budget) : SideBudget()));
  RETURN_IF_ERROR(listener->acceptor_.Listen(address));
  SetOptions(listener->acceptor_.native_handle());
  for (const auto& worker : listener->workers_) {
    listener->threads_.emplace_back([&loop = worker->loop()] {
      const auto keep_running = asio::make_work_guard(loop);
      loop.run();
    });
  }
  return listener;
}

Listener::Listener(std::vector<std::shared_ptr<Worker>> workers, std::shared_ptr<Budget> budget)
    : budget_(std::move(budget)),
      workers_(std::move(workers)),
      acceptor_(workers_.front()->loop(), std::bind_front(&Listener::Admit, this),
                [this] { return budget_->TakesConnections(); }),

      // Two ports share what the budget leaves of its half of the descriptors.
      may_park_(((Descriptors() / 2) - budget_->options().connections) / 2) {}

Listener::~Listener() {
  for (const auto& worker : workers_) worker->loop().stop();
  for (std::thread& thread : threads_) thread.join();
}

void Listener::Admit(tcp::socket accepted) {
  boost::system::error_code error;
  const tcp::endpoint remote = accepted.remote_endpoint(error);
  if (error) return;
  if (may_park_ == 0 || !budget_->Churns(MachineOf(remote))) return Deal(std::move(accepted), remote);
  --may_park_;
  RunAfter(workers_.front()->loop(), kParkingTime, [this, remote, accepted = std::move(accepted)]() mutable {
    ++may_park_;
    Deal(std::move(accepted), remote);
  });
}

void Listener::Deal(tcp::socket accepted, const tcp::endpoint& remote) {
  const std::shared_ptr<Worker>& worker = workers_[turn_++ % workers_.size()];
  // The socket joins its loop only now: a pending accept must not refer to a loop that may die first.
  Socket socket(worker->loop(), remote.protocol(), accepted.release());
  const auto post = [owner = std::weak_ptr(worker)](std::function<void()> task) {
    if (const std::shared_ptr<Worker> running = owner.lock()) asio::post(running->loop(), std::move(task));
  };
  OpenAccount account = budget_->Open(post, MachineOf(remote));
  asio::post(worker->loop(),
             [&worker = *worker, socket = std::move(socket), account = std::move(account)]() mutable {
               worker.Serve(std::move(socket), std::move(account));
             });
}

void Listener::Drain() {
  asio::post(workers_.front()->loop(), asio::use_future([this] { acceptor_.Close(); })).get();
  for (const Instant deadline = BootClock::now() + kDrainTime; BootClock::now() < deadline;) {
    size_t connections = 0;
    for (const auto& worker : workers_) {
      const auto drain = [&] {
        worker->Drain();
        return worker->connections();
      };
      connections += asio::post(worker->loop(), asio::use_future(drain)).get();
    }
    if (connections == 0) return;
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace genpin::net
