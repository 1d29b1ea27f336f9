#include "control/etcd.h"

#include <grpcpp/grpcpp.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "control/environment.h"
#include "genpin/internal/etcd.grpc.pb.h"
#include "security/grpc.h"

namespace genpin {
namespace {

namespace wire = etcdserverpb;
using namespace std::chrono_literals;

// A paused member answers nothing, so one attempt gets only part of a call's time.
constexpr Duration kLeastAttempt = 1s;
constexpr Duration kPauseBetweenSweeps = 200ms;
constexpr int kMostReconnectDelayMs = 2000;

template <typename Request>
void SetRange(const std::string& key, Request& request) {
  request.set_key(key);
  if (key.ends_with('/')) request.set_range_end(key.substr(0, key.size() - 1) + static_cast<char>('/' + 1));
}

wire::TxnRequest ToWire(const Etcd::Transaction& transaction) {
  wire::TxnRequest request;
  for (const Etcd::Entry& expected : transaction.expect) {
    wire::Compare& compare = *request.add_compare();
    compare.set_key(expected.key);
    compare.set_target(expected.value ? wire::Compare::VALUE : wire::Compare::VERSION);
    expected.value ? compare.set_value(*expected.value) : compare.set_version(0);
  }
  for (const Etcd::Entry& write : transaction.writes) {
    if (!write.value) {
      request.add_success()->mutable_delete_range()->set_key(write.key);
      continue;
    }
    wire::PutRequest& put = *request.add_success()->mutable_put();
    put.set_key(write.key);
    put.set_value(*write.value);
    put.set_lease(write.lease);
  }
  for (const std::string& key : transaction.reads) {
    SetRange(key, *request.add_success()->mutable_range());
    SetRange(key, *request.add_failure()->mutable_range());
  }
  return request;
}

void Prepare(grpc::ClientContext& context, Duration timeout) {
  context.set_deadline(std::chrono::system_clock::now() + timeout);
  // A member that is cut off from its leader then fails the call, and its watches, at once.
  context.AddMetadata("hasleader", "true");
}

// Another member would answer these just the same.
bool IsFinal(grpc::StatusCode code) {
  return code == grpc::NOT_FOUND || code == grpc::INVALID_ARGUMENT || code == grpc::PERMISSION_DENIED;
}

class GrpcEtcd final : public Etcd {
 public:
  GrpcEtcd(std::vector<std::string> members, const std::shared_ptr<grpc::ChannelCredentials>& credentials)
      : members_(std::move(members)), current_(RealEnvironment().Random() % members_.size()) {
    grpc::ChannelArguments arguments;
    arguments.SetMaxReceiveMessageSize(-1);
    arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, kMostReconnectDelayMs);
    arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
    for (const std::string& member : members_) {
      channels_.push_back(grpc::CreateCustomChannel(member, credentials, arguments));
    }
  }

  absl::StatusOr<Result> Run(const Transaction& transaction, Duration timeout) override {
    const wire::TxnRequest request = ToWire(transaction);
    wire::TxnResponse response;
    RETURN_IF_ERROR(Call(timeout, [&](const Channel& channel, grpc::ClientContext& context) {
      return wire::KV::Stub(channel).Txn(&context, request, &response);
    }));
    Result result{.applied = response.succeeded(), .revision = response.header().revision()};
    for (const wire::ResponseOp& operation : response.responses()) {
      for (const wire::KeyValue& entry : operation.range().kvs()) result.values[entry.key()] = entry.value();
    }
    return result;
  }

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds life, Duration timeout) override {
    wire::LeaseGrantRequest request;
    request.set_ttl_seconds(life.count());
    wire::LeaseResponse response;
    RETURN_IF_ERROR(Call(timeout, [&](const Channel& channel, grpc::ClientContext& context) {
      return wire::Lease::Stub(channel).LeaseGrant(&context, request, &response);
    }));
    return response.id();
  }

  absl::Status KeepAlive(int64_t lease, Duration timeout) override {
    wire::LeaseRequest request;
    request.set_id(lease);
    return Call(timeout, [&](const Channel& channel, grpc::ClientContext& context) {
      wire::Lease::Stub stub(channel);
      const auto stream = stub.LeaseKeepAlive(&context);
      stream->WriteLast(request, {});
      wire::LeaseResponse response;
      const bool answered = stream->Read(&response);
      const grpc::Status status = stream->Finish();
      if (!answered) return status.ok() ? grpc::Status(grpc::UNAVAILABLE, "no reply") : status;
      return response.ttl_seconds() > 0 ? grpc::Status::OK : grpc::Status(grpc::NOT_FOUND, "lease ended");
    });
  }

