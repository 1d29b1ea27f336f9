#include "commands/load/http_client.h"

#include <poll.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "absl/log/check.h"
#include "base/status.h"
#include "client/dispatcher.h"
#include "io/json/read.h"
#include "io/json/write.h"
#include "io/net/event_loop.h"
#include "io/tls/address.h"
#include "io/tls/asio.h"

namespace genpin {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using TlsStream = asio::ssl::stream<beast::tcp_stream>;
using Reply = http::response<http::string_body>;

constexpr size_t kMaxConnections = 1024;
// A connection outlasts its request by this much. Connecting anew for each late reply would feed an overload.
constexpr std::chrono::seconds kPatience(5);

std::string BodyOf(const Attempt& attempt) {
  std::string bytes;
  attempt.AppendRequest(bytes);
  v1::CandidatesRequest request;
  CHECK(request.ParseFromString(bytes));
  return RequestJson(std::move(request));
}

template <typename Stream>
class HttpLink final : public Link {
 public:
  HttpLink(const Endpoint& gateway, TlsContext tls, LinkReports reports)
      : address_(gateway.name),
        dialled_(gateway.Dialled()),
        tls_(std::move(tls)),
        reports_(std::move(reports)) {}

  void Send(std::vector<Attempt> attempts) override {
    for (Attempt& attempt : attempts) asio::co_spawn(loop_.io(), Carry(std::move(attempt)), asio::detached);
  }

  void Close() override { loop_.Stop(); }

 private:
  asio::awaitable<void> Carry(Attempt attempt) {
    const uint64_t tag = attempt.tag;
    if (attempt.deadline < BootClock::now()) co_return;
    if (busy_ >= kMaxConnections) {
      co_return reports_.failed(tag,
                                absl::ResourceExhaustedError("all of the client's connections are busy"));
    }
    ++busy_;
    try {
      Report(tag, co_await Exchange(attempt));
    } catch (const boost::system::system_error& error) {
      const bool late = error.code() == beast::error::timeout;
      // The other connections are likely to have ended with this one.
      idle_.clear();
      const auto code = late ? absl::StatusCode::kDeadlineExceeded : absl::StatusCode::kUnavailable;
      reports_.failed(tag,
                      absl::Status(code, absl::StrCat(address_.ToString(), ": ", error.code().message())));
    }
    --busy_;
  }

  // As a gateway does with idle connections when it has too many.
  static bool WasClosed(Stream& stream) {
    pollfd socket{.fd = beast::get_lowest_layer(stream).socket().native_handle(), .events = POLLRDHUP};
    return poll(&socket, 1, 0) > 0;
  }

  asio::awaitable<Reply> Exchange(const Attempt& attempt) {
    std::unique_ptr<Stream> stream;
    while (!idle_.empty() && WasClosed(*idle_.back())) idle_.pop_back();
    if (idle_.empty()) {
      stream = co_await Connect(attempt.deadline);
    } else {
      stream = std::move(idle_.back());
      idle_.pop_back();
    }
    http::request<http::string_body> request(http::verb::post, "/v1/candidates", 11, BodyOf(attempt));
    request.set(http::field::host, address_.ToString());
    request.set(http::field::content_type, "application/json");
    request.prepare_payload();
    beast::get_lowest_layer(*stream).expires_after(attempt.deadline + kPatience - BootClock::now());
    co_await http::async_write(*stream, request);

    beast::flat_buffer buffer;
    buffer.reserve(16 << 10);
    Reply reply;
    co_await http::async_read(*stream, buffer, reply);
    if (reply.keep_alive()) idle_.push_back(std::move(stream));
    co_return reply;
  }

  asio::awaitable<std::unique_ptr<Stream>> Connect(Instant deadline) {
    std::unique_ptr<Stream> stream;
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      stream = std::make_unique<Stream>(loop_.io(), *tls_);
      stream->set_verify_callback(asio::ssl::host_name_verification(address_.TlsName()));
    } else {
      stream = std::make_unique<Stream>(loop_.io());
    }
    beast::tcp_stream& transport = beast::get_lowest_layer(*stream);
    transport.expires_after(deadline + kPatience - BootClock::now());
    const auto endpoints = tcp::resolver(loop_.io()).resolve(dialled_.host, std::to_string(address_.port));
    co_await transport.async_connect(endpoints);
    transport.socket().set_option(tcp::no_delay(true));
    if constexpr (std::is_same_v<Stream, TlsStream>) co_await stream->async_handshake(TlsStream::client);
    co_return stream;
  }

  void Report(uint64_t tag, const Reply& reply) const {
    v1::Refusal refusal;
    if (reply.result() == http::status::ok) {
      v1::CandidatesResponse response;
      if (ReadJson(reply.body(), UnknownFields::kIgnore, response).ok())
        return reports_.answered(tag, response);
    } else if (ReadJson(reply.body(), UnknownFields::kIgnore, refusal).ok()) {
      return reports_.failed(tag, StatusOf(refusal));
    }
    reports_.failed(tag, absl::UnknownError(absl::StrCat(address_.ToString(), " replied with HTTP ",
                                                         reply.result_int(), ", and not in the API's JSON")));
  }

  const HostPort address_;
  const HostPort dialled_;
  const TlsContext tls_;
  const LinkReports reports_;
  EventLoop loop_{"http client"};
  // Used on the loop's thread only.
  std::vector<std::unique_ptr<Stream>> idle_;
  size_t busy_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Client>> ConnectOverHttp(const std::vector<std::string>& gateways,
                                                        const Security& security) {
  ASSIGN_OR_RETURN(const TlsContext tls, TlsClientContext(security));
  const auto make_link = [tls](const Endpoint& address, LinkReports reports) -> std::unique_ptr<Link> {
    if (tls) return std::make_unique<HttpLink<TlsStream>>(address, tls, std::move(reports));
    return std::make_unique<HttpLink<beast::tcp_stream>>(address, tls, std::move(reports));
  };
  return Dispatcher::Make(gateways, make_link);
}

}  // namespace genpin
