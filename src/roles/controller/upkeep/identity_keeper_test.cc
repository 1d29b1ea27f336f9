#include "roles/controller/upkeep/identity_keeper.h"

#include <gmock/gmock.h>

#include <random>

#include "base/sha256.h"
#include "roles/controller/test_cluster.h"
#include "rollout/record/store/backup_holds.h"
#include "rollout/record/store/identity.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

// The same objects under another address.
class Mount final : public MemoryStore {
 public:
  Mount(Store& real, std::string at) : MemoryStore(absl::UnixEpoch), real_(real) { address = std::move(at); }

  absl::Status Read(std::string_view key, uint64_t offset, Sink sink) override {
    return fault.ok() ? real_.Read(key, offset, sink) : fault;
  }
  absl::StatusOr<std::vector<StoredObject>> List(std::string_view prefix) override {
    return fault.ok() ? real_.List(prefix) : fault;
  }
  absl::Status Create(std::string_view key, std::string_view content) override {
    return fault.ok() ? real_.Create(key, content) : fault;
  }
  absl::Status Delete(std::string_view key) override { return fault.ok() ? real_.Delete(key) : fault; }

  absl::Status fault;

 private:
  Store& real_;
};

// The leader and the nodes take a step whenever time passes. A null store is a node of 0.7.0.
class Identity : public TestCluster {
 protected:
  Identity() {
    EXPECT_EQ(Publish(1), absl::OkStatus());
    driver.reset();
  }

  void Sleep(Duration duration) override {
    TestCluster::Sleep(duration);
    if (keeper && State().record.ok()) keeper->Step(State());
  }
  ClusterState State() {
    ClusterState state;
    for (const auto& [key, value] : etcd->values) state.Apply({key, value});
    if (!state.record.ok()) return state;
    for (const auto& [name, its] : stores) {
      state.nodes[name].mutable_member()->set_cluster_id(state.record->config().cluster_id());
      if (its != nullptr)
        *state.nodes[name].mutable_store() = Report(StoreLayout(*its), state.record->store());
    }
    return state;
  }
  static pb::StoreReport Report(const StoreLayout& own, const pb::StoreFacts& facts) {
    pb::StoreReport report;
    const std::string token = facts.offered().empty() ? facts.token() : facts.offered();
    const absl::StatusOr<bool> found = HasToken(own, token);
    if (token.empty() || !found.ok()) return report;
    report.set_token(token);
    report.set_found(*found);
    report.set_listed(facts.addresses().empty() || Lists(facts, *own.store().Address()));
    report.set_lacks_last(!*HasHadToken(own, facts.token()));
    return report;
  }

  // Returns whether it may act some seconds later.
  absl::Status Lead(Store& its) {
    etcd->values[keys::kLeader] = absl::StrCat("leader#", Random());
    keeper.emplace(*etcd, StoreLayout(its), static_cast<Environment&>(*this), *its.Address());
    keeper->BeginTerm({keys::kLeader, etcd->values[keys::kLeader]});
    EXPECT_TRUE(absl::IsUnavailable(keeper->CheckMayAct(State())));
    Pass(8s);
    return keeper->CheckMayAct(State());
  }
  std::shared_ptr<MemoryStore> CopyAt(std::string address) {
    std::shared_ptr<MemoryStore> copy = CopyOfStore();
    copy->address = std::move(address);
    return copy;
  }
  bool Ask(Store& its, Asker asker) { return AskLeader(*etcd, StoreLayout(its), *this, asker).value(); }
  std::vector<std::string> Addresses(Store& in) {
    const pb::StoreIdentity identity = ReadIdentity(StoreLayout(in)).value();
    EXPECT_THAT(Record().store().addresses(), testing::ElementsAreArray(identity.addresses()));
    return {identity.addresses().begin(), identity.addresses().end()};
  }
  void Lose(std::string_view prefix) {
    for (const auto objects = store->List(prefix); const StoredObject& object : *objects)
      ASSERT_EQ(store->Delete(object.key), absl::OkStatus());
  }

  std::map<std::string, Store*> stores;  // by node
  std::optional<IdentityKeeper> keeper;
};

