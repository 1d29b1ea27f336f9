#include "commands/input/attribute_file.h"

#include <arrow/io/file.h>
#include <arrow/json/from_string.h>
#include <arrow/table.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>
#include <unistd.h>

#include <fstream>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"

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
  EXPECT_THAT(Read("a=adult", "a").status().message(), HasSubstr("in the cluster it is an int64"));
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
  for (const char* cell : {"4.81516E+11", "4.815162342e+17", "481516234200.0"})
    EXPECT_THAT(read(cell, pb::Attribute::STRING).status().message(), HasSubstr("saved as a float"));
  for (const char* cell : {"2.0", "4e11"})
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

}  // namespace
}  // namespace genpin
