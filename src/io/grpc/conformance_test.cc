// The rules of gRPC over HTTP/2 that gRPC's own libraries never break, so frames are written by hand.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/endian/conversion.hpp>
#include <future>

#include "io/grpc/client_connection.h"
#include "io/grpc/server.h"
#include "io/net/event_loop.h"

namespace genpin::rpc {
namespace {

namespace asio = boost::asio;
using absl::StatusCode;
using asio::ip::tcp;
using testing::Contains;
using testing::Pair;
using namespace std::string_literals;
using Headers = std::vector<std::pair<std::string, std::string>>;

constexpr std::string_view kPreface = NGHTTP2_CLIENT_MAGIC;

// The other end of a connection with one call, on stream 1. All sizes are under 128 bytes a value.
class RawPeer {
 public:
  explicit RawPeer(tcp::socket socket) : socket_(std::move(socket)) {}

  void Send(char type, char flags, const std::string& payload, char stream = 1) {
    const std::string header{0, 0, static_cast<char>(payload.size()), type, flags, 0, 0, 0, stream};
    asio::write(socket_, asio::buffer(header + payload));
  }

  void SendHeaders(const Headers& headers) {
    std::string block;
    for (const auto& [name, value] : headers) {
      block +=
          std::string{0, static_cast<char>(name.size())} + name + static_cast<char>(value.size()) + value;
    }
    Send(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, block);
  }

  // The payload of the next frame of this type.
  std::string Receive(int type) {
    while (true) {
      std::array<unsigned char, 9> header{};
      asio::read(socket_, asio::buffer(header));
      std::string payload(boost::endian::load_big_u24(header.data()), 0);
      asio::read(socket_, asio::buffer(payload));
      if (header[3] == type) return payload;
    }
  }

  Headers ReceiveFirstHeaders() {
    const std::string block = Receive(NGHTTP2_HEADERS);
    nghttp2_hd_inflater* inflater = nullptr;
    nghttp2_hd_inflate_new(&inflater);
    Headers headers;
    for (size_t at = 0; at < block.size();) {
      nghttp2_nv header{};
      int flags = 0;
      at += nghttp2_hd_inflate_hd3(inflater, &header, &flags, reinterpret_cast<const uint8_t*>(&block[at]),
                                   block.size() - at, 1);
      headers.emplace_back(std::string(header.name, header.name + header.namelen),
                           std::string(header.value, header.value + header.valuelen));
    }
    nghttp2_hd_inflate_del(inflater);
    return headers;
  }

 private:
  tcp::socket socket_;
};

const std::string& CancelCode() {
  static const std::string kCode = "\0\0\0\x08"s;
  return kCode;
}

class Server : public testing::Test {
 protected:
  // A message keeps its thread busy for a while.
  struct Silent final : ServerCall {
    explicit Silent(Server& owner) : test(owner) {}
    void OnMessage(std::string_view /*message*/) override {
      test.busy.set_value();
      std::this_thread::sleep_for(std::chrono::milliseconds(400));
      test.free_since = BootClock::now();
    }
    Server& test;
    std::optional<absl::Status> Pull(std::string& /*out*/) override { return std::nullopt; }
  };

  RawPeer Call(const Headers& more) {
    tcp::socket socket(io_);
    socket.connect({asio::ip::address_v4::loopback(), static_cast<uint16_t>(server_->port())});
    asio::write(socket, asio::buffer(kPreface));
    RawPeer client(std::move(socket));
    client.Send(NGHTTP2_SETTINGS, 0, "", 0);
    Headers headers = {{":method", "POST"}, {":scheme", "http"}, {":path", "/s/Silent"}, {":authority", "x"}};
    headers.insert(headers.end(), more.begin(), more.end());
    client.SendHeaders(headers);
    return client;
  }

  Headers SendCompressed(const std::string& encoding) {
    RawPeer client = Call({{"content-type", "application/grpc+proto"}, {"grpc-encoding", encoding}});
    client.Send(NGHTTP2_DATA, 0, "\1\0\0\0\2xy"s);
    return client.ReceiveFirstHeaders();
  }

  net::Listener& server() { return *server_; }

  std::promise<void> busy;
  std::atomic<Instant> free_since;

