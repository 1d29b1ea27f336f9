#include "search/format/section_file.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

TEST(SectionFile, AsManyMayBeMappedAsAnIndexMayHaveShards) {
  const Path path = Path(testing::TempDir()) / absl::StrCat("section-file-", getpid());
  const File file = File::Open(path, O_RDWR | O_CREAT).value();
  const uint64_t value = 42;
  SectionTable table{.dim = 1, .entries = {{"value", sizeof value}}};
  const std::string start = table.LayOut();
  ASSERT_EQ(file.Write(0, start.data(), start.size()), absl::OkStatus());
  ASSERT_EQ(file.Write(table.entries[0].offset, &value, sizeof value), absl::OkStatus());
  std::vector<SectionFile> mapped;
  for (int i = 0; i <= UINT16_MAX; ++i) {
    absl::StatusOr<SectionFile> one = SectionFile::Map(path);
    ASSERT_EQ(one.status(), absl::OkStatus());
    ASSERT_EQ(mapped.emplace_back(*std::move(one)).Section<uint64_t>("value")[0], value);
  }
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace genpin
