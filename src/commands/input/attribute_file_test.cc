#include "commands/input/attribute_file.h"

#include <arrow/io/file.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "commands/input/declared_types.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Reads a table of one row, whose AGE_RATING is 12, in this folder.
absl::StatusOr<AttributeFile> Read(std::string_view folder, std::string_view known = "unused",
                                   pb::Attribute::Type type = pb::Attribute::INT64) {
  const Path path = absl::StrCat(testing::TempDir(), "attributes", getpid());
  std::filesystem::create_directories(path / folder);
  const auto cells = *arrow::json::ArrayFromJSONString(arrow::int64(), "[12]");
  const auto table = arrow::Table::Make(
      arrow::schema({{"item_id", arrow::int64()}, {"AGE_RATING", arrow::int64()}}), {cells, cells});
  const auto sink = *arrow::io::FileOutputStream::Open(path / folder / "data.parquet");
  CHECK(parquet::arrow::WriteTable(*table, arrow::default_memory_pool(), sink).ok() && sink->Close().ok());
  AttributeFile::Options options;
  options.known.Add()->set_name(known);
  options.known[0].set_type(type);
  auto file = AttributeFile::Read(path, options);
  std::filesystem::remove_all(path);
  return file;
}

std::vector<Value> ValuesOf(std::string_view name, const absl::StatusOr<AttributeFile>& file) {
  const auto number = file.ok() ? FindAttribute(file->attributes().schema, name) : std::nullopt;
  if (!number) {
    ADD_FAILURE() << "no " << name << ": " << file.status();
    return {};
  }
  const std::span values = file->attributes().columns[*number][0];
  return {values.begin(), values.end()};
}

TEST(AttributeFile, DuckDbsFolderOfNullsIsNoValue) { EXPECT_THAT(ValuesOf("a", Read("a=NULL")), IsEmpty()); }

TEST(AttributeFile, AFolderOfBooleansReadsAsTheirColumnWould) {
  EXPECT_THAT(ValuesOf("a", Read("a=true")), ElementsAre(1));
  EXPECT_THAT(ValuesOf("a", Read("a=False")), ElementsAre(0));
}

TEST(AttributeFile, AFolderTakesTheClustersType) {
  EXPECT_THAT(ValuesOf("a", Read("a=18", "a", pb::Attribute::STRING)), ElementsAre(StringValue("18")));
  EXPECT_THAT(ValuesOf("a", Read("a=18.0", "a", pb::Attribute::INT64)), ElementsAre(18));
  EXPECT_THAT(ValuesOf("a", Read("a=4.7", "a", pb::Attribute::FLOAT)), ElementsAre(FloatValue(4.7)));
  EXPECT_THAT(ValuesOf("a", Read("a=1970-01-02", "a", pb::Attribute::FLOAT)), ElementsAre(FloatValue(86400)));
  EXPECT_THAT(Read("a=adult", "a").status().message(), HasSubstr("--schema it is an int64"));
}

TEST(AttributeFile, AColumnInOtherLettersIsTheClustersAttribute) {
  EXPECT_THAT(ValuesOf("age_rating", Read("", "age_rating", pb::Attribute::FLOAT)),
              ElementsAre(FloatValue(12)));
  EXPECT_THAT(Read("age_rating=6", "age_rating").status().message(), HasSubstr("two attributes are named"));
}

TEST(AttributeFile, CsvTakesTheClustersType) {
  const auto read = [](std::string_view cell, pb::Attribute::Type type, bool list = false) {
    const Path path = absl::StrCat(testing::TempDir(), "attributes", getpid(), ".csv");
    std::ofstream(path) << "item_id,A\n1," << cell;
    AttributeFile::Options options;
    options.known.Add()->set_name("a");
    options.known[0].set_type(type);
    options.known[0].set_list(list);
    auto file = AttributeFile::Read(path, options);
    std::filesystem::remove(path);
    return file;
  };
  EXPECT_THAT(ValuesOf("a", read("007", pb::Attribute::STRING)), ElementsAre(StringValue("007")));
  EXPECT_THAT(ValuesOf("a", read("18.0", pb::Attribute::INT64)), ElementsAre(18));
  EXPECT_THAT(ValuesOf("a", read("", pb::Attribute::STRING, true)), IsEmpty());
  EXPECT_THAT(read("DE FR", pb::Attribute::STRING, true).status().message(), HasSubstr("is no list"));
  for (const char* cell : {"4.81516E+11", "4.815162342e+17", "481516234200.0", "2.0"})
    EXPECT_THAT(read(cell, pb::Attribute::STRING).status().message(), HasSubstr("saved as a float"));
  for (const char* cell : {"2.1", "4e11"})
    EXPECT_THAT(ValuesOf("a", read(cell, pb::Attribute::STRING)), ElementsAre(StringValue(cell)));
}

