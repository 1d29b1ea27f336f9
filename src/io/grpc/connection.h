#pragma once

#include <nghttp2/nghttp2.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/status.h"
#include "base/clock.h"
#include "io/net/stamped_socket.h"
#include "io/tls/asio.h"

namespace genpin::rpc {

// A header for nghttp2, which copies its value on submission. `name` is a literal, in lower case.
nghttp2_nv Header(std::string_view name, std::string_view value);

bool EndsStream(const nghttp2_frame& frame);

// A stream's bytes that nghttp2 has yet to take.
struct Outgoing {
  // Also frees `bytes` once they are all taken.
  size_t MoveTo(std::span<uint8_t> buffer);
  bool empty() const { return bytes.empty(); }

  std::string bytes;
  size_t taken = 0;
};

// Either end of an HTTP/2 connection: joins an nghttp2 session to a socket. All that the session has
// to say in one turn of the event loop leaves in one write, which is why calls are cheap under load.
// Used on its loop's thread only, and kept alive by its pending operations.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  virtual ~Connection() = default;

  // Ends the connection at once. Not for use inside the On functions.
  void Close(const absl::Status& why);

 protected:
  enum class Side : uint8_t { kClient, kServer };

  static constexpr uint32_t kMaxStreams = 16'384;

  Connection(Side side, net::Socket socket, TlsContext tls);

  // Closes the connection after three silent intervals, in which it pings.
  void WatchLiveness(std::chrono::seconds interval);
  // Call once the socket is connected.
  void Start();
  // Call after submitting anything to the session from outside the On functions.
  void Flush();
  // Asks MayRead again, if that stopped the reading.
  void ResumeReading();
  // Resets the stream if it is still open a second or so after `deadline`, as gRPC asks of both ends.
  void CancelAfter(int32_t stream, Instant deadline);
  // Whether that deadline has passed. Works up to and in OnStreamClosed.
  bool Overdue(int32_t stream) const;
  void Fail(const boost::system::error_code& error) { Close(absl::UnavailableError(error.message())); }

  nghttp2_session* session() const { return session_.get(); }
  // Draws a stream's bytes from OnWritable.
  static const nghttp2_data_provider2* Body();
  net::Socket& socket() { return socket_.socket(); }
  // On a server, when the input that is being handled reached the machine.
  Instant arrived() const { return socket_.arrived(); }
  Instant backlog_since() const { return socket_.backlog_since(); }
  // The memory that frames take on their way to the socket.
  size_t OutputBytes() const;
  boost::asio::ssl::stream<net::StampedSocket&>* tls() { return tls_ ? &*tls_ : nullptr; }
  bool closed() const { return closed_; }

  virtual void OnHeader(int32_t stream, std::string_view name, std::string_view value) = 0;
  // The stream is reset, and the rest of its headers are skipped.
  virtual void OnHeadersTooLong() {}
  // The receiver reopens the stream's window, with nghttp2_session_consume_stream.
  virtual void OnData(int32_t stream, std::string_view bytes) = 0;
  virtual void OnFrameReceived(const nghttp2_frame& /*frame*/) {}
  virtual void OnFrameSent(const nghttp2_frame& /*frame*/) {}
  // As nghttp2_data_source_read_callback2.
  virtual nghttp2_ssize OnWritable(int32_t stream, std::span<uint8_t> buffer, uint32_t& flags) = 0;
  virtual void OnStreamClosed(int32_t stream, uint32_t error_code) = 0;
  // After each read and each write, outside nghttp2's callbacks.
  virtual void OnTransfer() {}
  // Before each read. Once it was false, nothing is read until ResumeReading.
  virtual bool MayRead() { return true; }
  // The last of these to be called. The streams that are still open end with it.
  virtual void OnClosed(const absl::Status& why) = 0;

 private:
  static const nghttp2_option* Options();
  static nghttp2_session_callbacks* Callbacks();
  size_t ReadBytes() const;
  int TakeHeader(int32_t stream, std::string_view name, std::string_view value);
  void OnConnected();
  void Read();
  void Write();
  void CancelOverdueSoon();

  const Side side_;
  const TlsContext tls_context_;
  net::StampedSocket socket_;
  std::optional<boost::asio::ssl::stream<net::StampedSocket&>> tls_;
  boost::asio::steady_timer liveness_;
  boost::asio::steady_timer sweep_;
  absl::flat_hash_map<int32_t, Instant> deadlines_;  // of open streams
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_{nullptr, nghttp2_session_del};
  std::unique_ptr<uint8_t[]> input_;
  std::string output_;
  size_t header_bytes_ = 0;  // of the list that is arriving
  int silent_intervals_ = 0;
  bool writing_ = true;  // a write is due or under way, or the handshake is
  bool paused_ = false;
  bool sweeping_ = false;
  bool closed_ = false;
};

}  // namespace genpin::rpc
