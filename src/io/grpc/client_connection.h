#pragma once

#include "absl/container/node_hash_map.h"
#include "io/grpc/connection.h"
#include "io/grpc/protocol.h"
#include "io/tls/address.h"

namespace genpin::rpc {

// The client's side of one call. Its functions run on the connection's thread and must not block.
class ClientCall {
 public:
  virtual ~ClientCall() = default;

  // Appends to `out` the messages that are ready, with their prefixes, and says whether they are the
  // last. `going_away` means that the server would like the call to end.
  virtual bool Pull(std::string& out, bool going_away) = 0;
  // An error ends the call.
  virtual absl::Status OnMessage(std::string_view message) = 0;
  virtual void OnDone(const absl::Status& status) = 0;
};

// Makes gRPC calls on one connection. Calls may begin while it is still connecting.
class ClientConnection final : public Connection {
 public:
  // The name's addresses are tried in turn, from the one at `first_address` (modulo their number).
  // Or `address` is the only one, and the name serves just for the certificate and the requests.
  static std::shared_ptr<ClientConnection> Open(boost::asio::io_context& loop, HostPort server,
                                                TlsContext tls, Dialing dialing = Dialing::kNamedHost,
                                                size_t first_address = 0, const std::string& address = "");
  ClientConnection(boost::asio::io_context& loop, HostPort server, TlsContext tls, Dialing dialing);

  // False once the connection has failed or the server is stopping. It never becomes true again.
  bool TakesCalls() const;

  // Returns the call's stream. A timeout of 0 means none.
  int32_t Begin(std::string_view method, uint32_t timeout_ms, std::shared_ptr<ClientCall> call);
  // Has the stream's call pulled again, if it has not ended.
  void Wake(int32_t stream);

 private:
  struct Stream {
    std::shared_ptr<ClientCall> call;
    MessageReader reader;
    Outgoing outgoing;
    bool output_ended = false;
    int http_status = 200;
    std::optional<absl::StatusCode> code;
    std::string message;
    std::optional<absl::Cord> reason;
  };

  void Dial(const std::string& host, size_t first_address);
  absl::Status Outcome(int32_t id, const Stream& stream, uint32_t error_code) const;
  void OnHeader(int32_t id, std::string_view name, std::string_view value) override;
  void OnData(int32_t id, std::string_view bytes) override;
  void OnFrameReceived(const nghttp2_frame& frame) override;
  nghttp2_ssize OnWritable(int32_t id, std::span<uint8_t> buffer, uint32_t& flags) override;
  void OnStreamClosed(int32_t id, uint32_t error_code) override;
  void OnClosed(const absl::Status& why) override;

  const HostPort server_;
  const std::string authority_;
  absl::node_hash_map<int32_t, Stream> streams_;
  bool unanswered_ = false;  // connected, and no frame has come yet
};

}  // namespace genpin::rpc
