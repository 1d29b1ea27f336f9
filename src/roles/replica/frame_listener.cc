#include "roles/replica/frame_listener.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "io/net/timer.h"

namespace genpin {
namespace {

using boost::asio::ip::tcp;

// Each gateway takes up to four.
constexpr size_t kMostConnections = 8192;
constexpr int64_t kMostBytes = 512 << 20;
constexpr Duration kStallLimit = std::chrono::seconds(5);

}  // namespace

FrameListener::FrameListener(boost::asio::io_context& io, boost::asio::ssl::context* tls, OnFrame on_frame)
    : io_(io),
      tls_(tls),
      on_frame_(std::move(on_frame)),
      budget_(std::make_shared<ByteBudget>(kMostBytes)),
      acceptor_(io, std::bind_front(&FrameListener::Adopt, this)) {}

absl::Status FrameListener::Listen(const std::string& address) {
  RETURN_IF_ERROR(acceptor_.Listen(address));
  RunEvery(io_, kStallLimit, [this] { CloseStalled(kStallLimit); });
  return absl::OkStatus();
}

void FrameListener::Adopt(tcp::socket socket) {
  // Idle strangers must not keep a gateway out.
  if (channels_.size() >= kMostConnections) CloseStalled(Duration::zero());
  if (channels_.size() >= kMostConnections) return;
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
