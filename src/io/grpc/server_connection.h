#pragma once

#include <deque>
#include <vector>

#include "absl/container/node_hash_map.h"
#include "io/grpc/connection.h"
#include "io/grpc/protocol.h"
#include "io/grpc/server_call.h"
#include "io/net/turns.h"
#include "io/net/uploads.h"

namespace genpin::rpc {

// What all connections of one server share.
struct Site {
  Methods methods;
  TlsContext tls;
};

// Serves gRPC calls on one accepted connection.
class ServerConnection final : public Connection {
 public:
  ServerConnection(net::Socket socket, net::OpenAccount account, Site& site, std::shared_ptr<Wakeups> wakeups,
                   net::Turns& turns, uint64_t id, std::function<void()> on_closed);

  void Serve();
  void Wake(int32_t stream);

  // Call again and again. The first call warns the client. After a moment, the connection takes no more
  // calls and asks the open ones to end. It closes after the last.
  void Drain();

 private:
  struct Stream {
    std::shared_ptr<ServerCall> call;  // null for an unknown method, and once the server has ended it
    Instant deadline = Instant::max();
    MessageReader reader;
    std::unique_ptr<net::Upload> upload;  // while the next message is a large one
    net::Charge buffers;                  // the rest of `reader`, and `outgoing`
    size_t withheld_window = 0;           // bytes received, and not yet granted again
    bool is_grpc = false;                 // by its content-type
    bool begun = false;                   // its headers have all arrived, and are valid
    bool input_ended = false;
    bool awaits_turn = false;
    bool responding = false;  // the response's headers are submitted
    Outgoing outgoing;
    std::optional<absl::Status> status;  // follows `outgoing`
  };

  void OnHeader(int32_t id, std::string_view name, std::string_view value) override;
  void OnHeadersTooLong() override;
  void OnData(int32_t id, std::string_view bytes) override;
  void OnFrameReceived(const nghttp2_frame& frame) override;
  void OnFrameSent(const nghttp2_frame& frame) override;
  nghttp2_ssize OnWritable(int32_t id, std::span<uint8_t> buffer, uint32_t& flags) override;
  void OnStreamClosed(int32_t id, uint32_t error_code) override;
  void OnTransfer() override;
  bool MayRead() override;
  void OnClosed(const absl::Status& why) override;

  Stream* Find(int32_t id);
  void Evict(Duration grace);
  // And asks the open ones to end.
  void TakeNoMoreCalls();
  void BeginCall(int32_t id, Stream& stream);
  // Hands the call its input, as far as it wants it. A large message needs a turn.
  void Feed(int32_t id, Stream& stream, bool has_turn = false);
  absl::Status DeliverMessages(int32_t id, Stream& stream, bool has_turn);
  // For the next read of a large message that is arriving.
  void Reserve(int32_t id, Stream& stream);
  void ReserveAgain(int32_t id);
  void EndUpload(Stream& stream);
  void AskForTurn();
  void TakeTurn();
  // One ping at a time serves all calls that had asked before it.
  void Ping();
  void OnEcho();
  // Starts or resumes the response.
  void Respond(int32_t id, Stream& stream);
  static void ChargeBuffers(Stream& stream);
  // Refuses the call.
  void End(int32_t id, Stream& stream, const absl::Status& status);
  void SubmitStatus(int32_t id, const Stream& stream);

  net::OpenAccount open_account_;
  const std::shared_ptr<net::Account> account_;
  net::Charge upkeep_;  // open streams, and frames on their way out; as old as the last message
  Site& site_;
  const std::shared_ptr<Wakeups> wakeups_;
  net::Turns& turns_;
  std::deque<int32_t> awaiting_turn_;
  std::vector<int32_t> pinged_;
  std::vector<int32_t> to_ping_;
  const uint64_t id_;
  const std::function<void()> on_closed_;
  absl::node_hash_map<int32_t, Stream> streams_;
  int32_t waiting_ = 0;  // the stream whose upload waits, if any
  size_t uploads_ = 0;
  boost::asio::steady_timer pause_{socket().get_executor()};
  // Under overload, call after call ends with the same status.
  absl::Status last_status_;
  std::string last_message_;    // of that, encoded
  bool heard_message_ = false;  // since the last transfer
  std::optional<Instant> drain_announced_;
  bool draining_ = false;
};

}  // namespace genpin::rpc
