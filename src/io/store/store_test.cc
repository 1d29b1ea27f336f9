// Both stores must keep the same promises. The S3 store is tested against a real SeaweedFS.
#include "io/store/store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <barrier>
#include <random>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/time/clock.h"
#include "base/sha256.h"
#include "base/status.h"
#include "base/threads.h"
#include "commands/local_cluster/launcher.h"
#include "commands/local_cluster/layout.h"
#include "commands/local_cluster/process.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;
using absl::StatusCode;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

Path Scratch() { return Path(testing::TempDir()) / absl::StrCat("genpin-store-test-", getpid()); }

class Seaweed {
 public:
  Seaweed() {
    CHECK_OK(Layout(Scratch(), ports_, cluster_).AddStoreServer());
    Start();
  }
  ~Seaweed() { Kill(); }

  void Start() { CHECK_OK(Launcher(Scratch(), ports_, cluster_).Start({cluster_.mutable_nodes(0)})); }
  void Kill() { CHECK_OK(Stop({cluster_.mutable_nodes(0)}, absl::ZeroDuration())); }
  std::string Url(std::string_view path) const {
    return absl::StrCat("s3://", path, "?endpoint=http://", cluster_.nodes(0).http());
  }

 private:
  Ports ports_;
  pb::LocalCluster cluster_;
};

class StoreTest : public testing::TestWithParam<std::string> {
 protected:
  static void SetUpTestSuite() {
    setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
    fs::create_directories(Scratch());
    seaweed_ = std::make_unique<Seaweed>();
  }

  static void TearDownTestSuite() {
    seaweed_.reset();
    fs::remove_all(Scratch());
  }

  void SetUp() override {
    static int tests = 0;
    root_ = Scratch() / absl::StrCat("store", ++tests);
    fs::create_directories(root_);
    store_ = *OpenStore(IsS3() ? seaweed_->Url("genpin/" + root_.filename().string()) : root_.string());
  }

  static bool IsS3() { return GetParam() == "s3"; }

  absl::Status Upload(std::string_view key, std::string_view content) const {
    RETURN_IF_ERROR(WriteFileAtomically(Scratch() / "upload", content));
    return store_->Upload(key, Scratch() / "upload", Sha256Of(content));
  }

  absl::StatusOr<std::string> ReadFrom(std::string_view key, uint64_t offset) const {
    std::string content;
    RETURN_IF_ERROR(store_->Read(key, offset, [&](std::string_view chunk) {
      content.append(chunk);
      return absl::OkStatus();
    }));
    return content;
  }

  static inline std::unique_ptr<Seaweed> seaweed_;
  Path root_;
  std::unique_ptr<Store> store_;
};

std::string Noise(size_t bytes) {
  std::minstd_rand random(bytes);
  std::string noise(bytes, '\0');
  for (char& byte : noise) byte = static_cast<char>(random() >> 8);
  return noise;
}

auto Key(const std::string& key) { return Field(&StoredObject::key, key); }

TEST_P(StoreTest, APartIsExactlyItsBytes) {
  const std::string content = Noise(9 << 20);
  ASSERT_EQ(Upload("a", content), absl::OkStatus());
  EXPECT_EQ(store_->GetPart("a", 70, 512).value(), content.substr(70, 512));
  EXPECT_TRUE(store_->GetPart("a", 1, content.size() - 1).value() == content.substr(1));
  EXPECT_EQ(store_->GetPart("a", content.size() - 1, 2).status().code(), StatusCode::kDataLoss);
  EXPECT_EQ(store_->GetPart("a", content.size() + 1, 2).status().code(), StatusCode::kDataLoss);
  EXPECT_EQ(store_->GetPart("b", 0, 2).status().code(), StatusCode::kNotFound);
}

TEST_P(StoreTest, CreateNeverOverwrites) {
  EXPECT_EQ(store_->Get("a/b").status().code(), StatusCode::kNotFound);
  EXPECT_EQ(store_->Create("a/b", "first"), absl::OkStatus());
  EXPECT_EQ(store_->Create("a/b", "second").code(), StatusCode::kAlreadyExists);
  EXPECT_EQ(store_->Get("a/b").value(), "first");
}

TEST_P(StoreTest, ReplaceCreatesOrOverwrites) {
  for (const char* content : {"first", "second"}) {
    EXPECT_EQ(store_->Replace("a/b", content), absl::OkStatus());
    EXPECT_EQ(store_->Sync("a/b"), absl::OkStatus());
    EXPECT_EQ(store_->Get("a/b").value(), content);
  }
}

