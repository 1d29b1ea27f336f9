#include "search/filter/tiled/attribute_index.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>
#include <thread>

#include "search/codes/test_targets.h"
#include "search/filter/scan_selection.h"
#include "search/filter/test_attributes.h"
#include "search/filter/tiled/column_index.h"
#include "search/filter/tiled/pass_masks.h"

namespace genpin {
namespace {

constexpr size_t kTiles = 19;
constexpr size_t kItems = 9000;

// Items at random places, with common values and rare ones, lists, gaps, and a column without any value.
class Masks : public testing::Test {
 protected:
  Masks() : items_(kTiles * kTileItems) {
    std::iota(items_.begin(), items_.end(), 0);
    std::ranges::shuffle(items_, random_);
    std::vector<Bits> padding(kTiles);
    for (size_t place = 0; place < items_.size(); ++place) {
      if (items_[place] < kItems) continue;
      padding[place / kTileItems].words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
      items_[place] = 0;
    }
    every_item_ = Eligibility(padding);
    AddColumn(attributes_, "skewed", pb::Attribute::INT64, Draw(0, 1, 3000));
    AddColumn(attributes_, "few", pb::Attribute::INT64, Draw(1, 1, 4));
    AddColumn(attributes_, "same", pb::Attribute::INT64, Draw(0, 1, 1));
    AddColumn(attributes_, "never", pb::Attribute::INT64, Draw(0, 0, 1));
    AddColumn(attributes_, "list", pb::Attribute::STRING, Draw(0, 4, 300), /*list=*/true);
    AddColumn(attributes_, "float", pb::Attribute::FLOAT, Draw(0, 1, 3000));
  }

  size_t Below(size_t end) { return random_() % end; }
  Value DrawValue(size_t values) { return static_cast<Value>(Below(1 + Below(1 + Below(values)))) - 2; }

  std::vector<std::vector<Value>> Draw(size_t least, size_t most, size_t values, size_t items = kItems) {
    std::vector<std::vector<Value>> column(items);
    for (std::vector<Value>& own : column) {
      own.resize(least + Below(1 + most - least));
      for (Value& value : own) value = DrawValue(values);
    }
    return column;
  }

