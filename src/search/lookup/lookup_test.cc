#include <gmock/gmock.h>

#include <numeric>

#include "search/filter/test_attributes.h"
#include "search/format/homes.h"
#include "search/lookup/found_item.h"
#include "search/lookup/id_places.h"

namespace genpin {
namespace {

TEST(IdPlaces, FindsEveryIdAndNoOther) {
  for (const int64_t size : {0, 1, 2, 255, 256, 10'000}) {
    std::vector<int64_t> ids(size);
    for (int64_t i = 0; i < size; ++i) ids[i] = (i - 1) << 40;
    // Backwards, after some padding.
    std::vector<uint32_t> items(((size / kTileItems) + 1) * kTileItems, Places::kPadded);
    std::iota(items.rbegin(), items.rbegin() + size, 0);
    const IdPlaces places(ids, Places(items));
    EXPECT_EQ(places.Find(INT64_MIN), std::nullopt);
    for (uint32_t i = 0; i < ids.size(); ++i) {
      ASSERT_EQ(places.Find(ids[i]), i);
      ASSERT_EQ(places.FindPlace(ids[i]), items.size() - 1 - i);
      ASSERT_EQ(places.Find(ids[i] + 1), std::nullopt);
    }
  }
}

TEST(FoundItem, IsReadBackWholeOrNotAtAll) {
  Items items{.dim = 2};
  items.rows = items.Keep<float>({1, 2, 3, 4});
  items.ids = items.Keep<int64_t>({7, -8});
  AddColumn(items.attributes, "creator", pb::Attribute::INT64, {{1}, {}});
  AddColumn(items.attributes, "tags", pb::Attribute::INT64, {{}, {5, 6}}, /*list=*/true);
  std::string bytes;
  AppendFoundItem(items.ids[1], items.shard, items.Row(1).float32(), items.attributes, 1, bytes);

  const CatalogShape shape{.dim = 2, .attributes = 2, .shards = 64};
  std::vector<FoundItem> found;
  for (size_t size = 1; size < bytes.size(); ++size)
    EXPECT_FALSE(ReadFoundItems(std::string_view(bytes).substr(0, size), shape, found));
  ASSERT_TRUE(ReadFoundItems(bytes, shape, found));
  using testing::ElementsAre;
  EXPECT_THAT(found, ElementsAre(testing::FieldsAre(-8, HomeShard(-8, 64), ElementsAre(3, 4),
                                                    ElementsAre(ElementsAre(), ElementsAre(5, 6)))));
}

}  // namespace
}  // namespace genpin