  absl::Status RevokeLease(int64_t lease, Duration timeout) override {
    wire::LeaseRequest request;
    request.set_id(lease);
    wire::LeaseResponse response;
    return Call(timeout, [&](const Channel& channel, grpc::ClientContext& context) {
      return wire::Lease::Stub(channel).LeaseRevoke(&context, request, &response);
    });
  }

  void Watch(const std::vector<std::string>& keys, int64_t revision, Duration duration, std::stop_token stop,
             absl::FunctionRef<void(std::vector<Entry>)> changed) override {
    grpc::ClientContext context;
    Prepare(context, duration);
    const std::stop_callback cancel(stop, [&] { context.TryCancel(); });
    wire::Watch::Stub stub(channels_[Enrol(context)]);
    const absl::Cleanup leave = [&] {
      const std::scoped_lock lock(mutex_);
      watches_.erase(&context);
    };
    const auto stream = stub.Watch(&context);
    for (const std::string& key : keys) {
      wire::WatchRequest request;
      SetRange(key, *request.mutable_create());
      request.mutable_create()->set_start_revision(revision + 1);
      stream->Write(request);
    }
    for (wire::WatchResponse response; stream->Read(&response) && !response.canceled();) {
      std::vector<Entry> changes;
      for (const wire::Event& event : response.events()) {
        changes.push_back({.key = event.kv().key()});
        if (event.type() == wire::Event::PUT) changes.back().value = event.kv().value();
      }
      if (!changes.empty()) changed(std::move(changes));
    }
    context.TryCancel();
    stream->Finish();
  }

 private:
  using Channel = std::shared_ptr<grpc::Channel>;

  absl::Status Call(Duration timeout,
                    absl::FunctionRef<grpc::Status(const Channel&, grpc::ClientContext&)> call) {
    const Instant deadline = BootClock::now() + timeout;
    const Duration attempt_time = std::max(kLeastAttempt, timeout / 3);
    for (size_t attempt = 1;; ++attempt) {
      const size_t member = current_;
      grpc::ClientContext context;
      Prepare(context, std::min(attempt_time, deadline - BootClock::now()));
      const grpc::Status status = call(channels_[member], context);
      if (status.ok()) return absl::OkStatus();
      if (IsFinal(status.error_code())) {
        return {static_cast<absl::StatusCode>(status.error_code()), status.error_message()};
      }
      Abandon(member);
      const Duration pause = attempt % members_.size() == 0 ? kPauseBetweenSweeps : Duration::zero();
      if (BootClock::now() + pause >= deadline) {
        return absl::UnavailableError(
            absl::StrCat("etcd at ", absl::StrJoin(members_, ","), " is away: ", status.error_message()));
      }
      std::this_thread::sleep_for(pause);
    }
  }

  // Returns the member that the watch is to use.
  size_t Enrol(grpc::ClientContext& watch) {
    const std::scoped_lock lock(mutex_);
    watches_.insert(&watch);
    return current_;
  }

  // Moves on from a member that failed. Its watches would only stay quiet, so they end too.
  void Abandon(size_t member) {
    const std::scoped_lock lock(mutex_);
    if (current_ != member) return;
    current_ = (member + 1) % members_.size();
    for (grpc::ClientContext* watch : watches_) watch->TryCancel();
  }

  const std::vector<std::string> members_;
  std::vector<Channel> channels_;
  std::mutex mutex_;
  std::atomic<size_t> current_;  // written under mutex_
  std::set<grpc::ClientContext*> watches_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Etcd>> OpenEtcd(const std::vector<std::string>& members,
                                               const Security& security) {
  if (members.empty()) return absl::InvalidArgumentError("no etcd member is named; give --etcd HOST:PORT");
  ASSIGN_OR_RETURN(const auto credentials, GrpcChannelCredentials(security, Dialing::kNamedHost));
  return std::make_unique<GrpcEtcd>(members, credentials);
}

}  // namespace genpin
