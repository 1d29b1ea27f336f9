#include "replica/frame_listener.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "security/address.h"
#include "wire/timer.h"

namespace genpin {
namespace {

using boost::asio::ip::tcp;

// Each gateway takes one.
constexpr size_t kMostConnections = 2048;
constexpr int64_t kMostBytes = 512 << 20;
constexpr Duration kStallLimit = std::chrono::seconds(5);
constexpr Duration kAcceptRetry = std::chrono::milliseconds(100);

}  // namespace

FrameListener::FrameListener(boost::asio::io_context& io, boost::asio::ssl::context* tls, OnFrame on_frame)
    : io_(io),
      tls_(tls),
      on_frame_(std::move(on_frame)),
      budget_(std::make_shared<ByteBudget>(kMostBytes)),
      acceptor_(io) {}

absl::Status FrameListener::Listen(const std::string& address) {
  ASSIGN_OR_RETURN(const HostPort local, HostPort::Parse(address));
  try {
    acceptor_ =
        tcp::acceptor(io_, *tcp::resolver(io_).resolve(local.host, std::to_string(local.port)).begin());
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(absl::StrCat("cannot listen on ", address, ": ", error.code().message(),
                                               "; choose another --listen"));
  }
  Accept();
  RunEvery(io_, kStallLimit, [this] { CloseStalled(kStallLimit); });
  return absl::OkStatus();
}

void FrameListener::Accept() {
  acceptor_.async_accept([this](const boost::system::error_code& error, tcp::socket socket) {
    if (error) return RunAfter(io_, kAcceptRetry, [this] { Accept(); });
    // Idle strangers must not keep a gateway out.
    if (channels_.size() >= kMostConnections) CloseStalled(Duration::zero());
    if (channels_.size() < kMostConnections) Adopt(std::move(socket));
    Accept();
  });
}

void FrameListener::Adopt(tcp::socket socket) {
  const uint64_t number = ++last_number_;
  auto on_close = [this, number](const absl::Status& status) {
    LOG_IF_EVERY_N_SEC(WARNING, !absl::IsUnavailable(status), 10)
        << "closed a connection: " << status.message();
    channels_.erase(number);
  };
  channels_[number] = Channel::Accept(
      std::move(socket),
      {.tls = tls_,
       .budget = budget_,
       .on_frame = [this, number](Frame frame) { on_frame_(channels_.at(number), std::move(frame)); },
       .on_close = on_close});
}

void FrameListener::CloseStalled(Duration patience) {
  const Instant cutoff = BootClock::now() - patience;
  std::erase_if(channels_, [&](const auto& numbered) {
    const bool stalled = numbered.second->owed_since().value_or(Instant::max()) <= cutoff;
    if (stalled) numbered.second->Close();
    return stalled;
  });
}

}  // namespace genpin
