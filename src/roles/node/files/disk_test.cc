#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "base/cgroup.h"
#include "base/pages.h"
#include "base/pieces.h"
#include "roles/node/files/data_directory.h"
#include "roles/node/files/disk_cache.h"
#include "roles/node/loading/memory.h"
#include "roles/node/loading/quota_brake.h"
#include "roles/node/scratch_test.h"
#include "search/format/description.h"

namespace genpin {
namespace {

using testing::HasSubstr;

pb::FileRef RefTo(std::string_view content) {
  pb::FileRef file;
  file.set_sha256(Sha256Of(content));
  file.set_bytes(content.size());
  return file;
}

class DiskCacheTest : public ScratchTest {
 protected:
  void Hold(uint64_t generation, std::string_view content, bool served) {
    ASSERT_TRUE(cache_.Write(content).ok());
    ASSERT_TRUE(cache_.Link(generation, "file", Sha256Of(content)).ok());
    if (served) cache_.MarkServed(generation);
  }
  bool Has(std::string_view content) { return cache_.Verify(Sha256Of(content)).ok(); }

  DiskCache cache_{scratch_};
};

TEST_F(DiskCacheTest, KeepsWhatIsInUseAndTheLastServedGeneration) {
  Hold(1, "oldest", true);
  Hold(2, "previous", true);
  Hold(3, "aborted", false);
  Hold(4, "serving", true);
  cache_.Clean(5, std::vector<uint64_t>{4});
  EXPECT_FALSE(Has("oldest"));
  EXPECT_TRUE(Has("previous"));
  EXPECT_FALSE(Has("aborted"));
  EXPECT_TRUE(Has("serving"));
  cache_.Clean(5, std::vector<uint64_t>{4}, DiskCache::None);
  EXPECT_FALSE(Has("previous"));
}

size_t CachedBytes(const File& file) {
  const size_t size = file.Size().value();
  const size_t page = getpagesize();
  void* const mapped = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.descriptor(), 0);
  std::vector<unsigned char> states((size + page - 1) / page);
  EXPECT_EQ(mincore(mapped, size, states.data()), 0);
  munmap(mapped, size);
  return page * std::ranges::count_if(states, [](unsigned char state) { return (state & 1) != 0; });
}

TEST_F(DiskCacheTest, FilesStayOutOfThePageCache) {
  const std::string content((48 << 20) + 12345, 'x');
  const size_t little = content.size() / 6;
  const pb::FileRef ref = RefTo(content);
  Download download = cache_.Resume(1, ref).value();
  for (size_t at = 0; at < content.size(); at += 300'000)
    ASSERT_TRUE(download.Append(std::string_view(content).substr(at, 300'000)).ok());
  const File file = File::Open(cache_.Link(1, "part", ref.sha256() + ".part").value(), O_RDONLY).value();
  EXPECT_LT(CachedBytes(file), little);
  ASSERT_TRUE(std::move(download).Finish().ok());
  EXPECT_LT(CachedBytes(file), little);
  ASSERT_TRUE(cache_.Verify(ref.sha256()).ok());
  EXPECT_LT(CachedBytes(file), little);
  ASSERT_TRUE(ReadVerified(file.path(), ref.sha256()).ok());
  EXPECT_LT(CachedBytes(file), little);
  const auto ignore = [](std::string_view) { return absl::OkStatus(); };
  ASSERT_TRUE(ReadPieces(cache_.OpenFile(ref.sha256()).value(), 0, 256 << 10, ignore).ok());
  EXPECT_LT(CachedBytes(file), little);
}

TEST_F(DiskCacheTest, AFileSharedWithAGenerationInUseOutlivesItsFirstOne) {
  Hold(1, "shared", false);
  ASSERT_TRUE(cache_.Link(2, "file", Sha256Of("shared")).ok());
  cache_.Clean(3, std::vector<uint64_t>{2});
  EXPECT_TRUE(Has("shared"));
}

TEST_F(DiskCacheTest, LoadingTheFloorAfterARestartKeepsALaterGenerationsPartialFile) {
  ASSERT_TRUE(cache_.Resume(3, RefTo("aborted"))->Append("abo").ok());
  ASSERT_TRUE(cache_.Resume(5, RefTo("staged"))->Append("sta").ok());
  cache_.Clean(4, std::vector<uint64_t>{4});
  EXPECT_EQ(cache_.Resume(5, RefTo("staged"))->offset(), 3);
  EXPECT_EQ(cache_.Resume(6, RefTo("aborted"))->offset(), 0);
}

TEST_F(DiskCacheTest, OpensNothingOutsideItself) {
  Put("secret", "x");
  EXPECT_TRUE(absl::IsInvalidArgument(cache_.OpenFile("../secret").status()));
}

TEST_F(DiskCacheTest, KeepsAFileThatItCannotOpenJustNow) {
  Hold(1, "sound", false);
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const absl::Status verified = cache_.Verify(Sha256Of("sound"));
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_TRUE(absl::IsResourceExhausted(verified)) << verified;
  EXPECT_TRUE(Has("sound"));
}

using DataDirectoryTest = ScratchTest;

TEST_F(DataDirectoryTest, IsMadeAgainAfterAWipe) {
  const Path path = scratch_ / "node";
  absl::StatusOr<DataDirectory> directory = DataDirectory::Open(path);
  ASSERT_TRUE(directory->Remember("abc", {}).ok());
  for (const Path& lost : {path / "identity.json", path}) {
    std::filesystem::remove_all(lost);
    ASSERT_TRUE(directory->Remember("abc", {}).ok());
    EXPECT_THAT(ReadFile(path / "identity.json").value_or(""), HasSubstr("abc"));
    EXPECT_FALSE(DataDirectory::Open(path).ok());
  }
}

TEST_F(DataDirectoryTest, RemembersItsClusterAndShards) {
  pb::Assignment assignment;
  assignment.add_layouts()->add_shards(0);
  ASSERT_TRUE(DataDirectory::Open(scratch_)->Remember("abc", assignment).ok());
  const absl::StatusOr<DataDirectory> again = DataDirectory::Open(scratch_);
  EXPECT_EQ(again->identity().cluster_id(), "abc");
  EXPECT_THAT(again->identity().assignment().layouts(0).shards(), testing::ElementsAre(0));
}

TEST_F(DataDirectoryTest, RefusesASecondNode) {
  const absl::StatusOr<DataDirectory> first = DataDirectory::Open(scratch_);
  EXPECT_THAT(DataDirectory::Open(scratch_).status().message(), HasSubstr("in use by another node"));
}

TEST_F(DataDirectoryTest, StartsAfreshFromDamageButRefusesALaterFormat) {
  Put("identity.json", "{\"form");
  EXPECT_EQ(DataDirectory::Open(scratch_)->identity().cluster_id(), "");
  Put("identity.json", R"({"format": 99})");
  EXPECT_THAT(DataDirectory::Open(scratch_).status().message(), HasSubstr("99"));
}

using MemoryTest = ScratchTest;

TEST_F(MemoryTest, AnAncestorsLimitCounts) {
  Put("proc/self/cgroup", "0::/pod/container\n");
  Put("sys/fs/cgroup/pod/container/memory.max", "max\n");
  Put("sys/fs/cgroup/pod/memory.max", "1000000\n");
  EXPECT_EQ(SystemMemoryLimit(scratch_), 1'000'000);
}

TEST_F(MemoryTest, ReadsTheOlderHierarchyAsAContainerSeesIt) {
  Put("proc/self/cgroup", "5:cpu:/docker/x\n4:memory:/docker/x\n");
  Put("sys/fs/cgroup/memory/memory.limit_in_bytes", "2000000\n");
  EXPECT_EQ(SystemMemoryLimit(scratch_), 2'000'000);
}

TEST_F(MemoryTest, ATowerIsChargedItsPeak) {
  pb::Manifest manifest;
  manifest.add_tower_files()->set_bytes(100);
  manifest.set_tower_load_bytes(210);
  manifest.mutable_index()->set_dim(32);
  manifest.mutable_index()->set_items(1000);
  EXPECT_EQ(MemoryToLoad(manifest, std::nullopt), 210 + SampleLoadBytes(manifest.index()));
}

using CpuQuotaTest = ScratchTest;

TEST_F(CpuQuotaTest, TheTightestOnTheWayUpCounts) {
  Put("proc/self/cgroup", "0::/pod/container\n");
  Put("sys/fs/cgroup/pod/container/cpu.max", "max 100000\n");
  EXPECT_EQ(CpuQuota(scratch_).cores, 0);
  Put("sys/fs/cgroup/pod/cpu.max", "150000 100000\n");
  Put("sys/fs/cgroup/cpu.max", "800000 100000\n");
  EXPECT_EQ(CpuQuota(scratch_).cores, 1.5);
}

TEST_F(CpuQuotaTest, ALoadRestsForAWhileOnceTheQuotaHasStoppedTheProcess) {
  using std::chrono::milliseconds;
  Put("proc/self/cgroup", "0::/pod/node\n");
  Put("sys/fs/cgroup/pod/cpu.stat", "nr_periods 50\nnr_throttled 7\n");
  QuotaBrake brake(scratch_);
  const auto rest = [&](int second) {
    return brake.RestAfter(milliseconds(10), Instant(std::chrono::seconds(second)));
  };
  EXPECT_EQ(rest(1), Duration());
  Put("sys/fs/cgroup/pod/cpu.stat", "nr_periods 60\nnr_throttled 8\n");
  EXPECT_EQ(rest(2), milliseconds(30));
  EXPECT_EQ(rest(20), milliseconds(30));
  EXPECT_EQ(rest(40), Duration());
}

TEST_F(CpuQuotaTest, ReadsTheOlderHierarchyAsAContainerSeesIt) {
  Put("proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/docker/x\n");
  Put("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  Put("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(CpuQuota(scratch_).cores, 0);
  Put("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(CpuQuota(scratch_).cores, 0.5);
}

TEST_F(MemoryTest, ARefusalGivesTheSizes) {
  EXPECT_TRUE(CheckFits(100 << 20, 100 << 20, 300 << 20).ok());
  EXPECT_THAT(CheckFits(100 << 20, 190 << 20, 300 << 20).message(),
              testing::AllOf(HasSubstr("100 MiB"), HasSubstr("190 MiB"), HasSubstr("300 MiB")));
}

}  // namespace
}  // namespace genpin
