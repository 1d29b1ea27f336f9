#include "rollout/record/store/store_layout.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "testing/memory_store.h"
#include "testing/sample_manifest.h"

namespace genpin {
namespace {

using testing::HasSubstr;

class CatalogTest : public testing::Test {
 protected:
  void Overwrite(const std::string& key, const std::string& content) {
    ASSERT_TRUE(store.Delete(key).ok());
    ASSERT_TRUE(store.Create(key, content).ok());
  }

  MemoryStore store{absl::UnixEpoch};
  StoreLayout catalog{store};
};

TEST_F(CatalogTest, AnEmptyListingIsNoFence) {
  EXPECT_FALSE(catalog.ReadFence().ok());
  ASSERT_TRUE(catalog.WriteMarker({}).ok());
  EXPECT_EQ(*catalog.ReadFence(), Fence());
}

TEST_F(CatalogTest, TheFenceIsTheHighestOfEachPart) {
  for (const Fence& fence : {Fence{{9, "nine"}, 4}, Fence{{10, "ten"}, 2}, Fence{{10, "ten"}, 2}}) {
    ASSERT_TRUE(catalog.WriteMarker(fence).ok());
  }
  EXPECT_EQ(*catalog.ReadFence(), (Fence{{10, "ten"}, 4}));
}

TEST_F(CatalogTest, TheFirstVerdictStands) {
  EXPECT_EQ(*catalog.ReadVerdict(1), std::nullopt);
  EXPECT_EQ(*catalog.GiveVerdict(1, Verdict::kDead), Verdict::kDead);
  EXPECT_EQ(*catalog.GiveVerdict(1, Verdict::kCleared), Verdict::kDead);
  EXPECT_EQ(*catalog.GiveVerdict(2, Verdict::kCleared), Verdict::kCleared);
  EXPECT_EQ(*catalog.GiveVerdict(2, Verdict::kDead), Verdict::kCleared);
}

// Answers the next creation wrongly.
class LyingStore final : public MemoryStore {
 public:
  LyingStore() : MemoryStore(absl::UnixEpoch) {}

  absl::Status Create(std::string_view key, std::string_view content) override {
    const std::optional<absl::Status> answer = std::exchange(next_answer, std::nullopt);
    if (answer && answer->ok()) return *answer;
    return answer.value_or(MemoryStore::Create(key, content));
  }

  std::optional<absl::Status> next_answer;  // OK stores nothing, and an error follows a write
};

TEST(Catalog, AClaimCountsOnlyIfItIsThere) {
  LyingStore store;
  const StoreLayout catalog(store);
  store.next_answer = absl::OkStatus();
  EXPECT_TRUE(*catalog.HasClaim(*catalog.ClaimId({})));
}

TEST(Catalog, AWriterKnowsItsOwnObjectAfterALostReply) {
  LyingStore store;
  const StoreLayout catalog(store);
  store.next_answer = absl::AlreadyExistsError("its own first attempt");
  EXPECT_EQ(catalog.ClaimId({})->generation().id(), 1);
  EXPECT_EQ(catalog.ListNumbers(StoreLayout::kClaims)->size(), 1);
}

TEST_F(CatalogTest, PublishingAgainRepairsADamagedManifest) {
  const pb::Manifest manifest = SampleManifest(1, 1, 2);
  const std::string digest = *catalog.PutManifest(manifest);
  Overwrite(StoreLayout::ManifestKey(digest), "{}");
  EXPECT_TRUE(absl::IsDataLoss(catalog.ReadManifest(digest).status()));
  EXPECT_EQ(*catalog.PutManifest(manifest), digest);
  EXPECT_TRUE(catalog.ReadManifest(digest).ok());
}

TEST_F(CatalogTest, AnUnknownFormatIsRefused) {
  ASSERT_TRUE(store.Create(StoreLayout::kConfig, R"({"format": 3})").ok());
  EXPECT_THAT(catalog.ReadConfig().status().message(), HasSubstr("cluster.json has format version 3"));
}

}  // namespace
}  // namespace genpin
