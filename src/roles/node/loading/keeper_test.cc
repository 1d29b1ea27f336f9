// The keeper with a real disk, and generations that only say how much memory they take.
#include "roles/node/loading/keeper.h"

#include <gtest/gtest.h>

#include "base/json.h"
#include "base/pages.h"
#include "base/threads.h"
#include "io/store/deadline.h"
#include "io/store/store.h"
#include "roles/node/scratch_test.h"
#include "rollout/record/cluster_state.h"
#include "testing/eventually.h"
#include "testing/memory_store.h"
#include "testing/sample_manifest.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// So large that what this process really takes does not matter.
constexpr uint64_t kUnit = uint64_t{100} << 30;
constexpr uint64_t kLimit = 10 * kUnit;

struct Loaded : Resident {
  absl::Status Health() const override {
    ++looks;
    return lost ? absl::UnavailableError("lost") : absl::OkStatus();
  }

  std::unique_ptr<Resident> Share() const override { return std::make_unique<Loaded>(); }

  static inline std::atomic<int64_t> looks = 0;  // at any of them
  mutable ChildMemory memory;
  mutable std::atomic<bool> lost = false;
};

class KeeperTest : public ScratchTest {
 protected:
  // In units, of a tower or of each shard.
  struct Sizes {
    uint64_t peak = 0;  // as the manifest says
    uint64_t claimed = peak;
    uint64_t real = claimed;
  };

  void Start(NodeOptions::Role role, uint32_t shards = 1) {
    record_.mutable_config()->set_cluster_id("ours");
    record_.mutable_config()->set_shards(shards);
    if (store_ == nullptr) store_ = OpenStore(scratch_.string()).value();
    node_.emplace(NodeOptions{.role = role, .memory_limit = kLimit}, pb::Member(), pb::Identity(), *store_,
                  registry_);
    keeper_.emplace(Fetch::Sources{*node_, cache_, nullptr}, directory_,
                    std::bind_front(&KeeperTest::Load, this));
    if (role == NodeOptions::Role::kGateway) return;
    pb::Assignment::Layout& layout = *plan_.mutable_assignment()->add_layouts();
    layout.set_shard_count(shards);
    for (uint32_t shard = 0; shard < shards; ++shard) layout.add_shards(shard);
    node_->view.HearPlan(plan_);
  }

  // Puts its files on the node's disk.
  pb::GenerationRef Make(uint64_t id, Sizes sizes) {
    pb::Manifest manifest = SampleManifest(id, id, record_.config().shards());
    manifest.set_tower_load_bytes(sizes.peak * kUnit);
    manifest.mutable_index()->set_dim(8192);
    // Tiles add a third.
    for (pb::FileRef& shard : *manifest.mutable_index()->mutable_shards())
      shard.set_bytes(sizes.peak * kUnit / 4 * 3);
    const auto keep = [&](const std::string& content) {
      EXPECT_EQ(cache_.Write(content), absl::OkStatus());
      EXPECT_EQ(cache_.Hold(id, Sha256Of(content)), absl::OkStatus());
    };
    for (const pb::FileRef& file : AllFiles(manifest)) keep(file.name());
    const std::string json = ToJson(manifest);
    keep(json);
    sizes_.at(id) = sizes;
    return RefOf({id, Sha256Of(json)});
  }

  absl::StatusOr<std::unique_ptr<Resident>> Load(const LocalGeneration& files) {
    ++loads_.at(files.key.id);
    RETURN_IF_ERROR(before_load_(files));
    auto loaded = std::make_unique<Loaded>();
    loaded->bytes = sizes_.at(files.key.id).claimed * kUnit;
    loaded->memory.Set(sizes_.at(files.key.id).real * kUnit);
    return loaded;
  }

