#include "io/http/worker.h"

#include <array>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <chrono>

#include "absl/cleanup/cleanup.h"
#include "absl/log/log.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "io/http/request_parser.h"
#include "io/net/stamped_socket.h"

namespace genpin {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using net::Socket;
using enum net::Upload::State;
using namespace std::chrono_literals;

template <typename T>
using Task = asio::awaitable<T, net::Executor>;
using PlainStream = net::StampedSocket&;
using TlsStream = asio::ssl::stream<PlainStream>;

constexpr auto kAwait = asio::as_tuple(asio::deferred);
// The longest legal history and exclusion list take 0.7 MB as JSON.
constexpr size_t kMaxBodyBytes = size_t{4} << 20;
constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr auto kIdleTime = 75s;  // above the 60 s for which common load balancers reuse a connection
constexpr auto kTransferTime = 10s;
constexpr auto kHandlerTime = 10s;
constexpr auto kLingerTime = 1s;
constexpr auto kRenewalAge = 1s;  // or a client that comes straight back would connect for each request

HttpResponse Error(unsigned status, std::string_view text) {
  return {.status = status, .body = absl::StrCat(text, "\n")};
}

// What to tell a client whose request could not be read. Nothing, if it has gone or fallen silent.
std::optional<HttpResponse> ErrorFor(beast::error_code error) {
  if (error == asio::error::no_memory) return Error(429, "the server is short of memory; try again");
  if (error == http::error::body_limit) return Error(413, "the body is over 4 MiB");
  if (error == http::error::header_limit) return Error(431, "the header is over 16 KiB");
  const bool malformed = error.category() == make_error_code(http::error::bad_method).category() &&
                         error != http::error::end_of_stream && error != http::error::partial_message;
  if (malformed) return Error(400, absl::StrCat("not an HTTP/1.1 request: ", error.message()));
  return std::nullopt;
}

// Keep-alive is put in words, since a client of HTTP/1.0 would otherwise wait for the connection to close.
std::string HeaderOf(const HttpResponse& response, bool keep_alive) {
  const std::string_view reason = http::obsolete_reason(static_cast<http::status>(response.status));
  return absl::StrCat("HTTP/1.1 ", response.status, " ", reason, "\r\nContent-Type: ", response.content_type,
                      "\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nConnection: ",
                      keep_alive ? "keep-alive" : "close", "\r\nContent-Length: ", response.body.size(),
                      "\r\n\r\n");
}

// Where a handler's reply meets the connection that waits for it. Used on the loop's thread only.
struct Rendezvous {
  explicit Rendezvous(const net::Executor& executor) : timer(executor, kHandlerTime) {}

  asio::steady_timer timer;
  HttpRender render;
};

// A socket that is closed when its time is up. Shared, since the timer may fire as the connection ends.
struct Transport : std::enable_shared_from_this<Transport> {
  explicit Transport(Socket accepted) : stream(std::move(accepted)), timer(stream.get_executor()) {}

  // Setting the timer may take a system call, so a later end is only noted.
  void ExpireAfter(std::chrono::seconds time) {
    end = std::chrono::steady_clock::now() + time;
    if (!std::exchange(watched, true) || end < timer.expiry()) Watch();
  }

  void Watch() {
    timer.expires_at(end);
    timer.async_wait([weak = weak_from_this()](beast::error_code cancelled) {
      if (const std::shared_ptr<Transport> self = weak.lock(); self && !cancelled)
        std::chrono::steady_clock::now() < self->end ? self->Watch() : self->Close();
    });
  }

  void Close() {
    beast::error_code ignored;
    std::ignore = stream.socket().close(ignored);
  }

  net::StampedSocket stream;
  asio::steady_timer timer;
  std::chrono::steady_clock::time_point end;
  bool watched = false;
};

}  // namespace

struct HttpWorker::Reply {
  std::weak_ptr<Rendezvous> meeting;
  HttpRender render;
};

template <typename Stream>
class HttpWorker::Connection {
 public:
  static void Spawn(HttpWorker& worker, Socket socket, net::OpenAccount account) {
    asio::co_spawn(worker.loop_, Run(&worker, std::move(socket), std::move(account)),
                   [](const std::exception_ptr& error) {
                     if (error)
                       LOG_EVERY_N_SEC(ERROR, 10) << "an HTTP handler failed, and its connection was closed";
                   });
  }

 private:
  Connection(HttpWorker* worker, Socket socket, net::OpenAccount account)
      : worker_(*worker),
        site_(*worker->site_),
        transport_(std::make_shared<Transport>(std::move(socket))),
        account_(std::move(account)) {
    account_->OnEviction(std::bind_front(&Connection::Evict, this));
  }