TEST_P(StoreTest, ACopyOutlastsItsOriginal) {
  for (const size_t bytes : {0, 100, 17 << 20}) {
    const std::string content = Noise(bytes);
    const std::string copy = absl::StrCat("copies/", bytes);
    ASSERT_EQ(Upload("a/b", content), absl::OkStatus());
    const StoredObject original = store_->List("a/b")->at(0);
    for (int time = 0; time < 2; ++time) EXPECT_EQ(store_->Copy(original, copy), absl::OkStatus());
    ASSERT_EQ(store_->Delete("a/b"), absl::OkStatus());
    EXPECT_EQ(store_->Copy(original, copy).code(), StatusCode::kNotFound);
    EXPECT_TRUE(store_->Get(copy).value() == content);
  }
}

TEST_P(StoreTest, OneOfManyRacingCreatorsWins) {
  // SeaweedFS makes each loser wait a second for the key's lock.
  const int kCreators = IsS3() ? 4 : 12;
  const int kRounds = IsS3() ? 3 : 40;
  for (int round = 0; round < kRounds; ++round) {
    const std::string key = absl::StrCat("claims/", round);
    std::vector<absl::Status> results(kCreators);
    std::barrier start(kCreators);
    std::vector<std::jthread> creators(kCreators);
    for (int i = 0; i < kCreators; ++i) {
      creators[i] = std::jthread([&, i] {
        start.arrive_and_wait();
        results[i] = store_->Create(key, absl::StrCat(i));
      });
    }
    creators.clear();
    ASSERT_EQ(std::ranges::count_if(results, absl::IsAlreadyExists), kCreators - 1) << key;
    EXPECT_EQ(results[std::stoi(store_->Get(key).value())], absl::OkStatus());
  }
}

TEST_P(StoreTest, EmptyObjectsExist) {
  ASSERT_EQ(store_->Create("marker", ""), absl::OkStatus());
  EXPECT_EQ(store_->Get("marker").value(), "");
  EXPECT_EQ(store_->Create("marker", "").code(), StatusCode::kAlreadyExists);
  EXPECT_THAT(store_->List("").value(), ElementsAre(Key("marker")));
}

TEST_P(StoreTest, LargeFilesResumeFromAnyOffset) {
  for (const size_t size : {size_t{16} << 20, (size_t{20} << 20) + 13}) {
    const std::string content = Noise(size);
    ASSERT_EQ(Upload("files/big", content), absl::OkStatus());
    for (const size_t offset : {size_t{0}, size_t{1}, size_t{8} << 20, size - 1, size}) {
      EXPECT_TRUE(ReadFrom("files/big", offset).value() == content.substr(offset)) << offset;
    }
    EXPECT_EQ(ReadFrom("files/big", size + 1).status().code(), StatusCode::kOutOfRange);
  }
}

TEST_P(StoreTest, AFileThatChangedSinceItsChecksumReplacesNothing) {
  for (const size_t size : {size_t{100}, size_t{9} << 20}) {
    const std::string checked = Noise(size);
    ASSERT_EQ(Upload("files/kept", checked), absl::OkStatus());
    for (const std::string& changed : {std::string(size, 'x'), std::string()}) {
      ASSERT_EQ(WriteFileAtomically(Scratch() / "upload", changed), absl::OkStatus());
      EXPECT_TRUE(absl::IsDataLoss(store_->Upload("files/kept", Scratch() / "upload", Sha256Of(checked))));
      EXPECT_TRUE(store_->Get("files/kept").value() == checked);
    }
  }
}

TEST_P(StoreTest, AnErrorFromTheSinkEndsTheRead) {
  ASSERT_EQ(Upload("big", Noise(9 << 20)), absl::OkStatus());
  int calls = 0;
  const auto refuse = [&](std::string_view) { return ++calls, absl::CancelledError("enough"); };
  EXPECT_EQ(store_->Read("big", 0, refuse), absl::CancelledError("enough"));
  EXPECT_EQ(calls, 1);
}

TEST_P(StoreTest, ListsByPrefixInKeyOrder) {
  for (const char* key : {"a/2", "ab", "a/1/x", "a/1-", "b"}) {
    ASSERT_EQ(store_->Create(key, "abc"), absl::OkStatus());
  }
  EXPECT_THAT(store_->List("a/").value(), ElementsAre(Key("a/1-"), Key("a/1/x"), Key("a/2")));
  EXPECT_THAT(store_->List("a/1").value(), ElementsAre(Key("a/1-"), Key("a/1/x")));
  EXPECT_THAT(store_->List("none/").value(), IsEmpty());
  const std::vector<StoredObject> all = store_->List("").value();
  ASSERT_EQ(all.size(), 5);
  EXPECT_EQ(all[0].bytes, 3);
  EXPECT_LT(absl::AbsDuration(absl::Now() - all[0].modified), absl::Minutes(30));
}

TEST_P(StoreTest, ListsEveryPage) {
  constexpr size_t kKeys = 1100;  // a page of S3's holds 1,000
  ParallelFor(kKeys, [&](size_t i) { CHECK_OK(store_->Create(absl::StrFormat("floors/%05d", i), "")); });
  const std::vector<StoredObject> listed = store_->List("floors/").value();
  ASSERT_EQ(listed.size(), kKeys);
  EXPECT_EQ(listed.back().key, "floors/01099");
}

