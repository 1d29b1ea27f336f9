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

namespace genpin {
namespace {

const GenerationKey kKey{7, "digest"};
const ShardName kName("ours", kKey, 0);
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
  std::vector<int64_t> ids_ = std::vector<int64_t>(1000);
  std::vector<float> values_ = std::vector<float>(ids_.size() * 16);
};

class ScanServiceTest : public testing::Test {
 protected:
  ScanServiceTest() {
    std::filesystem::create_directories(directory_);
    CHECK_OK(BuildIndex(items_, {.shards = 1, .training_run = "run"}, directory_, [](auto...) {}));
    const pb::IndexDescription index = ReadIndexDescription(directory_).value();
    searcher_ = Searcher::Open(index, {}, directory_ / index.routing().name()).value();
    held_->data = Shard::Open(index, {}, 0, directory_ / index.shards(0).name()).value();
    held_->key = kKey;
    CHECK_OK(service_.Listen("127.0.0.1:0"));
    channel_ =
        Channel::Connect(io_, absl::StrCat("127.0.0.1:", service_.port()),
                         {.budget = std::make_shared<ByteBudget>(1 << 30),
                          .on_frame = [this](const Frame& reply) { replies_[reply.header.id] = reply; },
                          .on_close = [](const absl::Status& why) { ADD_FAILURE() << why; }});
    Send({});
  }
  ~ScanServiceTest() override { std::filesystem::remove_all(directory_); }

  std::string RequestFor(size_t row) const {
    const Query query{.vector = items_.Row(row)};
    return SearchBatch(*searcher_, {&query, 1}, nullptr).Plan();
  }

  std::string ScanAlone(std::string_view request) const {
    const std::unique_ptr<ScanJob> job = ScanJob::Parse(request, items_.dim());
    Scanner().Scan(*held_->data, 0, held_->data->runs(), std::array{job.get()});
    return job->Reply();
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

  const Frame& Ask(const ShardName& name, uint32_t time_us = kAmpleTimeUs) {
    return Await(Send({.header = {.time_us = time_us, .name = name}, .sections = {RequestFor(0)}}));
  }

  const Path directory_ = Path(testing::TempDir()) / absl::StrCat("scan_service_", getpid());
  const RandomItems items_;
  std::unique_ptr<Searcher> searcher_;
  const std::shared_ptr<ReplicaGeneration> held_ = std::make_shared<ReplicaGeneration>();
  prometheus::Registry registry_;
  ReplicaMetrics metrics_{registry_};
  ScanService service_{{.find = [this](uint64_t id) { return id == kKey.id ? held_ : nullptr; },
                        .floor = [] { return kKey.id; },
                        .cluster_id = [] { return "ours"; }},
                       metrics_};
  boost::asio::io_context io_;
  std::shared_ptr<Channel> channel_;
  uint64_t last_id_ = 0;
  std::map<uint64_t, Frame> replies_;
};

TEST_F(ScanServiceTest, EachSectionOfEachFrameGetsItsOwnReply) {
  const std::vector<std::string> requests = {RequestFor(1), "malformed", RequestFor(2), RequestFor(3)};
  std::map<uint64_t, std::vector<std::string_view>> sent;
  for (size_t i = 0; i < 12; ++i) {
    const std::vector<std::string_view> sections(requests.begin() + i % 4, requests.end());
    const FrameKind kind = i == 5 ? FrameKind::kAudit : FrameKind::kScan;
    sent[Send({.header = {.kind = kind, .time_us = kAmpleTimeUs, .name = kName}, .sections = sections})] =
        sections;
  }
  for (const auto& [id, sections] : sent) {
    const Frame& reply = Await(id);
    EXPECT_EQ(reply.header.name, kName);
    ASSERT_EQ(reply.sections.size(), sections.size());
    for (size_t i = 0; i < sections.size(); ++i) EXPECT_EQ(reply.sections[i], ScanAlone(sections[i]));
  }
}

TEST_F(ScanServiceTest, AnswersOnlyAnExactMatch) {
  EXPECT_EQ(Ask(kName).header.kind, FrameKind::kAnswer);
  for (const ShardName& other : {ShardName("ours", {8, "digest"}, 0), ShardName("ours", {7, "other"}, 0),
                                 ShardName("ours", kKey, 1), ShardName("theirs", kKey, 0)}) {
    const Frame& reply = Ask(other);
    EXPECT_EQ(reply.header.kind, FrameKind::kNotHeld);
    EXPECT_TRUE(reply.sections.empty());
  }
}

TEST_F(ScanServiceTest, NamesTheFloorForARetiredGeneration) {
  const Frame& reply = Ask(ShardName("ours", {6, "digest"}, 0));
  EXPECT_EQ(reply.header.kind, FrameKind::kRetired);
  EXPECT_EQ(reply.header.floor, kKey.id);
}

TEST_F(ScanServiceTest, DropsAFrameThatNobodyWaitsFor) {
  EXPECT_EQ(Ask(kName, /*time_us=*/0).header.kind, FrameKind::kDropped);
}

TEST_F(ScanServiceTest, NumbersItsBusyGatewaysOnceTheyAreMany) {
  std::set<int> seats;
  size_t replies = 0;
  std::vector<std::shared_ptr<Channel>> gateways;
  const std::string request = RequestFor(0);
  const auto await = [&](size_t count) {
    for (replies = 0; replies < count;) CHECK_GT(io_.run_one_for(std::chrono::seconds(120)), 0);
  };
  const auto seats_of = [&](size_t count) {
    while (gateways.size() < count) {
      gateways.push_back(Channel::Connect(io_, absl::StrCat("127.0.0.1:", service_.port()),
                                          {.budget = std::make_shared<ByteBudget>(1 << 30),
                                           .on_frame =
                                               [&](const Frame& reply) {
                                                 seats.insert(reply.header.beat);
                                                 ++replies;
                                               },
                                           .on_close = [](const absl::Status&) {}}));
      gateways.back()->Send({});
      await(1);
    }
    for (int wave = 0; wave < 2; ++wave) {
      seats.clear();
      for (const auto& gateway : gateways) {
        gateway->Send({.header = {.beat = 1, .time_us = kAmpleTimeUs, .name = kName}, .sections = {request}});
      }
      await(count);
    }
    return seats;
  };
  EXPECT_EQ(seats_of(5), std::set{0});
  EXPECT_EQ(seats_of(7), (std::set{1, 2, 3, 4, 5, 6, 7}));
}

TEST_F(ScanServiceTest, SaysThatItDrainsAndStillAnswers) {
  service_.Drain();
  const Frame& reply = Ask(kName);
  EXPECT_EQ(reply.header.kind, FrameKind::kAnswer);
  EXPECT_TRUE(reply.header.draining);
}

}  // namespace
}  // namespace genpin
