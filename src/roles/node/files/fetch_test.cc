#include "roles/node/files/fetch.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/json.h"
#include "base/status.h"
#include "roles/node/scratch_test.h"
#include "rollout/manifest/manifest.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A replica of shard 0, whose file takes several calls to copy, with a real directory store and a real peer
// that holds the same generation.
class FetchTest : public ScratchTest {
 protected:
  explicit FetchTest(bool staged = false) {
    for (int i = 0; shard_.size() < (9 << 20); ++i) absl::StrAppend(&shard_, i, " ");
    pb::FileRef file;
    file.set_name("shard-0.bin");
    file.set_sha256(Sha256Of(shard_));
    file.set_bytes(shard_.size());
    pb::Manifest manifest;
    manifest.set_format(kManifestFormat);
    *manifest.add_tower_files() = *manifest.mutable_index()->mutable_routing() = file;
    *manifest.mutable_index()->add_shards() = file;
    manifest_ = ToJson(manifest);
    key_ = {staged ? 2U : 1U, Sha256Of(manifest_)};

    Put(Path("store") / StoreLayout::ManifestKey(key_.manifest), manifest_);
    Put(StoredShard(), shard_);
    Put(Path("peer/files") / key_.manifest, manifest_);
    Put(Path("peer/files") / Sha256Of(shard_), shard_);
    store_ = OpenStore((scratch_ / "store").string()).value();
    node_.emplace(NodeOptions(), pb::Member(), pb::Identity(), *store_, registry_);
    sources_.emplace(*node_, cache_, nullptr);
    peer_status_.mutable_member()->set_cluster_id("ours");
    peer_ = ServePeers(
                "127.0.0.1:0", {}, peer_cache_, [this] { return peer_status_; }, [this] { ++complaints_; })
                .value();

    pb::ClusterConfig config;
    config.set_cluster_id("ours");
    config.set_shards(1);
    const GenerationKey floor{1, key_.manifest};
    EXPECT_TRUE(node_->view.HearStore(config, {floor}, BootClock::now(), ModelName::Default()).ok());
    if (staged) {
      pb::Record record = NewRecord(config);
      *record.mutable_floor() = RefOf(floor);
      *record.mutable_staged() = RefOf(key_);
      EXPECT_TRUE(
          node_->view.HearRecord(record, BootClock::now(), /*wrote=*/false, ModelName::Default()).ok());
    }
    pb::GenerationStatus status;
    *status.mutable_generation() = RefOf(key_);
    status.set_shard(0);
    node_->status.SetGeneration(status);
  }

  Path StoredShard() const { return Path("store") / StoreLayout::FileKey(Sha256Of(shard_)); }
  Path PartialShard() const { return Path("own/files") / (Sha256Of(shard_) + ".part"); }
  Path PeersShard() const { return Path("peer/files") / Sha256Of(shard_); }
  size_t FromPeers() const { return static_cast<size_t>(node_->metrics.bytes_from_peers.Value()); }
  std::string Peer() const { return absl::StrCat("127.0.0.1:", peer_->port()); }
  std::string Flipped() const { return "x" + shard_.substr(1); }
  size_t FromStore() const { return static_cast<size_t>(node_->metrics.bytes_from_store.Value()); }

  pb::FetchOrder Order(const std::string& peer = "", uint64_t bytes_per_second = 0) {
    pb::NodePlan plan;
    pb::Assignment::Layout& layout = *plan.mutable_assignment()->add_layouts();
    layout.set_shard_count(1);
    layout.add_shards(0);
    pb::FetchOrder& order = *plan.add_orders();
    order.set_generation(key_.id);
    order.set_peer_address(peer);
    order.set_bytes_per_second(bytes_per_second);
    node_->view.HearPlan(plan);
    return order;
  }

  absl::Status Begin() { return fetch_.emplace(*sources_, key_, 0).Begin(); }

  // Goes on until the fetch is complete, or a peer or the store has failed.
  absl::Status Follow(const pb::FetchOrder& order) {
    if (!fetch_) RETURN_IF_ERROR(Begin());
    for (const size_t failed = fetch_->failed_peers().size();
         !fetch_->complete() && fetch_->failed_peers().size() == failed;) {
      RETURN_IF_ERROR(fetch_->Continue(order, {}));
    }
    return absl::OkStatus();
  }

