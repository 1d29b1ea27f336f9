#include "io/grpc/client_connection.h"

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/ssl/host_name_verification.hpp>

#include "absl/strings/numbers.h"
#include "base/status.h"
#include "io/net/look_up.h"

namespace genpin::rpc {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr std::chrono::seconds kLivenessInterval(3);
constexpr size_t kMaxCalls = 65'536;

absl::Status DeliverMessages(MessageReader& reader, ClientCall& call) {
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<std::string_view> message, reader.Next());
    if (!message) return absl::OkStatus();
    RETURN_IF_ERROR(call.OnMessage(*message));
  }
}

}  // namespace

std::shared_ptr<ClientConnection> ClientConnection::Open(asio::io_context& loop, HostPort server,
                                                         TlsContext tls, Dialing dialing,
                                                         size_t first_address, const std::string& address) {
  auto connection = std::make_shared<ClientConnection>(loop, std::move(server), std::move(tls), dialing);
  connection->WatchLiveness(kLivenessInterval);
  connection->Dial(address.empty() ? connection->server_.host : address, first_address);
  return connection;
}

ClientConnection::ClientConnection(asio::io_context& loop, HostPort server, TlsContext context,
                                   Dialing dialing)
    : Connection(Side::kClient, net::Socket(loop), std::move(context)),
      server_(std::move(server)),
      authority_(server_.ToString()) {
  if (tls() == nullptr) return;
  constexpr unsigned char kHttp2[] = {2, 'h', '2'};
  SSL_set_alpn_protos(tls()->native_handle(), kHttp2, sizeof kHttp2);
  const std::string name = server_.TlsName();
  SSL_set_tlsext_host_name(tls()->native_handle(), name.c_str());
  if (dialing == Dialing::kNamedHost) tls()->set_verify_callback(asio::ssl::host_name_verification(name));
}

void ClientConnection::Dial(const std::string& host, size_t first_address) {
  auto on_connected = [this, self = shared_from_this()](error_code error, const tcp::endpoint&) {
    if (closed()) return;
    if (error) return Fail(error);
    std::ignore = socket().set_option(tcp::no_delay(true), error);
    net::LimitUnsentBytes(socket().native_handle());
    unanswered_ = true;
    Start();
  };
  net::Resolve(
      socket().get_executor(), {host, server_.port}, [this] { return !closed(); },
      [this, on_connected, first_address](absl::StatusOr<net::Endpoints> found) {
        if (!found.ok()) return Close(found.status());
        std::ranges::rotate(*found, found->begin() + static_cast<ptrdiff_t>(first_address % found->size()));
        asio::async_connect(socket(), *found, on_connected);
      });
}

bool ClientConnection::TakesCalls() const {
  return !closed() && nghttp2_session_check_request_allowed(session()) != 0;
}

int32_t ClientConnection::Begin(std::string_view method, uint32_t timeout_ms,
                                std::shared_ptr<ClientCall> call) {
  const std::string timeout = absl::StrCat(timeout_ms, "m");
  const nghttp2_nv headers[] = {Header(":method", "POST"),
                                Header(":scheme", tls() != nullptr ? "https" : "http"),
                                Header(":path", method),
                                Header(":authority", authority_),
                                Header("content-type", "application/grpc"),
                                Header("te", "trailers"),
                                Header("grpc-timeout", timeout)};
  const size_t count = std::size(headers) - (timeout_ms == 0 ? 1 : 0);
  const int32_t id = streams_.size() < kMaxCalls
                         ? nghttp2_submit_request2(session(), nullptr, headers, count, Body(), nullptr)
                         : -1;
  if (id < 0) {
    call->OnDone(absl::UnavailableError(absl::StrCat(authority_, ": the connection takes no more calls")));
    return id;
  }
  streams_[id].call = std::move(call);
  if (timeout_ms != 0) CancelAfter(id, BootClock::now() + std::chrono::milliseconds(timeout_ms));
  // After 2^30 calls the connection has no stream ids left, and closes when these have ended.
  if (!TakesCalls()) nghttp2_submit_goaway(session(), NGHTTP2_FLAG_NONE, 0, NGHTTP2_NO_ERROR, nullptr, 0);
  Flush();
  return id;
}

