// A stream of bytes arriving at a gateway's gRPC port.
#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "feed.h"
#include "io/grpc/server_connection.h"
#include "target.h"

namespace genpin::fuzz {
namespace {

class Echo final : public rpc::ServerCall {
  void OnMessage(std::string_view message) override {
    rpc::AppendPrefix(message.size(), pending_);
    pending_.append(message);
    Wake();
  }
  void OnInputEnd() override { end_ = absl::InvalidArgumentError("100% done"); }
  std::optional<absl::Status> Pull(std::string& out) override {
    out += std::exchange(pending_, {});
    return end_;
  }

  std::string pending_;
  std::optional<absl::Status> end_;
};

void Receive(std::string_view bytes) {
  rpc::Site site{.methods = {{"/s/Echo", [] { return std::make_shared<Echo>(); }}}};
  const auto wakeups = std::make_shared<rpc::Wakeups>([] {});
  const auto budget = net::Budget::Make({});
  {
    net::Turns turns;
    boost::asio::io_context io;
    const Feed feed;
    const auto connection = std::make_shared<rpc::ServerConnection>(
        net::Socket(io, boost::asio::ip::tcp::v4(), feed.far_end()), budget->Open([](const auto&) {}), site,
        wakeups, turns, 1, [] {});
    connection->Serve();
    feed.Send(bytes, [&] {
      io.poll();
      for (const rpc::CallId& entry : wakeups->Take()) connection->Wake(entry.stream);
    });
    io.run();
  }
  CHECK_EQ(budget->connections(), 0U);
  CHECK_EQ(budget->bytes(), 0U);
}

// Both take under 127 bytes.
std::string Http2Frame(int type, int flags, int stream, const std::string& payload) {
  return absl::StrFormat("%c%c%c%c%c%c%c%c%c%s", 0, 0, payload.size(), type, flags, 0, 0, 0, stream, payload);
}
std::string Header(std::string_view name, std::string_view value) {
  return absl::StrFormat("%c%c%s%c%s", 0, name.size(), name, value.size(), value);
}

std::vector<std::string> Streams() {
  using std::string_literals::operator""s;
  constexpr int kData = 0, kHeaders = 1, kSettings = 4, kEndStream = 1, kEndHeaders = 4;
  const std::string headers = "\x83\x86" + Header(":path", "/s/Echo") + Header(":authority", "a") +
                              Header("content-type", "application/grpc") + Header("grpc-timeout", "100m") +
                              Header("grpc-encoding", "deflate");
  const std::string plain = "\0\0\0\0\3abc"s;
  const std::string deflated = "\1\0\0\0\x0b\x78\x9c\x4b\x4c\x4a\x06\x00\x02\x4d\x01\x27"s;
  return {"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + Http2Frame(kSettings, 0, 0, "") +
          Http2Frame(kHeaders, kEndHeaders, 1, headers) + Http2Frame(kHeaders, kEndHeaders, 3, headers) +
          Http2Frame(kData, 0, 1, plain + plain) + Http2Frame(kData, kEndStream, 3, deflated) +
          Http2Frame(kData, kEndStream, 1, plain)};
}

const Target kGrpc("grpc", Streams, Receive);

}  // namespace
}  // namespace genpin::fuzz