TEST_F(Identity, WithoutNodesTheAddressDecides) {
  ASSERT_EQ(Lead(*store), absl::OkStatus());
  const auto copy = CopyAt("replica");
  EXPECT_THAT(Lead(*copy).message(), HasSubstr("genpin recover --adopt-store"));
  EXPECT_FALSE(keeper->Problem().ok());
  EXPECT_THAT(CheckOwnAddress(StoreLayout(*copy)).message(),
              HasSubstr("a copy of the one that the cluster uses at memory"));
  ASSERT_EQ(Through(copy).Recover({.adopt_store = true}).status(), absl::OkStatus());
  EXPECT_EQ(Lead(*copy), absl::OkStatus());
  EXPECT_THAT(Addresses(*copy), ElementsAre("replica"));
  EXPECT_EQ(Record().public_id(), "");
  EXPECT_FALSE(Lead(*store).ok());
}

TEST_F(Identity, NodesTellACopyAtTheSamePathAndOneOnACopyHoldsUpNobody) {
  const auto old = CopyAt("memory");
  stores = {{"sound", store.get()}};
  ASSERT_EQ(Lead(*store), absl::OkStatus());
  const auto level = CopyAt("memory");
  stores["beside the copy"] = level.get();
  EXPECT_THAT(Lead(*level).message(), HasSubstr("sound does not find its token"));
  stores["beside the copy"] = old.get();
  EXPECT_EQ(Lead(*store), absl::OkStatus());
  EXPECT_FALSE(Through(level).CheckNoCopy().ok());
}

TEST_F(Identity, ALeaderThatHasActedAloneStopsWhenTheNodesDenyIt) {
  const auto copy = CopyAt("memory");
  ASSERT_EQ(Lead(*copy), absl::OkStatus());
  stores = {{"late", store.get()}};
  Pass(5s);
  EXPECT_TRUE(absl::IsFailedPrecondition(keeper->CheckMayAct(State())));
  EXPECT_EQ(Lead(*store), absl::OkStatus());
}

TEST_F(Identity, AControllerMovesToAnotherStoreOnlyAfterAllNodes) {
  ASSERT_EQ(Lead(*store), absl::OkStatus());
  const auto copy = CopyAt("new");
  Mount cut_off(*store, "memory");
  stores = {{"moved", copy.get()}, {"not yet", &cut_off}};
  EXPECT_FALSE(Lead(*copy).ok());
  cut_off.fault = absl::UnavailableError("away");
  EXPECT_FALSE(Lead(*copy).ok());
  stores.erase("not yet");
  EXPECT_EQ(Lead(*copy), absl::OkStatus());
  EXPECT_THAT(Addresses(*copy), ElementsAre("new"));
}

TEST_F(Identity, FurtherAddressesOfTheStoreAreRecordedAndThoseOfCopiesAreNot) {
  Mount leaders(*store, "leader's");
  Mount nodes(*store, "node's");
  Mount standbys(*store, "standby's");
  stores = {{"sound", store.get()}};
  ASSERT_EQ(Lead(leaders), absl::OkStatus());
  const auto copy = CopyAt("copy");
  for (const Asker asker : {Asker::kNode, Asker::kController, Asker::kCommand})
    EXPECT_FALSE(Ask(*copy, asker));
  EXPECT_TRUE(Ask(nodes, Asker::kNode));
  EXPECT_TRUE(Ask(standbys, Asker::kController));
  EXPECT_EQ(Through(std::make_shared<Mount>(*store, "laptop's")).CheckNoCopy(), absl::OkStatus());
  Pass(1s);
  EXPECT_THAT(Addresses(*store), ElementsAre("memory", "leader's", "node's", "standby's"));
  EXPECT_THAT(*store->List(absl::StrCat(kTokens, "asked")), testing::IsEmpty());
}

TEST_F(Identity, AnOutageHoldsUpNoLeaderAtARecordedAddress) {
  ASSERT_EQ(Lead(*store), absl::OkStatus());
  for (const std::string address : {"memory", "elsewhere"}) {
    Mount away(*store, address);
    away.fault = absl::UnavailableError("away");
    EXPECT_EQ(Lead(away).ok(), address == "memory");
    EXPECT_FALSE(keeper->IsProven(State()));
  }
}

TEST_F(Identity, WhatTheStoreOrEtcdLosesOfItComesBack) {
  stores = {{"sound", store.get()}};
  ASSERT_EQ(Lead(*store), absl::OkStatus());
  const KeyValues snapshot = etcd->values;
  Mount mount(*store, "further");
  ASSERT_TRUE(Ask(mount, Asker::kNode));
  Lose(kIdentities);
  Lose(kTokens);
  Pass(10s);
  EXPECT_EQ(CheckOwnAddress(StoreLayout(mount)), absl::OkStatus());
  etcd->values = snapshot;
  Pass(10s);
  EXPECT_TRUE(keeper->IsProven(State()));
  EXPECT_THAT(Addresses(*store), ElementsAre("memory", "further"));
}

