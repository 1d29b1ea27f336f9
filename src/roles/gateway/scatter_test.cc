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

using End = RoundResult::End;

// Holds whatever it is asked about, and finds nothing. `script` may change the reply, and a false result
// holds it back.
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
        const bool scan = frame.header.kind == FrameKind::kScan;
        scans_ += scan ? 1 : 0;
        frame = {.header = {.kind = scan ? FrameKind::kAnswer : FrameKind::kHolds,
                            .id = frame.header.id,
                            .name = frame.header.name},
                 .parts = frame.parts,
                 .payload = scan ? std::string_view("\0\0\0\0\0\0\0\0", sizeof(HitsHeader)) : ""};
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

bool IsScan(const Frame& reply) { return reply.header.kind == FrameKind::kAnswer; }

// Alive, and behind.
bool IgnoreScans(Frame& reply, Channel&) { return !IsScan(reply); }

// Sends nothing from its first scan on.
FakeReplica::Script Pause() {
  return [paused = false](Frame& reply, Channel&) mutable { return !(paused |= IsScan(reply)); };
}

// Holds only these shards.
FakeReplica::Script Hold(std::vector<uint32_t> shards, uint64_t floor = 0) {
  return [=](Frame& reply, Channel&) {
    reply.header.takedowns_or_floor = floor;
    if (std::erase_if(reply.parts,
                      [&](const Part& part) { return std::ranges::count(shards, part.shard) == 0; }) > 0) {
      reply.header.kind = FrameKind::kHolds;
      reply.payload = {};
    }
    return true;
  };
}

class ScatterTest : public testing::Test {
 protected:
  // The directory lists shard 0 for each. They tell of others when they are asked.
  void Start(const std::vector<const FakeReplica*>& replicas, uint64_t ready = kKey.id) {
    auto directory = std::make_shared<std::vector<ReplicaEntry>>();
    for (const FakeReplica* replica : replicas) {
      directory->push_back({.name = absl::StrCat(directory->size()),
                            .frame_address = replica->address(),
                            .ready = {{ready, {0}}}});
    }
    scatter_.emplace(
        LaneOptions{.replicas = [directory] { return directory; }, .cluster_id = [] { return "ours"; }}, 1,
        metrics_);
  }

  std::future<RoundResult> Submit(Duration patience, uint64_t items = 1) {
    auto promise = std::make_shared<std::promise<RoundResult>>();
    const Instant now = BootClock::now();
    scatter_->Submit({.key = kKey,
                      .shards = shards_,
                      .items = items,
                      .request = "query",
                      .queries = 1,
                      .skipped = skipped_,
                      .give_up = now + patience / 2,
                      .deadline = now + patience,
                      .done = [promise](RoundResult result) { promise->set_value(std::move(result)); }});
    return promise->get_future();
  }

  // Fails unless the answers hold all of each shard that is not missing, once, and nothing else.
  RoundResult Ask(Duration patience = seconds(30), uint64_t items = 1) {
    RoundResult result = Submit(patience, items).get();
    if (result.end != End::kScanned) return result;
    std::vector<int> scanned(shards_);
    std::vector<int> named(shards_);
    for (const auto& [frame, shards] : result.answers) {
      for (const Part& part : frame.parts) scanned[part.shard] += part.to - part.from;
      for (const uint32_t shard : shards) ++named[shard];
    }
    for (uint32_t shard = 0; shard < shards_; ++shard) {
      EXPECT_EQ(named[shard] + std::ranges::count(result.missing, shard), 1);
      EXPECT_EQ(scanned[shard], named[shard] * Part::kWhole);
    }
    return result;
  }

  bool Complete(uint64_t items = 1) {
    const RoundResult result = Ask(seconds(30), items);
    return result.end == End::kScanned && result.missing.empty();
  }

  // Each gets a part of every round.
  void AskUntilTried(const FakeReplica& replica) {
    while (replica.scans() == 0) ASSERT_TRUE(Complete(kLarge));
  }

  static constexpr uint64_t kLarge = 100'000'000;

  uint32_t shards_ = 1;
  std::vector<uint32_t> skipped_;
  prometheus::Registry registry_;
  GatewayMetrics metrics_{registry_};
  std::optional<Scatter> scatter_;
};

TEST_F(ScatterTest, AShardWithNoReplicaIsMissing) {
  const FakeReplica replica(Hold({0, 2}));
  Start({&replica});
  shards_ = 3;
  const RoundResult result = Ask();
  EXPECT_EQ(result.end, End::kScanned);
  EXPECT_EQ(result.missing, std::vector<uint32_t>{1});
  EXPECT_EQ(scatter_->Unreachable(kKey.id), 1);
}

TEST_F(ScatterTest, AShardThatIsNotAskedIsMissing) {
  const FakeReplica replica;
  Start({&replica});
  shards_ = 3;
  skipped_ = {1};
  EXPECT_EQ(Ask().missing, skipped_);
}

