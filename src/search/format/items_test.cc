#include "search/format/items.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <numeric>
#include <random>

#include "absl/log/check.h"
#include "base/sha256.h"
#include "base/status.h"
#include "search/filter/test_attributes.h"
#include "search/format/shard_ids.h"
#include "search/format/stored_rows.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::HasSubstr;

constexpr std::array<int64_t, 2> kIds{7, -9};
constexpr std::array<float, 4> kRows{1, 2, 3, 4};

class ItemsFileTest : public testing::Test {
 protected:
  ItemsFileTest() {
    const ItemsWriter writer =
        ItemsWriter::Create(path_, 5, 2, Precision::kFloat32, ViewOf(kRows, 2)).value();
    CHECK_OK(writer.Write(0, kRows, kIds, std::array<uint32_t, 2>{0, 1}));
    bytes_ = ReadFile(path_).value();
    table_ = SectionFile::Map(path_)->table();
  }
  ~ItemsFileTest() override { std::filesystem::remove(path_); }

  // The file as a later release might write it, with `extra` before all other sections.
  std::string With(const SectionTable::Entry& extra) const {
    SectionTable table = table_;
    table.entries.insert(table.entries.begin(), extra);
    std::string bytes = table.LayOut();
    for (size_t i = 0; const SectionTable::Entry& old : table_.entries) {
      bytes.resize(table.entries[++i].offset);
      bytes.append(bytes_, old.offset, old.bytes);
    }
    return bytes;
  }

  absl::StatusOr<Items> Read(const std::string& bytes) const {
    CHECK_OK(WriteFileAtomically(path_, bytes));
    ASSIGN_OR_RETURN(SectionFile file, SectionFile::Map(path_));
    return Items::Read(std::move(file));
  }

  const Path path_ = Path(testing::TempDir()) / absl::StrCat("items-", getpid());
  std::string bytes_;
  SectionTable table_;
};

TEST_F(ItemsFileTest, AnUnknownOptionalSectionIsSkipped) {
  const std::string bytes = With({.name = "hints", .bytes = 100, .required = false});
  const Items items = Read(bytes).value();
  EXPECT_EQ(items.shard, 5);
  EXPECT_THAT(items.ids, ElementsAreArray(kIds));
  EXPECT_THAT(items.rows.float32(), ElementsAreArray(kRows));
  EXPECT_THAT(ReadShardIds([&](uint64_t at, uint64_t size) { return bytes.substr(at, size); }).value(),
              ElementsAreArray(kIds));
}

TEST_F(ItemsFileTest, AnUnknownRequiredSectionIsRefusedByName) {
  const std::string longest(40, 'x');
  const absl::Status status = Read(With({.name = longest})).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(status.message(), HasSubstr('"' + longest + '"'));
}

// A released section never changes its meaning.
TEST_F(ItemsFileTest, AttributesAreStoredAsValuesAndStarts) {
  Attributes attributes;
  AddColumn(attributes, "score", pb::Attribute::FLOAT, {{FloatValue(1)}, {FloatValue(-2)}});
  AddColumn(attributes, "tags", pb::Attribute::INT64, {{}, {8, 3}}, /*list=*/true);
  const ItemsWriter writer =
      ItemsWriter::Create(path_, 5, 2, Precision::kFloat32, ViewOf(kRows, 2), false, attributes).value();
  CHECK_OK(writer.Write(0, kRows, kIds, std::array<uint32_t, 2>{0, 1}));
  const SectionFile file = SectionFile::Map(path_).value();
  EXPECT_THAT(file.Section<int64_t>("values.0"), ElementsAre(0x3ff0'0000'0000'0000, -0x4000'0000'0000'0000));
  EXPECT_THAT(file.Section<uint32_t>("starts.0"), ElementsAre());
  EXPECT_THAT(file.Section<uint32_t>("starts.1"), ElementsAre(0, 0, 2));
  EXPECT_THAT(Items::Read(file).value().attributes.columns[1][1], ElementsAre(8, 3));

  std::string bytes = ReadFile(path_).value();
  bytes[file.table().Find("starts.1")->offset + sizeof(uint32_t)] = 3;
  EXPECT_TRUE(absl::IsDataLoss(Read(bytes).status()));
}

