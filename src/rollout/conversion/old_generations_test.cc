#include "rollout/conversion/old_generations.h"

#include <gmock/gmock.h>

#include "rollout/items/item_gap.h"
#include "rollout/items/test_log.h"
#include "rollout/record/store/past.h"
#include "testing/sample_manifest.h"

namespace genpin {
namespace {

using Entry = pb::InventoryEntry;
using testing::HasSubstr;

// A store as 0.6.0 and 0.7.0 write it.
class OldGenerations : public testing::Test {
 protected:
  GenerationKey Serve(uint64_t id, const std::string& run) const {
    pb::Manifest manifest = SampleManifest(id, id, 1);
    manifest.set_training_run(run);
    const GenerationKey generation{id, PutSample(catalog, manifest).value()};
    CHECK_OK(catalog.WriteMarker({generation}));
    return generation;
  }
  void Put(std::string_view folder, uint64_t id, std::string_view rest, std::string_view content = "") const {
    CHECK_OK(catalog.store().Create(absl::StrCat(StoreLayout::NumberedKey(catalog.Own(folder), id), rest),
                                    content));
  }
  void Log(uint64_t id, std::string_view service, const std::string& run, uint64_t rollback_of = 0) const {
    Put("past", id, absl::StrCat("-", service, "-", rollback_of, "-", ShortDigest(run), "--"), run);
  }
  pb::Inventory Convert(bool last) {
    const Conversion conversion{world.etcd, catalog, state, world, last};
    CHECK_OK(ConvertGenerations(conversion));
    CHECK_OK(BarForgottenRuns(conversion));
    return ReadInventory(world.store).value();
  }

  TestLog world;
  const StoreLayout catalog{world.store};
  const ClusterState state{{.record = pb::Record()}};
};

TEST_F(OldGenerations, ThePastOutlastsItsFolder) {
  Log(1, "long", "good");
  Log(2, "brief", "bad");
  Put("past", 2, "-seconds-700");
  Put("past", 2, "-variant-12.choices.sample.types.flags");
  Log(3, "never", "held");
  Log(4, "brief", "good", /*rollback_of=*/1);
  Serve(5, "next");
  EXPECT_TRUE(absl::IsUnavailable(ReadPast(catalog, *catalog.ListMarkers()).status()));
  for (const bool last : {false, true, true}) {
    const pb::Inventory inventory = Convert(last);
    EXPECT_EQ(world.store.List("default/past/")->empty(), last);
    EXPECT_EQ(inventory.generations(0).measured_seconds(), 6 * 3600);
    EXPECT_EQ(inventory.generations(1).measured_seconds(), 700);
    const std::vector<PastGeneration> past = ReadPast(catalog, *catalog.ListMarkers()).value();
    ASSERT_EQ(past.size(), 5);
    EXPECT_FALSE(past[2].answered);
    const PastGeneration& bad = past[3];
    EXPECT_EQ(std::tie(bad.training_run, bad.undone_by, bad.attributes, bad.choices),
              std::make_tuple("bad", 4U, "12", "choices"));
  }
}

TEST_F(OldGenerations, MarksCountAsTheyComeAndGoUntilTheLockOut) {
  const GenerationKey first = Serve(1, "a");
  const GenerationKey second = Serve(2, "b");
  Serve(3, "c");
  Serve(4, "d");
  ASSERT_TRUE(world.store.Delete(world.store.List(catalog.floors())->front().key).ok());
  Put("kept", 1, "-0-" + first.manifest + "-5eed");
  Put("kept", 2, "-0-" + second.manifest);
  EXPECT_TRUE(IsKept(Convert(false).generations(1)));
  ASSERT_TRUE(world.store.Delete(world.store.List("default/kept/")->back().key).ok());
  Put("forgotten", 3, "");
  for (const bool last : {false, true, true}) {
    const pb::Inventory inventory = Convert(last);
    EXPECT_TRUE(IsKept(inventory.generations(0)) && inventory.generations(0).has_index());
    EXPECT_FALSE(IsKept(inventory.generations(1)) || IsReleased(inventory.generations(1)));
    EXPECT_TRUE(inventory.generations(2).forgotten() && IsReleased(inventory.generations(2)));
  }
}

TEST_F(OldGenerations, AKeptOneWithoutItsManifestIsStillKeptAndAnotherIsGone) {
  for (const GenerationKey& lost : {Serve(1, "a"), Serve(2, "b")}) {
    ASSERT_TRUE(world.store.Delete(StoreLayout::ManifestKey(lost.manifest)).ok());
    if (lost.id == 1) Put("kept", 1, "-0-" + lost.manifest);
  }
  Serve(3, "c");
  const pb::Inventory inventory = Convert(true);
  EXPECT_EQ(inventory.generations(0).state(), Entry::SERVED);
  EXPECT_EQ(inventory.generations(1).state(), Entry::DELETED);
}

TEST_F(OldGenerations, AnOldIndexOfARunThatMayHaveBeenForgottenIsRefused) {
  Log(1, "brief", "of 0.6.0");
  Log(2, "brief", "of 0.7.0");
  Put("past", 2, "-variant-0.choices");
  Serve(3, "serving");
  pb::ItemChange trim;
  trim.set_training_run("trimmed");
  trim.set_trim(world.Write("trimmed", 1, 1, "age", 0));
  const auto check = [&](const std::string& run, uint64_t position) {
    Convert(false);
    pb::IndexDescription index;
    index.set_training_run(run);
    index.set_position(position);
    return CheckPosition(world.Head(), index, {}, {}, ListTrimmedIds(world.log).value());
  };
  EXPECT_EQ(check("of 0.6.0", 0), absl::OkStatus());  // Nothing was ever trimmed.
  ASSERT_TRUE(ItemClient(world.etcd, catalog, world).Append(trim, Instant::max()).ok());
  EXPECT_THAT(check("of 0.6.0", 0).message(), HasSubstr("the item log is trimmed up to 1"));
  EXPECT_EQ(check("of 0.6.0", trim.trim()), absl::OkStatus());
  for (const char* run : {"of 0.7.0", "serving", "new"}) EXPECT_EQ(check(run, 0), absl::OkStatus()) << run;
}

}  // namespace
}  // namespace genpin
