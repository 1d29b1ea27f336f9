#include "node/peer.h"

#include <grpcpp/create_channel.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/server_builder.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "base/clock.h"
#include "base/status.h"
#include "base/threads.h"
#include "security/grpc.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

constexpr size_t kChunkBytes = 256 << 10;
// What a copy may have in flight, which is all the memory it takes.
constexpr int kWindowBytes = 4 << 20;
// Fewer than the server's threads, so that copies never keep a probe out.
constexpr int kMostCopies = 16;
constexpr int kMostThreads = 2 * kMostCopies;
constexpr int kLargestRequest = 4 << 10;
constexpr int kIdleConnectionMs = 60'000;
// A copy is a series of calls of this length. A peer that sends less than this in one is given up.
constexpr auto kCallLength = 5s;
constexpr uint64_t kLeastBytesPerCall = 5 << 20;

// Makes one call, and advances `request` past what it brought. Returns whether the file has ended.
absl::StatusOr<bool> CopyForAWhile(pb::Peer::Stub& peer, pb::CopyFileRequest& request,
                                   const std::stop_token& stop, Store::Sink sink) {
  const uint64_t from = request.offset();
  const Instant deadline = BootClock::now() + kCallLength;
  grpc::ClientContext context;
  context.set_deadline(std::chrono::system_clock::now() + kCallLength);
  const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
  const auto reader = peer.CopyFile(&context, request);
  absl::Status taken;
  for (pb::FileChunk chunk; taken.ok() && reader->Read(&chunk);) {
    taken = sink(chunk.data());
    request.set_offset(request.offset() + chunk.data().size());
  }
  if (!taken.ok()) context.TryCancel();
  const grpc::Status sent = reader->Finish();
  RETURN_IF_ERROR(taken);
  if (sent.ok()) return true;
  // Whichever end sees the deadline first decides the code, so go by the clock.
  if (BootClock::now() < deadline - 100ms) {
    return absl::Status(static_cast<absl::StatusCode>(sent.error_code()), sent.error_message());
  }
  if (request.offset() - from < kLeastBytesPerCall) return absl::DeadlineExceededError("it is too slow");
  return false;
}

}  // namespace

absl::StatusOr<std::unique_ptr<PeerServer>> PeerServer::Start(const std::string& listen,
                                                              const Security& security,
                                                              const DiskCache& cache,
                                                              std::function<pb::NodeStatus()> status) {
  RETURN_IF_ERROR(CheckListen(security, listen));
  ASSIGN_OR_RETURN(const auto credentials, GrpcServerCredentials(security, Audience::kMembers));
  std::unique_ptr<PeerServer> peer(new PeerServer(cache, std::move(status)));
  grpc::ServerBuilder builder;
  builder.AddListeningPort(listen, credentials, &peer->port_);
  builder.AddChannelArgument(GRPC_ARG_ALLOW_REUSEPORT, 0);
  builder.AddChannelArgument(GRPC_ARG_MAX_CONNECTION_IDLE_MS, kIdleConnectionMs);
  builder.SetMaxReceiveMessageSize(kLargestRequest);
  builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(kMostThreads));
  builder.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 1);
  builder.RegisterService(peer.get());
  peer->server_ = builder.BuildAndStart();
  if (!peer->server_) {
    return absl::UnavailableError(
        absl::StrCat("cannot listen on ", listen, "; choose another --peer-listen"));
  }
  return peer;
}

PeerServer::~PeerServer() {
  // Cancels running copies, whose readers resume elsewhere.
  if (server_) server_->Shutdown(std::chrono::system_clock::now());
}

grpc::Status PeerServer::Probe(grpc::ServerContext*, const pb::ProbeRequest*, pb::NodeStatus* reply) {
  *reply = status_();
  return grpc::Status::OK;
}

grpc::Status PeerServer::CopyFile(grpc::ServerContext*, const pb::CopyFileRequest* request,
                                  grpc::ServerWriter<pb::FileChunk>* writer) {
  if (request->cluster_id() != status_().member().cluster_id()) {
    return {grpc::StatusCode::FAILED_PRECONDITION, "this node belongs to another cluster"};
  }
  const absl::Cleanup leave = [this] { --copies_; };
  if (++copies_ > kMostCopies) return {grpc::StatusCode::RESOURCE_EXHAUSTED, "too many copies at once"};
  absl::Status sent;
  // A thread's priority cannot be raised again, and this one answers probes too.
  std::jthread([&] {
    LowerThreadPriority();
    sent = Send(*request, *writer);
  }).join();
  return {static_cast<grpc::StatusCode>(sent.code()), std::string(sent.message())};
}

absl::Status PeerServer::Send(const pb::CopyFileRequest& request,
                              grpc::ServerWriter<pb::FileChunk>& writer) const {
  ASSIGN_OR_RETURN(const File file, cache_.OpenFile(request.sha256()));
  ASSIGN_OR_RETURN(const uint64_t size, file.Size());
  pb::FileChunk chunk;
  std::string& data = *chunk.mutable_data();
  for (uint64_t offset = request.offset(); offset < size; offset += data.size()) {
    data.resize(std::min<uint64_t>(kChunkBytes, size - offset));
    RETURN_IF_ERROR(file.Read(offset, data.data(), data.size()));
    if (!writer.Write(chunk)) return absl::DeadlineExceededError("the call has ended");
  }
  return absl::OkStatus();
}

absl::Status CopyFromPeer(const std::string& address,
                          const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                          pb::CopyFileRequest request, const std::stop_token& stop, Store::Sink sink) {
  grpc::ChannelArguments arguments;
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, kWindowBytes);
  const auto peer = pb::Peer::NewStub(grpc::CreateCustomChannel(address, credentials, arguments));
  for (bool ended = false; !ended;) {
    ASSIGN_OR_RETURN(ended, CopyForAWhile(*peer, request, stop, sink));
  }
  return absl::OkStatus();
}

}  // namespace genpin
