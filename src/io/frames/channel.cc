#include "io/frames/channel.h"

#include <sys/socket.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <deque>
#include <span>
#include <utility>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "io/frames/bulk_tls.h"
#include "io/net/look_up.h"
#include "io/tls/address.h"

namespace genpin {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr uint32_t kMostGreetingBytes = 256;

absl::Status Broken(const error_code& error) { return absl::UnavailableError(error.message()); }

// Bytes drawn from a budget, and returned on destruction.
class BudgetShare {
 public:
  BudgetShare(std::shared_ptr<ByteBudget> budget, size_t bytes)
      : budget_(std::move(budget)), bytes_(static_cast<int64_t>(bytes)), fits_((*budget_ -= bytes_) >= 0) {}
  BudgetShare(const BudgetShare&) = delete;
  BudgetShare& operator=(const BudgetShare&) = delete;
  ~BudgetShare() { *budget_ += bytes_; }

  bool fits() const { return fits_; }

 private:
  std::shared_ptr<ByteBudget> budget_;
  int64_t bytes_;
  bool fits_;
};

struct Body {
  Body(std::shared_ptr<ByteBudget> budget, size_t size) : share(std::move(budget), size), size(size) {}

  BudgetShare share;
  size_t size;
  std::unique_ptr<char[]> bytes;  // not a vector, which would zero them first
};

struct QueuedFrame {
  QueuedFrame(std::shared_ptr<ByteBudget> budget, Frame sent)
      : head(EncodeHead(sent)),
        share(std::move(budget), sizeof(QueuedFrame) + head.capacity() + sent.payload.size()),
        payload(sent.payload),
        storage(std::move(sent.storage)) {}

  std::string head;
  BudgetShare share;
  std::string_view payload;
  std::shared_ptr<const void> storage;
  size_t written = 0;  // in plain text, before the loop took it over
  std::string sealed;  // under TLS, the head and the payload once their turn has come
};

class TcpChannel final : public Channel, public std::enable_shared_from_this<TcpChannel> {
 public:
  TcpChannel(tcp::socket socket, ChannelOptions options)
      : socket_(std::move(socket)), options_(std::move(options)) {
    if (options_.tls != nullptr) tls_.emplace(socket_, *options_.tls);
  }

  void Dial(const std::string& address) {
    const absl::StatusOr<HostPort> peer = HostPort::Parse(address);
    if (!peer.ok()) return FailSoon(peer.status());
    net::Resolve(
        socket_.get_executor(), *peer, [this] { return !closed_; },
        [this, self = shared_from_this()](const absl::StatusOr<net::Endpoints>& found) {
          if (!found.ok()) return Fail(found.status());
          asio::async_connect(socket_, *found,
                              Then([this](const tcp::endpoint&) { Open(asio::ssl::stream_base::client); }));
        });
  }

  void Open(asio::ssl::stream_base::handshake_type side) {
    error_code ignored;  // a socket that has already failed fails again on the first read
    std::ignore = socket_.set_option(tcp::no_delay(true), ignored);
    std::ignore = socket_.set_option(tcp::socket::keep_alive(true), ignored);
    local_ = socket_.remote_endpoint(ignored).address() == socket_.local_endpoint(ignored).address();
    auto begin = [this] {
      error_code error;
      if (tls_) tls_->Begin(error);
      if (error) return Fail(Broken(error));
      ReadHeader(0);
      WriteQueued();
    };
    if (tls_) return tls_->async_handshake(side, Then(begin));
    begin();
  }

  // Waking the loop's thread would cost more than the write.
  void Send(Frame frame) override {
    absl::ReleasableMutexLock lock(mutex_);
    if (closed_) return;
    QueuedFrame& queued = queue_.emplace_back(options_.budget, std::move(frame));
    if (!queued.share.fits())
      return FailSoon(absl::ResourceExhaustedError("too many frames wait to be sent"));
    if (!idle_) return;
    if (!tls_ && WriteAtOnce(queued)) return queue_.pop_back();
    idle_ = false;
    lock.Release();
    asio::dispatch(socket_.get_executor(), [self = shared_from_this()] { self->WriteQueued(); });
  }

  void Close() override {
    const absl::MutexLock lock(mutex_);  // so that no thread writes to whatever gets its descriptor next
    closed_ = true;
    error_code ignored;
    std::ignore = socket_.close(ignored);
  }

  bool local() const override { return local_; }
  std::optional<Instant> owed_since() const override { return owed_since_; }

 private:
  // A completion handler that keeps the channel alive, and goes on to `next` unless it has failed.
  template <typename Next>
  struct Continuation {
    template <typename... Results>
    void operator()(const error_code& error, const Results&... results) {
      if (error) return channel->Fail(Broken(error));
      if (!channel->closed_) next(results...);
    }

    std::shared_ptr<TcpChannel> channel;
    Next next;
  };

  template <typename Next>
  Continuation<Next> Then(Next next) {
    return {shared_from_this(), std::move(next)};
  }

  void Fail(const absl::Status& status) {
    if (closed_) return;
    Close();
    options_.on_close(status);
  }

  void FailSoon(const absl::Status& status) {
    asio::post(socket_.get_executor(), [self = shared_from_this(), status] { self->Fail(status); });
  }

  // Reads `needed` bytes or more. Asio's own conditions would cut the reads into 64 KiB.
  template <typename Buffers, typename Next>
  void Read(const Buffers& buffers, size_t needed, Next next) {
    auto more = [needed](const error_code& error, size_t read) -> size_t {
      return error || read >= needed ? 0 : kMaxBodyBytes;
    };
    if (tls_) return asio::async_read(*tls_, buffers, more, Then(std::move(next)));
    asio::async_read(socket_, buffers, more, Then(std::move(next)));
  }