TEST_P(StoreTest, DeletingTwiceIsFine) {
  ASSERT_EQ(store_->Create("a/b", "x"), absl::OkStatus());
  EXPECT_EQ(store_->Delete("a/b"), absl::OkStatus());
  EXPECT_EQ(store_->Delete("a/b"), absl::OkStatus());
  EXPECT_THAT(store_->List("").value(), IsEmpty());
}

TEST_P(StoreTest, KeysCannotLeaveTheStore) {
  for (const char* key : {"", "../x", "/x", "a//b", "a/", "a/.upload-1"}) {
    EXPECT_EQ(store_->Create(key, "x").code(), StatusCode::kInvalidArgument) << key;
    EXPECT_EQ(store_->Get(key).status().code(), StatusCode::kInvalidArgument) << key;
  }
}

// NOT_FOUND or an empty listing would tell the caller that a marker or a mark is absent.
TEST_P(StoreTest, AnAbsentStoreIsNotAnEmptyOne) {
  const auto absent = *OpenStore(IsS3() ? seaweed_->Url("no-such-bucket") : (root_ / "absent").string());
  EXPECT_EQ(absent->Get("a/b").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(absent->List("a/").status().code(), StatusCode::kUnavailable);
}

TEST_P(StoreTest, ReturnsAfterAnOutageWithItsData) {
  ASSERT_EQ(store_->Create("a/b", "kept"), absl::OkStatus());
  const Path away = Scratch() / "away";
  IsS3() ? seaweed_->Kill() : fs::rename(root_, away);
  EXPECT_EQ(store_->Get("a/b").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(store_->List("a/").status().code(), StatusCode::kUnavailable);
  EXPECT_EQ(store_->Create("a/c", "").code(), StatusCode::kUnavailable);
  EXPECT_EQ(store_->Delete("a/b").code(), StatusCode::kUnavailable);
  IsS3() ? seaweed_->Start() : fs::rename(away, root_);

  absl::StatusOr<std::string> content = store_->Get("a/b");
  for (int i = 0; i < 1200 && absl::IsUnavailable(content.status()); ++i) {
    absl::SleepFor(absl::Milliseconds(100));
    content = store_->Get("a/b");
  }
  EXPECT_EQ(content.value(), "kept");
}

TEST_P(StoreTest, DroppingAbandonedUploadsSparesObjects) {
  ASSERT_EQ(store_->Create("files/whole", "x"), absl::OkStatus());
  EXPECT_EQ(store_->DropAbandonedUploads("files/", absl::Now() + absl::Hours(1)), absl::OkStatus());
  EXPECT_THAT(store_->List("").value(), ElementsAre(Key("files/whole")));
}

INSTANTIATE_TEST_SUITE_P(Stores, StoreTest, testing::Values("directory", "s3"),
                         [](const auto& info) { return info.param; });

TEST(DirectoryStore, DropsOnlyUploadsOlderThanTheCutoff) {
  const Path leftover = Scratch() / "files/.upload-1";
  fs::create_directories(leftover.parent_path());
  ASSERT_EQ(WriteFileAtomically(leftover, "half"), absl::OkStatus());
  const auto store = *OpenStore("file://" + Scratch().string());
  EXPECT_THAT(store->List("").value(), IsEmpty());
  ASSERT_EQ(store->DropAbandonedUploads("files/", absl::Now() - absl::Hours(1)), absl::OkStatus());
  EXPECT_TRUE(exists(leftover));
  ASSERT_EQ(store->DropAbandonedUploads("files/", absl::Now() + absl::Hours(1)), absl::OkStatus());
  EXPECT_FALSE(exists(leftover));
  fs::remove_all(Scratch());
}

TEST(DirectoryStore, WhatRootMakesBelongsToTheStoresOwner) {
  constexpr uid_t kOwner = 10001;
  fs::create_directories(Scratch());
  const absl::Cleanup remove = [] { fs::remove_all(Scratch()); };
  if (chown(Scratch().c_str(), kOwner, kOwner) != 0) GTEST_SKIP() << "needs root";
  ASSERT_EQ((*OpenStore(Scratch().string()))->Create("default/verdicts/1", "dead"), absl::OkStatus());
  struct stat status{};
  ASSERT_EQ(stat((Scratch() / "default/verdicts").c_str(), &status), 0);
  EXPECT_EQ(status.st_uid, kOwner);
}

TEST(OpenStore, RefusesUnknownUrlsWithoutRepeatingSecrets) {
  for (const char* url :
       {"", "gs://bucket", "s3://", "s3://id:hunter2@bucket", "s3://bucket?secret=hunter2"}) {
    const absl::Status status = OpenStore(url).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << url;
    EXPECT_THAT(status.message(), testing::Not(testing::HasSubstr("hunter2")));
  }
}

}  // namespace
}  // namespace genpin
