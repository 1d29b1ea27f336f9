#include "simulation/services.h"

#include "rollout/items/item_log.h"

namespace genpin::simulation {
namespace {

using namespace std::chrono_literals;

template <typename Effect>
std::invoke_result_t<Effect> Call(Services& world, Process& caller, Effect effect) {
  const auto result = std::make_shared<std::invoke_result_t<Effect>>();
  if (!world.Send(caller, [result, effect] { *result = effect(); }))
    return absl::UnavailableError("no reply");
  return *result;
}

absl::Status CutOff(Process& caller, Duration timeout) {
  caller.Block(timeout);
  return absl::UnavailableError("no route");
}

class RemoteEtcd final : public Etcd {
 public:
  RemoteEtcd(Services& world, Process& process) : world_(world), process_(process) {}

  absl::StatusOr<Result> Run(const Transaction& transaction, Duration timeout) override {
    if (world_.scheduler.now() < process_.cut_from_etcd_until) return CutOff(process_, timeout);
    return Call(world_, process_, [&world = world_, transaction] {
      return absl::StatusOr<Result>(world.Execute(transaction));
    });
  }
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds, Duration) override { return 1; }
  absl::Status KeepAlive(int64_t, Duration) override { return absl::OkStatus(); }
  absl::Status RevokeLease(int64_t, Duration) override { return absl::OkStatus(); }
  void Watch(const std::vector<std::string>&, int64_t, Duration duration, std::stop_token,
             absl::FunctionRef<void(std::vector<Entry>)>) override {
    process_.Sleep(duration);
  }

 private:
  Services& world_;
  Process& process_;
};

class RemoteStore final : public MemoryStore {
 public:
  RemoteStore(Services& world, Process& process)
      : MemoryStore(absl::UnixEpoch), world_(world), process_(process) {}

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    // Segments are fetched on real threads, which cannot wait in simulated time.
    if (key.starts_with(ItemLog::kSegments)) return world_.store.Read(key, offset, sink);
    ASSIGN_OR_RETURN(const std::string content, With(key, &Store::Get));
    return sink(std::string_view(content).substr(offset));
  }
  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    return With(prefix, &Store::List);
  }
  absl::Status Delete(std::string_view key) override { return With(key, &Store::Delete); }
  absl::Status Upload(std::string_view key, const Path& file, std::string_view /*sha256*/) override {
    return With(key, [file](Store& store, std::string_view own) { return store.Upload(own, file, ""); });
  }
  absl::Status Create(std::string_view key, std::string_view content) override {
    return With(key, [&world = world_, content = std::string(content)](Store& store, std::string_view own) {
      if (world.bug == ServiceBug::kStoreOverwrites) store.Delete(own).IgnoreError();
      if (own.starts_with(ItemLog::kEntries)) world.scheduler.Trace("%s arrives", own);
      return store.Create(own, content);
    });
  }

 private:
  template <typename Method>
  std::invoke_result_t<Method, Store&, std::string_view> With(std::string_view key, Method method) {
    if (world_.scheduler.now() < process_.cut_from_store_until) return CutOff(process_, 1s);
    return Call(world_, process_, [&store = world_.store, key = std::string(key), method] {
      return std::invoke(method, store, key);
    });
  }

  Services& world_;
  Process& process_;
};

}  // namespace

std::unique_ptr<Etcd> Services::ConnectEtcd(Process& process) {
  return std::make_unique<RemoteEtcd>(*this, process);
}

std::unique_ptr<Store> Services::ConnectStore(Process& process) {
  return std::make_unique<RemoteStore>(*this, process);
}

bool Services::Send(Process& caller, const std::function<void()>& effect) {
  if (scheduler.Chance(fault_chance)) caller.Pause(scheduler.UpTo(kLongestDelay));
  caller.Block(scheduler.UpTo(10ms));
  if (!caller.alive()) return false;
  if (scheduler.Chance(fault_chance)) {
    if (scheduler.Chance(0.7)) scheduler.After(scheduler.UpTo(kLongestDelay), effect);
    return false;
  }
  effect();
  caller.Block(scheduler.UpTo(10ms));
  if (scheduler.Chance(fault_chance)) effect();  // a retry after a lost reply
  return caller.alive() && !scheduler.Chance(fault_chance);
}

void Services::Apply(const std::vector<Etcd::Entry>& writes) {
  for (const Etcd::Entry& write : writes) {
    keys_.erase(write.key);
    if (write.value) keys_.emplace(write.key, *write.value);
  }
}

Etcd::Result Services::Execute(const Etcd::Transaction& transaction) {
  Etcd::Result result{.applied = true};
  for (const Etcd::Entry& expected : transaction.expect) {
    if (bug == ServiceBug::kNoGate && expected.key.ends_with("gate")) continue;
    const auto found = keys_.find(expected.key);
    result.applied &= found == keys_.end() ? !expected.value : expected.value == found->second;
  }
  if (result.applied && !transaction.writes.empty()) Apply(revisions_.emplace_back(transaction.writes));
  for (const std::string& start : transaction.reads) {
    for (auto at = keys_.lower_bound(start); at != keys_.end() && at->first.starts_with(start); ++at)
      result.values.insert(*at);
  }
  result.revision = std::ssize(revisions_);
  return result;
}

void Services::RestoreEtcd() {
  const size_t most = scheduler.Chance(0.5) ? std::min<size_t>(20, revisions_.size()) : revisions_.size();
  revisions_.resize(scheduler.Chance(0.2) ? 0 : revisions_.size() - scheduler.Below(most + 1));
  scheduler.Trace("etcd goes back to revision %d", revisions_.size());
  keys_.clear();
  for (const std::vector<Etcd::Entry>& writes : revisions_) Apply(writes);
}

}  // namespace genpin::simulation
