#include "rollout/items/item_packer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "absl/log/check.h"
#include "rollout/items/batch_columns.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

Schema AnySchema(std::mt19937& random) {
  std::array names = {"age_rating", "ageRating", "AGE_RATING", "views"};
  std::ranges::shuffle(names, random);
  Schema schema;
  for (const char* name : std::span(names).first(1 + (random() % names.size()))) {
    pb::Attribute& attribute = *schema.Add();
    attribute.set_name(name);
    attribute.set_type(pb::Attribute::INT64);
  }
  return schema;
}

// By attribute and id, the last value that a generation gets, and its position.
auto ReadUnder(const Schema& schema, const pb::ItemSegment& changes) {
  std::map<std::pair<int, int64_t>, std::pair<Value, uint64_t>> values;
  for (const pb::ItemBatch& batch : changes.batches()) {
    for (int number = 0; number < schema.size(); ++number) {
      const std::optional<Column> column = ColumnFor(ColumnsOf(batch).value(), schema, number);
      for (int row = 0; column && row < batch.ids_size(); ++row)
        values[{number, batch.ids(row)}] = {(*column)[row][0], batch.position()};
    }
  }
  return values;
}

// Which names a column may be `not_for`.
enum class Rivals : uint8_t { kNone, kOthers, kAny };

class ItemPacker : public testing::TestWithParam<Rivals> {};
INSTANTIATE_TEST_SUITE_P(, ItemPacker, testing::Values(Rivals::kNone, Rivals::kOthers, Rivals::kAny));

TEST_P(ItemPacker, APackMeansWhatItsSegmentsMeantUnderEverySpelling) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    pb::ItemSegment written;
    int64_t value = 0;
    for (uint64_t position = 1; position <= 4; ++position) {
      pb::ItemBatch& batch = *written.add_batches();
      batch.set_position(position);
      while (batch.ids_size() < 3) batch.add_ids(static_cast<int64_t>(random() % 5));
      for (const pb::Attribute& attribute : AnySchema(random)) {
        pb::ItemColumn& column = *batch.add_columns();
        *column.mutable_attribute() = attribute;
        for (const pb::Attribute& rival : GetParam() == Rivals::kNone ? Schema() : AnySchema(random)) {
          if ((GetParam() == Rivals::kAny || rival.name() != attribute.name()) && random() % 4 == 0)
            column.mutable_attribute()->add_not_for(rival.name());
        }
        while (column.values_size() < 3) column.add_values(++value);
      }
    }
    const Schema schema = AnySchema(random);
    pb::ItemSegment pack = written;
    for (int round = 0; round < 2; ++round) {
      std::set<std::pair<std::string, int64_t>> met;
      CHECK_OK(
          KeepValues(pack, [&](std::string_view name, int64_t id) { return met.emplace(name, id).second; }));
      ASSERT_EQ(ReadUnder(schema, pack), ReadUnder(schema, written)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace genpin
