#include "base/peer_share.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

#include "base/test_peers.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

std::array<int, 3> Turns(std::array<PeerShare, 3>& peers, Instant now) {
  std::array<int, 3> taken{};
  for (int i = 0; i < 600; ++i) ++taken[PeerShare::Next(std::array{peers.data(), &peers[1], &peers[2]}, now)];
  return taken;
}

// One piece after another, where 10 ms is usual.
void Answer(PeerShare& peer, int pieces, Duration each, Instant& now) {
  for (; pieces > 0; --pieces, now += each) {
    peer.Owe(now);
    peer.Answered(now, now + each, 10ms);
  }
}

TEST(PeerShare, PeersTakeTurnsByTheirCapacity) {
  std::array<PeerShare, 3> peers;
  for (int i = 0; i < 3; ++i) peers[i].SetCapacity(i + 1);
  const std::array taken = Turns(peers, Instant());
  for (int i = 0; i < 3; ++i) EXPECT_NEAR(taken[i], 100 * (i + 1), 2);
}

TEST(PeerShare, APeerThatOwesMoreThanItsShareTakesFewer) {
  std::array<PeerShare, 3> peers;
  for (int i = 0; i < 3; ++i) peers[0].Owe(AtMs(i));
  EXPECT_LT(Turns(peers, AtMs(3))[0], 20);
  for (const int other : {1, 2}) peers[other].Owe(AtMs(2));
  peers[0].SetCapacity(3);
  EXPECT_NEAR(Turns(peers, AtMs(3))[0], 360, 2);
}

TEST(PeerShare, SlownessIsForgotten) {
  std::array<PeerShare, 3> peers;
  Instant now;
  Answer(peers[0], 200, 100ms, now);
  EXPECT_LE(Turns(peers, now)[0], 3);
  EXPECT_NEAR(Turns(peers, now + 50s)[0], 200, 3);
}

TEST(PeerShare, AReplyThatIsLateAloneHardlyCountsButTwoInARowDo) {
  const auto slowness_after = [](int late) {
    PeerShare peer;
    Instant now;
    Answer(peer, late, 110ms, now);
    Answer(peer, 1, 10ms, now);
    return peer.Slowness(now);
  };
  EXPECT_LT(slowness_after(1), 1.1);
  EXPECT_GT(slowness_after(2), 1.3);
}

TEST(PeerShare, NoMoreThanAThirdAreLeftOutOrShunned) {
  using Numbers = absl::InlinedVector<size_t, 16>;
  EXPECT_EQ(NotMostBehind(std::array<Duration, 6>{5ms, 0ms, 1ms, 9ms, 2ms, 3ms}), (Numbers{1, 2, 4, 5}));
  EXPECT_EQ(NotMostBehind(std::array<Duration, 3>{0ms, -1ms, 0ms}), (Numbers{0, 1, 2}));
  EXPECT_EQ(NotMostBehind(std::array<Duration, 1>{9ms}), Numbers{0});
  std::array<PeerShare, 3> peers;
  Instant now;
  for (const int slow : {0, 1}) Answer(peers[slow], 200, 100ms, now = {});
  EXPECT_NEAR(Turns(peers, now)[2], 360, 2);
}

// Both take a part of all work, and the first has a third of its speed for 6 s. Latency grows steeply with
// load, and follows three rounds late.
TEST(PeerShare, SharesSettleWherePeersTakeAboutEquallyLongAndComeBack) {
  std::array<PeerShare, 2> peers;
  UsualLatency usual;
  std::deque<double> parts(3, 0.5);
  for (int round = 0; round < 4000; ++round, parts.pop_front()) {
    const Instant now = AtMs(1000 + (2 * round));
    const std::array loads{(round < 3000 ? 3 : 1) * parts.front(), 1 - parts.front()};
    for (const int i : {0, 1}) {
      const Duration took = AtMs(3 / std::max(0.05, 1 - loads[i])).time_since_epoch();
      peers[i].Owe(now - took);
      peers[i].Answered(now - took, now, *usual);
      usual.Observe(took);
    }
    const PeerShare::Weights shares = PeerShare::Shares(std::array{peers.data(), &peers[1]}, now);
    parts.push_back(shares[0] / (shares[0] + shares[1]));
    // A quarter would make them equal. But the first has less only while it is somewhat slower.
    if (round > 150 && round < 3000) ASSERT_NEAR(parts.back(), 0.26, 0.002) << round;
  }
  EXPECT_NEAR(parts.back(), 0.5, 0.01);
}

// The first of six runs 10 ms in 100, from the third second to the sixth.
Played Stuttering(double from, double until, uint64_t seed) {
  const auto health = [](double ms) { return ms < 2000 || ms > 6000 || std::fmod(ms, 100) >= 90 ? 1. : 0.; };
  return Play({.speeds = std::vector<double>(6, 1),
               .senders = 3,
               .load = 0.66,
               .health = health,
               .from = from,
               .until = until,
               .seed = seed})
      .Run();
}

TEST(PeerShare, ASickPeerLosesItsWorkWithinASecondAndWinsItBackGradually) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_LT(Stuttering(3000, 6000, seed).shares[0], 0.01);
    EXPECT_LT(Stuttering(6000, 6300, seed).shares[0], 0.05);
    EXPECT_GT(Stuttering(10'000, 11'000, seed).shares[0], 0.15);
  }
}

TEST(PeerShare, PeersOfUnlikeSpeedComeToTakeAboutEquallyLong) {
  for (const size_t senders : {1, 16}) {
    const Played played =
        Play({.speeds = {0.7, 0.7, 1, 1, 1.4, 1.4}, .senders = senders, .load = 0.7, .until = 4000}).Run();
    EXPECT_LT(std::ranges::max(played.medians), 1.3 * std::ranges::min(played.medians));
    EXPECT_LT(2 * played.shares[0], played.shares[5]);
  }
}

TEST(PeerShare, RepliesThatAreHeldUpAtRandomMakeNoPeerLookSick) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const Played played = Play({.speeds = std::vector<double>(16, 1),
                                .senders = 4,
                                .held_up = 0.01,
                                .until = 3000,
                                .seed = seed})
                              .Run();
    EXPECT_GT(std::ranges::min(played.shares), 0.8 / 16);
  }
}

}  // namespace
}  // namespace genpin
