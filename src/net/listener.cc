#include "net/listener.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>

#include "base/clock.h"
#include "base/status.h"

namespace genpin::net {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;

// A request lives for at most 1 s, so only a client that has stopped reading needs longer.
constexpr auto kDrainTime = 2s;

}  // namespace

absl::StatusOr<std::unique_ptr<Listener>> Listener::Start(const std::string& address,
                                                          const Security& security,
                                                          std::vector<std::shared_ptr<Worker>> workers) {
  RETURN_IF_ERROR(CheckListen(security, address));
  ASSIGN_OR_RETURN(const HostPort parsed, HostPort::Parse(address));
  std::unique_ptr<Listener> listener(new Listener(std::move(workers)));
  RETURN_IF_ERROR(listener->Listen(parsed));
  listener->Accept();
  for (const auto& worker : listener->workers_) {
    listener->threads_.emplace_back([&loop = worker->loop()] {
      const auto keep_running = asio::make_work_guard(loop);
      loop.run();
    });
  }
  return listener;
}

Listener::Listener(std::vector<std::shared_ptr<Worker>> workers)
    : workers_(std::move(workers)), acceptor_(workers_.front()->loop()), pause_(workers_.front()->loop()) {}

Listener::~Listener() {
  for (const auto& worker : workers_) worker->loop().stop();
  for (std::thread& thread : threads_) thread.join();
}

absl::Status Listener::Listen(const HostPort& address) try {
  tcp::resolver resolver(acceptor_.get_executor());
  const tcp::endpoint endpoint = *resolver.resolve(address.host, std::to_string(address.port)).begin();
  acceptor_ = tcp::acceptor(acceptor_.get_executor(), endpoint);
  port_ = acceptor_.local_endpoint().port();
  return absl::OkStatus();
} catch (const boost::system::system_error& error) {
  return absl::UnavailableError(
      absl::StrCat("cannot listen on ", address.ToString(), ": ", error.code().message()));
}

void Listener::Accept() {
  Worker& worker = *workers_[turn_++ % workers_.size()];
  acceptor_.async_accept([this, &worker](boost::system::error_code error, tcp::socket accepted) {
    if (!acceptor_.is_open()) return;
    if (error) {
      // The usual cause is a lack of descriptors, on which accepting again at once would spin.
      pause_.expires_after(50ms);
      return pause_.async_wait([this](boost::system::error_code) { Accept(); });
    }
    std::ignore = accepted.set_option(tcp::no_delay(true), error);
    // The socket joins its loop only now: a pending accept must not refer to a loop that may die first.
    Socket socket(worker.loop(), acceptor_.local_endpoint().protocol(), accepted.release());
    asio::post(worker.loop(),
               [&worker, socket = std::move(socket)]() mutable { worker.Serve(std::move(socket)); });
    Accept();
  });
}

void Listener::Drain() {
  asio::post(acceptor_.get_executor(), asio::use_future([this] { acceptor_.close(); })).get();
  const Instant began = BootClock::now();
  for (auto elapsed = 0ms; elapsed < kDrainTime;) {
    size_t connections = 0;
    for (const auto& worker : workers_) {
      const auto drain = [&] {
        worker->Drain(elapsed);
        return worker->connections();
      };
      connections += asio::post(worker->loop(), asio::use_future(drain)).get();
    }
    if (connections == 0) return;
    std::this_thread::sleep_for(10ms);
    elapsed = std::chrono::floor<std::chrono::milliseconds>(BootClock::now() - began);
  }
}

}  // namespace genpin::net
