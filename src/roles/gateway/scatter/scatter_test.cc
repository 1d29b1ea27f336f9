// The scatter against scripted replicas on real sockets.
#include "roles/gateway/scatter/scatter.h"

#include <gtest/gtest.h>

#include <future>
#include <numeric>
#include <thread>

#include "absl/strings/str_cat.h"
#include "io/frames/channel.h"
#include "io/net/event_loop.h"
#include "io/sections/position.h"
#include "testing/eventually.h"

namespace genpin {
namespace {

using boost::asio::ip::tcp;
using std::chrono::milliseconds;
using std::chrono::seconds;
using std::chrono_literals::operator""us;

const GenerationKey kKey{7, "digest"};

using End = RoundResult::End;

// It is also a reply of no hits, which tells queries apart by their number.
std::string Request(uint32_t number) {
  const HitsHeader header{.threshold = static_cast<float>(number)};
  std::string bytes;
  Append(bytes, &header);
  return bytes;
}

// Holds whatever it is asked about, and echoes each request. `script` may change the reply, and a false
// result holds it back.
class FakeReplica {
 public:
  using Script = std::function<bool(Frame& reply, Channel&)>;

  explicit FakeReplica(Script script = nullptr, const char* host = "127.0.0.1")
      : script_(std::move(script)), acceptor_(loop_.io(), {boost::asio::ip::make_address(host), 0}) {
    Accept();
  }
  ~FakeReplica() { loop_.Stop(); }

  std::string address() const {
    return absl::StrCat(acceptor_.local_endpoint().address().to_string(), ":",
                        acceptor_.local_endpoint().port());
  }
  int scans() const { return scans_; }
  int connections() const { return connections_; }

 private:
  void Accept() {
    acceptor_.async_accept([this](const boost::system::error_code&, tcp::socket socket) {
      auto on_frame = [this, index = channels_.size()](Frame frame) {
        const bool scan = frame.header.kind == FrameKind::kScan;
        scans_ += scan ? 1 : 0;
        frame = {.header = {.kind = scan ? FrameKind::kAnswer : FrameKind::kHolds,
                            .id = frame.header.id,
                            .name = frame.header.name},
                 .shards = frame.shards,
                 .takes_packed_hits = frame.takes_packed_hits,
                 .sections = frame.sections,
                 .payload = frame.payload,
                 .storage = frame.storage};
        if (!script_ || script_(frame, *channels_[index])) channels_[index]->Send(std::move(frame));
      };
      ++connections_;
      channels_.push_back(Channel::Accept(
          std::move(socket),
          {.budget = std::make_shared<ByteBudget>(1 << 20), .on_frame = on_frame, .on_close = [](auto&) {}}));
      Accept();
    });
  }

  Script script_;
  std::atomic<int> scans_ = 0;
  std::atomic<int> connections_ = 0;
  EventLoop loop_{"fake"};
  tcp::acceptor acceptor_;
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
    reply.report.floor = floor;
    if (std::erase_if(reply.shards, [&](uint32_t shard) { return std::ranges::count(shards, shard) == 0; }) >
        0) {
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
    List(replicas, ready);
    const auto listed = [this] {
      const absl::MutexLock lock(mutex_);
      return directory_;
    };
    const auto note = [this](const std::vector<uint64_t>& unreached) {
      const absl::MutexLock lock(mutex_);
      unreached_ = unreached;
    };
    scatter_.emplace(LaneOptions{.replicas = listed,
                                 .cluster_id = [] { return "ours"; },
                                 .report_unreached = note,
                                 .standpoint = [this] { return standpoint_; }},
                     lanes_, metrics_);
  }

  void List(const std::vector<const FakeReplica*>& replicas, uint64_t ready = kKey.id) {
    auto directory = std::make_shared<ReplicaList>();
    for (const FakeReplica* replica : replicas) {
      directory->push_back(
          std::make_shared<ReplicaEntry>(ReplicaEntry{.name = absl::StrCat(directory->size()),
                                                      .frame_address = replica->address(),
                                                      .ready = {{ready, {0}}},
                                                      .host = host_,
                                                      .incarnation = directory->size(),
                                                      .held = held_}));
    }
    const absl::MutexLock lock(mutex_);
    directory_ = std::move(directory);
  }

  std::future<RoundResult> Submit(Duration patience, uint32_t number = 0,
                                  std::shared_ptr<const BatchToken> batch = nullptr) {
    auto promise = std::make_shared<std::promise<RoundResult>>();
    const Instant now = BootClock::now();
    scatter_->Submit({.key = kKey,
                      .shards = shards_,
                      .takedown_version = restored_ ? static_cast<uint64_t>(restored_->ids[0]) : 0,
                      .restored = restored_,
                      .priority = priority_,
                      .request = Request(number),
                      .queries = 1,
                      .sections = sections_,
                      .skipped = skipped_,
                      .give_up = now + patience / 2,
                      .deadline = now + patience,
                      .done = [promise](RoundResult result) { promise->set_value(std::move(result)); },
                      .batch = std::move(batch)});
    return promise->get_future();
  }