TEST_F(Identity, AnOldTokenStillCountsOnceItIsCleanedUp) {
  ASSERT_EQ(Lead(*store), absl::OkStatus());
  const pb::StoreFacts remembered = Record().store();
  for (int term = 0; term < 40; ++term) ASSERT_EQ(Lead(*store), absl::OkStatus());
  EXPECT_EQ(store->List(kTokens)->size(), StoreLayout::kNumbersKept);
  EXPECT_EQ(CheckRecordedStore(catalog, remembered), absl::OkStatus());
}

// B215, B2592 and B2613.
TEST_F(Identity, TheFirstLeaderAfterAnUpgradeRecordsTheAddressOfTheLast) {
  Lose(kIdentities);
  pb::Record record = Record();
  record.clear_store();
  etcd->values[keys::kRecord] = record.SerializeAsString();
  etcd->values[keys::kStoreUrl] = Sha256Of("memory");
  stores = {{"0.7.0", nullptr}};
  const auto copy = CopyAt("copy");
  EXPECT_FALSE(Lead(*copy).ok());
  EXPECT_EQ(Lead(*store), absl::OkStatus());
  EXPECT_THAT(Addresses(*store), ElementsAre("memory"));
  EXPECT_THAT(CheckOwnAddress(StoreLayout(*copy)).message(), HasSubstr("may be a copy"));
}

// B2030.
TEST_F(Identity, ARecoveryDrawsANewIdUnlessItIsTheSameCluster) {
  const std::string founded = PublicId(Record());
  const std::string backup = BeginBackup(catalog, 1).value();
  EXPECT_EQ(PublicId(cluster.Recover()->record), founded);
  etcd->values.clear();
  EXPECT_EQ(PublicId(cluster.Recover({.same_cluster = true})->record), founded);
  EXPECT_TRUE(*IsBackupUnderWay(catalog));
  etcd->values.clear();
  const std::string drawn = PublicId(cluster.Recover()->record);
  EXPECT_NE(drawn, founded);
  EXPECT_FALSE(EndBackup(catalog, backup).ok());
  etcd->values.clear();
  EXPECT_EQ(PublicId(cluster.Recover({.same_cluster = true})->record), drawn);
}

TEST_F(Identity, ACopyMayBeRecoveredThroughAnotherAddressThanTheControllers) {
  const auto copy = CopyAt("controller's");
  etcd->values.clear();
  ASSERT_EQ(Through(std::make_shared<Mount>(*copy, "laptop's")).Recover().status(), absl::OkStatus());
  EXPECT_FALSE(Lead(*store).ok());
  EXPECT_EQ(Lead(*copy), absl::OkStatus());
  EXPECT_THAT(Addresses(*copy), ElementsAre("laptop's", "controller's"));
}

// While a node can read the cluster's store, a leader acts on that store by any address, and on no copy.
TEST_F(Identity, NoCopyPassesWhateverComesAndGoes) {
  std::mt19937 random(1);
  stores = {{"sound", store.get()}};
  ASSERT_EQ(Lead(*store), absl::OkStatus());
  std::vector<std::shared_ptr<MemoryStore>> places;
  const auto draw = [&](bool copy) -> Store& {
    const std::string address =
        random() % 2 == 0 ? "memory" : absl::StrCat(copy ? "copy" : "mount", random() % 4);
    return *places.emplace_back(copy ? CopyAt(address) : std::make_shared<Mount>(*store, address));
  };
  for (int turn = 0; turn < 300; ++turn) {
    const bool copy = random() % 2 == 0;
    Store& place = draw(copy);
    if (random() % 2 == 0) {
      EXPECT_EQ(Ask(place, random() % 2 == 0 ? Asker::kNode : Asker::kController), !copy) << turn;
      stores[absl::StrCat("node", random() % 3)] = &place;
      // One that cannot be told from a sound node stops the next leader, and is named.
      if (!copy || *place.Address() != "memory" || Lead(*store).ok()) continue;
      EXPECT_THAT(keeper->Problem().message(), HasSubstr("does not find its token")) << turn;
      std::erase_if(stores, [&](const auto& node) { return node.second == &place; });
    } else {
      EXPECT_EQ(Lead(place).ok(), !copy) << turn;
    }
    ASSERT_EQ(Lead(*store), absl::OkStatus()) << turn;
  }
  EXPECT_THAT(Addresses(*store), testing::Each(testing::Not(HasSubstr("copy"))));
}

}  // namespace
}  // namespace genpin
