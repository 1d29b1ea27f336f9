#include "io/etcd/etcd_mirror.h"

#include <gtest/gtest.h>

#include "testing/memory_etcd.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

class EtcdMirrorTest : public testing::Test {
 protected:
  EtcdMirrorTest() {
    EXPECT_TRUE(Soon([&] { return mirror_.as_of() != Instant::min(); }));
  }

  static bool Soon(absl::FunctionRef<bool()> holds) {
    for (const Instant end = BootClock::now() + 15s; !holds(); std::this_thread::sleep_for(10ms)) {
      if (BootClock::now() > end) return false;
    }
    return true;
  }

  Etcd::Result Write(int number) {
    return *etcd_.Run({.writes = {{"/a/key", std::to_string(number)}}, .reads = {"/a/key"}});
  }
  void Check() {
    const Instant began = BootClock::now();
    mirror_.Check(*etcd_.Run({.reads = {"/a/key"}}), began);
  }

  MemoryEtcd etcd_;
  std::atomic<int> seen_ = 0;
  std::atomic<bool> went_back_ = false;
  EtcdMirror mirror_{etcd_, {"/a/"}, [this](const EtcdMirror::News& news) {
                       went_back_ = went_back_ || news.went_back;
                       for (const Etcd::Entry& change : news.changes) seen_ = std::stoi(*change.value);
                     }};
};

TEST_F(EtcdMirrorTest, IsDatedOnlyByWhatItHasReported) {
  etcd_.quiet = true;
  const Instant began = BootClock::now();
  mirror_.Check(Write(1), began);
  EXPECT_LT(mirror_.as_of(), began);
  etcd_.quiet = false;
  ASSERT_TRUE(Soon([&] { return mirror_.as_of() == began; }));
  EXPECT_EQ(seen_, 1);
  EXPECT_FALSE(went_back_);
}

TEST_F(EtcdMirrorTest, ReadsAfreshWhenItsWatchHasGoneQuiet) {
  etcd_.quiet = true;
  Write(1);
  EXPECT_TRUE(Soon([&] { return Check(), seen_ == 1; }));
}

TEST_F(EtcdMirrorTest, FindsARestoreThatItsWatchDoesNotShow) {
  const int64_t snapshot = Write(1).revision;
  Write(2);
  ASSERT_TRUE(Soon([&] { return seen_ == 2; }));
  etcd_.Restore(snapshot);
  ASSERT_TRUE(Soon([&] { return Check(), seen_ == 1; }));
  EXPECT_TRUE(went_back_);
}

}  // namespace
}  // namespace genpin