  void Tell() {
    ASSERT_EQ(node_->view.HearRecord(record_, BootClock::now(), false, ModelName::Default()),
              absl::OkStatus());
  }
  bool Has(uint64_t id, uint32_t shard = 0) const {
    const auto found = node_->serving.Find(id, shard);
    return found != nullptr && found->Health().ok();
  }
  void Lose(uint64_t id) const {
    const auto found = std::static_pointer_cast<const Loaded>(node_->serving.Find(id, 0));
    found->memory.Set(0);
    found->lost = true;
  }
  bool ShortOfMemory(uint64_t id) const {
    const pb::NodeStatus status = node_->status.Read();
    return std::ranges::any_of(status.generations(), [&](const pb::GenerationStatus& copy) {
      return copy.generation().id() == id && copy.problem().find("MiB of memory") != std::string::npos;
    });
  }
  void TellOfWide(const pb::Record& wide) {
    ASSERT_EQ(node_->view.HearRecord(wide, BootClock::now(), false, *ModelName::Parse("wide")),
              absl::OkStatus());
  }
  // Generation 3 is loaded, and leaves two units. Both return the record of `wide`.
  pb::Record StageAPublishOfWide() {
    Start(NodeOptions::Role::kReplica);
    *record_.mutable_floor() = Make(1, {.peak = 3});
    record_.mutable_lineup()->set_version(1);
    record_.mutable_lineup()->add_models("wide");
    Tell();
    pb::Record wide;
    *wide.mutable_config() = record_.config();
    *wide.mutable_floor() = Make(2, {.peak = 1});
    *wide.mutable_staged() = Make(3, {.peak = 4});
    TellOfWide(wide);
    EXPECT_TRUE(Eventually([&] { return IsReady(node_->status.Read(), wide.staged(), 0); }));
    return wide;
  }
  pb::Record StageARollbackBesideAPublish() {
    pb::Record wide = StageAPublishOfWide();
    pb::Claim rollback;
    rollback.set_rollback_of(1);
    *rollback.mutable_generation() = Make(4, {.peak = 3});
    EXPECT_EQ(StageIn(record_, rollback, false), absl::OkStatus());
    Tell();
    return wide;
  }

  pb::Record record_;
  pb::NodePlan plan_;
  std::array<Sizes, 5> sizes_;
  std::array<std::atomic<int>, 5> loads_{};
  std::atomic<bool> flag_ = false;
  // Set before the start.
  std::function<absl::Status(const LocalGeneration&)> before_load_ = [](auto&) { return absl::OkStatus(); };
  prometheus::Registry registry_;
  std::unique_ptr<Store> store_;
  DataDirectory directory_ = DataDirectory::Open(scratch_).value();
  DiskCache cache_{scratch_};
  std::optional<NodeContext> node_;
  std::optional<Keeper> keeper_;
};

TEST_F(KeeperTest, NothingIsSetAsideForAGenerationThatFitsOnlyByTheEstimate) {
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {.peak = 1, .real = 6});
  *record_.mutable_staged() = Make(2, {.peak = 5});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(1) && ShortOfMemory(2); }));
  EXPECT_TRUE(Eventually([&] { return keeper_->room().for_requests > 8 * kUnit; }));
}

TEST_F(KeeperTest, NoStagedGenerationLoadsWhileACanaryIsOnItsWay) {
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {});
  *record_.mutable_staged() = *record_.mutable_canary()->mutable_generation() =
      RefOf({3, Sha256Of("not on the disk")});
  record_.mutable_lineup()->set_version(1);
  record_.mutable_lineup()->add_models("wide");
  // As of an hour from now, so that it keeps waiting for an order.
  ASSERT_EQ(node_->view.HearRecord(record_, BootClock::now() + 1h, false, ModelName::Default()),
            absl::OkStatus());
  pb::Record wide;
  *wide.mutable_config() = record_.config();
  *wide.mutable_staged() = Make(2, {});
  ASSERT_EQ(node_->view.HearRecord(wide, BootClock::now(), false, *ModelName::Parse("wide")),
            absl::OkStatus());
  const int64_t looks = Loaded::looks + 30;
  ASSERT_TRUE(Eventually([&] {
    node_->view.HearPlanner();
    node_->wakeups.keeper.Notify();
    return Loaded::looks > looks;
  }));
  EXPECT_EQ(loads_[2], 0);
}

TEST_F(KeeperTest, TheFilesOfAModelThatWasDeletedMeanwhileGo) {
  const pb::GenerationRef deleted = Make(1, {});
  cache_.MarkServed(1, "wide");
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(2, {});
  Tell();
  EXPECT_TRUE(Eventually([&] { return !cache_.OpenFile(deleted.manifest()).ok(); }));
}

