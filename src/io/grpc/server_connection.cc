#include "io/grpc/server_connection.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "base/status.h"
#include "base/text.h"
#include "io/net/wakeups.h"

namespace genpin::rpc {
namespace {

// What nghttp2, this class and a call keep for an open stream.
constexpr size_t kStreamBytes = 2560;
// Buffers of up to this size count as part of that, so that an ordinary call has no charge of its own.
constexpr size_t kSmallBufferBytes = 1100;
constexpr std::chrono::seconds kLivenessInterval(20);
// Clients refuse long headers, and would lose the status code with them.
constexpr size_t kMaxStatusMessage = 2000;
constexpr std::string_view kEncodings = "identity,deflate,gzip";
// Tells the pings for calls from those for liveness.
constexpr uint8_t kEchoData[8] = {1};

}  // namespace

void ServerCall::Wake() const { wakeups_->Add({connection_, stream_}); }

absl::Status NoRoom() {
  return absl::ResourceExhaustedError(
      "this connection holds too much memory; read its answers, or end some calls");
}

ServerConnection::ServerConnection(net::Socket socket, net::OpenAccount account, Site& site,
                                   std::shared_ptr<Wakeups> wakeups, net::Turns& turns, uint64_t id,
                                   std::function<void()> on_closed)
    : Connection(Side::kServer, std::move(socket), site.tls),
      open_account_(std::move(account)),
      account_(open_account_->shared_from_this()),
      upkeep_(*account_),
      site_(site),
      wakeups_(std::move(wakeups)),
      turns_(turns),
      id_(id),
      on_closed_(std::move(on_closed)) {}

void ServerConnection::Serve() {
  account_->OnEviction(std::bind_front(&ServerConnection::Evict, this));
  WatchLiveness(kLivenessInterval);
  Start();
}

void ServerConnection::Evict(Duration grace) {
  const auto close = [self = weak_from_this()] {
    if (const auto alive = self.lock()) alive->Close(absl::ResourceExhaustedError("evicted"));
  };
  if (grace == Duration() || streams_.empty()) return close();
  TakeNoMoreCalls();
  RunAfter(socket().get_executor().context(), grace, close);
}

void ServerConnection::OnTransfer() {
  const size_t bytes = (streams_.size() * kStreamBytes) + OutputBytes();
  std::exchange(heard_message_, false) ? upkeep_.Renew(bytes) : upkeep_.Set(bytes);
  // Open streams need two frames each at most. More are resets for a client that sends and never reads.
  if (nghttp2_session_get_outbound_queue_size(session()) <= size_t{3} * kMaxStreams) return;
  account_->budget().options().on_eviction(net::Eviction::kUnreadFrames);
  Close(absl::ResourceExhaustedError("the client does not read"));
}

// A stream's window takes a whole message, so only the socket can hold one back.
bool ServerConnection::MayRead() {
  if (waiting_ == 0) return true;
  pause_.expires_after(net::Upload::kAskAgain);
  pause_.async_wait([this, self = shared_from_this()](const boost::system::error_code& cancelled) {
    if (!cancelled && !closed()) ReserveAgain(waiting_);
  });
  return false;
}

void ServerConnection::Reserve(int32_t id, Stream& stream) {
  using enum net::Upload::State;
  if (!stream.upload) {
    const size_t next = stream.reader.NextBytes();
    if (next <= net::Upload::kSmallBytes || next <= stream.reader.buffered()) return;
    // Its last read may bring the start of another.
    stream.upload =
        std::make_unique<net::Upload>(*account_, std::min(next, kMaxMessageBytes) + net::Upload::kReadBytes,
                                      [this, id] { ReserveAgain(id); });
    ++uploads_;
  }
  if (stream.reader.NextMayExceed(0)) return;  // It is whole.
  const net::Upload::State state = stream.upload->MakeRoom(stream.reader.Buffer());
  // A wait would also stop the connection's other uploads, whose memory this one may be waiting for.
  if (state == kRefused || (state == kWaiting && uploads_ > 1))
    return End(id, stream, absl::ResourceExhaustedError("the server is short of memory; try again"));
  if (state == kWaiting) waiting_ = id;
  ChargeBuffers(stream);
}

void ServerConnection::ReserveAgain(int32_t id) {
  if (waiting_ == id) waiting_ = 0;
  if (Stream* stream = Find(id)) Reserve(id, *stream);
  Flush();
  ResumeReading();
}

void ServerConnection::EndUpload(Stream& stream) {
  if (std::exchange(stream.upload, nullptr)) --uploads_;
}

ServerConnection::Stream* ServerConnection::Find(int32_t id) {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second;
}

void ServerConnection::OnHeader(int32_t id, std::string_view name, std::string_view value) {
  // nghttp2 has checked that a request names one path, and names it before any plain header.
  if (name == ":path") {
    Stream& stream = streams_[id];
    stream.buffers = net::Charge(*account_);
    if (const auto method = site_.methods.find(value); method != site_.methods.end()) {
      stream.call = method->second();
    }
    return;
  }
  Stream* stream = Find(id);
  if (stream == nullptr) return;
  if (name == "content-type") {
    const std::string_view type = absl::StripAsciiWhitespace(value.substr(0, value.find(';')));
    stream->is_grpc = type == "application/grpc" || type == "application/grpc+proto";
  } else if (name == "grpc-encoding") {
    stream->reader.SetEncoding(value);
  } else if (name == "grpc-timeout") {
    if (const std::optional<Duration> timeout = ParseTimeout(value)) stream->deadline = arrived() + *timeout;
  } else if (name == net::TraceParent::kHeader && stream->call) {
    stream->call->trace_parent_ = net::TraceParent(value);
  }
}

void ServerConnection::OnFrameReceived(const nghttp2_frame& frame) {
  if (frame.hd.type == NGHTTP2_PING && (frame.hd.flags & NGHTTP2_FLAG_ACK) != 0 &&
      std::ranges::equal(frame.ping.opaque_data, kEchoData))
    return OnEcho();
  const int32_t id = frame.hd.stream_id;
  const bool is_request = frame.hd.type == NGHTTP2_HEADERS && frame.headers.cat == NGHTTP2_HCAT_REQUEST;
  Stream* stream = Find(id);
  if (stream == nullptr) {
    if (is_request) nghttp2_submit_rst_stream(session(), NGHTTP2_FLAG_NONE, id, NGHTTP2_PROTOCOL_ERROR);
    return;
  }
  if (is_request) BeginCall(id, *stream);
  if (stream->begun && EndsStream(frame)) {
    stream->input_ended = true;
    Feed(id, *stream);
  }
}

void ServerConnection::BeginCall(int32_t id, Stream& stream) {
  stream.begun = true;
  if (stream.deadline != Instant::max()) CancelAfter(id, stream.deadline);
  if (!stream.is_grpc) return End(id, stream, absl::InvalidArgumentError("this port serves only gRPC"));
  if (!stream.call) return End(id, stream, absl::UnimplementedError("no such method"));
  if (!account_->HasRoom()) return End(id, stream, NoRoom());
  stream.call->wakeups_ = wakeups_;
  stream.call->account_ = account_;
  stream.call->connection_ = id_;
  stream.call->stream_ = id;
  stream.call->deadline_ = stream.deadline;
  Respond(id, stream);
}

void ServerConnection::OnHeadersTooLong() {
  account_->budget().options().on_refusal(absl::StatusCode::kResourceExhausted);
}

void ServerConnection::OnData(int32_t id, std::string_view bytes) {
  Stream* stream = Find(id);
  if (stream == nullptr || !stream->begun || stream->status) return;
  if (!account_->HasRoom()) return End(id, *stream, NoRoom());
  stream->reader.Append(bytes, arrived());
  stream->withheld_window += bytes.size();
  Feed(id, *stream);
  Reserve(id, *stream);
}

void ServerConnection::Feed(int32_t id, Stream& stream, bool has_turn) {
  if (const absl::Status status = DeliverMessages(id, stream, has_turn); !status.ok())
    return End(id, stream, status);
  // A whole message that the call does not want yet is no stalled upload.
  if (!stream.awaits_turn && stream.reader.NextMayExceed(0)) EndUpload(stream);
  stream.reader.Trim();
  ChargeBuffers(stream);
}

void ServerConnection::ChargeBuffers(Stream& stream) {
  const size_t reserved = stream.upload ? std::min(stream.upload->bytes(), stream.reader.memory()) : 0;
  const size_t bytes = stream.reader.memory() - reserved + stream.outgoing.bytes.capacity();
  stream.buffers.Set(bytes > kSmallBufferBytes ? bytes : 0);
}

void ServerConnection::AskForTurn() {
  turns_.Add(socket().get_executor().context(), [this, self = weak_from_this()] {
    if (const auto alive = self.lock(); alive && !closed()) TakeTurn();
  });
}

void ServerConnection::TakeTurn() {
  if (Stream* stream = Find(awaiting_turn_.front())) {
    stream->awaits_turn = false;
    Feed(awaiting_turn_.front(), *stream, /*has_turn=*/true);
    Flush();
  }
  awaiting_turn_.pop_front();
  if (!awaiting_turn_.empty()) AskForTurn();
}

absl::Status ServerConnection::DeliverMessages(int32_t id, Stream& stream, bool has_turn) {
  while (!stream.status && !stream.awaits_turn && stream.call->WantsInput()) {
    if (stream.reader.NextMayExceed(net::Turns::kLargeInputBytes) && !std::exchange(has_turn, false)) {
      stream.awaits_turn = true;
      awaiting_turn_.push_back(id);
      if (awaiting_turn_.size() == 1) AskForTurn();
      break;
    }
    ASSIGN_OR_RETURN(const std::optional<std::string_view> message, stream.reader.Next());
    if (message) {
      EndUpload(stream);
      if (!account_->HasRoom()) return NoRoom();
      account_->NoteRequest(arrived());
      heard_message_ = true;
      stream.buffers.Set(0);  // What is buffered is young again.
      stream.call->arrived_ = stream.reader.arrived();
      stream.call->backlog_since_ = backlog_since();
      stream.call->OnMessage(*message);
      continue;
    }
    if (stream.withheld_window > 0) {
      nghttp2_session_consume_stream(session(), id, std::exchange(stream.withheld_window, 0));
    }
    if (!std::exchange(stream.input_ended, false)) break;
    if (stream.reader.buffered() > 0) return absl::InvalidArgumentError("the call ended inside a message");
    stream.call->OnInputEnd();
    Respond(id, stream);
    break;
  }
  return absl::OkStatus();
}

void ServerConnection::Wake(int32_t id) {
  Stream* stream = Find(id);
  if (stream == nullptr) return;
  Respond(id, *stream);
  Feed(id, *stream);
  if (stream->call && stream->call->WantsEcho()) {
    to_ping_.push_back(id);
    Ping();
  }
  Flush();
}

void ServerConnection::Ping() {
  if (!pinged_.empty() || to_ping_.empty()) return;
  pinged_.swap(to_ping_);
  nghttp2_submit_ping(session(), NGHTTP2_FLAG_NONE, kEchoData);
}

void ServerConnection::OnEcho() {
  for (const int32_t id : std::exchange(pinged_, {})) {
    if (const Stream* stream = Find(id); stream && stream->call) stream->call->OnEcho();
  }
  Ping();
}

void ServerConnection::Respond(int32_t id, Stream& stream) {
  if (stream.responding) {
    nghttp2_session_resume_data(session(), id);
    return;
  }
  if (!stream.status) stream.status = stream.call->Pull(stream.outgoing.bytes);
  if (!stream.outgoing.empty()) {
    const nghttp2_nv headers[] = {Header(":status", "200"), Header("content-type", "application/grpc"),
                                  Header("grpc-accept-encoding", kEncodings)};
    nghttp2_submit_response2(session(), id, headers, std::size(headers), Body());
    stream.responding = true;
  } else if (stream.status) {
    SubmitStatus(id, stream);
    stream.responding = true;
  }
  ChargeBuffers(stream);
}

void ServerConnection::End(int32_t id, Stream& stream, const absl::Status& status) {
  account_->budget().options().on_refusal(status.code());
  if (!stream.status) stream.status = status;
  stream.call = nullptr;
  stream.reader.Clear();
  EndUpload(stream);
  ChargeBuffers(stream);
  Respond(id, stream);
}

nghttp2_ssize ServerConnection::OnWritable(int32_t id, std::span<uint8_t> buffer, uint32_t& flags) {
  Stream& stream = streams_.at(id);
  if (stream.outgoing.empty() && !stream.status) {
    stream.status = stream.call->Pull(stream.outgoing.bytes);
    // Pulling may have made room for input.
    if (!stream.outgoing.empty() && (stream.withheld_window > 0 || stream.input_ended)) stream.call->Wake();
  }
  if (stream.outgoing.empty() && !stream.status) return NGHTTP2_ERR_DEFERRED;
  const size_t bytes = stream.outgoing.MoveTo(buffer);
  ChargeBuffers(stream);
  if (stream.outgoing.empty() && stream.status) {
    flags |= NGHTTP2_DATA_FLAG_EOF | NGHTTP2_DATA_FLAG_NO_END_STREAM;
    SubmitStatus(id, stream);
  }
  return static_cast<nghttp2_ssize>(bytes);
}

// A failure before any message goes in the only headers, since gRPC's retry policies act on no other.
void ServerConnection::SubmitStatus(int32_t id, const Stream& stream) {
  const std::string code = std::to_string(stream.status->raw_code());
  if (!stream.status->ok() && *stream.status != last_status_) {
    last_status_ = *stream.status;
    last_message_ = PercentEncode(ValidUtf8(last_status_.message().substr(0, kMaxStatusMessage)));
  }
  const std::string_view message = stream.status->ok() ? std::string_view() : last_message_;
  absl::InlinedVector<nghttp2_nv, 6> headers;
  if (!stream.responding) {
    // Any other client would take a 200 for success.
    headers = {Header(":status", stream.is_grpc ? "200" : "415"), Header("content-type", "application/grpc"),
               Header("grpc-accept-encoding", kEncodings)};
  }
  headers.push_back(Header("grpc-status", code));
  if (!message.empty()) headers.push_back(Header("grpc-message", message));
  std::optional<absl::Cord> reason = stream.status->GetPayload(kReasonKey);
  if (reason) headers.push_back(Header(kReasonKey, reason->Flatten()));
  if (stream.responding) {
    nghttp2_submit_trailer(session(), id, headers.data(), headers.size());
  } else {
    nghttp2_submit_response2(session(), id, headers.data(), headers.size(), nullptr);
  }
}

void ServerConnection::OnFrameSent(const nghttp2_frame& frame) {
  // The call is over, but its stream would stay open until the client stopped sending.
  if (EndsStream(frame) && nghttp2_session_get_stream_remote_close(session(), frame.hd.stream_id) == 0) {
    nghttp2_submit_rst_stream(session(), NGHTTP2_FLAG_NONE, frame.hd.stream_id, NGHTTP2_NO_ERROR);
  }
}

void ServerConnection::OnStreamClosed(int32_t id, uint32_t /*error_code*/) {
  if (Stream* stream = Find(id)) EndUpload(*stream);
  streams_.erase(id);
}

void ServerConnection::OnClosed(const absl::Status& /*why*/) {
  streams_.clear();
  open_account_.reset();
  on_closed_();
}

void ServerConnection::Drain() {
  // Long enough for the calls that a client started before it heard of the drain to arrive.
  constexpr std::chrono::milliseconds kNotice(250);
  if (!drain_announced_) {
    drain_announced_ = BootClock::now();
    nghttp2_submit_shutdown_notice(session());
    return Flush();
  }
  if (BootClock::now() >= *drain_announced_ + kNotice) TakeNoMoreCalls();
}

void ServerConnection::TakeNoMoreCalls() {
  if (std::exchange(draining_, true)) return;
  nghttp2_submit_goaway(session(), NGHTTP2_FLAG_NONE, nghttp2_session_get_last_proc_stream_id(session()),
                        NGHTTP2_NO_ERROR, nullptr, 0);
  for (auto& [id, stream] : streams_) {
    if (!stream.begun || stream.status) continue;
    stream.call->OnDrain();
    Respond(id, stream);
  }
  Flush();
}

}  // namespace genpin::rpc