  void Evict(Duration grace) {
    beast::error_code ignored;
    if (grace == Duration() || (!answering_ && socket().available(ignored) == 0)) return transport_->Close();
    evicted_ = true;
    RunAfter(worker_.loop_, grace, [weak = std::weak_ptr(transport_)] {
      if (const std::shared_ptr<Transport> transport = weak.lock()) transport->Close();
    });
  }

  static Task<void> Run(HttpWorker* worker, Socket socket, net::OpenAccount account) {
    const absl::Cleanup leave = [worker] { --worker->connections_; };
    Connection connection(worker, std::move(socket), std::move(account));
    bool open = co_await connection.Handshake();
    while (open) open = co_await connection.Exchange();
  }

  Stream MakeStream() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      return TlsStream(transport_->stream, *site_.tls);
    } else {
      return transport_->stream;
    }
  }

  Socket& socket() { return transport_->stream.socket(); }

  // Until the result dies, the worker may close this connection to drain.
  auto MarkIdle() {
    const auto place = worker_.idle_.insert(worker_.idle_.end(), &socket());
    return absl::Cleanup([this, place] { worker_.idle_.erase(place); });
  }

  Task<bool> Handshake() {
    if constexpr (std::is_same_v<Stream, TlsStream>) {
      const auto idle = MarkIdle();
      transport_->ExpireAfter(kTransferTime);
      const auto [error] = co_await stream_.async_handshake(TlsStream::server, kAwait);
      if (error) co_return false;
    }
    co_return true;
  }

  // Answers one request, and says whether the connection can carry another.
  Task<bool> Exchange() {
    RequestParser request;
    request.header_limit(kMaxHeaderBytes);
    request.body_limit(kMaxBodyBytes);
    beast::error_code error = co_await ReadHeader(request);
    if (!error && !request.is_done()) error = co_await ReadBody(request);
    if (error) {
      FreeBody(request);
      co_return co_await Reject(ErrorFor(error));
    }
    account_->NoteRequest(transport_->stream.arrived());
    transport_->ExpireAfter(kHandlerTime + kTransferTime);

    answering_ = true;
    const HttpRender render = co_await Route(request);
    FreeBody(request);
    const bool renew = site_.renewing && BootClock::now() > opened_ + kRenewalAge;
    const bool keep_alive = request.keep_alive() && !site_.draining && !renew && !evicted_;
    const bool written = co_await Write(render(), keep_alive, request.method() == http::verb::head);
    answering_ = false;
    co_return written && keep_alive && !site_.draining && !evicted_;
  }

  Task<beast::error_code> ReadHeader(RequestParser& request) {
    const auto idle = MarkIdle();
    transport_->ExpireAfter(kIdleTime);
    const auto [error, bytes] = co_await http::async_read_header(stream_, buffer_, request, kAwait);
    co_return error;
  }

  Task<beast::error_code> ReadBody(RequestParser& request) {
    transport_->ExpireAfter(kTransferTime);
    // Beast reads no more than the buffer's capacity at a time.
    buffer_.reserve(net::Upload::kReadBytes);
    request.eager(true);
    if (request.expects_continue()) {
      const http::response<http::empty_body> proceed(http::status::continue_, 11);
      co_await http::async_write(stream_, proceed, kAwait);
    }
    beast::error_code error;
    while (!error && !request.is_done()) {
      // A chunked body does not tell its length.
      if (request.content_length().value_or(request.body().size()) <= net::Upload::kSmallBytes) {
        small_body_.Set(request.body().capacity());
        if (!account_->HasRoom()) co_return asio::error::no_memory;
      } else if (!co_await Reserve(request)) {
        co_return asio::error::no_memory;
      }
      // Beast would pass through the loop even for a body that came with its header.
      if (!request.chunked() && buffer_.size() > 0) {
        buffer_.consume(request.put(buffer_.data(), error));
        continue;
      }
      error = std::get<0>(co_await http::async_read_some(stream_, buffer_, request, kAwait));
    }
    co_return error && upload_ && upload_->state() == kRefused ? asio::error::no_memory : error;
  }

  // Waits until the body has memory for one more read. False if it gets none.
  Task<bool> Reserve(RequestParser& request) {
    if (!upload_) {
      upload_.emplace(*account_, request.content_length().value_or(kMaxBodyBytes), [this] {
        pause_.cancel();
        beast::error_code ignored;
        if (upload_->state() == kRefused) std::ignore = socket().cancel(ignored);
      });
    }
    for (;;) {
      const net::Upload::State state = upload_->MakeRoom(request.body());
      if (state != kWaiting) co_return state == kReading;
      pause_.expires_after(net::Upload::kAskAgain);
      co_await pause_.async_wait(kAwait);
    }
  }

  void FreeBody(RequestParser& request) {
    std::string().swap(request.body());
    small_body_.Set(0);
    upload_.reset();
  }

  Task<HttpRender> Route(RequestParser& request) {
    const std::string_view path = request.path();
    const auto get = site_.routes.get.find(path);
    const auto post = site_.routes.post.find(path);
    const bool has_get = get != site_.routes.get.end();
    const bool has_post = post != site_.routes.post.end();
    const http::verb method = request.method();
    if (has_get && (method == http::verb::get || method == http::verb::head)) co_return get->second;
    if (has_post && method == http::verb::post) {
      const auto meeting = std::make_shared<Rendezvous>(worker_.loop_.get_executor());
      const auto handle = [this, &request, &handler = post->second, waiting = std::weak_ptr(meeting)] {
        if (waiting.expired()) return;
        handler({request.body(), transport_->stream.arrived(), *account_, request.trace_parent()},
                ReplyTo(waiting));
        FreeBody(request);
      };
      request.body().size() > net::Turns::kLargeInputBytes ? worker_.turns_.Add(worker_.loop_, handle)
                                                           : handle();
      co_await meeting->timer.async_wait(kAwait);
      if (meeting->render) co_return std::move(meeting->render);
      co_return [] { return Error(504, "the request was not answered in time"); };
    }
    if (has_get || has_post) co_return [has_post] { return Error(405, has_post ? "use POST" : "use GET"); };
    co_return [] { return Error(404, "no such path"); };
  }

  HttpReply ReplyTo(std::weak_ptr<Rendezvous> meeting) {
    return [replies = worker_.replies_, meeting = std::move(meeting)](HttpRender render) {
      replies->Add({meeting, std::move(render)});
    };
  }

  Task<bool> Write(HttpResponse content, bool keep_alive, bool header_only) {
    const std::string header = HeaderOf(content, keep_alive);
    if (header_only) content.body.clear();
    const net::Charge charge(*account_, content.body.capacity());
    transport_->ExpireAfter(kTransferTime);
    const std::array<asio::const_buffer, 2> both = {asio::buffer(header), asio::buffer(content.body)};
    const auto [error, bytes] = co_await asio::async_write(stream_, both, kAwait);
    co_return !error;
  }

  // Closing with input unread resets the connection, and the client would lose the error. So this
  // discards input for a moment first.
  Task<bool> Reject(std::optional<HttpResponse> response) {
    if (!response) co_return false;
    const absl::Status why(
        response->status == 429 ? absl::StatusCode::kResourceExhausted : absl::StatusCode::kInvalidArgument,
        absl::StripTrailingAsciiWhitespace(response->body));
    account_->budget().options().on_refusal(why.code());
    if (site_.routes.refuse) response = site_.routes.refuse(why);
    if (!co_await Write(*std::move(response), false, false)) co_return false;
    beast::error_code error;
    std::ignore = socket().shutdown(Socket::shutdown_send, error);
    transport_->ExpireAfter(kLingerTime);
    std::array<char, 8192> discarded{};
    while (!error) error = std::get<0>(co_await socket().async_read_some(asio::buffer(discarded), kAwait));
    co_return false;
  }

  HttpWorker& worker_;
  HttpSite& site_;
  const Instant opened_ = BootClock::now();
  const std::shared_ptr<Transport> transport_;
  const net::OpenAccount account_;
  Stream stream_ = MakeStream();
  beast::flat_buffer buffer_{net::Upload::kReadBytes};
  // For a body that is arriving, or waits to be parsed.
  net::Charge small_body_{*account_};
  std::optional<net::Upload> upload_;
  asio::steady_timer pause_{worker_.loop_};
  bool answering_ = false;
  bool evicted_ = false;
};

HttpWorker::HttpWorker(std::shared_ptr<HttpSite> site)
    : site_(std::move(site)), replies_(std::make_shared<net::Wakeups<Reply>>([this] {
        asio::post(loop_, [this] { PassOnReplies(); });
      })) {}

HttpWorker::~HttpWorker() { replies_->Close(); }

void HttpWorker::PassOnReplies() {
  for (Reply& reply : replies_->Take()) {
    if (const std::shared_ptr<Rendezvous> waiting = reply.meeting.lock()) {
      waiting->render = std::move(reply.render);
      waiting->timer.cancel();
    }
  }
}

void HttpWorker::Serve(Socket socket, net::OpenAccount account) {
  ++connections_;
  const auto spawn = site_->tls ? Connection<TlsStream>::Spawn : Connection<PlainStream>::Spawn;
  spawn(*this, std::move(socket), std::move(account));
}

void HttpWorker::Drain() {
  site_->draining = true;
  beast::error_code ignored;
  for (Socket* socket : idle_) {
    // A request that has already arrived is still answered.
    if (socket->available(ignored) == 0) std::ignore = socket->close(ignored);
  }
}

}  // namespace genpin