TEST_F(ScatterTest, FailsOverWhenAReplicaDiesOrRepliesBadly) {
  const FakeReplica dying([](Frame& reply, Channel& channel) {
    if (IsScan(reply)) channel.Close();
    return true;
  });
  const FakeReplica garbling([](Frame& reply, Channel&) {
    if (IsScan(reply)) reply.payload = "?";
    return true;
  });
  const FakeReplica healthy;
  Start({&dying, &garbling, &healthy});
  shards_ = 4;
  AskUntilTried(dying);
  AskUntilTried(garbling);
}

TEST_F(ScatterTest, GetsPastTwoReplicasThatDoNotAnswer) {
  const FakeReplica paused(Pause());
  const FakeReplica behind(IgnoreScans);
  const FakeReplica healthy;
  Start({&paused, &behind, &healthy});
  AskUntilTried(paused);
  AskUntilTried(behind);
}

TEST_F(ScatterTest, APartOfAMissingShardNeverReachesTheAnswer) {
  // The first answers for its own part of shard 1, which begins it. Neither does for the rest.
  const auto script = [](Frame& reply, Channel& channel) {
    const Part last = reply.parts.empty() ? Part() : reply.parts.back();
    return !IsScan(reply) || last.from == 0 || Hold({0})(reply, channel);
  };
  const FakeReplica first(script);
  const FakeReplica second(script);
  Start({&first, &second}, /*ready=*/0);
  shards_ = 2;
  RoundResult result;
  while (result.missing.empty()) result = Ask(seconds(30), kLarge);
  EXPECT_EQ(result.missing, std::vector<uint32_t>{1});
}

TEST_F(ScatterTest, ASlowerReplicaGetsLessWork) {
  const auto reporting = [](uint32_t speed) {
    return [speed](Frame& reply, Channel&) {
      reply.header.speed = speed;
      return true;
    };
  };
  const FakeReplica slow(reporting(1000));
  const FakeReplica fast(reporting(3000));
  Start({&slow, &fast});
  RoundResult result;
  while (result.answers.size() < 2) result = Ask(seconds(30), kLarge);
  EXPECT_NEAR(result.answers[0].frame.parts[0].to, Part::kWhole / 4., 2);
}

TEST_F(ScatterTest, HedgesDoNotMultiplyTheLoadOfReplicasThatAreBehind) {
  // They answer, but always a frame of long ago.
  const auto lagging = [] {
    return [held = std::deque<Frame>()](Frame& reply, Channel& channel) mutable {
      if (!IsScan(reply)) return true;
      held.push_back(reply);
      for (; held.size() > 50; held.pop_front()) channel.Send(held.front());
      return false;
    };
  };
  const FakeReplica first(lagging());
  const FakeReplica second(lagging());
  const FakeReplica third(lagging());
  Start({&first, &second, &third});
  std::vector<std::future<RoundResult>> rounds;
  for (int i = 0; i < 300; ++i) {
    rounds.push_back(Submit(milliseconds(300), kLarge));
    std::this_thread::sleep_for(milliseconds(1));
  }
  for (auto& round : rounds) round.wait();
  EXPECT_GT(metrics_.hedge_frames.Value(), 0);
  EXPECT_LE(metrics_.hedge_frames.Value(), 19 + metrics_.first_frames.Value() / 20);
}

TEST_F(ScatterTest, ASilentShardIsMissingAndOneThatIsBehindIsNot) {
  const FakeReplica silent(Pause());
  Start({&silent});
  EXPECT_EQ(Ask().missing, std::vector<uint32_t>{0});
  const FakeReplica behind(IgnoreScans);
  Start({&behind});
  EXPECT_EQ(Ask(milliseconds(900)).end, End::kOverdue);
}

TEST_F(ScatterTest, NeverTakesAnAnswerAboutOtherData) {
  const std::vector<std::function<void(Frame&)>> lies = {
      [](Frame& reply) { reply.header.name = DataName("ours", {6, "digest"}); },
      [](Frame& reply) { reply.header.name = DataName("ours", {7, "other"}); },
      [](Frame& reply) { reply.header.name = DataName("theirs", kKey); },
      [](Frame& reply) { reply.parts[0].shard = 1; }, [](Frame& reply) { --reply.parts[0].to; }};
  for (const auto& lie : lies) {
    const FakeReplica liar([&](Frame& reply, Channel&) {
      if (IsScan(reply)) lie(reply);
      return true;
    });
    Start({&liar});
    while (liar.scans() == 0) EXPECT_TRUE(Ask().answers.empty());
  }
}

TEST_F(ScatterTest, ReportsTheFloorOfAReplicaThatRetiredTheGeneration) {
  const FakeReplica moved_on(Hold({}, 9));
  Start({&moved_on});
  for (int i = 0; i < 3; ++i) EXPECT_EQ(Ask().floor, 9);
}

TEST_F(ScatterTest, AsksAReplicaWhatItHoldsWhenTheDirectoryLags) {
  const FakeReplica without(Hold({}));
  const FakeReplica with;
  Start({&without, &with}, /*ready=*/0);
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(Complete());
  EXPECT_EQ(without.scans(), 0);
}

}  // namespace
}  // namespace genpin
