// The replica's checks on frames, over a real socket and a real shard.
#include "roles/replica/scan_service.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <numeric>
#include <random>
#include <set>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"
#include "search/build/build.h"
#include "search/format/description.h"
#include "search/plan/search_batch.h"
#include "search/scan/scanner.h"

namespace genpin {
namespace {

const GenerationKey kKey{7, "digest"};
const DataName kName("ours", kKey);
constexpr uint32_t kShards = 2;
constexpr uint32_t kAmpleTimeUs = 600'000'000;

class RandomItems final : public ItemSource {
 public:
  RandomItems() {
    std::iota(ids_.begin(), ids_.end(), 1);
    std::mt19937 random(1);
    std::ranges::generate(values_, [&] { return std::normal_distribution<float>()(random); });
  }

  size_t dim() const override { return 16; }
  std::span<const int64_t> ids() const override { return ids_; }
  std::span<const float> Row(size_t row) const { return std::span(values_).subspan(row * dim(), dim()); }
  absl::Status Read(size_t first, size_t count, float* out) const override {
    std::copy_n(Row(first).data(), count * dim(), out);
    return absl::OkStatus();
  }

 private:
  std::vector<int64_t> ids_ = std::vector<int64_t>(30'000);
  std::vector<float> values_ = std::vector<float>(ids_.size() * 16);
};

class ScanServiceTest : public testing::Test {
 protected:
  ScanServiceTest() {
    std::filesystem::create_directories(directory_);
    CHECK_OK(BuildIndex(items_, {.shards = kShards, .training_run = "run"}, directory_, [](auto...) {}));
    const pb::IndexDescription index = ReadIndexDescription(directory_).value();
    searcher_ = Searcher::Open(index, {}, directory_ / index.routing().name()).value();
    for (int number = 0; std::shared_ptr<ServedShard>& shard : held_) {
      shard = std::make_shared<ServedShard>(
          Shard::Open(index, {}, number, directory_ / index.shards(number).name()).value());
      shard->key = kKey;
      ++number;
    }
    CHECK_OK(service_.Listen("127.0.0.1:0"));
    channel_ =
        Channel::Connect(io_, absl::StrCat("127.0.0.1:", service_.port()),
                         {.budget = std::make_shared<ByteBudget>(1 << 30),
                          .on_frame = [this](const Frame& reply) { replies_[reply.header.id] = reply; },
                          .on_close = [](const absl::Status& why) { ADD_FAILURE() << why; }});
    Await(Send({}));
  }
  ~ScanServiceTest() override { std::filesystem::remove_all(directory_); }

  // About 1% of the items reach its threshold, and its limit leaves none of them out.
  std::string RequestFor(size_t row) const {
    const Query query{.vector = items_.Row(row)};
    std::string request = SearchBatch(*searcher_, {&query, 1}, nullptr).Plan();
    auto& header = *reinterpret_cast<QueryHeader*>(request.data());
    header.threshold = 2.3F;
    header.limit = items_.ids().size();
    return request;
  }

  static std::multiset<int64_t> IdsIn(std::string_view reply) {
    std::multiset<int64_t> ids;
    std::vector<Hit> hits;
    if (!reply.empty()) ConsumeHits(reply, hits);
    for (const Hit& hit : hits) ids.insert(hit.id);
    return ids;
  }

  std::multiset<int64_t> ScanAlone(std::string_view request) const {
    const std::unique_ptr<ScanJob> job = ScanJob::Parse(request, items_.dim());
    for (const auto& shard : held_)
      Scanner().Scan(shard->data(), 0, shard->data().runs(), std::array{ScanReader{job.get()}});
    return IdsIn(job->Reply());
  }

  uint64_t Send(Frame frame) {
    frame.header.id = ++last_id_;
    channel_->Send(std::move(frame));
    return last_id_;
  }

  const Frame& Await(uint64_t id) {
    while (!replies_.contains(id)) CHECK_GT(io_.run_one_for(std::chrono::seconds(120)), 0);
    return replies_[id];
  }

  uint64_t Scan(std::string request, Frame frame = {}, std::vector<uint32_t> shards = {0, 1}) {
    frame.header.kind = FrameKind::kScan;
    if (frame.header.name == DataName()) frame.header.name = kName;
    if (frame.terms.time_left_us == 0) frame.terms.time_left_us = kAmpleTimeUs;
    const auto bytes = std::make_shared<std::string>(std::move(request));
    frame.shards = std::move(shards);
    frame.payload = *bytes;
    frame.storage = bytes;
    return Send(std::move(frame));
  }

