#include "io/etcd/etcd.h"

#include <algorithm>
#include <atomic>
#include <set>
#include <stdexcept>
#include <thread>
#include <utility>

#include "absl/strings/match.h"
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
// A reply may have 4 MiB. Pages of large values get fewer.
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

// etcd has the same code for a member that lags behind the others, and only its words tell the two apart.
bool IsTooMuch(const absl::Status& status) {
  return absl::IsResourceExhausted(status) && !absl::StrContains(status.message(), "too many requests");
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
           "run `etcdctl compact`, `defrag --cluster` and `alarm disarm`, and start etcd with "
           "--auto-compaction-retention";
  }
  return "etcd has raised an alarm and refuses writes; see `etcdctl alarm list`";
}

absl::Status Attempt(Channels& channels, size_t server, const Channels::Request& request,
                     google::protobuf::MessageLite& response, Duration timeout) {
  bool answered = false;
  RETURN_IF_ERROR(channels.Call(server, request, timeout, [&](std::string_view message) {
    answered = response.ParseFromString(message);
    return absl::OkStatus();
  }));
  return answered ? absl::OkStatus() : absl::UnavailableError("no reply");
}

// Empty if the member does not answer.
etcd_api::StatusResponse StatusOf(Channels& channels, size_t server, Duration timeout) {
  Channels::Request request{.method = "/etcdserverpb.Maintenance/Status"};
  rpc::AppendMessage(etcd_api::StatusRequest(), request.messages);
  etcd_api::StatusResponse status;
  return Attempt(channels, server, request, status, timeout).ok() ? status : etcd_api::StatusResponse();
}

class RemoteEtcd final : public Etcd {
 public:
  RemoteEtcd(const std::vector<HostPort>& members, std::string name, TlsContext tls)
      : name_(std::move(name)),
        size_(members.size()),
        tls_(std::move(tls)),
        channels_(members, tls_),
        current_(RealEnvironment().Random() % size_) {}

  absl::StatusOr<Result> Run(const Transaction& transaction, Duration timeout) override {
    if (transaction.expect.empty() && transaction.writes.empty()) return Read(transaction.reads, timeout);
    etcd_api::TxnResponse response;
    RETURN_IF_ERROR(Call("KV/Txn", ToWire(transaction), response, timeout));
    Result result{.applied = response.succeeded(), .revision = response.header().revision()};
    // The replies to the reads come last.
    int at = response.responses_size() - static_cast<int>(transaction.reads.size());
    if (at < 0) return absl::UnavailableError(absl::StrCat("etcd at ", name_, " left a read unanswered"));
    for (const std::string& key : transaction.reads) {
      etcd_api::RangeRequest rest = FirstPage(key);
      if (AddPage(response.responses(at++).range(), rest, result))
        RETURN_IF_ERROR(ReadPages(rest, timeout, result));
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

  absl::StatusOr<std::vector<std::string>> AbsentMembers(Duration timeout) override {
    etcd_api::MemberListResponse list;
    RETURN_IF_ERROR(Call("Cluster/MemberList", etcd_api::MemberListRequest(), list, timeout));
    std::set<uint64_t> present;
    const auto ask = [&](Channels& channels, size_t server) {
      const etcd_api::StatusResponse status = StatusOf(channels, server, timeout);
      if (status.leader() != 0) present.insert(status.header().member_id());
      return status.has_header();
    };
    for (int64_t server = 0; server < size_; ++server) {
      if (!ask(channels_, server) && std::cmp_not_equal(server, current_.load())) channels_.Close(server);
    }
    std::vector<std::string> absent;
    for (const etcd_api::Member& member : list.members()) {
      // We may have been given one name for all of them.
      for (const std::string_view url : member.client_urls()) {
        const absl::StatusOr<HostPort> address = HostPort::Parse(url.substr(url.rfind('/') + 1));
        if (present.contains(member.id()) || !address.ok()) continue;
        try {
          Channels own({*address}, tls_);
          ask(own, 0);
        } catch (const std::runtime_error& shortage) {  // of descriptors or threads
          return absl::UnavailableError(shortage.what());
        }
      }
      if (present.contains(member.id())) continue;
      absent.push_back(member.name().empty() ? absl::StrJoin(member.peer_urls(), ",") : member.name());
    }
    // Then there would be no leader, so the fault lies in our ways to them.
    if (2 * std::ssize(absent) >= list.members_size()) absent.clear();
    return absent;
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
  static constexpr std::string_view kRead = "KV/Range";

  // With no transaction, since a full etcd refuses even those that only read.
  absl::StatusOr<Result> Read(const std::vector<std::string>& keys, Duration timeout) {
    Result result{.applied = true};
    for (const std::string& key : keys) RETURN_IF_ERROR(ReadPages(FirstPage(key), timeout, result));
    return result;
  }

  // Says whether there is more, and moves `next` on to that.
  static bool AddPage(const etcd_api::RangeResponse& page, etcd_api::RangeRequest& next, Result& result) {
    for (const etcd_api::KeyValue& entry : page.kvs()) {
      result.values[entry.key()] = entry.value();
      result.last_write = std::max(result.last_write, entry.mod_revision());
      next.set_key(entry.key() + '\0');
    }
    return page.more() && !page.kvs().empty();
  }

  // Reads at the result's revision, or else gives it the present one. Each page has the whole `timeout`.
  absl::Status ReadPages(etcd_api::RangeRequest next, Duration timeout, Result& result) {
    for (;;) {
      next.set_revision(result.revision);
      etcd_api::RangeResponse page;
      const absl::Status status = Call(kRead, next, page, timeout);
      if (absl::IsResourceExhausted(status) && next.limit() > 1) {
        next.set_limit(next.limit() / 2);
        continue;
      }
      // The revision has just been compacted, so the next reading will do.
      if (absl::IsOutOfRange(status)) return absl::UnavailableError(status.message());
      RETURN_IF_ERROR(status);
      if (result.revision == 0) result.revision = page.header().revision();
      if (!AddPage(page, next, result)) return absl::OkStatus();
    }
  }

  absl::Status Call(std::string_view method, const Message& message, Message& response, Duration timeout) {
    Channels::Request request{.method = absl::StrCat("/etcdserverpb.", method)};
    rpc::AppendMessage(message, request.messages);
    Instant deadline = BootClock::now() + timeout;
    const Duration attempt_time = std::max(kLeastAttempt, timeout / 3);
    for (int64_t attempt = 1;; ++attempt) {
      const size_t member = current_;
      const Instant due = std::min(BootClock::now() + attempt_time, deadline);
      absl::Status status = Attempt(channels_, member, request, response, due - BootClock::now());
      // Time in which this process stood still is not held against etcd. A write may be out of date by then.
      if (method == kRead) deadline += std::max(Duration::zero(), BootClock::now() - due);
      if (IsTooMuch(status)) return Annotate(status, absl::StrCat("etcd at ", name_, " refuses"));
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

  // A follower passes each renewal on to the leader, which doubles its cost.
  void MoveToLeader(uint64_t term) {
    if (term == term_on_leader_ || BootClock::now() < next_search_.load()) return;
    next_search_ = BootClock::now() + kLeaderSearchInterval;
    const size_t from = current_;
    for (int64_t offset = 0; offset < size_; ++offset) {
      const size_t member = (from + offset) % size_;
      const etcd_api::StatusResponse status = StatusOf(channels_, member, kLeaderQuestion);
      if (status.leader() != 0 && status.leader() == status.header().member_id()) {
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
  const TlsContext tls_;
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
