#include "io/grpc/connection.h"

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"

namespace genpin::rpc {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kWriteBytes = 256 << 10;
// A stream's window covers 200,000 answers a second over a round trip of 8 ms.
constexpr uint32_t kStreamWindow = 4 << 20;
constexpr int32_t kConnectionWindow = 32 << 20;
constexpr uint32_t kMaxHeaderListBytes = 16 << 10;  // as in gRPC's libraries
// Callers keep their own deadlines. This only frees the streams, so it can be coarse.
constexpr std::chrono::seconds kSweepInterval(1);

std::string_view Text(const uint8_t* data, size_t size) {
  return {reinterpret_cast<const char*>(data), size};
}

}  // namespace

const nghttp2_option* Connection::Options() {
  static const nghttp2_option* const kOptions = [] {
    nghttp2_option* options = nullptr;
    CHECK_EQ(nghttp2_option_new(&options), 0);
    nghttp2_option_set_no_auto_window_update(options, 1);
    // The defaults suit browsers. A backend cancels all of its calls when their deadlines pass.
    nghttp2_option_set_stream_reset_rate_limit(options, 4 * kMaxStreams, 4 * kMaxStreams);
    nghttp2_option_set_glitch_rate_limit(options, 4 * kMaxStreams, 4 * kMaxStreams);
    return options;
  }();
  return kOptions;
}

nghttp2_nv Header(std::string_view name, std::string_view value) {
  const auto bytes = [](std::string_view text) {
    return reinterpret_cast<uint8_t*>(const_cast<char*>(text.data()));
  };
  return {bytes(name), bytes(value), name.size(), value.size(), NGHTTP2_NV_FLAG_NO_COPY_NAME};
}

bool EndsStream(const nghttp2_frame& frame) {
  return (frame.hd.type == NGHTTP2_HEADERS || frame.hd.type == NGHTTP2_DATA) &&
         (frame.hd.flags & NGHTTP2_FLAG_END_STREAM) != 0;
}

size_t Outgoing::MoveTo(std::span<uint8_t> buffer) {
  const size_t count = bytes.copy(reinterpret_cast<char*>(buffer.data()), buffer.size(), taken);
  taken += count;
  if (taken == bytes.size()) {
    std::string().swap(bytes);
    taken = 0;
  }
  return count;
}

Connection::Connection(Side side, net::Socket socket, TlsContext tls)
    : side_(side),
      tls_context_(std::move(tls)),
      socket_(std::move(socket), /*stamped=*/side == Side::kServer),
      liveness_(socket_.get_executor()),
      sweep_(socket_.get_executor()) {
  if (tls_context_) tls_.emplace(socket_, *tls_context_);
  nghttp2_session* session = nullptr;
  const auto create = side == Side::kServer ? nghttp2_session_server_new2 : nghttp2_session_client_new2;
  CHECK_EQ(create(&session, Callbacks(), this, Options()), 0);
  session_.reset(session);
  const nghttp2_settings_entry settings[] = {{NGHTTP2_SETTINGS_ENABLE_PUSH, 0},
                                             {NGHTTP2_SETTINGS_MAX_CONCURRENT_STREAMS, kMaxStreams},
                                             {NGHTTP2_SETTINGS_MAX_HEADER_LIST_SIZE, kMaxHeaderListBytes},
                                             {NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE, kStreamWindow}};
  nghttp2_submit_settings(session, NGHTTP2_FLAG_NONE, settings, std::size(settings));
  nghttp2_session_set_local_window_size(session, NGHTTP2_FLAG_NONE, 0, kConnectionWindow);
}