  Condition DrawCondition() {
    Condition condition{.attribute = static_cast<uint32_t>(Below(6)), .allow_missing = Below(2) == 0};
    const pb::Attribute& attribute = attributes_.schema[static_cast<int>(condition.attribute)];
    const size_t values = Below(2) == 0 ? 6 : 3000;
    if (TakesRanges(attribute) && Below(2) == 0) condition.min = DrawValue(values) - 1;
    if (TakesRanges(attribute) && Below(2) == 0) condition.max = DrawValue(2 * values);
    for (std::vector<Value>* const list : {&condition.any_of, &condition.none_of}) {
      if (!TakesLists(attribute) || Below(2) == 0) continue;
      std::set<Value> listed;
      for (size_t i = Below(values / 2); i > 0; --i) listed.insert(DrawValue(values));
      list->assign(listed.begin(), listed.end());
    }
    return condition;
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  Filter DrawFilter(size_t nesting) {
    Filter filter(1 + Below(2));
    for (Condition& condition : filter) {
      if (nesting == 0 || Below(2) == 0) {
        condition = DrawCondition();
        continue;
      }
      condition.either.resize(1 + Below(3));
      for (Filter& branch : condition.either) branch = DrawFilter(nesting - 1);
    }
    return filter;
  }

  void ExpectTheDefinition(const AttributeIndex& index, const Attributes& attributes) {
    PassMasks masks;
    size_t admitted = 0;
    for (int trial = 0; trial < 200; ++trial) {
      const Filter filter = DrawFilter(trial % 4 == 0 ? kMostNesting : 0);
      const size_t first = Below(2) * Below(kTiles);
      const size_t tiles = kTiles - first - (Below(2) * Below(kTiles - first));
      FoundLists found;
      found.MakeRoomFor(filter);
      masks.Start(every_item_, index, first, tiles);
      masks.Add(nullptr, {});
      masks.Add(nullptr, filter, &found);
      for (size_t tile = first; tile < first + tiles; ++tile) {
        masks.MoveTo(tile);
        masks.MoveTo(std::min(tile + 1, first + tiles - 1));
        size_t shown = 0;
        for (size_t lane = 0; lane < kTileItems; ++lane) {
          const bool real = every_item_.Admits(tile, lane);
          const bool passes = real && Admits(filter, attributes, items_[(tile * kTileItems) + lane]);
          ASSERT_TRUE(masks.Admits(0, tile, lane) == real && masks.Admits(1, tile, lane) == passes) << trial;
          shown += passes ? 1 : 0;
        }
        ASSERT_EQ(masks.ShownByQuery(tile)[1], shown);
        admitted += shown;
      }
    }
    EXPECT_GT(admitted, 10 * kItems);
  }

  std::mt19937_64 random_{1};
  std::vector<uint32_t> items_;
  Eligibility every_item_;
  Attributes attributes_;
};

TEST_F(Masks, AgreeWithTheDefinitionOfAFilter) {
  const AttributeIndex index(attributes_, items_, every_item_);
  OnEveryTarget([&] { ExpectTheDefinition(index, attributes_); });
  Attributes compacted = attributes_;
  for (Column& column : compacted.columns) column = column.Compacted();
  ExpectTheDefinition(AttributeIndex(compacted, items_, every_item_), attributes_);
}

TEST_F(Masks, ALongListIsLookedUpOnceForEachIndexWhateverItsSlices) {
  Attributes others;
  AddColumn(others, "skewed", pb::Attribute::INT64, Draw(0, 1, 3000));
  Filter filter(1);
  for (Value value = -2; value < 600; value += 3) filter[0].any_of.push_back(value);
  FoundLists found;
  found.MakeRoomFor(filter);
  const Filter asked = filter;
  PassMasks masks;
  for (const Attributes* const attributes : {&attributes_, &others}) {
    const AttributeIndex index(*attributes, items_, every_item_);
    std::ranges::copy(asked[0].any_of, filter[0].any_of.begin());
    for (size_t tile = 0; tile < kTiles; ++tile) {
      masks.Start(every_item_, index, tile, 1);
      masks.Add(nullptr, filter, &found);
      masks.MoveTo(tile);
      for (size_t lane = 0; lane < kTileItems; ++lane) {
        ASSERT_EQ(
            masks.Admits(0, tile, lane),
            every_item_.Admits(tile, lane) && Admits(asked, *attributes, items_[(tile * kTileItems) + lane]));
      }
      // A slice that looked them up again would find nothing.
      std::ranges::fill(filter[0].any_of, -9);
    }
  }
}

TEST_F(Masks, CopiesOfALongListAreLookedUpAsOne) {
  Filter filter(1);
  for (Value value = -2; value < 600; value += 3) filter[0].any_of.push_back(value);
  Filter copy = filter;
  Filter other = filter;
  other[0].any_of[1] = 0;
  FoundLists found;
  for (const Filter* const own : {&filter, &copy, &other}) found.MakeRoomFor(*own);
  // Looking it up again would find nothing.
  std::ranges::fill(copy[0].any_of, -9);
  const AttributeIndex index(attributes_, items_, every_item_);
  PassMasks masks;
  for (size_t tile = 0; tile < kTiles; ++tile) {
    masks.Start(every_item_, index, tile, 1);
    for (const Filter* const own : {&filter, &copy, &other}) masks.Add(nullptr, *own, &found);
    masks.MoveTo(tile);
    for (size_t lane = 0; lane < kTileItems; ++lane) {
      for (size_t query = 0; const Filter* const meant : {&filter, &filter, &other}) {
        ASSERT_EQ(masks.Admits(query++, tile, lane),
                  every_item_.Admits(tile, lane) &&
                      Admits(*meant, attributes_, items_[(tile * kTileItems) + lane]));
      }
    }
  }
}

TEST_F(Masks, FollowAChangeWhileEarlierScansKeepTheirs) {
  ShardAttributes shard(AttributeIndex{attributes_, items_, every_item_});
  const std::shared_ptr<const AttributeIndex> before = shard.Current();
  std::vector<uint32_t> changed(kItems / 2);
  for (uint32_t& item : changed) item = Below(kItems);
  Attributes changes;
  AddColumn(changes, "few", pb::Attribute::INT64, Draw(0, 1, 50, changed.size()));
  AddColumn(changes, "list", pb::Attribute::STRING, Draw(0, 9, 3000, changed.size()), /*list=*/true);
  shard.Change({{{changed, changes}}});
  ExpectTheDefinition(*shard.Current(), Changed(attributes_, changed, changes));
  ExpectTheDefinition(*before, attributes_);
}

TEST_F(Masks, FollowChangeAfterChangeAndCopyNoColumn) {
  AttributeIndex index(attributes_, items_, every_item_);
  const Attributes first = index.attributes();
  Attributes expected = attributes_;
  for (const size_t count : {1, 40, 6000, 300}) {
    std::vector<uint32_t> changed(count);
    for (uint32_t& item : changed) item = Below(kItems);
    Attributes changes;
    for (const pb::Attribute& own : attributes_.schema) {
      const auto type = Below(6) == 0 ? pb::Attribute::STRING : own.type();
      AddColumn(changes, own.name(), type, Draw(0, own.list() ? 9 : 1, 50, count), own.list());
    }
    index = index.With(changed, changes);
    expected = Changed(expected, changed, changes);
    ExpectTheDefinition(index, expected);
    for (size_t number = 0; number < expected.columns.size(); ++number) {
      const Column& column = index.attributes().columns[number];
      ASSERT_EQ(column.values().data(), first.columns[number].values().data());
      for (size_t item = 0; item < kItems; ++item)
        ASSERT_TRUE(std::ranges::equal(column[item], expected.columns[number][item]));
    }
  }
}

TEST_F(Masks, OfFewValuesAreEditedUntilAChangeHasAnother) {
  Attributes lists;
  AddColumn(lists, "list", pb::Attribute::STRING, Draw(0, 3, 4), /*list=*/true);
  attributes_.columns[4] = lists.columns[0];
  AttributeIndex index(attributes_, items_, every_item_);
  Attributes expected = attributes_;
  for (const size_t values : {4, 4, 4, 50, 4}) {
    std::vector<uint32_t> changed(1500);
    for (uint32_t& item : changed) item = Below(kItems);
    Attributes changes;
    AddColumn(changes, "few", pb::Attribute::INT64, Draw(0, 1, values, changed.size()));
    AddColumn(changes, "same", pb::Attribute::INT64, Draw(0, 1, 1, changed.size()));
    AddColumn(changes, "list", pb::Attribute::STRING, Draw(0, 3, values, changed.size()), /*list=*/true);
    const AttributeIndex before = std::exchange(index, index.With(changed, changes));
    ExpectTheDefinition(before, expected);
    expected = Changed(expected, changed, changes);
    ExpectTheDefinition(index, expected);
  }
  std::vector<uint32_t> places(kItems);
  std::iota(places.begin(), places.end(), 0);
  const ColumnIndex few(attributes_.schema[1], attributes_.columns[1], places, kTiles);
  for (const Value value : {-1, 77}) {
    const ColumnIndex::Edit edit{0, attributes_.columns[1][0], {&value, 1}};
    EXPECT_EQ(few.Edited(attributes_.schema[1], {&edit, 1}).has_value(), value == -1);
  }
}

TEST_F(Masks, AreTheSameWheneverAColumnSettles) {
  AttributeIndex index(attributes_, items_, every_item_);
  Attributes expected = attributes_;
  const auto change = [&](size_t count) {
    std::vector<uint32_t> changed(count);
    for (uint32_t& item : changed) item = Below(kItems / 4);
    Attributes changes;
    for (const pb::Attribute& own : attributes_.schema)
      AddColumn(changes, own.name(), own.type(), Draw(0, own.list() ? 9 : 1, 50, count), own.list());
    index = index.With(changed, changes);
    expected = Changed(expected, changed, changes);
  };
  for (const size_t meanwhile : {300, 0, 1}) {
    change(1000);
    for (size_t number = 0; number < expected.columns.size(); ++number) {
      const AttributeIndex settled = index.Settled(number);
      if (meanwhile > 0) change(meanwhile);
      index = index.On(settled, number);
      const Column& column = index.attributes().columns[number];
      EXPECT_LE(column.changed().size(), meanwhile);
      for (size_t item = 0; item < kItems; ++item)
        ASSERT_TRUE(std::ranges::equal(column[item], expected.columns[number][item]));
    }
    ExpectTheDefinition(index, expected);
  }
}

TEST_F(Masks, AChangeCostsLittleHoweverManyCameBefore) {
  ShardAttributes shard(AttributeIndex{attributes_, items_, every_item_});
  const uint32_t few = FindAttribute(attributes_.schema, "few").value_or(0);
  size_t most = 0;
  for (uint32_t first = 0; first + 10 <= kItems; first += 10) {
    std::vector<uint32_t> changed(10);
    std::iota(changed.begin(), changed.end(), first);
    Attributes changes;
    AddColumn(changes, "few", pb::Attribute::INT64, Draw(0, 1, 50, changed.size()));
    shard.Change({{{changed, changes}}});
    most = std::max(most, shard.Current()->attributes().columns[few].changed().size());
    ASSERT_FALSE(shard.Settle(/*most_bytes=*/kItems));
    shard.Settle(UINT64_MAX);
  }
  EXPECT_LT(most, kItems / 10);
  EXPECT_GT(most, 100) << "or it settles too often";
}

TEST_F(Masks, NoChangeIsLostToAColumnThatSettlesMeanwhile) {
  ShardAttributes shard(AttributeIndex{attributes_, items_, every_item_});
  Attributes expected = attributes_;
  std::atomic<int> settlings = 0;
  std::jthread settler([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) settlings += shard.Settle(UINT64_MAX) ? 1 : 0;
  });
  while (settlings < 5) {
    std::vector<uint32_t> changed(400);
    for (uint32_t& item : changed) item = Below(kItems);
    Attributes changes;
    AddColumn(changes, "few", pb::Attribute::INT64, Draw(0, 1, 50, changed.size()));
    shard.Change({{{changed, changes}}});
    expected = Changed(expected, changed, changes);
  }
  settler = {};
  ExpectTheDefinition(*shard.Current(), expected);
}

TEST_F(Masks, HideAnItemWhoseValueTheTypeCannotHold) {
  ShardAttributes shard(AttributeIndex{attributes_, items_, every_item_});
  constexpr size_t kChanged = kItems / 3;
  Attributes changes;
  for (const pb::Attribute& own : attributes_.schema) {
    const auto other = own.type() == pb::Attribute::STRING ? pb::Attribute::INT64 : pb::Attribute::STRING;
    AddColumn(changes, own.name(), other, Draw(0, 1, 50, kChanged));
  }
  std::vector<uint32_t> first(kChanged);
  std::iota(first.begin(), first.end(), 0);
  shard.Change({{{first, changes.Under(attributes_.schema, kChanged)}}});
  const Attributes& now = shard.Current()->attributes();
  for (size_t number = 0; number < now.columns.size(); ++number) {
    for (size_t item = 0; item < kChanged; ++item) {
      const bool cleared = changes.columns[number][item].empty();
      ASSERT_EQ(Condition{.allow_missing = true}.Admits(now.columns[number][item]), cleared);
      ASSERT_EQ((BlockList{0, true, SortedValues({-9})}.Admits(now.columns[number][item])), cleared);
    }
  }
  ExpectTheDefinition(*shard.Current(), now);
}

TEST_F(Masks, AReplicaGetsBranchesWholeOrRefusesThem) {
  for (int trial = 0; trial < 20; ++trial) {
    const Filter filter = DrawFilter(kMostNesting);
    const std::string bytes = ScanSelection::Encode({filter}, {});
    EXPECT_EQ(ScanSelection::Decode(bytes, attributes_.schema).value_or(ScanSelection()).masked, filter);
    EXPECT_FALSE(ScanSelection::Decode(bytes.substr(0, Below(bytes.size())), attributes_.schema));
  }
  const auto decodes = [&](const Condition& condition) {
    return ScanSelection::Decode(ScanSelection::Encode({{condition}}, {.late = 1}), attributes_.schema)
        .has_value();
  };
  Condition deep{.max = 1};
  for (size_t depth = 1; depth <= kMostNesting + 1; ++depth) {
    deep = Condition{.either = {{deep}}};
    EXPECT_EQ(decodes(deep), depth <= kMostNesting);
  }
  EXPECT_FALSE(decodes({.either = {Filter()}}));
  EXPECT_FALSE(decodes({.either = {Filter(kMostConditions)}}));
  EXPECT_FALSE(decodes({.either = {{{.attribute = 99}}}}));
}

TEST_F(Masks, NoTileIsRuledOutThatOneBranchMayPass) {
  const AttributeIndex index(attributes_, items_, every_item_);
  const Condition none{.attribute = 1, .min = 1000};
  EXPECT_EQ(index.NextPossible({{.either = {{none}, {none}}}}, 0, kTiles), kTiles);
  EXPECT_EQ(index.NextPossible({{.either = {{none}, {{.attribute = 1, .max = 0}}}}}, 0, kTiles), 0);
}

TEST_F(Masks, AReplicaGetsTheGatewaysSelectionOrRefusesIt) {
  const std::string seen(64, 'x');
  const Selection selection{{{.attribute = 1, .min = -1, .any_of = {2, 3}},
                             {.attribute = 4, .allow_missing = true, .none_of = {-9, 5}}},
                            Cap{0, 3},
                            BloomFilter(seen)};
  const std::string bytes = ScanSelection::Encode(
      selection, {.tiers = {{0.5F, {1, 7}}}, .cap_room = 2, .tests_seen = true, .late = 2});
  const ScanSelection got = ScanSelection::Decode(bytes, attributes_.schema).value_or(ScanSelection());
  EXPECT_EQ(got.masked, Filter{selection.filter[0]});
  ASSERT_EQ(got.late.size(), 1);
  EXPECT_TRUE(got.late[0].attribute == 4 && got.late[0].Admits({}) && got.late[0].Admits({{4}}));
  EXPECT_FALSE(got.late[0].Admits({{4, -9}}));
  EXPECT_EQ(got.cap, (Cap{0, 5}));
  EXPECT_EQ(got.tiers, (std::vector<Tier>{{0.5F, {1, 7}}}));
  EXPECT_EQ(got.seen, seen);

  for (size_t size = 0; size < bytes.size() - seen.size(); ++size)
    EXPECT_FALSE(ScanSelection::Decode(bytes.substr(0, size), attributes_.schema)) << size;
  Schema shorter = attributes_.schema;
  shorter.DeleteSubrange(4, 2);
  EXPECT_FALSE(ScanSelection::Decode(bytes, shorter));
  EXPECT_FALSE(
      ScanSelection::Decode(ScanSelection::Encode({{{.attribute = 4, .min = 1}}}, {}), attributes_.schema));
}

}  // namespace
}  // namespace genpin
