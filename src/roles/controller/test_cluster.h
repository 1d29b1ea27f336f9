// The real Operator and RolloutDriver on an etcd and a store in memory, with nodes that are always ready.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "roles/controller/cutover/canary_guard.h"
#include "roles/controller/cutover/known_gateways.h"
#include "roles/controller/cutover/rollout_driver.h"
#include "roles/controller/upkeep/founding.h"
#include "roles/controller/upkeep/mend_history.h"
#include "roles/controller/upkeep/takedown_writer.h"
#include "rollout/operator/operator.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/stored_history.h"
#include "testing/memory_store.h"
#include "testing/sample_cluster.h"
#include "testing/sample_manifest.h"

namespace genpin {

// Transactions, each of which reads all keys, and nothing else.
class TestEtcd final : public Etcd {
 public:
  static constexpr size_t kMostRequestBytes = 1536 << 10;

  absl::StatusOr<Result> Run(const Transaction& transaction, Duration /*timeout*/) override {
    if (!transaction.writes.empty()) std::exchange(before_next_write, [] {})();
    size_t bytes = 0;
    for (const auto& entries : {transaction.expect, transaction.writes}) {
      for (const Entry& entry : entries) bytes += entry.value.value_or("").size();
    }
    if (bytes > kMostRequestBytes) return absl::InvalidArgumentError("request is too large");
    Result result{.applied = true, .values = values};
    for (const Entry& expected : transaction.expect)
      result.applied &= result.Find(expected.key) == expected.value;
    for (const Entry& write : transaction.writes) {
      if (result.applied && write.value) values[write.key] = *write.value;
      if (result.applied && !write.value) values.erase(write.key);
    }
    result.values = values;
    return result;
  }
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds, Duration) override { return 1; }
  absl::Status KeepAlive(int64_t, Duration) override { return absl::OkStatus(); }
  absl::Status RevokeLease(int64_t, Duration) override { return absl::OkStatus(); }
  void Watch(const std::vector<std::string>&, int64_t, Duration, std::stop_token,
             absl::FunctionRef<void(std::vector<Entry>)>) override {}

  KeyValues values;
  std::function<void()> before_next_write = [] {};
};

// The controller takes its steps whenever time passes.
class TestCluster : public testing::Test, protected Environment {
 protected:
  TestCluster() {
    EXPECT_EQ(EnsureCluster(*etcd, catalog, *this, 1, 1), absl::OkStatus());
    RestartController(*store);
  }

  Instant Now() override { return Instant(absl::ToChronoNanoseconds(time - absl::UnixEpoch())); }
  uint64_t Random() override { return ++draws; }
  void Sleep(Duration duration) override {
    time += absl::FromChrono(duration);
    if (!driver || !etcd->values.contains(keys::kRecord)) return;
    GuardCanary();
    if (LacksHistory(Record())) MendHistory(*etcd, catalog, Record()).IgnoreError();
    WriteTakedowns();
    waiting = driver->Advance(Nodes(), {});
  }
  void GuardCanary() {
    LiveNodes listed = Nodes();
    listed.erase(unlisted);
    known_gateways = Remembering(known_gateways, listed, Record().config(), time);
    bake = guard->Watch(Record(), listed, Unlisted(known_gateways, listed), Now()).value();
  }
  void WriteTakedowns() {
    ClusterState state;
    for (const auto& [key, value] : etcd->values) state.Apply({key, value});
    if (state.queued_takedowns.empty()) return;
    takedown_keeper->Keep(*state.record, Now()).IgnoreError();
    takedown_writer->Advance(state).IgnoreError();
  }
  void Pass(std::chrono::seconds duration) {
    for (int second = 0; second < duration.count(); ++second) Sleep(std::chrono::seconds(1));
  }

  void RestartController(Store& its_store) {
    driver.emplace(
        *etcd, StoreLayout(its_store), static_cast<Environment&>(*this),
        [this](const auto&, const auto&) { return Nodes(); },
        [](const pb::Record&) { return ItemObjections(); }, [this] { return bake; });
    guard.emplace(
        *etcd, ModelName(),
        [this](const std::vector<pb::Member>& asked, const auto&) {
          LiveNodes replies;
          for (const pb::Member& member : asked) replies.insert(Nodes().extract(member.name()));
          return replies;
        },
        [this](const auto&, const auto&) {
          return std::async(std::launch::deferred, [this] { return judge_reply; });
        });
    takedown_writer.emplace(*etcd, StoreLayout(its_store), static_cast<Environment&>(*this),
                            takedown_keeper.emplace(StoreLayout(its_store)));
  }