nghttp2_session_callbacks* Connection::Callbacks() {
  static nghttp2_session_callbacks* const kCallbacks = [] {
    nghttp2_session_callbacks* all = nullptr;
    CHECK_EQ(nghttp2_session_callbacks_new(&all), 0);
    nghttp2_session_callbacks_set_on_begin_headers_callback(
        all, [](nghttp2_session*, const nghttp2_frame*, void* self) {
          static_cast<Connection*>(self)->header_bytes_ = 0;
          return 0;
        });
    nghttp2_session_callbacks_set_on_header_callback(
        all, [](nghttp2_session*, const nghttp2_frame* frame, const uint8_t* name, size_t name_size,
                const uint8_t* value, size_t value_size, uint8_t, void* self) {
          return static_cast<Connection*>(self)->TakeHeader(frame->hd.stream_id, Text(name, name_size),
                                                            Text(value, value_size));
        });
    nghttp2_session_callbacks_set_on_data_chunk_recv_callback(
        all,
        [](nghttp2_session* session, uint8_t, int32_t stream, const uint8_t* data, size_t size, void* self) {
          // Only streams push back, so that a full one does not stall its neighbours.
          nghttp2_session_consume_connection(session, size);
          static_cast<Connection*>(self)->OnData(stream, Text(data, size));
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_recv_callback(
        all, [](nghttp2_session*, const nghttp2_frame* frame, void* self) {
          static_cast<Connection*>(self)->OnFrameReceived(*frame);
          return 0;
        });
    nghttp2_session_callbacks_set_on_frame_send_callback(
        all, [](nghttp2_session*, const nghttp2_frame* frame, void* self) {
          static_cast<Connection*>(self)->OnFrameSent(*frame);
          return 0;
        });
    nghttp2_session_callbacks_set_on_stream_close_callback(
        all, [](nghttp2_session*, int32_t stream, uint32_t error, void* self) {
          static_cast<Connection*>(self)->OnStreamClosed(stream, error);
          static_cast<Connection*>(self)->deadlines_.erase(stream);
          return 0;
        });
    return all;
  }();
  return kCallbacks;
}

int Connection::TakeHeader(int32_t stream, std::string_view name, std::string_view value) {
  header_bytes_ += name.size() + value.size() + 32;  // as HTTP/2 counts
  if (header_bytes_ <= kMaxHeaderListBytes) {
    OnHeader(stream, name, value);
    return 0;
  }
  nghttp2_submit_rst_stream(session(), NGHTTP2_FLAG_NONE, stream, NGHTTP2_ENHANCE_YOUR_CALM);
  OnHeadersTooLong();
  return NGHTTP2_ERR_TEMPORAL_CALLBACK_FAILURE;
}

// A server has many connections. TLS gives one record at a time.
size_t Connection::ReadBytes() const {
  if (tls_) return 16 << 10;
  return side_ == Side::kServer ? 32 << 10 : 64 << 10;
}

size_t Connection::OutputBytes() const {
  constexpr size_t kFrameBytes = 256;
  return output_.capacity() + (nghttp2_session_get_outbound_queue_size(session()) * kFrameBytes);
}

const nghttp2_data_provider2* Connection::Body() {
  static constexpr nghttp2_data_provider2 kBody{
      .read_callback = [](nghttp2_session*, int32_t stream, uint8_t* buffer, size_t size, uint32_t* flags,
                          nghttp2_data_source*, void* self) {
        return static_cast<Connection*>(self)->OnWritable(stream, {buffer, size}, *flags);
      }};
  return &kBody;
}

void Connection::WatchLiveness(std::chrono::seconds interval) {
  liveness_.expires_after(interval);
  liveness_.async_wait([this, self = shared_from_this(), interval](error_code) {
    if (closed_) return;
    if (++silent_intervals_ > 3) return Close(absl::UnavailableError("the other end has fallen silent"));
    if (!writing_) {
      output_.shrink_to_fit();
      OnTransfer();
    }
    if (silent_intervals_ == 2) {
      nghttp2_submit_ping(session(), NGHTTP2_FLAG_NONE, nullptr);
      Flush();
    }
    WatchLiveness(interval);
  });
}

void Connection::CancelAfter(int32_t stream, Instant deadline) {
  deadlines_[stream] = deadline;
  if (!sweeping_) CancelOverdueSoon();
}

bool Connection::Overdue(int32_t stream) const {
  const auto found = deadlines_.find(stream);
  return found != deadlines_.end() && found->second < BootClock::now();
}

void Connection::CancelOverdueSoon() {
  sweeping_ = true;
  sweep_.expires_after(kSweepInterval);
  sweep_.async_wait([this, self = shared_from_this()](error_code) {
    sweeping_ = false;
    if (closed_ || deadlines_.empty()) return;
    // A refusal that is on its way at the deadline tells the client more than a reset does.
    const Instant limit = BootClock::now() - kSweepInterval;
    for (auto& [stream, deadline] : deadlines_) {
      if (deadline > limit || deadline == Instant::min()) continue;
      nghttp2_submit_rst_stream(session(), NGHTTP2_FLAG_NONE, stream, NGHTTP2_CANCEL);
      deadline = Instant::min();  // One reset is enough, however long it waits for the socket.
    }
    Flush();
    CancelOverdueSoon();
  });
}

void Connection::Start() {
  if (!tls_) return OnConnected();
  const auto role = side_ == Side::kServer ? asio::ssl::stream_base::server : asio::ssl::stream_base::client;
  tls_->async_handshake(role, [this, self = shared_from_this()](error_code error) {
    if (error) return Fail(error);
    OnConnected();
  });
}

void Connection::OnConnected() {
  input_ = std::make_unique_for_overwrite<uint8_t[]>(ReadBytes());
  Read();
  Write();
}

void Connection::ResumeReading() {
  if (paused_ && !closed_) Read();
}

void Connection::Read() {
  paused_ = !MayRead();
  if (paused_) return;
  auto on_read = [this, self = shared_from_this()](error_code error, size_t bytes) {
    if (closed_) return;
    if (error) return Fail(error);
    // Input does not keep alive a connection that is only waiting for its peer to close.
    if (nghttp2_session_want_read(session()) != 0) silent_intervals_ = 0;
    if (const auto result = nghttp2_session_mem_recv2(session(), input_.get(), bytes); result < 0) {
      return Close(
          absl::UnavailableError(absl::StrCat("not HTTP/2: ", nghttp2_strerror(static_cast<int>(result)))));
    }
    OnTransfer();
    if (closed_) return;
    Flush();
    Read();
  };
  const auto buffer = asio::buffer(input_.get(), ReadBytes());
  if (tls_) return tls_->async_read_some(buffer, std::move(on_read));
  socket_.async_read_some(buffer, std::move(on_read));
}

void Connection::Flush() {
  if (std::exchange(writing_, true)) return;
  asio::post(socket_.get_executor(), [this, self = shared_from_this()] { Write(); });
}

void Connection::Write() {
  if (closed_) return;
  output_.clear();
  while (output_.size() < kWriteBytes) {
    const uint8_t* data = nullptr;
    const nghttp2_ssize size = nghttp2_session_mem_send2(session(), &data);
    if (size < 0) return Close(absl::InternalError(nghttp2_strerror(static_cast<int>(size))));
    if (size == 0) break;
    output_.append(Text(data, size));
  }
  OnTransfer();
  if (closed_) return;
  if (output_.empty()) {
    writing_ = false;
    if (nghttp2_session_want_read(session()) != 0) return;
    if (side_ == Side::kClient) return Close(absl::UnavailableError("the connection was closed"));
    // Closing with input unread would reset the connection and lose answers, so the client closes.
    error_code ignored;
    std::ignore = socket().shutdown(net::Socket::shutdown_send, ignored);
    return;
  }
  auto on_written = [this, self = shared_from_this()](error_code error, size_t) {
    if (error) return Fail(error);
    Write();
  };
  // Left to itself, Asio writes 64 KB at a time.
  const auto in_one_go = [](error_code error, size_t) { return error ? 0 : 2 * kWriteBytes; };
  if (tls_) return asio::async_write(*tls_, asio::buffer(output_), in_one_go, std::move(on_written));
  asio::async_write(socket_, asio::buffer(output_), in_one_go, std::move(on_written));
}

void Connection::Close(const absl::Status& why) {
  if (std::exchange(closed_, true)) return;
  error_code ignored;
  std::ignore = socket().close(ignored);
  liveness_.cancel();
  sweep_.cancel();
  OnClosed(why);
}

}  // namespace genpin::rpc
