#include "rollout/items/change_compactor.h"

#include <gtest/gtest.h>

#include <random>

#include "rollout/items/item_trimmer.h"
#include "rollout/items/test_log.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// By attribute and id, the value and its position. A generation of any position goes by these alone.
using LastValues = std::map<std::pair<std::string, int64_t>, std::pair<int64_t, uint64_t>>;

LastValues ReadAll(const ItemLog& log, const pb::ItemLogHead& head) {
  LastValues values;
  const pb::ItemStream& stream = StreamOf(head, "");
  CHECK_OK(log.ReadSegments(stream, log.ListSegments(stream, 0).value(), [&](const pb::ItemSegment& segment) {
    for (const pb::ItemBatch& batch : segment.batches()) {
      const pb::ItemColumn& column = batch.columns(0);
      for (int row = 0; row < batch.ids_size(); ++row)
        values[{column.attribute().name(), batch.ids(row)}] = {column.values(row),
                                                               PositionOf(segment, batch)};
    }
    return absl::OkStatus();
  }));
  return values;
}

TEST(ChangeCompactor, TheStoreStopsGrowingAndKeepsEveryLastValue) {
  constexpr int kIds = 3000;
  constexpr uint64_t kBytesOfAll = uint64_t{2} * kIds * 16;
  TestLog items;
  ChangeCompactor compactor(items.log, 6h, {.pack_bytes = kBytesOfAll / 8, .values_in_memory = kIds / 2});
  ItemTrimmer trimmer(items.etcd, items.log.catalog(), items, 6h);
  std::mt19937 random(1);
  LastValues due;
  for (int64_t hour = 0; hour < 400; ++hour, items.now += 1h) {
    const std::string attribute = random() % 2 == 0 ? "views" : "rating";
    const auto count = static_cast<int>(1 + (random() % 600));
    const auto first = static_cast<int64_t>(random() % (kIds - count));
    const uint64_t position = items.Write("", first, count, attribute, hour);
    for (int64_t id = first; id < first + count; ++id) due[{attribute, id}] = {hour, position};
    compactor.Look(items.Head(), items.now);
    CHECK_OK(compactor.Compact(items.Head()));
    CHECK_OK(trimmer.Sweep([] { return std::vector<KeptGeneration>(); }));

    ASSERT_TRUE(ReadAll(items.log, items.Head()) == due) << hour;
    uint64_t stored = 0;
    for (const auto names = items.log.ListStored(""); const SegmentName& name : *names) stored += name.bytes;
    ASSERT_LT(stored, 6 * kBytesOfAll) << hour;
  }
}

TEST(ChangeCompactor, ACopyThatTookItsLastEntryHoursBeforeItsPacksLosesNothing) {
  TestLog items;
  ChangeCompactor compactor(items.log, 6h, {.pack_bytes = 2000});
  const auto set_all = [&](int64_t value) {
    for (int64_t first = 0; first < 1000; first += 20) items.Write("", first, 20, "views", value);
    compactor.Look(items.Head(), items.now);
  };
  set_all(1);
  set_all(2);
  items.now += 1h;
  const pb::ItemLogHead copied = items.Head();
  const LastValues due = ReadAll(items.log, copied);
  set_all(3);
  compactor.Look(items.Head(), items.now += 5h);
  CHECK_OK(compactor.Compact(items.Head()));
  EXPECT_FALSE(items.log.ListStored("", SegmentName::kPack)->empty());
  EXPECT_TRUE(ReadAll(items.log, copied) == due);
}

}  // namespace
}  // namespace genpin
