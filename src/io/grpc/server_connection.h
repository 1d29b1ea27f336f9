#pragma once

#include <atomic>

#include "absl/container/node_hash_map.h"
#include "io/grpc/connection.h"
#include "io/grpc/protocol.h"
#include "io/grpc/server_call.h"

namespace genpin::rpc {

// What all connections of one server share.
struct Site {
  Methods methods;
  TlsContext tls;
  std::atomic<size_t> calls = 0;
  std::atomic<size_t> buffered_bytes = 0;  // of input that no call has taken yet
};

// Serves gRPC calls on one accepted connection.
class ServerConnection final : public Connection {
 public:
  ServerConnection(net::Socket socket, Site& site, std::shared_ptr<Wakeups> wakeups, uint64_t id,
                   std::function<void()> on_closed);

  void Serve();
  void Wake(int32_t stream);
  bool idle() const { return streams_.empty(); }

  // Asks the client to start no more calls. Those already on their way are still served.
  void AnnounceDrain();
  // Takes no more calls, and asks the open ones to end. The connection closes after the last.
  void Drain();

 private:
  struct Stream {
    std::shared_ptr<ServerCall> call;  // null for an unknown method
    Instant deadline = Instant::max();
    MessageReader reader;
    size_t counted_bytes = 0;    // this stream's part of Site::buffered_bytes
    size_t withheld_window = 0;  // bytes received, and not yet granted again
    bool is_grpc = false;        // by its content-type
    bool begun = false;          // its headers have all arrived, and are valid
    bool input_ended = false;
    bool responding = false;  // the response's headers are submitted
    Outgoing outgoing;
    std::optional<absl::Status> status;  // follows `outgoing`
  };

  void OnHeader(int32_t id, std::string_view name, std::string_view value) override;
  void OnData(int32_t id, std::string_view bytes) override;
  void OnFrameReceived(const nghttp2_frame& frame) override;
  void OnFrameSent(const nghttp2_frame& frame) override;
  nghttp2_ssize OnWritable(int32_t id, std::span<uint8_t> buffer, uint32_t& flags) override;
  void OnStreamClosed(int32_t id, uint32_t error_code) override;
  void OnClosed(const absl::Status& why) override;

  Stream* Find(int32_t id);
  void BeginCall(int32_t id, Stream& stream);
  // Hands the call its input, as far as it wants it.
  void Feed(int32_t id, Stream& stream);
  absl::Status DeliverMessages(int32_t id, Stream& stream);
  // Starts or resumes the response.
  void Respond(int32_t id, Stream& stream);
  void End(int32_t id, Stream& stream, const absl::Status& status);
  void SubmitStatus(int32_t id, const Stream& stream);

  Site& site_;
  const std::shared_ptr<Wakeups> wakeups_;
  const uint64_t id_;
  const std::function<void()> on_closed_;
  absl::node_hash_map<int32_t, Stream> streams_;
  bool drain_announced_ = false;
  bool draining_ = false;
};

}  // namespace genpin::rpc