  // The peer is a gateway that has so much of the file. Call before any fetch.
  void LetThePeerBeFetching(const std::string& part) {
    std::filesystem::remove(scratch_ / PeersShard());
    Put(PeersShard().concat(".part"), part);
    peer_status_.add_generations()->set_state(pb::GenerationStatus::FETCHING);
  }
  void LetThePeerFinish() {
    Put("whole", shard_);
    std::filesystem::rename(scratch_ / "whole", scratch_ / PeersShard());
  }

  bool Arrived() { return fetch_->complete() && ReadFile(fetch_->Finish()->shard_file).value() == shard_; }

  std::string shard_;
  std::string manifest_;
  GenerationKey key_;
  prometheus::Registry registry_;
  std::unique_ptr<Store> store_;
  DiskCache cache_{scratch_ / "own"};
  DiskCache peer_cache_{scratch_ / "peer"};
  pb::NodeStatus peer_status_;
  std::atomic<int> complaints_ = 0;
  std::unique_ptr<net::Listener> peer_;
  std::optional<NodeContext> node_;
  std::optional<Fetch::Sources> sources_;
  std::optional<Fetch> fetch_;
};

TEST_F(FetchTest, AllOfAGatewaysFilesComeInOneStep) {
  pb::Manifest manifest = ParseManifest(manifest_, key_.manifest).value();
  pb::FileRef& tower = *manifest.mutable_tower_files(0);
  tower.set_sha256(Sha256Of("tower"));
  tower.set_bytes(5);
  key_ = {2, Sha256Of(ToJson(manifest))};
  Put(Path("peer/files") / key_.manifest, ToJson(manifest));
  Put(Path("peer/files") / tower.sha256(), "tower");
  pb::ClusterConfig config;
  config.set_cluster_id("ours");
  config.set_shards(1);
  ASSERT_TRUE(node_->view.HearStore(config, {key_}, BootClock::now(), ModelName::Default()).ok());
  pb::GenerationStatus status;
  *status.mutable_generation() = RefOf(key_);
  node_->status.SetGeneration(status);

  ASSERT_EQ(fetch_.emplace(*sources_, key_, std::nullopt).Begin(), absl::OkStatus());
  ASSERT_EQ(fetch_->Continue(Order(Peer()), {}), absl::OkStatus());
  ASSERT_TRUE(fetch_->has_manifest());
  ASSERT_EQ(fetch_->Continue(Order(Peer()), {}), absl::OkStatus());
  EXPECT_TRUE(fetch_->complete());
}

TEST_F(FetchTest, ReadsEachByteOnceAndThenNeverAgain) {
  ASSERT_EQ(Follow(Order()), absl::OkStatus());
  EXPECT_TRUE(Arrived());
  ASSERT_EQ(Begin(), absl::OkStatus());
  EXPECT_TRUE(Arrived());
  EXPECT_EQ(FromStore(), manifest_.size() + shard_.size());
}

TEST_F(FetchTest, AReaderOfTheStoreTakesTheManifestFromAPeer) {
  pb::FetchOrder order = Order();
  order.set_manifest_peer(Peer());
  ASSERT_EQ(Follow(order), absl::OkStatus());
  EXPECT_TRUE(Arrived());
  EXPECT_EQ(FromStore(), shard_.size());
}

TEST_F(FetchTest, TheStoreHasTheManifestThatAPeerLacks) {
  std::filesystem::remove(scratch_ / "peer/files" / key_.manifest);
  pb::FetchOrder order = Order();
  order.set_manifest_peer(Peer());
  ASSERT_EQ(Follow(order), absl::OkStatus());
  ASSERT_EQ(Follow(order), absl::OkStatus());
  EXPECT_TRUE(Arrived());
}

