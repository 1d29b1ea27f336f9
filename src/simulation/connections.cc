// Etcd and Store as a simulated process sees them.
#include "absl/log/check.h"
#include "absl/strings/match.h"
#include "base/json.h"
#include "genpin/internal/log.pb.h"
#include "rollout/operator/reservation.h"
#include "rollout/record/canary.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/store_layout.h"
#include "simulation/world.h"

namespace genpin::simulation {
namespace {

constexpr std::chrono::seconds kStoreTimeout{5};

class EtcdConnection final : public Etcd {
 public:
  EtcdConnection(World& world, Process& process) : world_(world), process_(process) {}

  absl::StatusOr<Result> Run(const Transaction& transaction, Duration timeout) override {
    return world_.Call<absl::StatusOr<Result>>(
        process_, Service::kEtcd, timeout,
        [&world = world_, &process = process_, transaction] { return Execute(world, process, transaction); });
  }

  // Leases and watches are only hints, which World::Statuses and polling stand for.
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds, Duration) override { return 1; }
  absl::Status KeepAlive(int64_t, Duration) override { return NoLeases(); }
  absl::Status RevokeLease(int64_t, Duration) override { return NoLeases(); }
  void Watch(const std::vector<std::string>&, int64_t, Duration duration, std::stop_token,
             absl::FunctionRef<void(std::vector<Entry>)>) override {
    process_.Sleep(duration);
  }

 private:
  static absl::Status NoLeases() { return absl::UnimplementedError("the simulated etcd's leases never end"); }

  static std::string Written(const World& world, const std::string& value) {
    if (world.bug == Bug::kNone) return value;
    pb::Record record;
    CHECK(record.ParseFromString(value));
    if (world.bug == Bug::kHoldWithoutPeak && record.has_held_at()) record.mutable_held_at()->Clear();
    if (world.bug == Bug::kCanaryNotAnnounced && record.has_canary())
      record.set_announced_canary(record.canary().generation().id());
    if (world.bug == Bug::kOpeningNotAnnounced && OpenPercent(record) > 0)
      record.set_announced_phase(pb::Canary::OPEN);
    if (world.bug == Bug::kRetreatByForgetting && record.canary().course() == pb::Canary::RETREAT) {
      *record.mutable_staged() = record.canary().generation();
      record.clear_canary();
      WithdrawStaged(record, pb::HistoryEntry::ABORTED);
    }
    return record.SerializeAsString();
  }

  static std::string Queued(const World& world, const Entry& write) {
    pb::LogTicket ticket;
    if (world.bug != Bug::kRestoredQueueTrusted || !absl::StrContains(write.key, keys::kTickets) ||
        !ticket.ParseFromString(*write.value)) {
      return *write.value;
    }
    ticket.set_after(UINT64_MAX);
    return ticket.SerializeAsString();
  }

  static void Write(World& world, const Process& caller, const std::vector<Entry>& writes) {
    std::optional<KeyValues> queue;
    for (const Entry& write : writes) {
      if (write.key == keys::kRecord) {
        world.WriteRecord(Written(world, *write.value), caller);
        continue;
      }
      CHECK(write.key.starts_with(keys::kTakedownQueue)) << write.key;
      if (!queue) queue = world.queue();
      queue->erase(write.key);
      if (write.value) queue->emplace(write.key, Queued(world, write));
    }
    if (queue)
      world.WriteQueue(*std::move(queue), std::ranges::count(writes, keys::kRecord, &Entry::key) > 0);
  }

  static Result Execute(World& world, const Process& caller, const Transaction& transaction) {
    Result result{.applied = true, .values = world.queue()};
    for (const Entry& expected : transaction.expect) {
      if (world.bug == Bug::kNoGate && expected.key.ends_with("gate")) continue;
      result.applied &=
          expected.value == (expected.key == keys::kRecord ? world.record() : result.Find(expected.key));
    }
    if (result.applied) Write(world, caller, transaction.writes);
    result.values = world.queue();
    result.revision = world.revision();
    const std::optional<std::string>& record =
        transaction.writes.empty() ? world.PerhapsStaleRecord() : world.record();
    if (record) result.values[keys::kRecord] = *record;
    return result;
  }