TEST_F(KeeperTest, AReplicaGivesUpOnlyTheCopiesOfACanaryThatItsPlanWaives) {
  Start(NodeOptions::Role::kReplica, 3);
  pb::Assignment::Layout& layout = *plan_.mutable_assignment()->mutable_layouts(0);
  layout.mutable_shards()->RemoveLast();
  node_->view.HearPlan(plan_);
  *record_.mutable_floor() = Make(1, {.peak = 3, .claimed = 2});
  *record_.mutable_staged() = *record_.mutable_canary()->mutable_generation() = Make(2, {.peak = 2});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(2, 0) && Has(2, 1); }));
  layout.add_shards(2);
  node_->view.HearPlan(plan_);
  ASSERT_TRUE(Eventually([&] { return ShortOfMemory(1) && Has(2, 2); }));
  pb::Member::Ready& waived = *layout.add_waived();
  waived.set_generation(2);
  waived.add_shards(1);
  waived.add_shards(2);
  node_->view.HearPlan(plan_);
  ASSERT_TRUE(Eventually([&] { return Has(1, 2); }));
  EXPECT_TRUE(Has(2, 0));
  EXPECT_EQ(loads_[2], 3);
}

// On another node the rollback may have the memory, and then neither would end.
TEST_F(KeeperTest, ALoadedPublishMakesWayForAnotherModelsRollback) {
  StageARollbackBesideAPublish();
  EXPECT_TRUE(Eventually([&] { return Has(4); }));
}

TEST_F(KeeperTest, APublishThatIsCommittedAsItIsAboutToMakeWayStays) {
  pb::Record wide = StageARollbackBesideAPublish();
  const auto shown = [&, publish = wide.staged()] { return IsReady(node_->status.Read(), publish, 0); };
  ASSERT_TRUE(Eventually([&] { return !shown(); }));
  CommitStaged(wide);
  TellOfWide(wide);
  ASSERT_TRUE(Eventually(shown));
  EXPECT_EQ(loads_[3], 1);
}

TEST_F(KeeperTest, AStagedGenerationMakesWayForAnotherModelsCanary) {
  StageAPublishOfWide();
  *record_.mutable_staged() = *record_.mutable_canary()->mutable_generation() = Make(4, {.peak = 3});
  Tell();
  EXPECT_TRUE(Eventually([&] { return Has(4); }));
}

TEST_F(KeeperTest, AStagedTowerMakesWayEachTimeThatTheServingOneIsLost) {
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {.peak = 7, .claimed = 3});
  *record_.mutable_staged() = Make(2, {.peak = 4});
  Tell();
  for (int loss = 0; loss < 2; ++loss) {
    ASSERT_TRUE(Eventually([&] { return Has(1) && Has(2); }));
    Lose(1);
  }
  EXPECT_TRUE(Eventually([&] { return Has(1) && Has(2); }));
}

TEST_F(KeeperTest, AStagedTowerMakesWayAgainIfTheLoadThatItMadeWayForWasKilled) {
  before_load_ = [this](const LocalGeneration& files) {
    const bool killed = files.key.id == 1 && loads_[1] > 1 && loads_[2] < 2;
    return killed ? absl::ResourceExhaustedError("killed") : absl::OkStatus();
  };
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {.peak = 7, .claimed = 3});
  *record_.mutable_staged() = Make(2, {.peak = 4});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(1) && Has(2); }));
  Lose(1);
  EXPECT_TRUE(Eventually([&] { return Has(1); }));
  EXPECT_GE(loads_[2], 2);
}

TEST_F(KeeperTest, StagedShardsMakeWayForAServingOneThatComesLate) {
  before_load_ = [this](const LocalGeneration& files) {
    return files.key.id == 1 && files.shard == 1 && !flag_ ? absl::UnavailableError("not yet")
                                                           : absl::OkStatus();
  };
  Start(NodeOptions::Role::kReplica, 2);
  *record_.mutable_floor() = Make(1, {.peak = 3});
  *record_.mutable_staged() = Make(2, {.peak = 3});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(2, 0) && Has(2, 1); }));
  flag_ = true;
  EXPECT_TRUE(Eventually([&] { return Has(1, 0) && Has(1, 1) && ShortOfMemory(2); }));
}