  FrameKind Ask(const Frame& frame = {}) { return Await(Scan(RequestFor(0), frame)).header.kind; }

  const Path directory_ = Path(testing::TempDir()) / absl::StrCat("scan_service_", getpid());
  const RandomItems items_;
  std::unique_ptr<Searcher> searcher_;
  std::array<std::shared_ptr<ServedShard>, kShards> held_;
  Takedowns takedowns_;  // set before a test's first frame
  prometheus::Registry registry_;
  ReplicaMetrics metrics_{registry_};
  ScanService service_{
      {.find = [this](uint64_t id,
                      uint32_t shard) { return id == kKey.id && shard < kShards ? held_[shard] : nullptr; },
       .floor = [](uint64_t) { return kKey.id; },
       .cluster_id = [] { return "ours"; },
       .takedowns = [this] { return takedowns_; },
       .cores = 4},
      metrics_};
  boost::asio::io_context io_;
  std::shared_ptr<Channel> channel_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Frame> replies_;
};

TEST_F(ScanServiceTest, PacksHitsOnlyForAGatewayThatTakesThem) {
  for (const bool takes : {false, true}) {
    std::string_view reply = Await(Scan(RequestFor(0), {.takes_packed_hits = takes})).payload;
    EXPECT_EQ(IdsIn(reply), ScanAlone(RequestFor(0)));
    HitsHeader header;
    ASSERT_TRUE(Consume(reply, &header));
    EXPECT_EQ(header.packed, takes);
  }
}

TEST_F(ScanServiceTest, FramesThatShareScansEachGetTheHitsOfTheirOwnShards) {
  std::vector<std::array<uint64_t, 3>> sent;
  for (size_t row = 0; row < 200; ++row) {
    const FrameHeader header{.priority = static_cast<Priority>(row % kPriorities)};
    sent.push_back({Scan(RequestFor(row), {header}, {1}), Scan(RequestFor(row), {header}, {0}),
                    Scan(RequestFor(row), {header})});
    io_.poll();
  }
  for (size_t row = 0; row < sent.size(); ++row) {
    const Frame& second = Await(sent[row][1]);
    EXPECT_EQ(second.header.name, kName);
    EXPECT_EQ(second.shards, std::vector<uint32_t>{0});
    std::multiset<int64_t> ids = IdsIn(Await(sent[row][0]).payload);
    ids.merge(IdsIn(second.payload));
    EXPECT_EQ(ids, ScanAlone(RequestFor(row)));
    EXPECT_EQ(ids, IdsIn(Await(sent[row][2]).payload));
  }
}

TEST_F(ScanServiceTest, ALookUpNeedsNoScanUnlessItSharesItsFrame) {
  const int64_t id = 17;
  SectionsBuilder sections;
  sections.AddEntry(SectionId::kLookUp, {0, {reinterpret_cast<const char*>(&id), sizeof id}});
  const Frame frame{.sections = std::move(sections).Build()};
  for (const bool shared : {false, true}) {
    const Frame& reply = Await(Scan(RequestFor(0) + (shared ? RequestFor(1) : ""), frame));
    EXPECT_EQ(reply.header.kind, FrameKind::kAnswer);
    EXPECT_EQ(reply.sections.Entries(SectionId::kFoundItems).size(), 1);
    EXPECT_EQ(IdsIn(reply.payload).empty(), !shared);
  }
}

TEST_F(ScanServiceTest, AnswersOnlyAnExactMatchAndSaysWhatItHolds) {
  EXPECT_EQ(Ask(), FrameKind::kAnswer);
  for (const DataName& other : {DataName("ours", {6, "digest"}), DataName("ours", {8, "digest"}),
                                DataName("ours", {7, "other"}), DataName("theirs", kKey)}) {
    const Frame& reply = Await(Scan(RequestFor(0), {.header = {.name = other}}));
    EXPECT_EQ(reply.header.kind, FrameKind::kHolds);
    EXPECT_EQ(reply.report.floor, kKey.id);
    EXPECT_TRUE(reply.shards.empty() && reply.payload.empty());
  }
  const Frame& reply = Await(Scan(RequestFor(0), {}, {1, 2}));
  EXPECT_EQ(reply.header.kind, FrameKind::kHolds);
  EXPECT_EQ(reply.shards, std::vector<uint32_t>{1});
}

TEST_F(ScanServiceTest, DropsAFrameThatIsMalformedOrThatNobodyWaitsFor) {
  EXPECT_EQ(Await(Scan("malformed")).header.kind, FrameKind::kDropped);
  const std::string request = RequestFor(0);
  EXPECT_EQ(
      Await(Send({.header = {.kind = FrameKind::kScan, .name = kName}, .shards = {0}, .payload = request}))
          .header.kind,
      FrameKind::kDropped);
}

TEST_F(ScanServiceTest, HidesTakenDownItemsOnlyForTheirVersionOfTheList) {
  const std::multiset<int64_t> all = ScanAlone(RequestFor(0));
  const std::vector<int64_t> taken(all.begin(), std::next(all.begin(), 100));
  const std::multiset<int64_t> rest(std::next(all.begin(), 100), all.end());
  takedowns_ = {5, std::make_shared<IdSet>(taken)};
  while (held_[0]->MaskFor(5) == nullptr || held_[1]->MaskFor(5) == nullptr) Ask();
  std::map<uint64_t, uint64_t> sent;
  for (const uint64_t version : {4, 5, 6, 0, 5})
    sent[Scan(RequestFor(0), {.terms = {.takedown_version = version}})] = version;
  for (const auto& [id, version] : sent) EXPECT_EQ(IdsIn(Await(id).payload), version == 5 ? rest : all);
}

TEST_F(ScanServiceTest, HidesWhatAnEarlierListTookDownIfTheFramesListHoldsAllOfIt) {
  const std::multiset<int64_t> all = ScanAlone(RequestFor(0));
  const std::vector<int64_t> ids(all.begin(), all.end());
  // Version 10 takes down ten ids, version 20 twenty, and so on.
  for (const size_t version : {10, 20, 30, 40}) {
    takedowns_ = {version, std::make_shared<IdSet>(std::span(ids).first(version))};
    for (const auto& shard : held_) {
      ASSERT_TRUE(shard->ClaimHiding(takedowns_));
      shard->Hide(takedowns_);
    }
  }
  const auto found = [&](uint64_t version, uint32_t subsets) {
    return IdsIn(
        Await(Scan(RequestFor(0), {.terms = {.takedown_version = version, .takedown_subsets = subsets}}))
            .payload);
  };
  const auto without = [&](int first) { return std::multiset<int64_t>(ids.begin() + first, ids.end()); };
  EXPECT_EQ(found(45, 45), without(40));
  EXPECT_EQ(found(45, 5), without(40));
  EXPECT_EQ(found(45, 4), all);
  EXPECT_EQ(found(19, 19), without(10));
  EXPECT_EQ(found(9, 9), all);
}

TEST_F(ScanServiceTest, HidesNothingForAnotherListOfTheSameVersion) {
  const std::multiset<int64_t> all = ScanAlone(RequestFor(0));
  const std::vector<int64_t> ids(all.begin(), all.end());
  takedowns_ = {5, std::make_shared<IdSet>(std::span(ids).first(10)), 0, "ours"};
  while (held_[0]->MaskFor(5) == nullptr || held_[1]->MaskFor(5) == nullptr) Ask();
  const auto found = [&](const Takedowns& list) {
    return IdsIn(
        Await(Scan(RequestFor(0), {.terms = {.takedown_version = 5, .takedown_check = list.Check()}}))
            .payload);
  };
  EXPECT_EQ(found(takedowns_), std::multiset<int64_t>(ids.begin() + 10, ids.end()));
  EXPECT_EQ(found({.digest = "a copy's"}), all);
}

TEST_F(ScanServiceTest, OnlyAListThatEtcdHasNamedStandsInForALaterOne) {
  Takedowns list{5, std::make_shared<IdSet>(items_.ids().first(10))};
  for (const bool vouched : {false, true}) {
    ++list.version;
    list.vouched = vouched;
    held_[0]->Hide(list);
    EXPECT_NE(held_[0]->MaskFor(list.version), nullptr);
    EXPECT_EQ(held_[0]->MaskFor(list.version + 1, /*subsets=*/5) != nullptr, vouched);
  }
}

TEST_F(ScanServiceTest, AGatewayThatWouldIgnoreTheLeaseGetsNothing) {
  takedowns_.lease.until = 1;
  EXPECT_EQ(Ask({.header = {.version = kOldestFrameVersion}}), FrameKind::kHolds);
  EXPECT_EQ(Ask(), FrameKind::kAnswer);
}

TEST_F(ScanServiceTest, HidesAnewWhenAVersionTurnsOutToBeAnotherList) {
  const std::multiset<int64_t> all = ScanAlone(RequestFor(0));
  const std::vector<int64_t> ids(all.begin(), all.end());
  for (const int taken : {20, 10}) {
    takedowns_ = {5, std::make_shared<IdSet>(std::span(ids).first(taken)), 0, absl::StrCat("digest ", taken)};
    for (const auto& shard : held_) {
      ASSERT_TRUE(shard->ClaimHiding(takedowns_));
      shard->Hide(takedowns_);
    }
    EXPECT_EQ(IdsIn(Await(Scan(RequestFor(0), {.terms = {.takedown_version = 5}})).payload),
              std::multiset<int64_t>(ids.begin() + taken, ids.end()));
  }
}

TEST_F(ScanServiceTest, HidesWhatAnEarlierListTookDownButForWhatTheGatewayHasRestored) {
  const std::multiset<int64_t> all = ScanAlone(RequestFor(0));
  const std::vector<int64_t> ids(all.begin(), all.end());
  takedowns_ = {5, std::make_shared<IdSet>(std::span(ids).first(100))};
  for (const auto& shard : held_) shard->Hide(takedowns_);
  const auto tell = [&](uint64_t version, uint32_t subsets, size_t restored) {
    const std::string_view bytes(reinterpret_cast<const char*>(&ids[100 - restored]),
                                 restored * sizeof(int64_t));
    Send({.header = {.name = {"ours", {}}},
          .terms = {version, 77, subsets},
          .sections = Sections({{SectionId::kRestored, bytes}}, nullptr)});
  };
  const auto found = [&](uint64_t version, uint32_t check = 77, uint32_t subsets = 0) {
    return IdsIn(Await(Scan(RequestFor(0), {.terms = {version, check, subsets}})).payload);
  };
  const auto without = [&](int first) { return std::multiset<int64_t>(ids.begin() + first, ids.end()); };
  tell(7, 2, 10);
  tell(8, 3, 30);
  tell(9, 3, 1);
  tell(4, 4, 1);
  EXPECT_EQ(found(8), without(70));
  EXPECT_EQ(found(7), without(90));
  EXPECT_EQ(found(5), without(100));
  EXPECT_EQ(found(7, 78), all) << "another list";
  EXPECT_EQ(found(9), all) << "version 6 may have restored anything";
  EXPECT_EQ(found(4), all) << "version 5 may have added anything";
  EXPECT_EQ(found(10, 77, 3), all) << "a gateway's word holds only for its own list";
}

TEST_F(ScanServiceTest, SaysThatItDrainsAndStillAnswers) {
  service_.Drain();
  const Frame& reply = Await(Scan(RequestFor(0)));
  EXPECT_EQ(reply.header.kind, FrameKind::kAnswer);
  EXPECT_TRUE(reply.report.draining);
}

TEST_F(ScanServiceTest, AnswersEachFrameInItsOwnVersion) {
  for (const uint32_t version : {kOldestFrameVersion, kFrameVersion}) {
    const Frame& reply = Await(Scan(RequestFor(0), {.header = {.version = version}}));
    EXPECT_EQ(reply.header.version, version);
    EXPECT_EQ(reply.report.floor, kKey.id);
    EXPECT_EQ(IdsIn(reply.payload), ScanAlone(RequestFor(0)));
  }
}

TEST_F(ScanServiceTest, DropsOnlyTheFrameWhoseRequiredSectionItDoesNotKnow) {
  EXPECT_EQ(Ask({.sections = Sections({{SectionId{900 | kRequired}, "?"}}, nullptr)}), FrameKind::kDropped);
  EXPECT_EQ(Ask({.sections = Sections({{SectionId{900}, "?"}}, nullptr)}), FrameKind::kAnswer);
}

}  // namespace
}  // namespace genpin
