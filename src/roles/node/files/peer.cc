#include "roles/node/files/peer.h"

#include <algorithm>
#include <chrono>
#include <optional>
#include <utility>

#include "base/status.h"
#include "io/grpc/client_connection.h"
#include "io/grpc/protocol.h"
#include "io/grpc/server.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/peer_methods.h"

namespace genpin {
namespace {

constexpr uint64_t kChunkBytes = 256 << 10;
// A copy is a series of calls for this much each. A peer that takes longer over one is given up.
constexpr uint64_t kBytesPerCall = 1 << 20;
constexpr std::chrono::seconds kCallTimeout{5};

class ProbeCall final : public rpc::ServerCall {
 public:
  explicit ProbeCall(std::function<pb::NodeStatus()> status) : status_(std::move(status)) {}

  void OnMessage(std::string_view /*message*/) override {}
  void OnInputEnd() override { asked_ = true; }

  std::optional<absl::Status> Pull(std::string& out) override {
    if (!asked_) return std::nullopt;
    rpc::AppendMessage(Shortened(status_()), out);
    return absl::OkStatus();
  }

 private:
  const std::function<pb::NodeStatus()> status_;
  bool asked_ = false;
};

class CopyCall final : public rpc::ServerCall {
 public:
  CopyCall(const DiskCache& cache, std::string cluster_id, std::function<void()> suspect)
      : cache_(cache), cluster_id_(std::move(cluster_id)), suspect_(std::move(suspect)) {}

  void OnMessage(std::string_view message) override { opened_ = Open(message); }
  void OnInputEnd() override { asked_ = true; }

  std::optional<absl::Status> Pull(std::string& out) override {
    if (!asked_) return std::nullopt;
    if (!opened_.ok() || offset_ >= end_) return opened_;
    pb::FileChunk chunk;
    std::string& data = *chunk.mutable_data();
    data.resize(std::min(kChunkBytes, end_ - offset_));
    RETURN_IF_ERROR(file_->Read(offset_, data.data(), data.size()));
    offset_ += data.size();
    rpc::AppendMessage(chunk, out);
    return std::nullopt;
  }

 private:
  absl::Status Open(std::string_view message) {
    pb::CopyFileRequest request;
    if (!request.ParseFromString(message)) return absl::InvalidArgumentError("the request is malformed");
    if (request.cluster_id() != cluster_id_) {
      return absl::FailedPreconditionError("this node belongs to another cluster");
    }
    if (request.damaged()) {
      suspect_();
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(file_, cache_.OpenFile(request.sha256()));
    ASSIGN_OR_RETURN(const uint64_t size, file_->Size());
    offset_ = std::min(request.offset(), size);
    end_ = std::min(size, offset_ + kBytesPerCall);
    return absl::OkStatus();
  }

  const DiskCache& cache_;
  const std::string cluster_id_;
  const std::function<void()> suspect_;
  bool asked_ = false;
  absl::Status opened_ = absl::InvalidArgumentError("the call has no request");
  std::optional<File> file_;
  uint64_t offset_ = 0;
  uint64_t end_ = 0;
};

// The calling end of a CopyCall.
class CopyReader final : public rpc::ClientCall {
 public:
  CopyReader(pb::CopyFileRequest request, Store::Sink sink) : request_(std::move(request)), sink_(sink) {}

  bool Pull(std::string& out, bool /*going_away*/) override {
    rpc::AppendMessage(request_, out);
    return true;
  }

  absl::Status OnMessage(std::string_view message) override {
    if (!chunk_.ParseFromString(message)) return absl::DataLossError("its reply is malformed");
    bytes_ += chunk_.data().size();
    return sink_(chunk_.data());
  }

  void OnDone(const absl::Status& status) override { outcome_ = status; }

  const std::optional<absl::Status>& outcome() const { return outcome_; }
  uint64_t bytes() const { return bytes_; }

 private:
  const pb::CopyFileRequest request_;
  const Store::Sink sink_;
  pb::FileChunk chunk_;
  uint64_t bytes_ = 0;
  std::optional<absl::Status> outcome_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<net::Listener>> ServePeers(const std::string& listen, const Security& security,
                                                          const DiskCache& cache,
                                                          const std::function<pb::NodeStatus()>& status,
                                                          const std::function<void()>& suspect,
                                                          rpc::Methods methods) {
  methods[kProbeMethod] = [status] { return std::make_shared<ProbeCall>(status); };
  methods[kCopyFileMethod] = [status, suspect, &cache] {
    return std::make_shared<CopyCall>(cache, status().member().cluster_id(), suspect);
  };
  return rpc::Serve(listen, security, 1, std::move(methods), Audience::kMembers);
}

absl::Status CopyFromPeer(const std::string& address, const TlsContext& tls, pb::CopyFileRequest request,
                          const std::stop_token& stop, Store::Sink sink) try {
  ASSIGN_OR_RETURN(HostPort server, HostPort::Parse(address));
  boost::asio::io_context loop(1);
  const std::stop_callback cancel(stop, [&] { loop.stop(); });
  const auto peer = rpc::ClientConnection::Open(loop, std::move(server), tls, Dialing::kAnyNode);
  while (true) {
    const auto call = std::make_shared<CopyReader>(request, sink);
    const auto deadline = std::chrono::steady_clock::now() + kCallTimeout;
    peer->Begin(kCopyFileMethod, /*timeout_ms=*/0, call);
    while (!call->outcome()) {
      if (loop.run_one_until(deadline) == 0) return absl::DeadlineExceededError("it is too slow");
    }
    if (!call->outcome()->ok() || call->bytes() == 0) return *call->outcome();
    request.set_offset(request.offset() + call->bytes());
  }
} catch (const boost::system::system_error& error) {  // There are no descriptors for the loop.
  return absl::UnavailableError(error.what());
}

void ReportDamageToPeer(const std::string& address, const TlsContext& tls, pb::CopyFileRequest request) {
  request.set_damaged(true);
  CopyFromPeer(address, tls, std::move(request), {}, [](std::string_view) {
    return absl::CancelledError();
  }).IgnoreError();
}

}  // namespace genpin
