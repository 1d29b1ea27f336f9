#include "io/etcd/etcd.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <thread>

#include "absl/strings/str_join.h"
#include "base/environment.h"
#include "base/status.h"
#include "genpin/internal/etcd.pb.h"
#include "io/etcd/channels.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// A paused member answers nothing, so one attempt gets only part of a call's time.
constexpr Duration kLeastAttempt = 1s;
// After every member has failed. It grows with each such sweep.
constexpr Duration kFirstPause = 200ms;
constexpr Duration kLongestPause = 1s;
// Finding the leader only saves work, so it gets little time, and few tries if the leader is out of reach.
constexpr Duration kLeaderQuestion = 200ms;
constexpr Duration kLeaderSearchInterval = 10s;
// A reply may have 4 MiB, and a transaction reads a page of each of a few prefixes.
constexpr int64_t kKeysInPage = 200;

template <typename Request>
void SetRange(const std::string& key, Request& request) {
  request.set_key(key);
  if (key.ends_with('/')) request.set_range_end(key.substr(0, key.size() - 1) + static_cast<char>('/' + 1));
}

etcd_api::RangeRequest FirstPage(const std::string& key) {
  etcd_api::RangeRequest range;
  SetRange(key, range);
  range.set_limit(kKeysInPage);
  return range;
}

etcd_api::TxnRequest ToWire(const Etcd::Transaction& transaction) {
  etcd_api::TxnRequest request;
  for (const Etcd::Entry& expected : transaction.expect) {
    etcd_api::Compare& compare = *request.add_compare();
    compare.set_key(expected.key);
    compare.set_target(expected.value ? etcd_api::Compare::VALUE : etcd_api::Compare::VERSION);
    expected.value ? compare.set_value(*expected.value) : compare.set_version(0);
  }
  for (const Etcd::Entry& write : transaction.writes) {
    if (!write.value) {
      request.add_success()->mutable_delete_range()->set_key(write.key);
      continue;
    }
    etcd_api::PutRequest& put = *request.add_success()->mutable_put();
    put.set_key(write.key);
    put.set_value(*write.value);
    put.set_lease(write.lease);
  }
  for (const std::string& key : transaction.reads) {
    *request.add_success()->mutable_range() = FirstPage(key);
    *request.add_failure()->mutable_range() = FirstPage(key);
  }
  return request;
}

std::vector<Etcd::Entry> ChangesIn(const etcd_api::WatchResponse& response) {
  std::vector<Etcd::Entry> changes;
  for (const etcd_api::Event& event : response.events()) {
    changes.push_back({.key = event.kv().key(), .revision = event.kv().mod_revision()});
    if (event.type() == etcd_api::Event::PUT) changes.back().value = event.kv().value();
  }
  return changes;
}

// Another member would answer these just the same.
bool IsFinal(const absl::Status& status) {
  return absl::IsNotFound(status) || absl::IsInvalidArgument(status) || absl::IsPermissionDenied(status) ||
         absl::IsOutOfRange(status);
}

std::string Explain(const etcd_api::Alarm& alarm) {
  if (alarm.type() == etcd_api::Alarm::NOSPACE) {
    return "etcd is full and refuses writes, so nothing can be rolled out or taken down, and nodes' statuses "
           "are stale; "
           "run `etcdctl compact`, `defrag` and `alarm disarm`, and start etcd with "
           "--auto-compaction-retention";
  }
  return "etcd has raised an alarm and refuses writes; see `etcdctl alarm list`";
}

class RemoteEtcd final : public Etcd {
 public:
  RemoteEtcd(const std::vector<HostPort>& members, std::string name, TlsContext tls)
      : name_(std::move(name)),
        size_(members.size()),
        channels_(members, std::move(tls)),
        current_(RealEnvironment().Random() % size_) {}