  World& world_;
  Process& process_;
};

class StoreConnection final : public Store {
 public:
  StoreConnection(World& world, Process& process, MemoryStore& store)
      : world_(world), process_(process), store_(store) {}

  absl::StatusOr<std::string> Address() override { return store_.Address(); }

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    if (world_.bug == Bug::kAnyClaimWillDo && key.starts_with(StoreLayout::kClaims) && world_.record() &&
        process_.name().starts_with("controller")) {
      const pb::Record record = *ParseRecord(*world_.record());
      if (StoreLayout::NumberOf(key) == record.staged().id())
        return sink(ToJson(ClaimInHistory(record, record.staged())));
    }
    if (world_.bug == Bug::kNoReadBack && unconfirmed_ == key) return sink("another's\n");
    ASSIGN_OR_RETURN(const std::string content,
                     Call([&store = store_, key = std::string(key)] { return store.Get(key); }));
    return sink(std::string_view(content).substr(offset));
  }

  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    return Call([&store = store_, prefix = std::string(prefix)] { return store.List(prefix); });
  }

  absl::Status Create(std::string_view key, std::string_view content) override {
    if (world_.bug == Bug::kNoReservation && key.starts_with(kReservations)) return absl::OkStatus();
    if (IsDroppedMarker(key)) return absl::OkStatus();
    if (world_.bug == Bug::kNoClearance && content == "cleared") {
      const absl::Status mark = Get(key).status();
      return absl::IsNotFound(mark) ? absl::OkStatus() : mark.ok() ? absl::AlreadyExistsError(key) : mark;
    }
    absl::Status reply = Call([&world = world_, &store = store_, &process = process_, key = std::string(key),
                               content = std::string(content)] {
      const absl::Status status = store.Create(key, content);
      if (status.ok()) world.scheduler.Trace("%s creates %.40s", process.name(), key);
      if (status.ok()) world.takedown_rules.Created(process, key, content);
      return status;
    });
    if (!reply.ok() && key.starts_with(StoreLayout::kTakedowns)) unconfirmed_ = key;
    return reply;
  }

  absl::Status Replace(std::string_view key, std::string_view content) override {
    return Call([&store = store_, key = std::string(key), content = std::string(content)] {
      return store.Replace(key, content);
    });
  }

  absl::Status Upload(std::string_view key, const Path& file, std::string_view sha256) override {
    return Call([&store = store_, key = std::string(key), file, sha256 = std::string(sha256)] {
      return store.Upload(key, file, sha256);
    });
  }

  absl::Status Delete(std::string_view key) override {
    return Call([&world = world_, &store = store_, &process = process_, key = std::string(key)] {
      world.scheduler.Trace("%s deletes %.40s", process.name(), key);
      const absl::Status status = store.Delete(key);
      if (key.starts_with(StoreLayout::kFiles) || key.starts_with(StoreLayout::kManifests))
        world.CheckStore();
      return status;
    });
  }

  absl::Status DropAbandonedUploads(std::string_view prefix, absl::Time cutoff) override {
    return store_.DropAbandonedUploads(prefix, cutoff);
  }

 private:
  bool IsDroppedMarker(std::string_view key) const {
    const Fence marker = StoreLayout::ParseMarker(key).value_or(Fence());
    return (world_.bug == Bug::kNoCanaryMarker && marker.canary.id != 0) ||
           (world_.bug == Bug::kNoOpeningMarker && marker.share.phase == pb::Canary::OPEN) ||
           (world_.bug == Bug::kNoClosingMarker && marker.share.phase == pb::Canary::CLOSED);
  }

  template <typename Effect>
  std::invoke_result_t<Effect> Call(Effect effect) {
    return world_.Call<std::invoke_result_t<Effect>>(process_, Service::kStore, kStoreTimeout,
                                                     std::move(effect));
  }

  World& world_;
  Process& process_;
  MemoryStore& store_;
  std::string unconfirmed_;  // the last takedown entry whose creation did not report success
};

}  // namespace

std::shared_ptr<Etcd> ConnectEtcd(World& world, Process& process) {
  return std::make_shared<EtcdConnection>(world, process);
}

std::shared_ptr<Store> ConnectStore(World& world, Process& process, MemoryStore* copy) {
  return std::make_shared<StoreConnection>(world, process, copy == nullptr ? world.store : *copy);
}

}  // namespace genpin::simulation