  pb::Record Record() const { return *ParseRecord(etcd->values.at(keys::kRecord)); }
  std::shared_ptr<MemoryStore> CopyOfStore() const { return std::make_shared<MemoryStore>(*store); }
  Operator Through(std::shared_ptr<Store> given) {
    return {etcd, std::move(given), *this, ModelName::Default()};
  }

  // Each model is a training run of its own, with files of its own.
  static pb::Manifest Model(uint64_t model) {
    pb::Manifest manifest = SampleManifest(model, model, 1);
    manifest.set_training_run(absl::StrCat("run-", model));
    manifest.set_pair_digest(Sha256Of(manifest.training_run()));
    manifest.set_model_digest(Sha256Of(absl::StrCat("weights", model)));
    return manifest;
  }
  static absl::StatusOr<pb::Claim> Stage(Operator& through, const pb::Manifest& manifest,
                                         const StageOptions& options = {}) {
    ASSIGN_OR_RETURN(const std::string digest, PutSample(through.catalog(), manifest));
    return through.Stage(digest, options);
  }
  // CANCELLED, with what the controller waits for, if it has no end within two minutes.
  absl::Status Follow(Operator& through, const absl::StatusOr<pb::Claim>& claim) {
    RETURN_IF_ERROR(claim.status());
    return through.AwaitAcknowledgement(*claim, [this, end = time + absl::Minutes(2)](const auto&) {
      if (time < end) return absl::OkStatus();
      return absl::CancelledError(waiting.ok() ? waiting->text : waiting.status().message());
    });
  }
  absl::Status Publish(uint64_t model, const StageOptions& options = {}) {
    return Follow(cluster, Stage(cluster, Model(model), options));
  }
  absl::Status RollBack(uint64_t to) { return Follow(cluster, cluster.StageRollback(to)); }
  std::string ServingRun() const { return catalog.ReadManifest(Record().floor().manifest())->training_run(); }

  absl::Time time = absl::UnixEpoch();
  uint64_t draws = 0;
  const std::shared_ptr<TestEtcd> etcd = std::make_shared<TestEtcd>();
  const std::shared_ptr<HookedStore> store = std::make_shared<HookedStore>([this] { return time; });
  const StoreLayout catalog{*store};
  Operator cluster{etcd, store, *this, ModelName::Default()};
  std::optional<RolloutDriver> driver;  // none while no controller runs
  std::optional<CanaryGuard> guard;
  std::string bake;
  pb::KnownGateways known_gateways;
  std::string unlisted;  // a node that the guard can only probe
  std::optional<TakedownKeeper> takedown_keeper;
  std::optional<TakedownWriter> takedown_writer;
  absl::StatusOr<step::Wait> waiting;
  Fence heard_by_a_gateway;
  bool nodes_load = true;
  pb::CanaryReport canary_report;
  JudgeReply judge_reply;

  LiveNodes Nodes() const { return Nodes(Record()); }
  LiveNodes Nodes(const pb::Record& record) const {
    SampleCluster sample(1, 1);
    sample.Fill();
    for (auto& [name, node] : sample.nodes) {
      node.mutable_member()->set_cluster_id(record.config().cluster_id());
      node.set_epoch(record.epoch());
      for (const pb::GenerationRef& generation : {record.floor(), record.staged()}) {
        if (generation.id() == 0 || (!nodes_load && generation.id() == record.staged().id())) continue;
        *sample.Set(name, generation.id(), pb::GenerationStatus::READY).mutable_generation() = generation;
      }
    }
    *sample.nodes.at("gb").mutable_floor() = RefOf(heard_by_a_gateway.floor);
    sample.nodes.at("gb").set_takedowns(heard_by_a_gateway.takedowns);
    *sample.nodes.at("gb").mutable_canary_report() = canary_report;
    return sample.nodes;
  }
};

}  // namespace genpin