void ClientConnection::Wake(int32_t stream) {
  nghttp2_session_resume_data(session(), stream);
  Flush();
}

nghttp2_ssize ClientConnection::OnWritable(int32_t id, std::span<uint8_t> buffer, uint32_t& flags) {
  Stream& stream = streams_.at(id);
  if (stream.outgoing.empty()) stream.output_ended = stream.call->Pull(stream.outgoing.bytes, !TakesCalls());
  if (stream.outgoing.empty() && !stream.output_ended) return NGHTTP2_ERR_DEFERRED;
  const size_t bytes = stream.outgoing.MoveTo(buffer);
  if (stream.outgoing.empty() && stream.output_ended) flags |= NGHTTP2_DATA_FLAG_EOF;
  return static_cast<nghttp2_ssize>(bytes);
}

void ClientConnection::OnHeader(int32_t id, std::string_view name, std::string_view value) {
  const auto stream = streams_.find(id);
  if (stream == streams_.end()) return;
  if (int code = 0; name == "grpc-status" && absl::SimpleAtoi(value, &code)) {
    stream->second.code = static_cast<absl::StatusCode>(code);
  } else if (name == "grpc-message") {
    stream->second.message = PercentDecode(value);
  } else if (name == kReasonKey) {
    stream->second.reason.emplace(value);
  } else if (name == "grpc-encoding") {
    stream->second.reader.SetEncoding(value);
  } else if (name == ":status") {
    std::ignore = absl::SimpleAtoi(value, &stream->second.http_status);  // nghttp2 has checked it.
  }
}

void ClientConnection::OnData(int32_t id, std::string_view bytes) {
  const auto found = streams_.find(id);
  if (found == streams_.end() || found->second.code) return;
  Stream& stream = found->second;
  nghttp2_session_consume_stream(session(), id, bytes.size());
  if (stream.http_status != 200) return;  // a proxy's error page
  stream.reader.Append(bytes);
  if (const absl::Status status = DeliverMessages(stream.reader, *stream.call); !status.ok()) {
    stream.code = status.code();
    stream.message = status.message();
    nghttp2_submit_rst_stream(session(), NGHTTP2_FLAG_NONE, id, NGHTTP2_CANCEL);
  }
}

void ClientConnection::OnFrameReceived(const nghttp2_frame& frame) {
  unanswered_ = false;
  // The call is over, but its stream would stay open for as long as we might send.
  if (EndsStream(frame) && nghttp2_session_get_stream_local_close(session(), frame.hd.stream_id) == 0) {
    nghttp2_submit_rst_stream(session(), NGHTTP2_FLAG_NONE, frame.hd.stream_id, NGHTTP2_NO_ERROR);
  }
  if (frame.hd.type != NGHTTP2_GOAWAY) return;
  for (const auto& [id, stream] : streams_) nghttp2_session_resume_data(session(), id);
}

void ClientConnection::OnStreamClosed(int32_t id, uint32_t error_code) {
  const auto entry = streams_.extract(id);
  if (entry) entry.mapped().call->OnDone(Outcome(id, entry.mapped(), error_code));
}

absl::Status ClientConnection::Outcome(int32_t id, const Stream& stream, uint32_t error_code) const {
  if (stream.code) {
    absl::Status status(*stream.code, stream.message);
    if (stream.reason) status.SetPayload(kReasonKey, *stream.reason);
    return status;
  }
  if (stream.http_status != 200) {
    return {CodeForHttpStatus(stream.http_status),
            absl::StrCat(authority_, ": the reply is HTTP ", stream.http_status, ", and not gRPC")};
  }
  if (Overdue(id)) return absl::DeadlineExceededError(absl::StrCat(authority_, ": no reply in time"));
  return {CodeForReset(error_code), absl::StrCat(authority_, ": the call ended without a gRPC status (",
                                                 nghttp2_http2_strerror(error_code), ")")};
}

void ClientConnection::OnClosed(const absl::Status& why) {
  const char* hint = unanswered_ && tls() == nullptr ? " (if it uses TLS, give --tls-dir)" : "";
  const absl::Status status(why.code(), absl::StrCat(authority_, ": ", why.message(), hint));
  for (const auto& [id, stream] : std::exchange(streams_, {})) stream.call->OnDone(status);
}

}  // namespace genpin::rpc