TEST(AttributeFile, OnlyAColumnOfNumbersWasSavedAsFloats) {
  const Path path = absl::StrCat(testing::TempDir(), "versions", getpid(), ".csv");
  AttributeFile::Options options;
  options.known.Add()->set_name("version_id");
  options.known[0].set_type(pb::Attribute::STRING);
  std::ofstream(path) << "item_id,version_id\n1,2.0\n2,2.1.3\n";
  EXPECT_EQ(AttributeFile::Read(path, options).status(), absl::OkStatus());
  std::ofstream(path) << "item_id,version_id\n1,2.0\n2,7.0\n";
  EXPECT_THAT(AttributeFile::Read(path, options).status().message(), HasSubstr("saved as a float"));
  std::filesystem::remove(path);
}

// With the cluster's attributes, and those of --schema.
absl::StatusOr<AttributeFile> ReadCsv(std::string_view text, const std::vector<std::string>& known,
                                      const std::vector<std::string>& declared = {}) {
  const Path path = absl::StrCat(testing::TempDir(), "declared", getpid(), ".csv");
  std::ofstream(path) << text;
  auto file = AttributeFile::Read(
      path, {.known = ReadDeclarations(known).value(), .declared = ReadDeclarations(declared).value()});
  std::filesystem::remove(path);
  return file;
}

TEST(AttributeFile, ATimeInCsvIsIsoUnlessItIsDeclaredAsSeconds) {
  EXPECT_THAT(ValuesOf("a", ReadCsv("item_id,a\n1,1970-01-02\n", {"a=time"})),
              ElementsAre(FloatValue(86400)));
  EXPECT_THAT(ReadCsv("item_id,a\n1,47484\n", {"a=time"}).status().message(), HasSubstr("--schema a=float"));
  EXPECT_THAT(ValuesOf("a", ReadCsv("item_id,a\n1,47484\n", {"a=time"}, {"a=float"})),
              ElementsAre(FloatValue(47484)));
}

TEST(AttributeFile, AsksForADeclarationOnlyAfterTheLikelierCauses) {
  EXPECT_THAT(ReadCsv("item_id,age_ratng\n1,18\n", {"age_rating=int64"}).status().message(),
              HasSubstr("no attribute age_ratng, but only age_rating"));
  EXPECT_THAT(ReadCsv("item_id,a\n1,12\n2,NULL\n3,6\n", {}).status().message(),
              HasSubstr("line 3, \"NULL\""));
  EXPECT_THAT(ReadCsv("item_id,a\n1,1/2/2027\n", {}).status().message(), HasSubstr("line 2, \"1/2/2027\""));
  EXPECT_THAT(ReadCsv("item_id,a\n1,1/2/2027\n", {"a=time"}).status().message(),
              testing::Not(HasSubstr("--schema")));
}

TEST(AttributeFile, ADeclarationCannotRetypeTheClustersAttribute) {
  EXPECT_THAT(ReadCsv("item_id,a\n1,7\n", {"a=int64"}, {"A=string"}).status().message(),
              HasSubstr("the cluster has a=int64"));
  EXPECT_THAT(ValuesOf("a", ReadCsv("item_id,a\n1,[DE]\n", {"a=text"}, {"A=string"})),
              ElementsAre(StringValue("[DE]")));
}

// A column's name has no part in what it means, a declared type is never exchanged for another, and a refusal
// of what is undeclared names a flag.
TEST(AttributeFile, OnlyTheCellsAndTheDeclarationCount) {
  const std::vector<std::string> cells = absl::StrSplit(
      "|7|007|47484|2.0|0.5|4.8E+11|true|DE|None|PG-13|2027-01-31|31.01.2027|{DE}|[]|[7]|Mars 2020", '|');
  const std::vector<std::string> types = absl::StrSplit("|string|text|int64|float|time|strings|int64s", '|');
  std::mt19937 random(1);
  for (int round = 0; round < 1000; ++round) {
    const std::string& first = cells[1 + (random() % (cells.size() - 1))];
    const std::string rows = absl::StrCat("\n1,", first, "\n2,", cells[random() % cells.size()], "\n");
    const std::string& type = types[random() % types.size()];
    const auto read = [&](const std::string& name) -> std::string {
      const std::vector<std::string> declared(type.empty() ? 0 : 1, absl::StrCat(name, "=", type));
      const auto file = ReadCsv(absl::StrCat("item_id,", name, rows), {}, declared);
      if (!file.ok()) {
        if (type.empty()) {
          EXPECT_THAT(file.status().message(), testing::ContainsRegex("--schema|no attribute with a value"));
        }
        return "refused";
      }
      const pb::Attribute& attribute = file->attributes().schema[0];
      EXPECT_TRUE(type.empty() || Alike(attribute, ReadDeclarations(declared).value()[0])) << type << rows;
      return absl::StrCat(TypeName(attribute), absl::StrJoin(file->attributes().columns[0].values(), " "));
    };
    const std::string meaning = read("a");
    for (const char* name : {"creator_id", "release_date"}) ASSERT_EQ(read(name), meaning) << type << rows;
  }
}

}  // namespace
}  // namespace genpin
