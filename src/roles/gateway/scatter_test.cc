// The scatter against scripted replicas on real sockets.
#include "roles/gateway/scatter.h"

#include <gtest/gtest.h>

#include <future>
#include <thread>

#include "absl/strings/str_cat.h"
#include "io/frames/channel.h"
#include "io/net/event_loop.h"

namespace genpin {
namespace {

using boost::asio::ip::tcp;
using std::chrono::milliseconds;
using std::chrono::seconds;

const GenerationKey kKey{7, "digest"};

// Echoes sections, after `script` has had its way with the reply. A false result holds the reply back.
class FakeReplica {
 public:
  using Script = std::function<bool(Frame& reply, Channel&)>;

  explicit FakeReplica(Script script = nullptr) : script_(std::move(script)) { Accept(); }
  ~FakeReplica() { loop_.Stop(); }

  std::string address() const { return absl::StrCat("127.0.0.1:", acceptor_.local_endpoint().port()); }
  int scans() const { return scans_; }

 private:
  void Accept() {
    acceptor_.async_accept([this](const boost::system::error_code&, tcp::socket socket) {
      auto on_frame = [this, index = channels_.size()](Frame frame) {
        scans_ += frame.sections.empty() ? 0 : 1;
        frame.header.kind = FrameKind::kAnswer;
        frame.header.beat = 0;
        if (!script_ || script_(frame, *channels_[index])) channels_[index]->Send(std::move(frame));
      };
      channels_.push_back(Channel::Accept(
          std::move(socket),
          {.budget = std::make_shared<ByteBudget>(1 << 20), .on_frame = on_frame, .on_close = [](auto&) {}}));
      Accept();
    });
  }

  Script script_;
  std::atomic<int> scans_ = 0;
  EventLoop loop_{"fake"};
  tcp::acceptor acceptor_{loop_.io(), {boost::asio::ip::address_v4::loopback(), 0}};
  std::vector<std::shared_ptr<Channel>> channels_;
};

bool IgnoreScans(Frame& reply, Channel&) { return reply.sections.empty(); }

FakeReplica::Script Refuse(FrameKind kind, uint64_t floor = 0) {
  return [=](Frame& reply, Channel&) {
    reply.header.kind = kind;
    reply.header.floor = floor;
    reply.sections.clear();
    return true;
  };
}

class ScatterTest : public testing::Test {
 protected:
  // All are replicas of shard 0.
  void Start(const std::vector<const FakeReplica*>& replicas,
             const std::vector<uint64_t>& ready = {kKey.id}) {
    auto directory = std::make_shared<std::vector<ReplicaEntry>>();
    for (const FakeReplica* replica : replicas) {
      directory->push_back({.name = replica->address(), .frame_address = replica->address(), .ready = ready});
    }
    scatter_.emplace(
        ScatterOptions{.replicas = [directory] { return directory; }, .cluster_id = [] { return "ours"; }},
        clock_, pace_, metrics_);
  }

  std::future<std::vector<ShardResult>> Submit(ShardRequests requests, Duration patience = seconds(30)) {
    auto promise = std::make_shared<std::promise<std::vector<ShardResult>>>();
    scatter_->Submit(
        std::make_shared<SearchRound>(kKey, std::move(requests), BootClock::now() + patience, false,
                                      [promise](auto results) { promise->set_value(std::move(results)); }));
    return promise->get_future();
  }

  ShardResult Ask(Duration patience = seconds(30)) { return Submit({"query"}, patience).get().front(); }

  // Goes on until `replica` has had its turn, and expects every round to be answered.
  void AskUntilTried(const FakeReplica& replica) {
    while (replica.scans() == 0) ASSERT_EQ(Ask().reply, "query");
  }

