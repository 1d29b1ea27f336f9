// What befalls one run or one process costs no other request.
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <csignal>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "absl/strings/match.h"
#include "absl/time/clock.h"
#include "base/threads.h"
#include "tower/files_test.h"
#include "tower/process/session.h"

namespace genpin {
namespace {

using absl::StatusCode;
using testing::ElementsAre;

// The id is the number of turns.
constexpr const char* kLoop =
    R"(tower (int64[1, 1] item_ids, float[1, 1] weights) => (float[1, 1] user_vector) {
    turns = Squeeze(item_ids)
    user_vector = Loop(turns, , weights)
        <body = idle (int64 i, bool go, float[1, 1] kept) => (bool go, float[1, 1] kept) {}>
  })";
constexpr int64_t kEndless = INT64_MAX;

std::vector<StatusCode> Together(const Tower& tower, const std::vector<int64_t>& ids) {
  std::vector<v1::CandidatesRequest> requests(ids.size());
  std::vector<const v1::CandidatesRequest*> all;
  for (size_t i = 0; i < ids.size(); ++i) {
    requests[i].add_item_ids(ids[i]);
    all.push_back(&requests[i]);
  }
  std::vector<float> vectors(ids.size() * tower.vectors() * tower.dim());
  std::vector<StatusCode> codes;
  for (const absl::Status& outcome : tower.Embed(all, vectors)) codes.push_back(outcome.code());
  return codes;
}

double SecondsFor(const Tower& tower, const std::vector<int64_t>& ids) {
  const double began = ThreadAndTowerCpuSeconds();
  Together(tower, ids);
  return ThreadAndTowerCpuSeconds() - began;
}

std::vector<pid_t> ChildrenOf(pid_t parent) {
  std::vector<pid_t> children;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    const std::string status = ReadFile(process.path() / "status").value_or("");
    if (absl::StrContains(status, absl::StrCat("\nPPid:\t", parent, "\n")))
      children.push_back(std::stoi(process.path().filename()));
  }
  return children;
}

// For the calling thread and what it starts, for good.
void RefuseSystemCall(uint32_t number, uint32_t error) {
  std::array<sock_filter, 4> steps = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
                                       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error),
                                       BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
  const sock_fprog program{steps.size(), steps.data()};
  PCHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  PCHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
}

TEST_F(TowerFiles, ARunRestsAsAskedAndItsCpuIsItsRequests) {
  Replace(kLoop);
  const std::unique_ptr<Tower> tower = Load().value();
  std::array<v1::CandidatesRequest, 2> requests;
  requests[0].add_item_ids(1);
  requests[1].add_item_ids(kEndless);
  std::vector<float> vectors(2);
  std::array<double, 2> seconds{};
  const absl::Time began = absl::Now();
  tower->Embed(std::array<const v1::CandidatesRequest*, 2>{requests.data(), &requests[1]}, vectors, seconds,
               3);
  EXPECT_GT(absl::Now() - began, absl::Milliseconds(500));
  EXPECT_LT(seconds[0], 0.1);
  EXPECT_GT(seconds[1], 0.15);
}

TEST_F(TowerFiles, ARunawayTakesNoTimeFromASoundNeighbour) {
  Replace(kLoop);
  const std::unique_ptr<Tower> tower = Load().value();
  constexpr int64_t kSome = 5000;
  double least = HUGE_VAL;
  for (int i = 0; i < 10; ++i) least = std::min(least, SecondsFor(*tower, {kSome}));
  const auto sound = static_cast<int64_t>(kSome * 0.06 / least);  // over a quarter of its 200 ms
  EXPECT_THAT(Together(*tower, {kEndless, sound}),
              ElementsAre(StatusCode::kInvalidArgument, StatusCode::kOk));
  EXPECT_THAT(Together(*tower, {sound, kEndless}),
              ElementsAre(StatusCode::kOk, StatusCode::kInvalidArgument));
  // There is no time to give each its due, so some are to be sent again.
  std::vector<int64_t> crowd(8, kEndless);
  crowd.push_back(sound);
  EXPECT_NE(Together(*tower, crowd).back(), StatusCode::kInvalidArgument);
}

TEST_F(TowerFiles, ARunawayIsStoppedAfter200Ms) {
  Replace(kLoop);
  v1::CandidatesRequest endless;
  endless.add_item_ids(kEndless);
  v1::CandidatesRequest brief;
  brief.add_item_ids(3);
  std::vector<float> vectors(3);
  const auto stopped = testing::Property(&absl::Status::message, testing::HasSubstr("after 200 ms"));
  EXPECT_THAT(Load().value()->Embed({{&endless, &endless, &brief}}, vectors),
              ElementsAre(stopped, stopped, absl::OkStatus()));
  EXPECT_EQ(vectors[2], 1);
}