  absl::StatusOr<Result> Run(const Transaction& transaction, Duration timeout) override {
    etcd_api::TxnResponse response;
    RETURN_IF_ERROR(Call("KV/Txn", ToWire(transaction), response, timeout));
    Result result{.applied = response.succeeded(), .revision = response.header().revision()};
    // The replies to the reads come last.
    int at = response.responses_size() - static_cast<int>(transaction.reads.size());
    if (at < 0) return absl::UnavailableError(absl::StrCat("etcd at ", name_, " left a read unanswered"));
    for (const std::string& key : transaction.reads) {
      RETURN_IF_ERROR(ReadPages(key, response.responses(at++).range(), timeout, result));
    }
    return result;
  }

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds life, Duration timeout) override {
    etcd_api::LeaseGrantRequest request;
    request.set_ttl_seconds(life.count());
    etcd_api::LeaseResponse response;
    RETURN_IF_ERROR(Call("Lease/LeaseGrant", request, response, timeout));
    return response.id();
  }

  absl::Status KeepAlive(int64_t lease, Duration timeout) override {
    etcd_api::LeaseRequest request;
    request.set_id(lease);
    etcd_api::LeaseResponse response;
    RETURN_IF_ERROR(Call("Lease/LeaseKeepAlive", request, response, timeout));
    if (response.ttl_seconds() <= 0) return absl::NotFoundError("the lease has ended");
    MoveToLeader(response.header().raft_term());
    return absl::OkStatus();
  }

  absl::Status RevokeLease(int64_t lease, Duration timeout) override {
    etcd_api::LeaseRequest request;
    request.set_id(lease);
    etcd_api::LeaseResponse response;
    return Call("Lease/LeaseRevoke", request, response, timeout);
  }

  absl::StatusOr<std::vector<std::string>> Alarms(Duration timeout) override {
    etcd_api::AlarmResponse response;
    RETURN_IF_ERROR(Call("Maintenance/Alarm", etcd_api::AlarmRequest(), response, timeout));
    std::set<std::string> alarms;  // each member raises its own
    for (const etcd_api::Alarm& alarm : response.alarms()) alarms.insert(Explain(alarm));
    return std::vector(alarms.begin(), alarms.end());
  }

  void Watch(const std::vector<std::string>& keys, int64_t revision, Duration duration, std::stop_token stop,
             absl::FunctionRef<void(std::vector<Entry>)> changed) override {
    Channels::Request request{.method = "/etcdserverpb.Watch/Watch", .stays_open = true};
    for (const std::string& key : keys) {
      etcd_api::WatchRequest watch;
      SetRange(key, *watch.mutable_create());
      watch.mutable_create()->set_start_revision(revision + 1);
      rpc::AppendMessage(watch, request.messages);
    }
    const auto receive = [&](std::string_view message) {
      etcd_api::WatchResponse response;
      if (!response.ParseFromString(message) || response.canceled()) return absl::CancelledError();
      if (!response.events().empty()) changed(ChangesIn(response));
      return absl::OkStatus();
    };
    channels_.Call(current_, request, duration, receive, stop).IgnoreError();
  }

 private:
  using Message = google::protobuf::MessageLite;

  // Adds `page` and all that follow it. Each has the whole `timeout`.
  absl::Status ReadPages(const std::string& key, etcd_api::RangeResponse page, Duration timeout,
                         Result& result) {
    etcd_api::RangeRequest next = FirstPage(key);
    next.set_revision(result.revision);
    for (;;) {
      for (const etcd_api::KeyValue& entry : page.kvs()) result.values[entry.key()] = entry.value();
      if (!page.more() || page.kvs().empty()) return absl::OkStatus();
      next.set_key(page.kvs().rbegin()->key() + '\0');
      const absl::Status status = Call("KV/Range", next, page, timeout);
      // The revision has just been compacted, so the next reading will do.
      if (absl::IsOutOfRange(status)) return absl::UnavailableError(status.message());
      RETURN_IF_ERROR(status);
    }
  }

  absl::Status Call(std::string_view method, const Message& message, Message& response, Duration timeout) {
    Channels::Request request{.method = absl::StrCat("/etcdserverpb.", method)};
    rpc::AppendMessage(message, request.messages);
    const Instant deadline = BootClock::now() + timeout;
    const Duration attempt_time = std::max(kLeastAttempt, timeout / 3);
    for (int64_t attempt = 1;; ++attempt) {
      const size_t member = current_;
      absl::Status status =
          Attempt(member, request, response, std::min(attempt_time, deadline - BootClock::now()));
      if (absl::IsResourceExhausted(status))
        return Annotate(status, absl::StrCat("etcd at ", name_, " refuses"));
      if (status.ok() || IsFinal(status)) return status;
      Move(member, (member + 1) % size_);
      const Duration pause =
          attempt % size_ == 0 ? std::min(kLongestPause, kFirstPause * (attempt / size_)) : 0s;
      if (BootClock::now() + pause >= deadline) {
        return absl::UnavailableError(absl::StrCat("etcd at ", name_, " is away: ", status.message()));
      }
      std::this_thread::sleep_for(pause);
    }
  }

  absl::Status Attempt(size_t member, const Channels::Request& request, Message& response, Duration timeout) {
    bool answered = false;
    RETURN_IF_ERROR(channels_.Call(member, request, timeout, [&](std::string_view message) {
      answered = response.ParseFromString(message);
      return absl::OkStatus();
    }));
    return answered ? absl::OkStatus() : absl::UnavailableError("no reply");
  }

  // A follower passes each renewal on to the leader, which doubles its cost.
  void MoveToLeader(uint64_t term) {
    if (term == term_on_leader_ || BootClock::now() < next_search_.load()) return;
    next_search_ = BootClock::now() + kLeaderSearchInterval;
    Channels::Request request{.method = "/etcdserverpb.Maintenance/Status"};
    rpc::AppendMessage(etcd_api::StatusRequest(), request.messages);
    const size_t from = current_;
    for (int64_t offset = 0; offset < size_; ++offset) {
      const size_t member = (from + offset) % size_;
      etcd_api::StatusResponse status;
      if (Attempt(member, request, status, kLeaderQuestion).ok() &&
          status.leader() == status.header().member_id()) {
        if (member != from) Move(from, member);
        term_on_leader_ = term;
        return;
      }
      if (member != current_) channels_.Close(member);
    }
  }

  // Ends the watches on `from`: only calls show that a member has failed, and a watch would stay quiet.
  void Move(size_t from, size_t to) {
    if (!current_.compare_exchange_strong(from, to)) return;
    term_on_leader_ = 0;
    channels_.Close(from);
  }

  const std::string name_;
  const int64_t size_;
  Channels channels_;
  std::atomic<size_t> current_;
  std::atomic<uint64_t> term_on_leader_ = 0;  // in which `current_` was found to lead
  std::atomic<Instant> next_search_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<Etcd>> OpenEtcd(const std::vector<std::string>& members,
                                               const Security& security) {
  if (members.empty()) return absl::InvalidArgumentError("no etcd member is named; give --etcd HOST:PORT");
  std::vector<HostPort> addresses;
  for (const std::string& member : members) {
    ASSIGN_OR_RETURN(addresses.emplace_back(), HostPort::Parse(member));
  }
  ASSIGN_OR_RETURN(TlsContext tls, TlsClientContext(security));
  return std::make_unique<RemoteEtcd>(addresses, absl::StrJoin(members, ","), std::move(tls));
}

}  // namespace genpin