  // Fails unless the answers hold each shard that is not missing, once, and nothing else.
  RoundResult Ask(Duration patience = seconds(30)) {
    RoundResult result = Submit(patience).get();
    if (result.end != End::kScanned) return result;
    std::vector<uint32_t> named = result.missing;
    for (const RoundResult::Answered& answer : result.answers)
      named.insert(named.end(), answer.shards.begin(), answer.shards.end());
    EXPECT_EQ(named.size(), shards_);
    for (uint32_t shard = 0; shard < shards_; ++shard) EXPECT_EQ(std::ranges::count(named, shard), 1);
    return result;
  }

  bool Complete() {
    const RoundResult result = Ask(seconds(30));
    return result.end == End::kScanned && result.missing.empty();
  }

  // Copies take turns.
  void AskUntilTried(const FakeReplica& replica) {
    for (int i = 0; i < 100'000 && replica.scans() == 0; ++i) ASSERT_TRUE(Complete());
    ASSERT_GT(replica.scans(), 0);
  }

  size_t lanes_ = 1;
  uint32_t shards_ = 1;
  std::string host_;                                // of all replicas
  std::map<uint32_t, std::vector<uint32_t>> held_;  // by all, as the directory has it
  Standpoint standpoint_;
  Priority priority_ = Priority::kOrdinary;
  Sections sections_;
  std::vector<uint32_t> skipped_;
  std::shared_ptr<const Restored> restored_;  // Its first id is also the version.
  prometheus::Registry registry_;
  GatewayMetrics metrics_{registry_};
  absl::Mutex mutex_;
  std::shared_ptr<const ReplicaList> directory_ ABSL_GUARDED_BY(mutex_);
  std::vector<uint64_t> unreached_ ABSL_GUARDED_BY(mutex_);
  std::optional<Scatter> scatter_;
};

// A connection to 127.0.0.2 comes from 127.0.0.1, as if from another machine.
TEST_F(ScatterTest, AsksForPackedHitsOnlyAcrossANetwork) {
  for (const bool remote : {false, true}) {
    std::atomic<bool> packed = !remote;
    const auto note = [&](Frame& reply, Channel&) {
      if (IsScan(reply)) packed = reply.takes_packed_hits;
      return true;
    };
    const FakeReplica replica(note, remote ? "127.0.0.2" : "127.0.0.1");
    Start({&replica});
    ASSERT_TRUE(Complete());
    EXPECT_EQ(packed, remote);
  }
}

TEST_F(ScatterTest, ALinkThatAnswersOutranksTheDirectory) {
  const FakeReplica replica;
  const FakeReplica successor(Hold({}));
  Start({&replica});
  ASSERT_TRUE(Complete());
  List({&successor}, /*ready=*/0);
  EXPECT_TRUE(Complete());
  List({});
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, AReplicaThatIsBackForOneLaneIsBackForAll) {
  std::atomic<bool> up = false;
  const FakeReplica replica([&](Frame&, Channel& channel) {
    if (up) return true;
    channel.Close();
    return false;
  });
  lanes_ = 2;
  Start({&replica});
  const auto complete_on = [&](size_t lane) {
    return !Submit(seconds(30), 0, std::make_shared<BatchToken>(lane)).get().answers.empty();
  };
  // The idle lane dials ever more seldom.
  const Instant limit = BootClock::now() + seconds(60);
  while (!complete_on(0) && replica.connections() < 16) ASSERT_LT(BootClock::now(), limit);
  up = true;
  // A round that asks for nothing lets it learn of its last failure.
  skipped_ = {0};
  complete_on(1);
  skipped_ = {};
  while (!complete_on(0)) ASSERT_LT(BootClock::now(), limit);
  EXPECT_TRUE(complete_on(1));
}

TEST_F(ScatterTest, ALaneWhoseConnectionIsSilentDialsAReplicaThatAnotherHears) {
  const FakeReplica replica([first = static_cast<Channel*>(nullptr)](Frame& reply, Channel& channel) mutable {
    if (first == nullptr && IsScan(reply)) first = &channel;
    return first != &channel;
  });
  lanes_ = 2;
  Start({&replica});
  while (replica.scans() == 0) Submit(milliseconds(100), 0, std::make_shared<BatchToken>(0)).get();
  while (Submit(seconds(30), 0, std::make_shared<BatchToken>(1)).get().answers.empty()) continue;
  EXPECT_FALSE(Submit(seconds(30), 0, std::make_shared<BatchToken>(0)).get().answers.empty());
}

FakeReplica::Script FollowLog(const std::atomic<uint64_t>& position) {
  return [&](Frame& reply, Channel&) {
    if (position < PositionIn(reply.sections, SectionId::kLeastPosition)) {
      reply.header.kind = FrameKind::kDropped;
      reply.payload = {};
    }
    reply.sections = WithPosition(reply.sections, SectionId::kPosition, position);
    return true;
  };
}

TEST_F(ScatterTest, ACopyThatLagsInTheItemLogRestsUntilItHasCaughtUp) {
  const std::atomic<uint64_t> head = 9;
  std::atomic<uint64_t> reached = 5;
  const FakeReplica level(FollowLog(head));
  const FakeReplica lagging(FollowLog(reached));
  Start({&level, &lagging});
  AskUntilTried(lagging);
  // It still stands in while the level copy is late: for a hedge, and until that has answered again.
  const Instant limit = BootClock::now() + seconds(120);
  bool level_owes = true;
  for (int in_a_row = 0; in_a_row < 2000;) {
    ASSERT_LT(BootClock::now(), limit);
    const double hedges = metrics_.hedge_frames.Value();
    const bool from_level = PositionIn(Ask().answers.at(0).sections, SectionId::kPosition) == head;
    if (from_level) {
      ++in_a_row;
    } else if (!level_owes && metrics_.hedge_frames.Value() == hedges) {
      in_a_row = 0;
    }
    level_owes = !from_level;
  }
  reached = 9;
  const auto first_scans = [&] { return lagging.scans() - metrics_.hedge_frames.Value(); };
  for (const double before = first_scans(); first_scans() < before + 1000; Ask())
    ASSERT_LT(BootClock::now(), limit);
}

TEST_F(ScatterTest, CopiesThatAreAllBehindAChangeAreNotTakenForOverloaded) {
  const std::atomic<uint64_t> reached = 5;
  const FakeReplica first(FollowLog(reached));
  const FakeReplica second(FollowLog(reached));
  Start({&first, &second});
  sections_ = WithPosition({}, SectionId::kLeastPosition, 6);
  EXPECT_EQ(Ask().end, End::kBehind);
  sections_ = {};
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, AShardWhoseLiveCopiesAreAllBehindAChangeIsMissing) {
  const std::atomic<uint64_t> reached = 5;
  const FakeReplica behind([hold = Hold({0}), follow = FollowLog(reached)](Frame& reply, Channel& channel) {
    return hold(reply, channel) && follow(reply, channel);
  });
  const FakeReplica level(Hold({1}));
  Start({&behind, &level}, /*ready=*/0);
  shards_ = 2;
  ASSERT_TRUE(Complete());
  sections_ = WithPosition({}, SectionId::kLeastPosition, 6);
  const RoundResult result = Ask();
  EXPECT_TRUE(result.end == End::kScanned && result.behind);
  EXPECT_EQ(result.missing, std::vector<uint32_t>{0});
}

// One gateway of 100, and 40 copies of shard 0. Only those that are `up_` answer.
class ApertureTest : public ScatterTest {
 protected:
  static constexpr size_t kCopies = 40;

