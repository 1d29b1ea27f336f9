#include "commands/publish/stored_model.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <numeric>
#include <random>

#include "absl/log/check.h"
#include "base/sha256.h"
#include "commands/publish/quality/excerpt.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

constexpr size_t kItems = 60'000;
constexpr size_t kDim = 4;

class StoredIndexTest : public testing::Test {
 protected:
  StoredIndexTest() {
    std::vector<int64_t> ids(kItems);
    std::iota(ids.begin(), ids.end(), -5);
    std::vector<float> rows(kItems * kDim);
    std::mt19937 random(1);
    for (float& value : rows) value = std::normal_distribution<float>()(random);
    rows[777 * kDim] = -50;  // the longest, and the last that the user would get
    const Path path = Path(testing::TempDir()) / absl::StrCat("stored-", getpid());
    CHECK_OK(
        ItemsWriter::Create(path, 0, kItems, PrecisionOf(rows), ViewOf(std::span(rows).first(kDim), kDim))
            ->Write(0, rows, ids, std::vector<uint32_t>(kItems)));
    file_ = ReadFile(path).value();
    std::filesystem::remove(path);
    index_.set_dim(kDim);
    index_.add_shards()->set_sha256(Sha256Of(file_));
    index_.mutable_shards(0)->set_name("shard");
    plan_.held_out = {-5, 12, kItems - 6};
  }

  absl::StatusOr<Excerpt> ReadSome(const std::vector<int64_t>& notable) {
    const absl::flat_hash_set<int64_t> also(notable.begin(), notable.end());
    Excerpter excerpter(plan_, users_, users_[0].size());
    const absl::Status status = ForSomeStoredRows(
        catalog_, index_, [&](int64_t id) { return plan_.Wants(id) || also.contains(id); }, quiet_,
        [&](std::span<const int64_t> all_ids, const Items& some) {
          EXPECT_EQ(all_ids.size(), kItems);
          excerpter.Add(some);
        });
    if (!status.ok()) return status;
    return std::move(excerpter).Finish();
  }

  std::string file_;
  MemoryStore store_{absl::UnixEpoch};
  const StoreLayout catalog_{store_};
  pb::IndexDescription index_;
  ExcerptPlan plan_{1'000'000};
  const std::vector<std::vector<float>> users_{{1, 0, 0, 0}};
  const Progress quiet_ = [](std::string_view, double) {};
};

TEST_F(StoredIndexTest, AFewRowsGiveTheExcerptOfAll) {
  CHECK_OK(store_.Create(StoreLayout::FileKey(Sha256Of(file_)), file_));
  Excerpter excerpter(plan_, users_, users_[0].size());
  CHECK_OK(ForEachStoredShard(catalog_, index_, quiet_, [&](const Items& shard) { excerpter.Add(shard); }));
  const Excerpt of_all = std::move(excerpter).Finish();

  const Excerpt of_few = ReadSome(of_all.NotableIds()).value();
  EXPECT_LT(of_few.items, kItems / 10);
  EXPECT_TRUE(of_few.rows == of_all.rows);
  EXPECT_TRUE(of_few.prominent == of_all.prominent);
  EXPECT_EQ(of_few.longest, of_all.longest);
}

TEST_F(StoredIndexTest, AMissingOrTruncatedShardIsLost) {
  EXPECT_TRUE(IsLost(ReadSome({}).status()));
  CHECK_OK(store_.Create(StoreLayout::FileKey(Sha256Of(file_)), file_.substr(0, file_.size() - 1)));
  EXPECT_TRUE(IsLost(ReadSome({}).status()));
}

}  // namespace
}  // namespace genpin
