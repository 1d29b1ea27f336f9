#include "rollout/items/kept_runs.h"

#include <gtest/gtest.h>

#include "absl/log/check.h"
#include "rollout/record/keys.h"
#include "testing/memory_etcd.h"
#include "testing/memory_store.h"
#include "testing/sample_manifest.h"

namespace genpin {
namespace {

pb::GenerationRef Serve(const StoreLayout& catalog, const std::string& run) {
  pb::Manifest manifest = SampleManifest(run[0], run[0], 1);
  manifest.set_training_run(run);
  manifest.mutable_index()->set_training_run(run);
  pb::Claim claim;
  claim.set_training_run(run);
  claim.mutable_generation()->set_manifest(PutSample(catalog, manifest).value());
  claim = catalog.ClaimId(claim).value();
  CHECK_OK(catalog.WriteMarker({KeyOf(claim.generation())}));
  return claim.generation();
}

TEST(KeptRuns, ARollbackTargetWhoseManifestIsLostKeepsItsAdditionsAndItsIndex) {
  for (const bool damaged : {false, true}) {
    MemoryEtcd etcd;
    HookedStore store(absl::UnixEpoch);
    const StoreLayout catalog(store);
    const std::string key = StoreLayout::ManifestKey(Serve(catalog, "a").manifest());
    pb::Record record;
    *record.mutable_floor() = Serve(catalog, "b");
    CHECK_OK(ChangeInventory(catalog).status());
    CHECK_OK(store.Delete(key));
    if (damaged) CHECK_OK(store.Create(key, "damaged"));

    const std::vector<KeptGeneration> kept = ReadKeptGenerations(etcd, catalog, record).value();
    ASSERT_EQ(kept.size(), 2);
    EXPECT_EQ(kept[1].index.training_run(), "a");
    EXPECT_EQ(FindRun(kept, "a").value()->index.shards_size(), 1);
    EXPECT_TRUE(FindRun(kept, "b").ok());
  }
}

TEST(KeptRuns, TheLogIsTrimmedOnlyByRecordedReleases) {
  MemoryEtcd etcd;
  HookedStore store(absl::UnixEpoch);
  const StoreLayout catalog(store);
  pb::ClusterConfig config;
  config.set_format(kControlFormat);
  pb::Record record = NewRecord(catalog.CreateConfig(config).value());
  Serve(catalog, "a");
  Serve(StoreLayout(store, ModelName::Parse("wide").value()), "w");  // which no lineup has
  *record.mutable_floor() = Serve(catalog, "b");
  CHECK_OK(etcd.Run({.writes = {{keys::kRecord, record.SerializeAsString()}}}).status());
  EXPECT_TRUE(absl::IsUnavailable(ReadUnreleased(etcd, store).status()));

  CHECK_OK(FoundInventory(store));
  CHECK_OK(ChangeInventory(catalog).status());
  for (const char* prefix :
       {"default/floors/0000000001", "default/claims/0000000001", "default/manifests/", "wide/"}) {
    for (const auto objects = store.List(prefix).value(); const StoredObject& object : objects)
      CHECK_OK(store.Delete(object.key));
  }
  EXPECT_EQ(ReadUnreleased(etcd, store).value().size(), 3);
  const auto release = [](pb::Inventory& inventory) {
    EntryFor(inventory, 1).set_state(pb::InventoryEntry::RELEASED);
    return absl::OkStatus();
  };
  CHECK_OK(ChangeInventory(store, release).status());
  EXPECT_TRUE(absl::IsFailedPrecondition(FindRun(ReadUnreleased(etcd, store).value(), "a").status()));
}

TEST(KeptRuns, AModelWhoseLineupTheStoreHasLostKeepsItsAdditions) {
  MemoryEtcd etcd;
  HookedStore store(absl::UnixEpoch);
  Serve(StoreLayout(store, ModelName::Parse("wide").value()), "w");
  pb::Record record;
  record.mutable_lineup()->set_version(1);
  record.mutable_lineup()->add_models("wide");
  EXPECT_TRUE(FindRun(ReadKeptGenerations(etcd, StoreLayout(store), record).value(), "w").ok());
}

}  // namespace
}  // namespace genpin