// The controller gives a node one large order at a time, so one that it left undone would keep out all
// others.
TEST_F(KeeperTest, ANodeAsksOnlyForTheStagedGenerationWhoseTurnItIs) {
  const auto asks_for = [&](const std::vector<uint64_t>& ids) {
    return Eventually([&] {
      const pb::NodeStatus status = node_->status.Read();
      std::vector<uint64_t> asked;
      for (const pb::GenerationStatus& copy : status.generations()) {
        if (copy.state() == pb::GenerationStatus::WAITING) asked.push_back(copy.generation().id());
      }
      return asked == ids;
    });
  };
  Start(NodeOptions::Role::kGateway);
  record_.mutable_lineup()->set_version(1);
  record_.mutable_lineup()->add_models("wide");
  pb::Record other = record_;
  const auto tell_other = [&] {
    return node_->view.HearRecord(other, BootClock::now(), false, ModelName::Parse("wide").value());
  };
  *record_.mutable_floor() = Make(1, {});
  *record_.mutable_staged() = RefOf({3, Sha256Of("3")});
  Tell();
  ASSERT_TRUE(asks_for({3}));
  *other.mutable_staged() = RefOf({2, Sha256Of("2")});
  ASSERT_EQ(tell_other(), absl::OkStatus());
  ASSERT_TRUE(asks_for({2}));
  other.clear_staged();
  ASSERT_EQ(tell_other(), absl::OkStatus());
  EXPECT_TRUE(asks_for({3}));
}

TEST_F(KeeperTest, APartlyLoadedGenerationMakesWayForAnEarlierTurn) {
  before_load_ = [](const LocalGeneration& files) {
    return files.key.id == 3 && files.shard == 1 ? absl::UnavailableError("slow") : absl::OkStatus();
  };
  Start(NodeOptions::Role::kReplica, 2);
  record_.mutable_lineup()->set_version(1);
  record_.mutable_lineup()->add_models("wide");
  pb::Record other = record_;
  *record_.mutable_floor() = Make(1, {.peak = 1});
  *record_.mutable_staged() = Make(3, {.peak = 3});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(3); }));
  *other.mutable_staged() = Make(2, {.peak = 3});
  ASSERT_EQ(node_->view.HearRecord(other, BootClock::now(), false, ModelName::Parse("wide").value()),
            absl::OkStatus());
  EXPECT_TRUE(Eventually([&] { return Has(2, 0) && Has(2, 1); }));
}

TEST_F(KeeperTest, AFullDiskLetsGoOfTheShardsThatHaveMoved) {
  // Only a failure that has the files fetched again counts as the disk's.
  before_load_ = [](const LocalGeneration& files) {
    return files.key.id == 2 ? absl::DataLossError(std::strerror(ENOSPC)) : absl::OkStatus();
  };
  Start(NodeOptions::Role::kReplica, 2);
  *record_.mutable_floor() = Make(1, {});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(1, 0) && Has(1, 1); }));
  plan_.mutable_assignment()->mutable_layouts(0)->mutable_shards()->RemoveLast();
  node_->view.HearPlan(plan_);
  ASSERT_TRUE(Eventually([&] { return !Has(1, 1); }));
  *record_.mutable_staged() = Make(2, {});
  Tell();
  const auto on_disk = [&](int shard) {
    return cache_.OpenFile(SampleManifest(1, 1, 2).index().shards(shard).sha256()).ok();
  };
  EXPECT_TRUE(Eventually([&] { return !on_disk(1); }));
  EXPECT_TRUE(on_disk(0));
}

