#include "base/pages.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <fstream>
#include <vector>

#include "absl/strings/str_cat.h"
#include "base/sha256.h"
#include "base/threads.h"
#include "base/verified_parts.h"

namespace genpin {
namespace {

constexpr size_t kMiB = 1 << 20;

Pages Filled(size_t bytes, std::byte value) {
  Pages pages = Pages::Allocate(bytes).value();
  EXPECT_EQ(pages.bytes().size(), bytes);
  EXPECT_EQ(std::ranges::count(pages.bytes(), std::byte{0}), bytes);
  std::ranges::fill(pages.bytes(), value);
  return pages;
}

bool IsInMemory(std::byte* page) {
  unsigned char state = 0;
  return mincore(page, 1, &state) == 0 && (state & 1) != 0;
}

TEST(Pages, FreedOnesMakeUpOthersOfAnySize) {
  {
    const Pages first = Filled((20 * kMiB) + 5, std::byte{1});
    const Pages second = Filled(13 * kMiB, std::byte{2});
  }
  const Pages larger = Pages::Allocate(32 * kMiB).value();
  for (size_t offset = 0; offset < 32 * kMiB; offset += kMiB)
    EXPECT_TRUE(IsInMemory(&larger.bytes()[offset]));
  EXPECT_EQ(std::ranges::count(larger.bytes(), std::byte{0}), 32 * kMiB);
}

// Only a new page leaves the kernel's list of cached files, where it has put the freed ones.
TEST(Pages, FreedOnesAreExchangedForNewOnes) {
  const auto faults = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  Filled(128 * kMiB, std::byte{1});
  const int64_t before = faults();
  const Pages again = Pages::Allocate(128 * kMiB).value();
  EXPECT_GE(faults() - before, 64);
}

TEST(Pages, ReusedOnesAreZeroedAndKeepWhatIsWritten) {
  std::vector<Pages> held(3);
  for (size_t round = 0; round < 20; ++round) {
    const size_t bytes = round * 7'654'321 % (9 * kMiB);
    held[round % held.size()] = Filled(bytes, std::byte{7});
    for (const Pages& pages : held) {
      madvise(pages.bytes().data(), pages.bytes().size(), MADV_PAGEOUT);  // as under pressure
      EXPECT_EQ(std::ranges::count(pages.bytes(), std::byte{7}), pages.bytes().size());
    }
  }
}

TEST(Pages, OnlyThoseInUseCountAsPrivateMemory) {
  for (int round = 0; round < 2; ++round) {
    const uint64_t before = PrivateMemory().value();
    Pages pages = Filled(64 * kMiB, std::byte{1});
    const uint64_t holding = PrivateMemory().value();
    EXPECT_GT(holding, before + (60 * kMiB));
    pages = {};
    EXPECT_LT(PrivateMemory().value(), holding - (60 * kMiB));
  }
}

TEST(Pages, ALoaderRestsWhileItReadsAFile) {
  const Path path = absl::StrCat(testing::TempDir(), "/pages-", getpid());
  const std::string content(4 * kMiB, 'x');
  std::ofstream(path) << content;
  size_t rests = 0;
  const auto rest = [&](Duration) {
    ++rests;
    return Duration();
  };
  InTheBackground({.rest = rest}, [&] { EXPECT_TRUE(ReadVerified(path, Sha256Of(content)).ok()); });
  EXPECT_GE(rests, 4);
  std::filesystem::remove(path);
}

TEST(Pages, ALargeFileIsReadWholeWhereverItIsCut) {
  std::string content((9 << 20) + 123, 0);
  for (size_t at = 0; at < content.size(); ++at) content[at] = static_cast<char>(at % 251);
  const Path path = Path(testing::TempDir()) / absl::StrCat("large-", getpid());
  ASSERT_TRUE(WriteFileAtomically(path, content).ok());
  const File file = File::Open(path, O_RDONLY).value();
  const std::array<uint64_t, 3> cuts = {64, (4 << 20) + 1, content.size() - 1};
  std::string read;
  for (const auto parts = ReadVerifiedParts(file, Sha256Of(content), cuts); const Pages& part : parts.value())
    read.append(reinterpret_cast<const char*>(part.bytes().data()), part.bytes().size());
  EXPECT_TRUE(read == content);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace genpin