  ApertureTest() {
    held_ = {{1, {0}}};
    standpoint_.rank = {37, 100};
    for (size_t copy = 0; copy < kCopies; ++copy) {
      up_[copy] = true;
      all_.push_back(&replicas_.emplace_back([this, copy](Frame& reply, Channel& channel) {
        if (!up_[copy]) channel.Close();
        return up_[copy] && (copy != stand_in_ ? Hold({0}) : Hold({0, 1}))(reply, channel);
      }));
    }
  }
  ~ApertureTest() override { scatter_.reset(); }

  size_t Dialled() const { return std::ranges::count_if(all_, &FakeReplica::connections); }
  size_t Used() const { return std::ranges::count_if(all_, &FakeReplica::scans); }
  size_t Undialled() const { return std::ranges::find(all_, 0, &FakeReplica::connections) - all_.begin(); }
  // With all of the aperture greeted, so that no round has to look beyond it.
  void StartAndSettle() {
    Start(all_);
    while (Dialled() < kLeastOverlap) std::this_thread::sleep_for(milliseconds(1));
    std::this_thread::sleep_for(milliseconds(300));
  }

  std::array<std::atomic<bool>, kCopies> up_;
  std::atomic<size_t> stand_in_ = kCopies;  // It holds shard 1 too.
  std::deque<FakeReplica> replicas_;
  std::vector<const FakeReplica*> all_;
};

TEST_F(ApertureTest, AGatewayDialsOnlyItsShareOfTheCopies) {
  StartAndSettle();
  while (Used() < kLeastOverlap) ASSERT_TRUE(Complete());
  EXPECT_EQ(Dialled(), kLeastOverlap + 1);
}

TEST_F(ApertureTest, ACopyThatFailsIsMadeUpFor) {
  StartAndSettle();
  const size_t before = Dialled();
  for (size_t copy = 0, failed = 0; failed < 4; ++copy) {
    if (all_[copy]->connections() > 0) up_[copy] = false, ++failed;
  }
  while (Dialled() < before + 3) ASSERT_TRUE(Complete());
  EXPECT_LE(Dialled(), before + 4);
}

TEST_F(ApertureTest, NoAnswerIsPartialWhileAnyCopyAnswers) {
  StartAndSettle();
  const size_t last = Undialled();
  for (size_t copy = 0; copy < kCopies; ++copy) up_[copy] = copy == last;
  for (int round = 0; round < 100; ++round) ASSERT_TRUE(Complete());
  EXPECT_EQ(all_[last]->scans(), 100);
}

TEST_F(ApertureTest, AGatewayWithoutRequestsFindsTheOnlyReplicaThatItCanReach) {
  StartAndSettle();
  const size_t far = Undialled();
  for (size_t copy = 0; copy < kCopies; ++copy) up_[copy] = false;
  ASSERT_FALSE(Complete());
  ASSERT_TRUE(Eventually([&] { return !scatter_->ReachesAReplica(); }));
  up_[far] = true;
  Start(all_);
  EXPECT_TRUE(Eventually([&] { return scatter_->ReachesAReplica(); }));
}

TEST_F(ScatterTest, UnderAnOldListAReplicaCountsOnlyWhileItSaysThatItHasShards) {
  std::atomic<bool> empty = true;
  std::atomic<int> inquiries = 0;
  const FakeReplica replica([&](Frame& reply, Channel&) {
    ++inquiries;
    SectionsBuilder sections;
    if (empty) sections.Set(SectionId::kNoShards, "");
    reply.sections = std::move(sections).Build();
    return true;
  });
  standpoint_.list_is_old = true;
  Start({&replica});
  ASSERT_TRUE(Eventually([&] { return inquiries > 10 || scatter_->ReachesAReplica(); }));
  EXPECT_FALSE(scatter_->ReachesAReplica());
  empty = false;
  EXPECT_TRUE(Eventually([&] { return scatter_->ReachesAReplica(); }));
}

TEST_F(ApertureTest, AnOldListDoesNotHideAShardThatHasMoved) {
  held_ = {{2, {0}}};
  shards_ = 2;
  standpoint_.list_is_old = true;
  StartAndSettle();
  stand_in_ = Undialled();
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, AGenerationAfterTheListedOneIsUsedWithoutWaitingForAnInquiry) {
  const FakeReplica replica([](Frame& reply, Channel&) { return IsScan(reply) || reply.shards.empty(); });
  held_ = {{1, {0}}};
  Start({&replica}, kKey.id - 1);
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, SoIsAnEarlierOneAsOfAnotherModel) {
  const FakeReplica replica([](Frame& reply, Channel&) { return IsScan(reply) || reply.shards.empty(); });
  held_ = {{1, {0}}};
  Start({&replica}, kKey.id + 1);
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, AShardWithNoReplicaIsMissing) {
  const FakeReplica replica(Hold({0, 2}));
  Start({&replica});
  shards_ = 3;
  const RoundResult result = Ask();
  EXPECT_EQ(result.end, End::kScanned);
  EXPECT_EQ(result.missing, std::vector<uint32_t>{1});
  EXPECT_EQ(scatter_->Unreachable(kKey.id), 1);
}

TEST_F(ScatterTest, AReplicaThatHasDroppedAShardIsAskedAgainForTheRest) {
  std::atomic<bool> dropped = false;
  const FakeReplica replica(
      [&](Frame& reply, Channel& channel) { return !dropped || Hold({0})(reply, channel); });
  Start({&replica});
  shards_ = 2;
  ASSERT_TRUE(Complete());
  ASSERT_TRUE(Complete());
  dropped = true;
  const RoundResult result = Ask();
  EXPECT_EQ(result.end, End::kScanned);
  EXPECT_EQ(result.missing, std::vector<uint32_t>{1});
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

TEST_F(ScatterTest, ACopyWhoseConnectionIsResetIsDialledAndAskedAgain) {
  std::atomic<bool> resets = false;
  const FakeReplica replica([&](Frame& reply, Channel& channel) {
    if (IsScan(reply) && resets.exchange(false)) channel.Close();
    return true;
  });
  Start({&replica});
  ASSERT_TRUE(Complete());
  resets = true;
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, ACopyThatEveryScanBreaksIsAskedOnlyTwice) {
  const FakeReplica replica([](Frame& reply, Channel& channel) {
    if (IsScan(reply)) channel.Close();
    return true;
  });
  Start({&replica});
  EXPECT_FALSE(Complete());
  EXPECT_LE(replica.scans(), 2);
}

TEST_F(ScatterTest, CopiesThatFallSilentTogetherAreFoundWithoutAScanForEach) {
  std::atomic<bool> silent = false;
  std::deque<FakeReplica> replicas;
  std::vector<const FakeReplica*> all(12);
  for (const FakeReplica*& one : all) one = &replicas.emplace_back([&](Frame&, Channel&) { return !silent; });
  Start(all);
  for (const FakeReplica* one : all) AskUntilTried(*one);
  silent = true;
  priority_ = Priority::kCostly;
  EXPECT_EQ(Ask(seconds(3)).missing, std::vector<uint32_t>{0});
}

TEST_F(ScatterTest, GetsPastTwoReplicasThatDoNotAnswer) {
  const FakeReplica paused(Pause());
  const FakeReplica behind(IgnoreScans);
  const FakeReplica healthy;
  Start({&paused, &behind, &healthy});
  AskUntilTried(paused);
  AskUntilTried(behind);
}

TEST_F(ScatterTest, ACostlyFrameIsHedgedOnceItsCopyLeavesAnOrdinaryOneUnanswered) {
  const FakeReplica behind(IgnoreScans);
  const FakeReplica healthy;
  Start({&behind, &healthy});
  priority_ = Priority::kCostly;
  std::future<RoundResult> costly;
  while (behind.scans() == 0) {
    costly = Submit(std::chrono::hours(1));
    while (behind.scans() == 0 && costly.wait_for(milliseconds(1)) == std::future_status::timeout) continue;
  }
  priority_ = Priority::kOrdinary;
  while (behind.scans() == 1) ASSERT_TRUE(Complete());
  ASSERT_EQ(costly.wait_for(seconds(60)), std::future_status::ready);
  EXPECT_EQ(costly.get().answers.size(), 1);
}

TEST_F(ScatterTest, ACopyThatDoesNotAnswerIsPassedOver) {
  const FakeReplica behind(IgnoreScans);
  const FakeReplica healthy;
  Start({&behind, &healthy});
  AskUntilTried(behind);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(Complete());
  EXPECT_LE(behind.scans(), 2);
}

TEST_F(ScatterTest, TheLastCopyThatKeepsUpIsNotGivenEverything) {
  const std::array<FakeReplica, 5> behind{FakeReplica(IgnoreScans), FakeReplica(IgnoreScans),
                                          FakeReplica(IgnoreScans), FakeReplica(IgnoreScans),
                                          FakeReplica(IgnoreScans)};
  const FakeReplica healthy;
  Start({behind.data(), &behind[1], &behind[2], &behind[3], &behind[4], &healthy});
  const auto others = [&] {
    return std::transform_reduce(behind.begin(), behind.end(), 0, std::plus(),
                                 std::mem_fn(&FakeReplica::scans));
  };
  for (const FakeReplica& replica : behind) AskUntilTried(replica);
  const int before = others();
  for (int i = 0; i < 30; ++i) ASSERT_TRUE(Complete());
  EXPECT_GT(others(), before + 3);
}

TEST_F(ScatterTest, ACopyThatLostOneReplyStillTakesAHedge) {
  std::atomic<bool> loses = false;
  const auto losing = [&](Frame& reply, Channel&) { return !IsScan(reply) || !loses.exchange(false); };
  const FakeReplica first(losing);
  const FakeReplica second(losing);
  Start({&first, &second});
  AskUntilTried(first);
  AskUntilTried(second);
  for (int i = 0; i < 4; ++i) {
    loses = true;
    ASSERT_TRUE(Complete());
  }
}

TEST_F(ScatterTest, ARoundTakesOneFrameForEachSetOfCopies) {
  const std::array<FakeReplica, 4> replicas{FakeReplica(Hold({0, 2})), FakeReplica(Hold({1, 3})),
                                            FakeReplica(Hold({0, 2})), FakeReplica(Hold({1, 3}))};
  Start({replicas.data(), &replicas[1], &replicas[2], &replicas[3]}, /*ready=*/0);
  shards_ = 4;
  for (const FakeReplica& replica : replicas) AskUntilTried(replica);
  for (int i = 0; i < 20; ++i) EXPECT_EQ(Ask().answers.size(), 2);
}

TEST_F(ScatterTest, ACopyIsFoundThoughTheOthersHadToldOfEveryShard) {
  std::atomic<bool> garbles = false;
  const FakeReplica garbling([&](Frame& reply, Channel&) {
    if (IsScan(reply) && garbles) reply.payload = "?";
    return true;
  });
  // It greets only once the other has covered all shards, so no gap has made the gateway ask what it holds.
  std::promise<void> greet;
  const FakeReplica late([greeted = greet.get_future().share()](Frame&, Channel&) {
    greeted.wait();
    return true;
  });
  Start({&garbling, &late});
  shards_ = 4;
  EXPECT_TRUE(Complete());
  greet.set_value();
  AskUntilTried(late);
  garbles = true;
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, ALookUpSaysNothingOfTheQueueForPasses) {
  constexpr Duration kQueue = seconds(1000);
  const FakeReplica replica([kQueue](Frame& reply, Channel&) {
    if (!IsLookUp(reply.sections)) reply.report.queued_us = kQueue / 1us;
    return true;
  });
  Start({&replica});
  EXPECT_GE(Ask().queueing, kQueue);
  SectionsBuilder look_up;
  look_up.AddEntry(SectionId::kLookUp, {0, "an id..."});
  sections_ = std::move(look_up).Build();
  EXPECT_GE(Ask().queueing, kQueue);
}

TEST_F(ScatterTest, OneSetsQueueIsLoadAndOneCopysIsNot) {
  constexpr Duration kQueue = seconds(1000);
  const auto queueing = [&](std::vector<uint32_t> shards, const std::atomic<bool>& queues) {
    return [&queues, hold = Hold(std::move(shards)), kQueue](Frame& reply, Channel& channel) {
      if (queues) reply.report.queued_us = kQueue / std::chrono::microseconds(1);
      return hold(reply, channel);
    };
  };
  const std::atomic<bool> always = true;
  std::atomic<bool> both = false;
  const FakeReplica first(queueing({0}, always));
  const FakeReplica second(queueing({0}, both));
  const std::array<FakeReplica, 4> others{FakeReplica(Hold({1})), FakeReplica(Hold({2})),
                                          FakeReplica(Hold({3})), FakeReplica(Hold({4}))};
  Start({&first, &second, others.data(), &others[1], &others[2], &others[3]}, /*ready=*/0);
  shards_ = 5;
  AskUntilTried(first);
  AskUntilTried(second);
  EXPECT_LT(Ask().queueing, kQueue);
  both = true;
  for (const int before = second.scans(); second.scans() < before + 3;) ASSERT_TRUE(Complete());
  EXPECT_GE(Ask().queueing, kQueue);
}

TEST_F(ScatterTest, ASlowerReplicaGetsLessWork) {
  const FakeReplica slow([](Frame&, Channel&) {
    std::this_thread::sleep_for(milliseconds(20));
    return true;
  });
  const FakeReplica quick;
  Start({&slow, &quick});
  AskUntilTried(slow);
  AskUntilTried(quick);
  for (int i = 0; i < 400; ++i) ASSERT_TRUE(Complete());
  EXPECT_LT(3 * slow.scans(), quick.scans());
}

// It is never behind, so only what the gateway remembers of its replies can set it apart.
TEST_F(ScatterTest, AReplicaThatDropsFramesGetsLessWork) {
  const FakeReplica full([](Frame& reply, Channel&) {
    if (IsScan(reply)) reply.header.kind = FrameKind::kDropped;
    return true;
  });
  const FakeReplica roomy;
  Start({&full, &roomy});
  AskUntilTried(full);
  for (int i = 0; i < 400; ++i) ASSERT_TRUE(Complete());
  EXPECT_LT(3 * full.scans(), roomy.scans());
}

TEST_F(ScatterTest, FramesThatAreDroppedDoNotMultiplyTheLoad) {
  const auto dropping = [](Frame& reply, Channel&) {
    if (IsScan(reply)) reply.header.kind = FrameKind::kDropped;
    return true;
  };
  const std::array full{FakeReplica(dropping), FakeReplica(dropping), FakeReplica(dropping)};
  Start({full.data(), &full[1], &full[2]});
  for (int i = 0; i < 100; ++i) EXPECT_EQ(Ask().end, End::kOverdue);
  EXPECT_LT(full[0].scans() + full[1].scans() + full[2].scans(), 200);
}

// Costly frames leave no mark on the choice of a copy, so most go to a full one first.
TEST_F(ScatterTest, ACopyWithRoomTakesAllThatTheOthersDrop) {
  const auto dropping = [](Frame& reply, Channel&) {
    if (IsScan(reply)) reply.header.kind = FrameKind::kDropped;
    return true;
  };
  const std::array full{FakeReplica(dropping), FakeReplica(dropping)};
  const FakeReplica roomy;
  Start({full.data(), &full[1], &roomy});
  priority_ = Priority::kCostly;
  for (int i = 0; i < 200; ++i) ASSERT_TRUE(Complete());
}

TEST_F(ScatterTest, AReplicaHearsOnceWhatAListHasRestoredAndBeforeItsFirstScan) {
  std::vector<std::string> heard;
  const FakeReplica replica([&](Frame& reply, Channel&) {
    const absl::MutexLock lock(mutex_);
    if (IsScan(reply)) heard.emplace_back("scan");
    if (const auto ids = reply.sections.Find(SectionId::kRestored)) heard.emplace_back(*ids);
    return true;
  });
  Start({&replica});
  for (const int64_t id : {5, 6}) {
    restored_ = std::make_shared<Restored>(Restored{.ids = {id}});
    ASSERT_TRUE(Complete());
    ASSERT_TRUE(Complete());
  }
  const auto bytes = [](int64_t id) { return std::string(reinterpret_cast<const char*>(&id), sizeof id); };
  const absl::MutexLock lock(mutex_);
  EXPECT_EQ(heard, (std::vector<std::string>{bytes(5), "scan", "scan", bytes(6), "scan", "scan"}));
}

TEST_F(ScatterTest, RoundsThatTravelTogetherEachGetTheirOwnReply) {
  const FakeReplica replica;
  Start({&replica});
  std::vector<std::future<RoundResult>> rounds;
  rounds.reserve(500);
  // One of the batch never comes.
  const std::shared_ptr<const BatchToken> batch = scatter_->NewBatch();
  for (uint32_t i = 0; i < 500; ++i) rounds.push_back(Submit(seconds(30), i, batch));
  for (uint32_t i = 0; i < rounds.size(); ++i) {
    const RoundResult result = rounds[i].get();
    ASSERT_EQ(result.answers.size(), 1);
    EXPECT_EQ(result.answers[0].hits, Request(i));
  }
  EXPECT_LT(replica.scans(), rounds.size());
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
  // No hedge is due once all are behind, so the first round has the copies to itself.
  rounds.push_back(Submit(seconds(1)));
  while (metrics_.hedge_frames.Value() == 0)
    ASSERT_EQ(rounds[0].wait_for(milliseconds(1)), std::future_status::timeout);
  for (int i = 0; i < 300; ++i) {
    rounds.push_back(Submit(milliseconds(300)));
    std::this_thread::sleep_for(milliseconds(1));
  }
  for (auto& round : rounds) round.wait();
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
      [](Frame& reply) { reply.shards[0] = 1; },
      [](Frame& reply) { reply.shards.clear(); },
      [](Frame& reply) { reply.sections = Sections({{SectionId{900 | kRequired}, ""}}, nullptr); }};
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

TEST_F(ScatterTest, AShardIsBackAsSoonAsItsReplicaHasLoadedIt) {
  std::atomic<bool> loaded = false;
  const FakeReplica replica(
      [&](Frame& reply, Channel& channel) { return loaded || Hold({})(reply, channel); });
  Start({&replica});
  for (int i = 0; i < 3; ++i) EXPECT_FALSE(Complete());
  loaded = true;
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, AReplicaThatWasSeenHalfLoadedIsAskedAgainAtOnce) {
  std::atomic<bool> loaded = false;
  const FakeReplica replica(
      [&](Frame& reply, Channel& channel) { return loaded || Hold({0})(reply, channel); });
  Start({&replica}, /*ready=*/0);
  shards_ = 2;
  EXPECT_FALSE(Complete());
  loaded = true;
  EXPECT_TRUE(Complete());
}

TEST_F(ScatterTest, ReportsTheFloorThoughAReplicaWasAskedForOnlySomeOfItsShards) {
  std::atomic<bool> retired = false;
  const FakeReplica both([&](Frame& reply, Channel& channel) {
    reply.report.draining = 1;  // So shard 0 goes to the other.
    return (retired ? Hold({}, 9) : Hold({0, 1}))(reply, channel);
  });
  const FakeReplica first(Hold({0}));
  Start({&both, &first}, /*ready=*/0);
  shards_ = 2;
  AskUntilTried(first);
  retired = true;
  EXPECT_EQ(Ask().floor, 9);
}

TEST_F(ScatterTest, AsksAReplicaWhatItHoldsWhenTheDirectoryLags) {
  const FakeReplica without(Hold({}));
  const FakeReplica with;
  Start({&without, &with}, /*ready=*/0);
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(Complete());
  EXPECT_EQ(without.scans(), 0);
}

TEST_F(ScatterTest, RoundsWhoseSectionsDifferTravelApartAndGetTheirRepliesSections) {
  const FakeReplica replica;
  Start({&replica});
  std::map<std::string_view, std::future<RoundResult>> rounds;
  const auto batch = scatter_->NewBatch();
  for (const std::string_view bytes : {"first", "second"}) {
    sections_ = Sections({{SectionId::kRestored, bytes}}, nullptr);
    rounds[bytes] = Submit(seconds(30), 0, batch);
  }
  for (auto& [bytes, round] : rounds)
    EXPECT_EQ(round.get().Replies().at(0).sections.Find(SectionId::kRestored), bytes);
}

TEST_F(ScatterTest, WithoutAnyRequestItReportsAReplicaThatAcceptsAndDoesNotAnswer) {
  std::atomic<bool> answers = false;
  const FakeReplica healthy;
  const FakeReplica behind_a_proxy([&](Frame&, Channel& channel) {
    if (!answers) channel.Close();
    return true;
  });
  Start({&healthy, &behind_a_proxy});
  const auto comes_to = [this](const std::vector<uint64_t>& wanted) {
    const auto reported = [&]() ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return unreached_ == wanted; };
    const absl::MutexLock lock(mutex_);
    return mutex_.AwaitWithTimeout(absl::Condition(&reported), absl::Seconds(60));
  };
  EXPECT_TRUE(comes_to({1}));
  answers = true;
  EXPECT_TRUE(comes_to({}));
}

// Whether a hundred rounds come to give the `wanted` numbers of frames more often than not. Hedges add some.
bool ComesToScans(std::span<const FakeReplica> replicas, const std::function<void()>& ask,
                  const std::function<bool(int least, int most)>& wanted) {
  constexpr int kLead = 10;
  for (int attempt = 0, lead = 0; attempt < 500; ++attempt) {
    std::vector<int> scans;
    for (const FakeReplica& replica : replicas) scans.push_back(-replica.scans());
    for (int i = 0; i < 100; ++i) ask();
    for (size_t i = 0; i < scans.size(); ++i) scans[i] += replicas[i].scans();
    lead = wanted(std::ranges::min(scans), std::ranges::max(scans)) ? lead + 1 : std::max(0, lead - 1);
    if (lead == kLead) return true;
  }
  return false;
}

FakeReplica::Script InPool(uint64_t id, double cores) {
  return [pool = CorePool{id, cores}](Frame& reply, Channel&) {
    SectionsBuilder sections;
    sections.Set(SectionId::kCorePool, {reinterpret_cast<const char*>(&pool), sizeof pool});
    reply.sections = std::move(sections).Build();
    return true;
  };
}

class OneHostTest : public ScatterTest {
 protected:
  OneHostTest() { host_ = "one"; }