TEST_F(TowerFiles, AStalledMachineFailsNoSample) {
  Replace(kLoop);
  const std::unique_ptr<Tower> tower = Load().value();
  v1::CandidatesRequest sound;
  sound.add_item_ids(3000);
  const std::vector<const v1::CandidatesRequest*> sample(16, &sound);
  std::vector<float> vectors(sample.size());
  ASSERT_EQ(tower->EmbedAll(sample, vectors), absl::OkStatus());
  std::atomic<int> rounds = 0;
  const std::jthread embedding([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++rounds) {
      std::ranges::fill(vectors, 0);
      EXPECT_EQ(tower->EmbedAll(sample, vectors), absl::OkStatus());
      EXPECT_THAT(vectors, testing::Each(1));
    }
  });
  while (rounds == 0) absl::SleepFor(absl::Milliseconds(1));
  int stalled = 0;
  for (const pid_t host : ChildrenOf(getpid())) {
    for (const pid_t runner : ChildrenOf(host)) stalled += kill(runner, SIGPROF) == 0 ? 1 : 0;
  }
  EXPECT_GT(stalled, 0);
}

TEST_F(TowerFiles, ManyRunawaysLeaveTimeForAnAnswer) {
  Replace(kLoop);
  const std::unique_ptr<Tower> tower = Load().value();
  std::vector<int64_t> crowd(15, kEndless);
  crowd.push_back(3);
  const std::vector<StatusCode> codes = Together(*tower, crowd);
  EXPECT_EQ(codes.front(), StatusCode::kInvalidArgument);
  EXPECT_THAT(std::span(codes).first(15),
              testing::Each(testing::AnyOf(StatusCode::kInvalidArgument, StatusCode::kResourceExhausted)));
  EXPECT_EQ(codes.back(), StatusCode::kOk);
  EXPECT_LT(SecondsFor(*tower, crowd), 0.7);
}

TEST_F(TowerFiles, ThreadsShareTheRunnersThatThereIsMemoryFor) {
  Replace(kLoop);
  const std::array towers = {Load().value(), Load().value()};
  const uint64_t hosts = ChildMemory::OfAll();
  const auto unlimit = absl::Cleanup([] { LimitTowerRuns(uint64_t{1} << 40, 1); });
  constexpr uint64_t kBytes = 96 << 20;  // A quarter is for what runners keep.
  LimitTowerRuns(kBytes, 128);
  for (const std::unique_ptr<Tower>& tower : towers) {
    ParallelFor(
        256, [&](size_t) { EXPECT_THAT(Together(*tower, {3000}), ElementsAre(StatusCode::kOk)); }, 64);
    EXPECT_LE(ChildMemory::OfAll(), hosts + (kBytes / 4));
  }
}

TEST_F(TowerFiles, ACostlyRunDoesNotWaitWithoutEndForRunnersThatOthersKeepBusy) {
  Replace(kLoop);
  const std::unique_ptr<Tower> tower = Load().value();
  const auto unlimit = absl::Cleanup([] { LimitTowerRuns(uint64_t{1} << 40, 1); });
  LimitTowerRuns(16 << 20, 128);
  const absl::Time limit = absl::Now() + absl::Seconds(30);
  std::atomic<int> runs = 0;
  std::vector<std::jthread> others(16);
  for (std::jthread& other : others) {
    other = std::jthread([&](const std::stop_token& stop) {
      for (; !stop.stop_requested() && absl::Now() < limit; ++runs) Together(*tower, {20'000});
    });
  }
  while (runs < 16) absl::SleepFor(absl::Milliseconds(1));
  v1::CandidatesRequest request;
  request.add_item_ids(3);
  std::vector<float> vectors(1);
  EXPECT_THAT(tower->Embed({{&request}}, vectors, {}, /*rest=*/1)[0].code(),
              testing::AnyOf(StatusCode::kOk, StatusCode::kResourceExhausted));
  EXPECT_LT(absl::Now(), limit) << "it ended only because the others did";
  for (std::jthread& other : others) other.request_stop();
}

TEST_F(TowerFiles, ACallThatAProcessCannotReadCostsOneRequest) {
  Replace(
      R"(tower (int64[1, h] item_ids, float[1, 1] weights, string[1, 1] topic) => (float[1, 1] user_vector) {
      user_vector = Identity(weights)
    })");
  std::array<v1::CandidatesRequest, 2> requests;
  (*requests[0].mutable_features())["topic"].add_strings("\xff");
  (*requests[1].mutable_features())["topic"].add_strings("cats");
  std::vector<float> vectors(2);
  EXPECT_THAT(Load().value()->Embed({{requests.data(), &requests[1]}}, vectors),
              ElementsAre(testing::Ne(absl::OkStatus()), absl::OkStatus()));
}

TEST_F(TowerFiles, AFailureToAskForARunnerIsNotTheLossOfTheTower) {
  Replace(kLoop);
  const std::unique_ptr<Tower> tower = Load().value();
  std::filesystem::remove_all(directory_);  // so it cannot be loaded again
  std::jthread([&] {
    RefuseSystemCall(SYS_sendmsg, ENOBUFS);
    EXPECT_THAT(tower->EmbedAlone({}).status().message(), testing::HasSubstr(std::strerror(ENOBUFS)));
  }).join();
  EXPECT_THAT(Together(*tower, {3}), ElementsAre(StatusCode::kOk));
}

TEST_F(TowerFiles, WithoutItsPoolOfMemoryATowerIsNotLoaded) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a process that has no pool yet
  EXPECT_EXIT(
      {
        RefuseSystemCall(SYS_memfd_create, EPERM);
        const StatusCode code = Load().status().code();
        std::filesystem::remove_all(directory_);
        _exit(static_cast<int>(code));
      },
      testing::ExitedWithCode(static_cast<int>(StatusCode::kUnavailable)), "");
}

}  // namespace
}  // namespace genpin