  prometheus::Registry registry_;
  GatewayMetrics metrics_{registry_};
  boost::asio::io_context clock_;
  Pace pace_;
  std::optional<Scatter> scatter_;
};

TEST_F(ScatterTest, RoundsOfOneTickShareAFrame) {
  const FakeReplica replica;
  Start({&replica});
  pace_.Count(1000, BootClock::now());
  pace_.Count(1000, BootClock::now());
  auto first = Submit({"first"});
  auto second = Submit({"second"});
  clock_.run();
  EXPECT_EQ(first.get().front().reply, "first");
  EXPECT_EQ(second.get().front().reply, "second");
  EXPECT_EQ(replica.scans(), 1);
}

TEST_F(ScatterTest, AShardWithNoReplicaIsLost) {
  const FakeReplica replica;
  Start({&replica});
  const std::vector<ShardResult> results = Submit({.bytes = "query", .shards = 2}).get();
  EXPECT_FALSE(results[0].lost);
  EXPECT_TRUE(results[1].lost);
  EXPECT_TRUE(scatter_->Unreachable(1, kKey.id));
}

TEST_F(ScatterTest, FailsOverWhenAReplicaDiesWithAFrame) {
  const FakeReplica dying([](Frame& reply, Channel& channel) {
    if (!reply.sections.empty()) channel.Close();
    return true;
  });
  const FakeReplica healthy;
  Start({&dying, &healthy});
  AskUntilTried(dying);
}

TEST_F(ScatterTest, HedgesPastTwoSilentReplicas) {
  const FakeReplica first(IgnoreScans);
  const FakeReplica second(IgnoreScans);
  const FakeReplica healthy;
  Start({&first, &second, &healthy});
  AskUntilTried(first);
  AskUntilTried(second);
  EXPECT_GE(metrics_.hedge_frames.Value(), 1);
}

TEST_F(ScatterTest, ASlowerReplicaGetsFewerTurns) {
  const auto taking = [](Duration time) {
    return [time](Frame&, Channel&) {
      std::this_thread::sleep_for(time);
      return true;
    };
  };
  // Neither is late, since the slower one sets what is usual.
  const FakeReplica slow(taking(milliseconds(10)));
  const FakeReplica fast(taking(milliseconds(1)));
  Start({&slow, &fast});
  for (int i = 0; i < 300; ++i) {
    ASSERT_EQ(Ask().reply, "query");
    std::this_thread::sleep_for(milliseconds(i % 11));
  }
  EXPECT_LT(slow.scans(), 120);
}

TEST_F(ScatterTest, HedgesDoNotMultiplyTheLoadOfAShardThatIsBehind) {
  const FakeReplica first(IgnoreScans);
  const FakeReplica second(IgnoreScans);
  const FakeReplica third(IgnoreScans);
  const Instant began = BootClock::now();
  Start({&first, &second, &third});
  std::vector<std::future<std::vector<ShardResult>>> rounds;
  for (int i = 0; i < 200; ++i) {
    rounds.push_back(Submit({"query"}, milliseconds(300)));
    std::this_thread::sleep_for(milliseconds(1));
  }
  for (auto& round : rounds) round.wait();
  const double upkeeps = std::chrono::duration<double>(BootClock::now() - began) / milliseconds(100);
  EXPECT_LE(metrics_.hedge_frames.Value(), 16 + (metrics_.first_frames.Value() + upkeeps) / 4);
}

TEST_F(ScatterTest, GivesUpASilentShardAtTheRoundsTime) {
  const FakeReplica silent(IgnoreScans);
  Start({&silent});
  const ShardResult result = Ask(milliseconds(50));
  EXPECT_TRUE(result.lost);
  EXPECT_EQ(result.floor, 0);
}

TEST_F(ScatterTest, TellsAReplicaThatIsBehindFromOneThatIsSilent) {
  const FakeReplica greets_only(IgnoreScans);
  Start({&greets_only});
  EXPECT_EQ(Ask(milliseconds(50)).timeout, Timeout::kBehind);
  EXPECT_NE(Ask(milliseconds(120)).timeout, Timeout::kBehind);
  EXPECT_EQ(Ask(milliseconds(400)).timeout, Timeout::kSilent);
}

TEST_F(ScatterTest, NeverTakesAnAnswerAboutOtherData) {
  for (const ShardName& other : {ShardName("ours", {6, "digest"}, 0), ShardName("ours", {7, "other"}, 0),
                                 ShardName("ours", kKey, 1), ShardName("theirs", kKey, 0)}) {
    const FakeReplica liar([&](Frame& reply, Channel&) {
      if (!reply.sections.empty()) reply.header.name = other;
      return true;
    });
    Start({&liar});
    while (liar.scans() == 0) EXPECT_TRUE(Ask().lost);
  }
}

TEST_F(ScatterTest, ReportsTheFloorOfAReplicaThatRetiredTheGeneration) {
  const FakeReplica moved_on(Refuse(FrameKind::kRetired, 9));
  Start({&moved_on});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(Ask().floor, 9);
  EXPECT_FALSE(scatter_->Unreachable(0, kKey.id));
}

TEST_F(ScatterTest, AsksAReplicaWhatItHoldsWhenTheDirectoryLags) {
  const FakeReplica without(Refuse(FrameKind::kNotHeld));
  const FakeReplica with;
  Start({&without, &with}, /*ready=*/{});
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(Ask().reply, "query");
    std::this_thread::sleep_for(Pace::kLongestTick);
  }
  EXPECT_EQ(without.scans(), 0);
}

}  // namespace
}  // namespace genpin