  bool ComesTo(const std::array<FakeReplica, 3>& replicas, const std::function<bool(int, int)>& wanted) {
    Start({replicas.data(), &replicas[1], &replicas[2]}, /*ready=*/0);
    return ComesToScans(replicas, [this] { EXPECT_TRUE(Complete()); }, wanted);
  }
};

TEST_F(OneHostTest, CopiesEachScanSomeShardsOfEveryRound) {
  shards_ = 7;
  EXPECT_TRUE(
      ComesTo({FakeReplica(), FakeReplica(), FakeReplica()}, [](int least, int) { return least >= 100; }));
}

// Too few to fill their cores, as after the loss of one. They still wait for one another's turns on those.
TEST_F(OneHostTest, FewCopiesInALargePoolCountAsPooled) {
  shards_ = 3;
  const std::array replicas = {FakeReplica(InPool(1, 4)), FakeReplica(InPool(1, 4)),
                               FakeReplica(InPool(1, 4))};
  EXPECT_TRUE(ComesTo(replicas, [](int least, int) { return least >= 100; }));
  EXPECT_TRUE(scatter_->pooled());
}

TEST_F(OneHostTest, CopiesStandByOnlyIfTheReadersCanUseTheirCores) {
  const auto stand_by = [](int least, int most) { return least < 5 && most >= 100; };
  const auto take_turns = [](int least, int most) { return least > 25 && most < 45; };
  const auto pools = [](std::array<uint64_t, 3> ids, double cores) {
    return std::array{FakeReplica(InPool(ids[0], cores)), FakeReplica(InPool(ids[1], cores)),
                      FakeReplica(InPool(ids[2], cores))};
  };
  EXPECT_TRUE(ComesTo(pools({1, 1, 1}, 1), stand_by));
  EXPECT_TRUE(ComesTo(pools({1, 2, 3}, 1), take_turns));
  EXPECT_TRUE(ComesTo(pools({1, 1, 1}, 3), take_turns));
}

TEST_F(OneHostTest, GetsPastTwoReadersThatDoNotAnswerAndThenPassesThemOver) {
  const FakeReplica paused(Pause());
  const FakeReplica behind(IgnoreScans);
  const FakeReplica healthy;
  Start({&paused, &behind, &healthy}, /*ready=*/0);
  shards_ = 6;
  AskUntilTried(paused);
  AskUntilTried(behind);
  int alone = 0;
  for (int i = 0; i < 10'000 && alone < 50; ++i) {
    const int before = paused.scans() + behind.scans();
    ASSERT_TRUE(Complete());
    alone = paused.scans() + behind.scans() == before ? alone + 1 : 0;
  }
  EXPECT_EQ(alone, 50);
}

TEST_F(OneHostTest, ASlowReaderGivesUpItsShards) {
  const FakeReplica slow([](Frame&, Channel&) {
    std::this_thread::sleep_for(milliseconds(20));
    return true;
  });
  const FakeReplica quick;
  Start({&slow, &quick}, /*ready=*/0);
  shards_ = 4;
  AskUntilTried(slow);
  for (int i = 0; i < 400; ++i) ASSERT_TRUE(Complete());
  EXPECT_LT(3 * slow.scans(), quick.scans());
}

// One has a third of the other's speed. It should have a quarter of the shards, and not half or none by
// turns.
TEST_F(OneHostTest, ReadersComeToHaveShardsByTheirSpeeds) {
  std::atomic<size_t> slow_shards = 0;
  const FakeReplica slow([&](Frame& reply, Channel&) {
    if (IsScan(reply)) std::this_thread::sleep_for((slow_shards = reply.shards.size()) * 300us);
    return true;
  });
  const FakeReplica quick([](Frame& reply, Channel&) {
    if (IsScan(reply)) std::this_thread::sleep_for(reply.shards.size() * 100us);
    return true;
  });
  Start({&slow, &quick}, /*ready=*/0);
  shards_ = 40;
  int in_a_row = 0;
  for (int i = 0; i < 3000 && in_a_row < 10; ++i) {
    slow_shards = 0;
    ASSERT_TRUE(Complete());
    in_a_row = slow_shards >= 5 && slow_shards <= 15 ? in_a_row + 1 : 0;
  }
  EXPECT_EQ(in_a_row, 10);
}

TEST_F(OneHostTest, CopiesThatStandByAreFoundSilentWithTheirReader) {
  std::atomic<bool> silent = false;
  std::deque<FakeReplica> replicas;
  std::vector<const FakeReplica*> all(12);
  for (const FakeReplica*& one : all)
    one = &replicas.emplace_back(
        [&](Frame& reply, Channel& channel) { return InPool(1, 1)(reply, channel) && !silent; });
  Start(all);
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(Complete());
  silent = true;
  EXPECT_EQ(Ask(milliseconds(900)).missing, std::vector<uint32_t>{0});
}

TEST_F(OneHostTest, ACopyThatStandsByDoesNotHideItsReadersQueue) {
  constexpr Duration kQueue = milliseconds(500);
  const auto queues = [&](Frame& reply, Channel& channel) {
    reply.report.queued_us = kQueue / std::chrono::microseconds(1);
    return InPool(1, 1)(reply, channel);
  };
  const std::array replicas{FakeReplica(queues), FakeReplica(queues), FakeReplica(queues)};
  Start({replicas.data(), &replicas[1], &replicas[2]});
  for (int i = 0; i < 20; ++i) EXPECT_GE(Ask().queueing, kQueue);
}

TEST_F(OneHostTest, OneReadersQueueIsLoadSinceEveryRoundWaitsInIt) {
  constexpr Duration kQueue = milliseconds(500);
  const FakeReplica queueing([&](Frame& reply, Channel&) {
    reply.report.queued_us = kQueue / std::chrono::microseconds(1);
    return true;
  });
  const FakeReplica idle;
  Start({&queueing, &idle}, /*ready=*/0);
  shards_ = 4;
  Duration longest{};
  for (int i = 0; i < 1000 && longest < kQueue / 2; ++i) longest = Ask().queueing;
  EXPECT_GE(longest, kQueue / 2);
}

}  // namespace
}  // namespace genpin