 private:
  asio::io_context io_;
  std::unique_ptr<net::Listener> server_ =
      Serve("127.0.0.1:0", {}, 2, {{"/s/Silent", [this] { return std::make_shared<Silent>(*this); }}})
          .value();
};

TEST_F(Server, GivesOtherContentAnHttpError) {
  for (const char* type : {"json", "grpc-web", "grpc-web-text", "grpc+json", "grpcx"}) {
    RawPeer client = Call({{"content-type", "application/"s + type}, {"grpc-encoding", "snappy"}});
    client.Send(NGHTTP2_DATA, 0, "\1\0\0\0\2xy"s);
    EXPECT_THAT(client.ReceiveFirstHeaders(), Contains(Pair(":status", "415"))) << type;
  }
}

TEST_F(Server, GivesItsWholeNoticeOfStoppingEvenIfItWasBusy) {
  const RawPeer on_the_first_thread = Call({{"content-type", "application/grpc"}});
  RawPeer client = Call({{"content-type", "application/grpc"}});
  client.Send(NGHTTP2_DATA, 0, "\0\0\0\0\0"s);
  busy.get_future().wait();
  const Instant began = BootClock::now();
  const std::jthread stopping([&] { server().Drain(); });
  EXPECT_EQ(client.Receive(NGHTTP2_GOAWAY).substr(0, 4), "\x7f\xff\xff\xff");  // any call may still come
  EXPECT_EQ(client.Receive(NGHTTP2_GOAWAY).substr(0, 4), "\0\0\0\1"s);
  EXPECT_GT(BootClock::now() - std::max(began, free_since.load()), std::chrono::milliseconds(250));
}

TEST_F(Server, TellsAnUnsupportedEncodingFromABadMessage) {
  const Headers unsupported = SendCompressed("snappy");
  EXPECT_THAT(unsupported, Contains(Pair("grpc-status", "12")));
  EXPECT_THAT(unsupported, Contains(Pair("grpc-accept-encoding", "identity,deflate,gzip")));
  EXPECT_THAT(SendCompressed("gzip"), Contains(Pair("grpc-status", "13")));
  EXPECT_THAT(SendCompressed("identity"), Contains(Pair("grpc-status", "13")));
}

TEST_F(Server, CancelsACallThatOutlivesItsDeadline) {
  RawPeer client = Call({{"content-type", "application/grpc"}, {"grpc-timeout", "5m"}});
  EXPECT_EQ(client.Receive(NGHTTP2_RST_STREAM), CancelCode());
}

class Client : public testing::Test {
 protected:
  struct Waiting final : ClientCall {
    bool Pull(std::string& /*out*/, bool /*going_away*/) override { return true; }
    absl::Status OnMessage(std::string_view /*message*/) override { return absl::OkStatus(); }
    void OnDone(const absl::Status& status) override { code.set_value(status.code()); }
    std::promise<StatusCode> code;
  };

  RawPeer Call(uint32_t timeout_ms) {
    tcp::acceptor acceptor(io_, {asio::ip::address_v4::loopback(), 0});
    call_ = std::make_shared<Waiting>();
    loop_.Post([this, timeout_ms, port = acceptor.local_endpoint().port()] {
      ClientConnection::Open(loop_.io(), {"127.0.0.1", port}, nullptr)->Begin("/s/M", timeout_ms, call_);
    });
    tcp::socket socket = acceptor.accept();
    std::string preface(kPreface);
    asio::read(socket, asio::buffer(preface));
    RawPeer server(std::move(socket));
    server.Send(NGHTTP2_SETTINGS, 0, "", 0);
    server.Receive(NGHTTP2_DATA);
    return server;
  }

  StatusCode Code() { return call_->code.get_future().get(); }

 private:
  asio::io_context io_;
  std::shared_ptr<Waiting> call_;
  EventLoop loop_{"client"};
};

TEST_F(Client, TakesAProxysErrorPageByItsHttpStatus) {
  for (const auto& [status, code] :
       {std::pair("503", StatusCode::kUnavailable), std::pair("401", StatusCode::kUnauthenticated)}) {
    RawPeer server = Call(0);
    server.SendHeaders({{":status", status}, {"content-type", "text/html"}});
    server.Send(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, "<html>no upstream</html>");
    EXPECT_EQ(Code(), code);
  }
}

TEST_F(Client, TakesAResetByItsCode) {
  for (const auto& [reset, code] : {std::pair(NGHTTP2_REFUSED_STREAM, StatusCode::kUnavailable),
                                    std::pair(NGHTTP2_ENHANCE_YOUR_CALM, StatusCode::kResourceExhausted)}) {
    RawPeer server = Call(0);
    server.Send(NGHTTP2_RST_STREAM, 0, {0, 0, 0, static_cast<char>(reset)});
    EXPECT_EQ(Code(), code);
  }
}

TEST_F(Client, CancelsACallThatOutlivesItsDeadline) {
  RawPeer server = Call(5);
  EXPECT_EQ(server.Receive(NGHTTP2_RST_STREAM), CancelCode());
  EXPECT_EQ(Code(), StatusCode::kDeadlineExceeded);
}

}  // namespace
}  // namespace genpin::rpc
