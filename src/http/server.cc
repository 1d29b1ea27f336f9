#include "http/server.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <thread>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "http/worker.h"
#include "security/address.h"

namespace genpin {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using namespace std::chrono_literals;

constexpr size_t kMaxConnections = 8192;
constexpr auto kDrainTime = 2s;

class Server final : public HttpServer {
 public:
  Server(HttpRoutes routes, TlsContext tls, size_t threads) : site_(std::make_shared<HttpSite>()) {
    site_->routes = std::move(routes);
    site_->tls = std::move(tls);
    for (size_t i = 0; i < threads; ++i) {
      workers_.push_back(std::make_shared<HttpWorker>(site_, kMaxConnections / threads));
    }
    acceptor_.emplace(workers_.front()->loop());
    pause_.emplace(workers_.front()->loop());
  }

  ~Server() override {
    for (const auto& worker : workers_) worker->loop().stop();
    for (std::thread& thread : threads_) thread.join();
  }

  absl::Status Listen(const HostPort& address) try {
    tcp::resolver resolver(acceptor_->get_executor());
    const tcp::endpoint endpoint = *resolver.resolve(address.host, std::to_string(address.port)).begin();
    *acceptor_ = tcp::acceptor(acceptor_->get_executor(), endpoint);
    port_ = acceptor_->local_endpoint().port();
    Accept();
    for (const auto& worker : workers_) {
      threads_.emplace_back([&loop = worker->loop()] {
        const auto keep_running = asio::make_work_guard(loop);
        loop.run();
      });
    }
    return absl::OkStatus();
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(
        absl::StrCat("cannot listen for HTTP on ", address.ToString(), ": ", error.code().message()));
  }

  int port() const override { return port_; }

  void Drain() override {
    site_->draining = true;
    asio::post(acceptor_->get_executor(), [this] { acceptor_->close(); });
    for (const Instant limit = BootClock::now() + kDrainTime; BootClock::now() < limit;) {
      for (const auto& worker : workers_) {
        asio::post(worker->loop(), [worker = worker.get()] { worker->CloseIdle(); });
      }
      std::this_thread::sleep_for(10ms);
      if (site_->connections == 0) return;
    }
  }

 private:
  // Deals connections to the workers in turn. A socket joins its worker's loop on that thread only.
  void Accept() {
    acceptor_->async_accept([this](boost::system::error_code error, tcp::socket socket) {
      if (!acceptor_->is_open()) return;
      if (error) return AcceptLater();
      const tcp protocol = acceptor_->local_endpoint().protocol();
      HttpWorker& worker = *workers_[turn_++ % workers_.size()];
      asio::post(worker.loop(), [&worker, protocol, descriptor = socket.release()] {
        worker.Serve(HttpWorker::Socket(worker.loop(), protocol, descriptor));
      });
      Accept();
    });
  }

  // The usual cause is a lack of descriptors, on which accepting again at once would spin.
  void AcceptLater() {
    pause_->expires_after(50ms);
    pause_->async_wait([this](boost::system::error_code) { Accept(); });
  }

  std::shared_ptr<HttpSite> site_;
  std::vector<std::shared_ptr<HttpWorker>> workers_;
  std::optional<tcp::acceptor> acceptor_;  // on the first worker's loop, as is pause_
  std::optional<asio::steady_timer> pause_;
  std::vector<std::thread> threads_;
  size_t turn_ = 0;
  int port_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Start(const HttpOptions& options, HttpRoutes routes) {
  RETURN_IF_ERROR(CheckListen(options.security, options.listen));
  ASSIGN_OR_RETURN(const HostPort address, HostPort::Parse(options.listen));
  ASSIGN_OR_RETURN(TlsContext tls, TlsServerContext(options.security, Audience::kClients));
  auto server = std::make_unique<Server>(std::move(routes), std::move(tls), options.threads);
  RETURN_IF_ERROR(server->Listen(address));
  return server;
}

}  // namespace genpin