TEST_F(FetchTest, ACopyFromAPeerReadsNothingFromTheStore) {
  Put(PartialShard(), shard_.substr(0, 1000));
  ASSERT_EQ(Follow(Order(Peer())), absl::OkStatus());
  EXPECT_TRUE(Arrived());
  EXPECT_EQ(FromStore(), 0);
  EXPECT_EQ(node_->metrics.bytes_from_peers.Value(), manifest_.size() + shard_.size() - 1000);
}

// The peer has lost it, and what it is fetching is of a later generation.
TEST_F(FetchTest, WaitsForNoPeerThatLacksAFileOfTheServingGeneration) {
  LetThePeerBeFetching("");
  std::filesystem::remove(scratch_ / PeersShard().concat(".part"));
  const pb::FetchOrder order = Order(Peer());
  ASSERT_EQ(Begin(), absl::OkStatus());
  for (int step = 0; step < 2; ++step) ASSERT_EQ(fetch_->Continue(order, {}), absl::OkStatus());
  EXPECT_THAT(fetch_->failed_peers(), ElementsAre(Peer()));
}

class StagedFetchTest : public FetchTest {
 protected:
  StagedFetchTest() : FetchTest(/*staged=*/true) {}
};

TEST_F(StagedFetchTest, AGatewayPassesOnAllButTheEndOfAFileThatItHasNotVerified) {
  LetThePeerBeFetching(shard_);
  const pb::FetchOrder order = Order(Peer());
  ASSERT_EQ(Begin(), absl::OkStatus());
  for (int step = 0; step < 2; ++step) ASSERT_EQ(fetch_->Continue(order, {}), absl::OkStatus());
  EXPECT_THAT(fetch_->failed_peers(), testing::IsEmpty());
  EXPECT_FALSE(fetch_->complete());
  EXPECT_GE(FromPeers(), manifest_.size() + shard_.size() - (1 << 20));

  LetThePeerFinish();
  ASSERT_EQ(Follow(order), absl::OkStatus());
  EXPECT_TRUE(Arrived());
  EXPECT_EQ(FromPeers(), manifest_.size() + shard_.size());
}

TEST_F(StagedFetchTest, BlamesNoPeerForDamageThatItOnlyPassedOn) {
  LetThePeerBeFetching(Flipped());
  const std::jthread peer([&](const std::stop_token& stop) {
    while (FromPeers() <= manifest_.size() && !stop.stop_requested()) std::this_thread::yield();
    LetThePeerFinish();
  });
  ASSERT_EQ(Follow(Order(Peer())), absl::OkStatus());
  EXPECT_TRUE(Arrived());
  EXPECT_EQ(complaints_, 0);
}

TEST_F(StagedFetchTest, WaitsForNoPeerThatIsNotGettingTheFile) {
  LetThePeerBeFetching(shard_);
  peer_status_.mutable_generations(0)->set_state(pb::GenerationStatus::READY);
  ASSERT_EQ(Follow(Order(Peer())), absl::OkStatus());
  EXPECT_THAT(fetch_->failed_peers(), ElementsAre(Peer()));
}

TEST_F(StagedFetchTest, AReaderOfTheStoreWaitsForNoPeersManifest) {
  LetThePeerBeFetching("");
  std::filesystem::remove(scratch_ / "peer/files" / key_.manifest);
  pb::FetchOrder order = Order();
  order.set_manifest_peer(Peer());
  ASSERT_EQ(Begin(), absl::OkStatus());
  for (int step = 0; step < 2; ++step) ASSERT_EQ(fetch_->Continue(order, {}), absl::OkStatus());
  EXPECT_TRUE(fetch_->has_manifest());
}

// The keeper's rests go by this.
TEST_F(FetchTest, CountsWhatItsBytesTakeAtItsRate) {
  ASSERT_EQ(Follow(Order(Peer(), 100 * (manifest_.size() + shard_.size()))), absl::OkStatus());
  EXPECT_NEAR(std::chrono::duration<double>(sources_->metered).count(), 0.01, 1e-4);
}