TEST_F(ItemsFileTest, RowsOfFloat16AreStoredAsSuch) {
  const ItemsWriter writer = ItemsWriter::Create(path_, 5, 2, Precision::kFloat16, ViewOf(kRows, 2)).value();
  for (const uint32_t item : {1, 0})
    CHECK_OK(writer.Write(item, std::span(kRows).subspan(2 * size_t{item}, 2), {&kIds[item], 1}, {&item, 1}));
  const SectionFile file = SectionFile::Map(path_).value();
  EXPECT_THAT(file.Section<uint16_t>("rows.float16"), ElementsAre(0x3c00, 0x4000, 0x4200, 0x4400));
  EXPECT_THAT(Items::Read(file).value().rows.Copy(), ElementsAreArray(kRows));
  const std::string bytes = ReadFile(path_).value();
  const auto read = [&](uint64_t at, uint64_t size) { return bytes.substr(at, size); };
  EXPECT_THAT(StoredRows::Of(file.table()).value().Read(read, 1, 1).value(), ElementsAre(3, 4));
}

TEST_F(ItemsFileTest, ReorderedItemsKeepTheirRowsAndAttributes) {
  constexpr uint32_t kItems = 1001;
  std::vector<int64_t> ids(kItems);
  std::iota(ids.begin(), ids.end(), 0);
  std::vector<float> rows;
  std::vector<std::vector<Value>> values;
  for (const int64_t id : ids) {
    rows.insert(rows.end(), {static_cast<float>(id), static_cast<float>(-id)});
    values.push_back({id});
  }
  Attributes attributes;
  AddColumn(attributes, "own", pb::Attribute::INT64, values);
  const auto write = [&](Precision precision) {
    CHECK_OK(ItemsWriter::Create(path_, 5, kItems, precision, ViewOf(kRows, 2), false, attributes)
                 ->Write(0, rows, ids, std::vector<uint32_t>(kItems)));
  };
  std::vector<uint32_t> order(ids.begin(), ids.end());
  std::shuffle(order.begin() + 1, order.end(), std::mt19937_64(1));
  for (int kind = 0; kind < 4; ++kind) {
    write(kind < 2 ? Precision::kFloat16 : Precision::kFloat32);
    const auto file =
        kind % 2 == 0 ? SectionFile::Map(path_) : SectionFile::Load(path_, Sha256OfFile(path_).value());
    Items items = Items::Read(file.value()).value();
    const std::byte* const before = items.rows.bytes().data();
    CHECK_OK(items.Reorder(order));
    EXPECT_EQ(items.rows.bytes().data() == before, file->rows() != nullptr) << "a loaded file needs no copy";
    for (size_t i = 0; i < kItems; ++i) {
      ASSERT_EQ(items.ids[i], order[i]);
      ASSERT_THAT(items.Row(i).Copy(), ElementsAre(items.ids[i], -items.ids[i]));
      ASSERT_THAT(items.attributes.columns[0][i], ElementsAre(order[i]));
    }
  }
}

TEST_F(ItemsFileTest, ARepeatedNameIsDamage) {
  EXPECT_TRUE(absl::IsDataLoss(Read(With({.name = "ids", .bytes = sizeof kIds})).status()));
}

TEST_F(ItemsFileTest, AFileThatIsCutShortIsDamage) {
  for (size_t size = 0; size < bytes_.size(); size += 13)
    EXPECT_TRUE(absl::IsDataLoss(Read(bytes_.substr(0, size)).status())) << size;
}

}  // namespace
}  // namespace genpin