// A node that rests goes on loading, so it would load the first shard before it read the second.
TEST_F(KeeperTest, ABusyNodeDoesNotRestWhileItHasATurnAtTheStore) {
  pb::Manifest manifest = SampleManifest(2, 2, 2);
  for (pb::FileRef& file : *manifest.mutable_index()->mutable_shards()) file.set_bytes(file.name().size());
  before_load_ = [this, shards = manifest.index().shards()](const LocalGeneration& files) {
    const auto lacking = [&](const pb::FileRef& file) { return !cache_.Verify(file.sha256()).ok(); };
    if (files.key.id == 2 && std::ranges::any_of(shards, lacking)) flag_ = true;
    return absl::OkStatus();
  };
  Start(NodeOptions::Role::kReplica, 2);
  node_->answers_a_second = 1e6;
  for (const pb::FileRef& file : manifest.index().shards()) {
    ASSERT_EQ(store_->Create(StoreLayout::FileKey(file.sha256()), file.name()), absl::OkStatus());
    pb::FetchOrder& order = *plan_.add_orders();
    order.set_generation(2);
    order.set_shard(plan_.orders_size() - 1);
    order.set_bytes_per_second(100);
  }
  node_->view.HearPlan(plan_);
  ASSERT_EQ(cache_.Write(ToJson(manifest)), absl::OkStatus());
  ASSERT_EQ(cache_.Hold(2, Sha256Of(ToJson(manifest))), absl::OkStatus());
  *record_.mutable_floor() = Make(1, {});
  *record_.mutable_staged() = RefOf({2, Sha256Of(ToJson(manifest))});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(2, 0) && Has(2, 1); }));
  EXPECT_FALSE(flag_);
}

// Each step looks at all copies. A step for each shard would be a million looks.
TEST_F(KeeperTest, ItWalksItsCopiesOnceForMuchWorkAndNotOnceForEachShard) {
  constexpr int kShards = 1024;
  Start(NodeOptions::Role::kReplica, kShards);
  *record_.mutable_floor() = Make(1, {});
  Loaded::looks = 0;
  const Instant began = BootClock::now();
  Tell();
  ASSERT_TRUE(Eventually([&] { return loads_[1] == kShards; }));
  // A slower machine has more steps, as each is given a time.
  EXPECT_LT(Loaded::looks, (100 * kShards) + ((BootClock::now() - began) / 20us));
}

// Each round costs etcd a whole status.
TEST_F(KeeperTest, ItAsksForManyShardsInSixteenRounds) {
  constexpr int kShards = 8192;
  Start(NodeOptions::Role::kReplica, kShards);
  *record_.mutable_floor() = RefOf({1, Sha256Of("not on the disk")});
  Tell();
  EXPECT_TRUE(Eventually([&] { return node_->status.Read().generations_size() == kShards / 16; }));
}

TEST_F(KeeperTest, AFloorThatCannotFitDoesNotUnloadTheStagedGeneration) {
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {.peak = 11});
  *record_.mutable_staged() = Make(2, {.peak = 1});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(2) && node_->metrics.load_failures.Value() >= 2; }));
  EXPECT_EQ(loads_[2], 1);
}

TEST_F(KeeperTest, AGatewayWithRoomForOneGenerationNeedsNoAcknowledgement) {
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {.peak = 6});
  const pb::GenerationRef next = Make(2, {.peak = 6});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(1); }));
  ASSERT_EQ(node_->view.HearStore(record_.config(), {KeyOf(next)}, BootClock::now(), ModelName::Default()),
            absl::OkStatus());
  EXPECT_TRUE(Eventually([&] { return Has(2); }));
}

TEST_F(KeeperTest, ALostTowerThatServedIsTriedEveryFewSecondsHoweverOftenItsLoadIsKilled) {
  before_load_ = [this](const LocalGeneration&) {
    return flag_ ? absl::ResourceExhaustedError("killed") : absl::OkStatus();
  };
  Start(NodeOptions::Role::kGateway);
  keeper_.reset();
  *record_.mutable_floor() = Make(1, {.peak = 1});
  *record_.mutable_staged() = Make(2, {.peak = 1});
  Tell();
  const LocalCopy::Means means{.sources = {*node_, cache_, nullptr},
                               .loader = [this](const LocalGeneration& files) { return Load(files); },
                               .awaited = MemoryEntry(node_->ledger, MemoryUse::kAwaited)};
  const auto wait_after_kills = [&](const pb::GenerationRef& generation, bool has_loaded = true) {
    flag_ = !has_loaded;
    loads_.at(generation.id()) = 0;
    LocalCopy copy(means, KeyOf(generation), std::nullopt, ModelName::Default());
    const auto load = [&](int times) {
      EXPECT_TRUE(Eventually([&] { return copy.Advance({}), loads_.at(generation.id()) >= times; }));
    };
    if (has_loaded) {
      load(1);
      Lose(generation.id());
      EXPECT_NE(copy.TakeIfLost(), nullptr);
    }
    flag_ = true;
    load(8);
    return copy.retry_at() - BootClock::now();
  };
  EXPECT_LE(wait_after_kills(record_.floor(), false), 4s) << "as in a gateway that has just started";
  EXPECT_LE(wait_after_kills(record_.floor()), 4s);
  EXPECT_GT(wait_after_kills(record_.staged()), 4s) << "nobody waits for it, and its load may harm serving";
}