TEST_F(FetchTest, StopsWhenItsOrderIsWithdrawnAndResumesLater) {
  const pb::FetchOrder order = Order();
  ASSERT_EQ(Begin(), absl::OkStatus());
  ASSERT_EQ(fetch_->Continue(order, {}), absl::OkStatus());
  node_->view.HearPlan({});
  node_->view.HearPlanner();
  ASSERT_EQ(fetch_->Continue(order, {}), absl::OkStatus());
  EXPECT_FALSE(fetch_->complete());
  EXPECT_GT(FromStore(), manifest_.size());

  ASSERT_EQ(Follow(Order()), absl::OkStatus());
  EXPECT_TRUE(Arrived());
  EXPECT_EQ(FromStore(), manifest_.size() + shard_.size());
}

// As two generations do that share a file.
TEST_F(FetchTest, TwoFetchesOfOneFileReadItOnce) {
  const pb::FetchOrder order = Order();
  ASSERT_EQ(Begin(), absl::OkStatus());
  ASSERT_EQ(fetch_->Continue(order, {}), absl::OkStatus());
  Fetch other(*sources_, key_, 0);
  ASSERT_EQ(other.Begin(), absl::OkStatus());
  ASSERT_EQ(Follow(order), absl::OkStatus());

  Put(StoredShard(), Flipped());
  EXPECT_EQ(other.Continue(order, {}), absl::OkStatus());
  EXPECT_TRUE(other.complete());
  EXPECT_TRUE(Arrived());
  EXPECT_EQ(FromStore(), manifest_.size() + shard_.size());
}

TEST_F(FetchTest, KeepsToItsRate) {
  const Instant start = BootClock::now();
  ASSERT_EQ(Follow(Order("", 30 << 20)), absl::OkStatus());
  EXPECT_GE(BootClock::now() - start, std::chrono::milliseconds(250));
}

TEST_F(FetchTest, NamesADamagedStoredFile) {
  for (const std::string& damaged : {Flipped(), shard_.substr(1), shard_ + "x"}) {
    Put(StoredShard(), damaged);
    const absl::Status outcome = Follow(Order());
    EXPECT_TRUE(absl::IsDataLoss(outcome)) << outcome;
    EXPECT_THAT(outcome.message(), testing::AllOf(HasSubstr("shard-0.bin"), HasSubstr(Sha256Of(shard_))));
    EXPECT_FALSE(fetch_->complete());
  }
}

TEST_F(FetchTest, BlamesNobodyForDamageInItsOwnPartialFile) {
  Put(PartialShard(), Flipped().substr(0, 1000));
  ASSERT_EQ(Follow(Order(Peer())), absl::OkStatus());
  EXPECT_TRUE(Arrived());
}

TEST_F(FetchTest, ReplacesAFileThatWasDamagedOnItsDisk) {
  ASSERT_EQ(Follow(Order()), absl::OkStatus());
  ASSERT_TRUE(Arrived());
  Put(Path("own/files") / Sha256Of(shard_), Flipped());
  ASSERT_EQ(Begin(), absl::OkStatus());
  EXPECT_FALSE(fetch_->complete());
  EXPECT_THAT(node_->status.Read().problem(), HasSubstr("shard-0.bin of generation 1 was damaged"));
  ASSERT_EQ(Follow(Order()), absl::OkStatus());
  EXPECT_TRUE(Arrived());
}

TEST_F(FetchTest, GivesUpAPeerThatSendsBadBytesAndTellsIt) {
  Put(Path("peer/files") / Sha256Of(shard_), Flipped());
  ASSERT_EQ(Follow(Order(Peer())), absl::OkStatus());
  EXPECT_THAT(fetch_->failed_peers(), ElementsAre(Peer()));
  EXPECT_EQ(complaints_, 1);
  ASSERT_EQ(Follow(Order()), absl::OkStatus());
  EXPECT_TRUE(Arrived());
}

TEST_F(FetchTest, APeerServesNoOtherCluster) {
  peer_status_.mutable_member()->set_cluster_id("theirs");
  ASSERT_EQ(Follow(Order(Peer())), absl::OkStatus());
  EXPECT_THAT(fetch_->failed_peers(), ElementsAre(Peer()));
  EXPECT_EQ(node_->metrics.bytes_from_peers.Value(), 0);
}

}  // namespace
}  // namespace genpin