  // The first `have` bytes of it came with the last body.
  void ReadHeader(size_t have) {
    if (have == sizeof next_header_) return ReadBody();
    Read(asio::buffer(&next_header_, sizeof next_header_) + have, sizeof next_header_ - have,
         [this](size_t) { ReadBody(); });
  }

  void ReadBody() {
    const HeaderBytes header = next_header_;
    const absl::StatusOr<uint32_t> size = CheckHeader(header);
    if (!size.ok()) return Fail(size.status());
    if (!greeted_ && *size > kMostGreetingBytes)
      return Fail(absl::InvalidArgumentError("the first frame is more than a greeting"));
    if (*size == 0) return Receive(header, {}, nullptr, 0);
    auto body = std::make_shared<Body>(options_.budget, *size);
    if (!body->share.fits()) return Fail(absl::ResourceExhaustedError("too many frames wait"));
    body->bytes = std::make_unique_for_overwrite<char[]>(body->size);
    owed_since_ = BootClock::now();
    if (tls_) return ReadRecords(header, body, 0);
    // Asking for the next header too shows when the socket is empty, which saves a system call.
    const std::array buffers = {asio::buffer(body->bytes.get(), body->size),
                                asio::buffer(&next_header_, sizeof next_header_)};
    Read(buffers, body->size, [this, header, body](size_t read) {
      Receive(header, {body->bytes.get(), body->size}, body, read - body->size);
    });
  }

  void ReadRecords(const HeaderBytes& header, const std::shared_ptr<Body>& body, size_t have) {
    const asio::mutable_buffer whole(body->bytes.get(), body->size);
    error_code error;
    have += tls_->ReadAvailable(whole + have, error);
    if (error) return Fail(Broken(error));
    if (have == whole.size()) return Receive(header, {body->bytes.get(), have}, body, 0);
    Read(whole + have, 1,
         [this, header, body, have](size_t read) { ReadRecords(header, body, have + read); });
  }

  void Receive(const HeaderBytes& header, std::string_view body, std::shared_ptr<const void> storage,
               size_t read_ahead) {
    absl::StatusOr<Frame> frame = DecodeFrame(header, body, std::move(storage));
    if (!frame.ok()) return Fail(frame.status());
    greeted_ = true;
    owed_since_.reset();
    options_.on_frame(*std::move(frame));
    if (!closed_) ReadHeader(read_ahead);
  }

  // Whether the socket took all of it. After an error the loop meets that, or the connection's end.
  bool WriteAtOnce(QueuedFrame& frame) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    std::array parts = {iovec{frame.head.data(), frame.head.size()},
                        iovec{const_cast<char*>(frame.payload.data()), frame.payload.size()}};
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    frame.written =
        std::max<ssize_t>(0, sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL));
    return frame.written == frame.head.size() + frame.payload.size();
  }

  void WriteQueued(bool first_is_written = false) {
    std::shared_ptr<const void> storage;  // Its end may close this channel, so it outlasts the lock.
    absl::ReleasableMutexLock lock(mutex_);
    if (first_is_written) {
      storage = std::move(queue_.front().storage);
      queue_.pop_front();
    }
    idle_ = queue_.empty();
    if (idle_) return;
    QueuedFrame& next = queue_.front();
    lock.Release();
    const size_t of_head = std::min(next.written, next.head.size());
    buffers_.assign(
        {asio::buffer(next.head) + of_head, asio::buffer(next.payload) + (next.written - of_head)});
    if (tls_) {
      error_code error;
      next.sealed = tls_->Seal(buffers_, error);
      if (error) return FailSoon(Broken(error));
      buffers_.assign({asio::buffer(next.sealed)});
    }
    Write(buffers_);
  }

  // Not async_write, which cuts the writes into 64 KiB.
  void Write(std::span<asio::const_buffer> buffers) {
    auto next = Then([this, buffers](size_t written) mutable {
      for (; !buffers.empty() && written >= buffers.front().size(); buffers = buffers.subspan(1)) {
        written -= buffers.front().size();
      }
      if (buffers.empty()) return WriteQueued(/*first_is_written=*/true);
      buffers.front() += written;
      Write(buffers);
    });
    socket_.async_write_some(buffers, std::move(next));
  }

  tcp::socket socket_;
  std::optional<BulkTls> tls_;
  ChannelOptions options_;
  std::atomic<bool> closed_ = false;

  bool local_ = false;
  HeaderBytes next_header_{};
  bool greeted_ = false;
  std::optional<Instant> owed_since_ = BootClock::now();

  absl::Mutex mutex_;
  std::deque<QueuedFrame> queue_ ABSL_GUARDED_BY(mutex_);
  bool idle_ ABSL_GUARDED_BY(mutex_) = false;  // connected, and the loop is not writing
  std::vector<asio::const_buffer> buffers_;    // of the queue's front, while it is
};

}  // namespace

std::shared_ptr<Channel> Channel::Connect(asio::io_context& io, const std::string& address,
                                          ChannelOptions options) {
  auto channel = std::make_shared<TcpChannel>(tcp::socket(io), std::move(options));
  channel->Dial(address);
  return channel;
}

std::shared_ptr<Channel> Channel::Accept(tcp::socket socket, ChannelOptions options) {
  auto channel = std::make_shared<TcpChannel>(std::move(socket), std::move(options));
  channel->Open(asio::ssl::stream_base::server);
  return channel;
}

}  // namespace genpin