TEST_F(KeeperTest, ARollbackMakesWayForALostTowerButOnlyOnce) {
  before_load_ = [this](const LocalGeneration& files) {
    if (files.key.id == 1) return absl::OkStatus();
    Lose(1);
    return BackgroundCancelled() ? absl::CancelledError() : absl::OkStatus();
  };
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {.peak = 1});
  *record_.mutable_staged() = Make(2, {.peak = 1});
  pb::Claim& claim = *record_.add_history()->mutable_claim();
  *claim.mutable_generation() = record_.staged();
  claim.set_rollback_of(1);
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(1) && Has(2); }));
  EXPECT_EQ(loads_[1], 3);
  EXPECT_EQ(loads_[2], 2);
}

TEST_F(KeeperTest, ALostTowerNeverWaitsForTheFetchOfAnotherModelsFloor) {
  struct SilentStore : MemoryStore {
    explicit SilentStore(std::atomic<bool>& asked) : MemoryStore(absl::Now), asked(asked) {}
    absl::Status Read(std::string_view /*key*/, uint64_t /*offset*/, Sink /*sink*/) override {
      for (asked = true; StoreDeadline::Check().ok();) std::this_thread::sleep_for(1ms);
      return StoreDeadline::Check();
    }
    std::atomic<bool>& asked;
  };
  store_ = std::make_unique<SilentStore>(flag_);
  Start(NodeOptions::Role::kGateway);
  pb::Record wide = record_;
  record_.mutable_lineup()->set_version(1);
  record_.mutable_lineup()->add_models("wide");
  Tell();
  *wide.mutable_floor() = Make(1, {});
  TellOfWide(wide);
  ASSERT_TRUE(Eventually([&] { return Has(1); }));
  plan_.add_orders()->set_generation(2);
  node_->view.HearPlan(plan_);
  *record_.mutable_floor() = RefOf({2, Sha256Of("not on the disk")});
  Tell();
  ASSERT_TRUE(Eventually([&] { return flag_.load(); }));
  Lose(1);
  EXPECT_TRUE(Eventually([&] { return Has(1); }));
}

TEST_F(KeeperTest, TwoIdsOfOneManifestTakeItsMemoryOnce) {
  Start(NodeOptions::Role::kGateway);
  *record_.mutable_floor() = Make(1, {.peak = 6});
  *record_.mutable_staged() = RefOf({2, record_.floor().manifest()});
  Tell();
  ASSERT_TRUE(
      Eventually([&] { return Has(1) && Has(2) && !node_->status.Read().generations(1).has_repair(); }));
  EXPECT_EQ(loads_[2], 0);
  EXPECT_GT(keeper_->room().for_requests, 3 * kUnit);
}

TEST_F(KeeperTest, ARollbackToWhatIsResidentLoadsNothing) {
  Start(NodeOptions::Role::kReplica, 2);
  const pb::GenerationRef first = *record_.mutable_floor() = Make(1, {.peak = 1});
  *record_.mutable_staged() = Make(2, {.peak = 1});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(1, 0) && Has(1, 1) && Has(2, 0) && Has(2, 1); }));
  *record_.mutable_floor() = record_.staged();
  record_.set_acknowledged(2);
  *record_.mutable_staged() = RefOf({3, first.manifest()});
  Tell();
  ASSERT_TRUE(Eventually([&] { return Has(3, 0) && Has(3, 1) && !Has(1); }));
  EXPECT_EQ(loads_[3], 0);
  EXPECT_EQ(node_->serving.Find(3, 1)->key, KeyOf(record_.staged()));
}

}  // namespace
}  // namespace genpin
