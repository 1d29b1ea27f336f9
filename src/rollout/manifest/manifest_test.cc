#include "rollout/manifest/manifest.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/json.h"
#include "base/sha256.h"
#include "rollout/manifest/choices.h"

namespace genpin {
namespace {

using testing::HasSubstr;

pb::Manifest Small() {
  pb::Manifest manifest;
  manifest.set_format(kManifestFormat);
  const auto fill = [](pb::FileRef* file, const char* name) {
    file->set_name(name);
    file->set_sha256(Sha256Of(name));
  };
  fill(manifest.add_tower_files(), "tower.onnx");
  fill(manifest.add_tower_files(), "weights/table.bin");
  fill(manifest.mutable_index()->mutable_routing(), "routing");
  fill(manifest.mutable_index()->add_shards(), "shard-0");
  return manifest;
}

absl::Status Parse(const pb::Manifest& manifest) {
  const std::string json = ToJson(manifest);
  return ParseManifest(json, Sha256Of(json)).status();
}

TEST(Manifest, ListsEachRolesFiles) {
  EXPECT_EQ(Parse(Small()), absl::OkStatus());
  EXPECT_EQ(GatewayFiles(Small()).back().name(), "routing");
  EXPECT_EQ(AllFiles(Small()).size(), 4);
}

TEST(Manifest, TheTypesOfAttributesAreChoicesButTheirOrderIsNot) {
  pb::Manifest manifest = Small();
  for (const char* name : {"age", "creator"}) manifest.mutable_index()->add_attributes()->set_name(name);
  pb::Manifest reordered = manifest;
  reordered.mutable_index()->mutable_attributes()->SwapElements(0, 1);
  EXPECT_TRUE(HaveSameChoices(manifest, reordered));

  std::vector<pb::Manifest> others(3, manifest);
  others[0].mutable_index()->mutable_attributes(0)->set_list(true);
  others[1].mutable_index()->mutable_attributes(0)->set_type(pb::Attribute::FLOAT);
  others[2].mutable_index()->add_attributes()->set_name("without_values");
  for (const pb::Manifest& other : others) EXPECT_FALSE(HaveSameChoices(manifest, other));
}

TEST(Manifest, BoundsATowersPeakUnlessItWasMeasured) {
  pb::Manifest manifest = Small();
  manifest.mutable_tower_files(0)->set_bytes(400);
  manifest.mutable_tower_files(1)->set_bytes(10);
  EXPECT_EQ(TowerLoadBytes(manifest), 1230);
  manifest.mutable_tower_files(1)->set_bytes(uint64_t{10} << 30);
  EXPECT_EQ(TowerLoadBytes(manifest), 1200 + (uint64_t{21} << 29));
  manifest.set_tower_load_bytes(851);
  EXPECT_EQ(TowerLoadBytes(manifest), 851);
}

TEST(Manifest, RefusesAnotherDigest) {
  EXPECT_THAT(ParseManifest(ToJson(Small()), Sha256Of("other")).status().message(), HasSubstr("checksum"));
}

TEST(Manifest, RefusesAnUnknownFormat) {
  pb::Manifest manifest = Small();
  manifest.set_format(kManifestFormat + 1);
  EXPECT_FALSE(Parse(manifest).ok());
}

TEST(Manifest, RefusesNamesThatLeaveTheirDirectory) {
  for (const char* name : {"", ".", "/etc/x", "../x", "a/../../x", "a/..", "a/"}) {
    pb::Manifest manifest = Small();
    manifest.mutable_tower_files(1)->set_name(name);
    EXPECT_THAT(Parse(manifest).message(), HasSubstr("bad name")) << name;
  }
}

}  // namespace
}  // namespace genpin
