#include "roles/node/files/peer.h"

#include <algorithm>
#include <chrono>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/status.h"
#include "io/grpc/client_connection.h"
#include "io/grpc/protocol.h"
#include "io/grpc/server.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/peer_methods.h"

namespace genpin {
namespace {

constexpr uint64_t kChunkBytes = 256 << 10;
// A copy is a series of calls for this much each. A peer that takes longer over one is given up.
constexpr uint64_t kBytesPerCall = 1 << 20;
constexpr std::chrono::seconds kCallTimeout{5};
// These hide the round trip and the peer's disk. More would queue in front of the frames of requests.
constexpr size_t kCallsAhead = 2;

// Ends a reply from a file that is not whole yet, with or without bytes. 0.7.0 takes it for a failure.
absl::Status StillArriving() { return absl::AbortedError("the file is still arriving there"); }

bool AwaitsGatewayFiles(const pb::GenerationStatus& held) {
  return !held.has_shard() && StateOnDisk(held) < pb::GenerationStatus::FETCHED;
}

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
  CopyCall(const DiskCache& cache, const pb::NodeStatus& own, std::function<void()> suspect)
      : cache_(cache),
        cluster_id_(own.member().cluster_id()),
        awaits_files_(std::ranges::any_of(own.generations(), AwaitsGatewayFiles)),
        suspect_(std::move(suspect)) {}

  void OnMessage(std::string_view message) override { opened_ = Open(message); }
  void OnInputEnd() override { asked_ = true; }

  std::optional<absl::Status> Pull(std::string& out) override {
    if (!asked_) return std::nullopt;
    if (offset_ >= end_) return opened_;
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
    absl::StatusOr<File> whole = cache_.OpenFile(request.sha256());
    if (absl::IsNotFound(whole.status()) && awaits_files_) return OpenPart(request);
    ASSIGN_OR_RETURN(file_, std::move(whole));
    ASSIGN_OR_RETURN(const uint64_t size, file_->Size());
    offset_ = std::min(request.offset(), size);
    end_ = std::min(size, offset_ + kBytesPerCall);
    return absl::OkStatus();
  }

  absl::Status OpenPart(const pb::CopyFileRequest& request) {
    absl::StatusOr<File> part = cache_.OpenPart(request.sha256());
    if (absl::IsNotFound(part.status())) return StillArriving();
    ASSIGN_OR_RETURN(file_, std::move(part));
    ASSIGN_OR_RETURN(const uint64_t size, file_->Size());
    offset_ = std::min(request.offset(), size);
    end_ = size - offset_ > kBytesPerCall ? offset_ + kBytesPerCall : offset_;
    return StillArriving();
  }

  const DiskCache& cache_;
  const std::string cluster_id_;
  const bool awaits_files_;
  const std::function<void()> suspect_;
  bool asked_ = false;
  absl::Status opened_ = absl::InvalidArgumentError("the call has no request");  // and how the call ends
  std::optional<File> file_;
  uint64_t offset_ = 0;
  uint64_t end_ = 0;
};

// The calling end of a CopyCall.
class CopyReader final : public rpc::ClientCall {
 public:
  explicit CopyReader(pb::CopyFileRequest request) : request_(std::move(request)) {}

  bool Pull(std::string& out, bool /*going_away*/) override {
    rpc::AppendMessage(request_, out);
    return true;
  }

  absl::Status OnMessage(std::string_view message) override {
    pb::FileChunk& chunk = chunks_.emplace_back();
    const bool parsed = chunk.ParseFromString(message);
    bytes_ += chunk.data().size();
    if (chunk.data().empty()) chunks_.pop_back();
    return parsed && bytes_ <= kBytesPerCall ? absl::OkStatus()
                                             : absl::DataLossError("its reply is malformed");
  }

  void OnDone(const absl::Status& status) override { outcome_ = status; }

  const std::optional<absl::Status>& outcome() const { return outcome_; }
  const std::vector<pb::FileChunk>& chunks() const { return chunks_; }
  uint64_t bytes() const { return bytes_; }
  uint64_t end() const { return request_.offset() + bytes_; }

 private:
  const pb::CopyFileRequest request_;
  std::vector<pb::FileChunk> chunks_;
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
    return std::make_shared<CopyCall>(cache, status(), suspect);
  };
  return rpc::Serve(listen, security, 1, std::move(methods), Audience::kMembers);
}

absl::Status CopyFromPeer(const std::string& address, const TlsContext& tls, pb::CopyFileRequest request,
                          const std::stop_token& stop, Store::Sink sink, OnArriving on_arriving) try {
  ASSIGN_OR_RETURN(HostPort server, HostPort::Parse(address));
  boost::asio::io_context loop(1);
  const std::stop_callback cancel(stop, [&] { loop.stop(); });
  const auto peer = rpc::ClientConnection::Open(loop, std::move(server), tls, Dialing::kAnyNode);
  std::deque<std::shared_ptr<CopyReader>> calls;
  const auto ask_ahead = [&](size_t count) {
    for (; calls.size() < count; request.set_offset(request.offset() + kBytesPerCall))
      peer->Begin(kCopyFileMethod, /*timeout_ms=*/0,
                  calls.emplace_back(std::make_shared<CopyReader>(request)));
  };
  while (true) {
    ask_ahead(1);
    const std::shared_ptr<CopyReader> call = calls.front();
    calls.pop_front();
    const auto deadline = std::chrono::steady_clock::now() + kCallTimeout;
    while (!call->outcome()) {
      if (loop.run_one_until(deadline) == 0) return absl::DeadlineExceededError("it is too slow");
    }
    const bool arriving = *call->outcome() == StillArriving();
    if (!arriving && (!call->outcome()->ok() || call->bytes() == 0)) return *call->outcome();
    if (call->bytes() == kBytesPerCall) {
      ask_ahead(kCallsAhead);
    } else {
      calls.clear();
      request.set_offset(call->end());
    }
    if (arriving) RETURN_IF_ERROR(on_arriving(call->bytes() > 0));
    for (const pb::FileChunk& chunk : call->chunks()) {
      loop.poll();  // so that the next calls go out, and their replies do not wait in the peer
      RETURN_IF_ERROR(sink(chunk.data()));
    }
  }
} catch (const boost::system::system_error& error) {  // There are no descriptors for the loop.
  return absl::UnavailableError(error.what());
}

void ReportDamageToPeer(const std::string& address, const TlsContext& tls, pb::CopyFileRequest request) {
  request.set_damaged(true);
  const auto refuse = [](auto) { return absl::CancelledError(); };
  CopyFromPeer(address, tls, std::move(request), {}, refuse, refuse).IgnoreError();
}

}  // namespace genpin
