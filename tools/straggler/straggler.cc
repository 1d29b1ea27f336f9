// A proxy in front of a replica that holds some replies back, for tests and benchmarks of the tail.
//
//   straggler LISTEN REPLICA CONTROL
//
// It prints the port that it listens on; give that to the replica's --advertise. The file CONTROL may come,
// change and go at any time: "0.01 100" delays 1% of replies by 100 ms. It does not speak TLS.
#include <fstream>
#include <iostream>

#include "absl/random/random.h"
#include "base/threads.h"
#include "io/frames/channel.h"
#include "io/net/acceptor.h"
#include "io/net/timer.h"

namespace genpin {
namespace {

class Straggler {
 public:
  Straggler(std::string replica, const std::string& control) : replica_(std::move(replica)) {
    RunEvery(io_, std::chrono::milliseconds(100), [this, control] {
      if (!(std::ifstream(control) >> share_ >> delay_ms_)) share_ = 0;
    });
  }

  absl::Status Run(const std::string& listen) {
    if (const absl::Status status = acceptor_.Listen(listen); !status.ok()) return status;
    std::cout << acceptor_.port() << '\n' << std::flush;
    io_.run();
    return absl::OkStatus();
  }

 private:
  struct Ends {
    std::shared_ptr<Channel> gateway;
    std::shared_ptr<Channel> replica;
  };

  void Join(boost::asio::ip::tcp::socket socket) {
    const auto ends = std::make_shared<Ends>();
    const auto close = [ends](const absl::Status&) {
      std::exchange(ends->gateway, nullptr)->Close();
      std::exchange(ends->replica, nullptr)->Close();
    };
    const auto forward = [ends](Frame frame) { ends->replica->Send(std::move(frame)); };
    const auto reply = [this, gateway = std::weak_ptr(ends)](Frame frame) {
      auto send = [gateway, frame = std::move(frame)]() mutable {
        if (const auto open = gateway.lock(); open && open->gateway) open->gateway->Send(std::move(frame));
      };
      absl::Bernoulli(random_, share_) ? RunAfter(io_, std::chrono::milliseconds(delay_ms_), std::move(send))
                                       : send();
    };
    ends->replica =
        Channel::Connect(io_, replica_, {.budget = budget_, .on_frame = reply, .on_close = close});
    ends->gateway =
        Channel::Accept(std::move(socket), {.budget = budget_, .on_frame = forward, .on_close = close});
  }

  const std::string replica_;
  const std::shared_ptr<ByteBudget> budget_ = std::make_shared<ByteBudget>(int64_t{1} << 30);
  boost::asio::io_context io_{BOOST_ASIO_CONCURRENCY_HINT_1};
  net::Acceptor acceptor_{io_, std::bind_front(&Straggler::Join, this)};
  absl::InsecureBitGen random_;
  double share_ = 0;
  int delay_ms_ = 0;
};

}  // namespace
}  // namespace genpin

int main(int count, char** words) try {
  if (count != 4) throw std::invalid_argument("usage: straggler LISTEN REPLICA CONTROL");
  genpin::AskForShortTurns();
  throw std::runtime_error(genpin::Straggler(words[2], words[3]).Run(words[1]).ToString());
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
