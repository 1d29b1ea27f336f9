#include "commands/load/load.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <set>

#include "absl/strings/str_split.h"
#include "base/json.h"
#include "commands/load/tally.h"
#include "google/protobuf/struct.pb.h"
#include "roles/gateway/api/test_gateway.h"

namespace genpin {
namespace {

constexpr int64_t kMs = 1'000'000;

// 100 requests a second for 60 s, each answered in 5 ms unless `change` says otherwise.
pb::LoadSummary Minute(const std::function<void(int index, Event&)>& change) {
  Tally tally(0);
  for (int index = 0; index < 6000; ++index) {
    Event event{.sent_ns = index * 10 * kMs, .received_ns = ((index * 10) + 5) * kMs};
    change(index, event);
    tally.Add(event);
  }
  return tally.Summary();
}

TEST(Tally, OnePercentOfAWindowMayBeLate) {
  const auto late = [](int first, int count) {
    return Minute([=](int index, Event& event) {
      event.received_ns += index >= first && index < first + count ? 36 * kMs : 0;
    });
  };
  EXPECT_TRUE(late(100, 10).sustained());
  EXPECT_FALSE(late(100, 11).sustained());
  // Six in one fixed window and six in the next are twelve in a window between them.
  const pb::LoadSummary straddling = late(994, 12);
  EXPECT_FALSE(straddling.sustained());
  EXPECT_EQ(straddling.late(), 12);
  EXPECT_EQ(straddling.windows(1).late(), 6);
  EXPECT_NEAR(straddling.worst_window_p99_ms(), 41, 0.5);
  EXPECT_NEAR(straddling.p99_ms(), 5, 0.05);
}

TEST(Tally, GivesTheWorstSecondAndTheTimeOfRefusals) {
  const pb::LoadSummary summary = Minute([](int index, Event& event) {
    if (index == 150 || index == 151) event.received_ns += 95 * kMs;
    if (index < 5000) return;
    event.code = 8;
    event.received_ns += 15 * kMs;
  });
  EXPECT_NEAR(summary.worst_second_p99_ms(), 100, 1);
  EXPECT_NEAR(summary.worst_window_p99_ms(), 5, 0.05);
  EXPECT_NEAR(summary.refusal_p99_ms(), 20, 0.2);
}

TEST(Tally, OneInAThousandMayBeIncomplete) {
  EXPECT_TRUE(Minute([](int index, Event& event) { event.partial = index % 1000 == 0; }).sustained());
  const pb::LoadSummary summary = Minute([](int index, Event& event) {
    event.partial = index % 1000 == 0;
    if (index == 1) event.code = 8;
  });
  EXPECT_FALSE(summary.sustained());
  EXPECT_EQ(summary.complete(), 5993);
  EXPECT_EQ(summary.partial(), 6);
  EXPECT_EQ(summary.refusals().at("RESOURCE_EXHAUSTED"), 1);
  EXPECT_FALSE(Tally(0).Summary().sustained());
}

class Load : public testing::TestWithParam<LoadOptions::Interface> {
 protected:
  Load() {
    options.gateways = {GetParam() == LoadOptions::Interface::kHttp ? gateway.http : gateway.grpc};
    requests.emplace_back().add_item_ids(9'007'199'254'740'993);
  }
  ~Load() override {
    std::filesystem::remove(options.record);
    std::filesystem::remove(options.record.string() + ".events");
    std::filesystem::remove(options.record.string() + ".details");
  }

  TestGateway gateway;
  LoadOptions options{.interface = GetParam(),
                      .rate = 200,
                      .seconds = 2,
                      .record = Path(testing::TempDir()) / absl::StrCat("load-record-", getpid()),
                      .sample = 100};
  std::vector<v1::CandidatesRequest> requests;
  std::atomic<bool> stop = false;
};

INSTANTIATE_TEST_SUITE_P(, Load,
                         testing::Values(LoadOptions::Interface::kStream, LoadOptions::Interface::kUnary,
                                         LoadOptions::Interface::kHttp));

TEST_P(Load, RecordsEveryOutcomeAndASampleOfChangedRequests) {
  options.warmup_seconds = 0.5;
  const pb::LoadSummary summary = RunLoad(options, requests, stop).value();
  EXPECT_NEAR(summary.sent(), 400, 120);  // six standard deviations
  EXPECT_EQ(summary.complete(), summary.sent());
  EXPECT_GT(gateway.received, summary.sent());
  EXPECT_EQ(std::filesystem::file_size(options.record.string() + ".events"), summary.sent() * sizeof(Event));

  std::set<double> weights;
  std::vector<double> times;
  const std::string record = ReadFile(options.record).value();
  for (const std::string_view line : absl::StrSplit(record, '\n', absl::SkipEmpty())) {
    google::protobuf::Struct entry;
    ASSERT_TRUE(FromJson(line, entry).ok());
    const auto first = [&](const char* part, const char* field) {
      return entry.fields().at(part).struct_value().fields().at(field).list_value().values(0);
    };
    const double weight = first("request", "weights").number_value();
    EXPECT_NEAR(weight, 1, 0.1001);
    EXPECT_EQ(first("response", "scores").number_value(), weight);
    EXPECT_EQ(first("response", "item_ids").string_value(), "9007199254740993");
    EXPECT_EQ(first("response", "user_vector").number_value(), 1);
    weights.insert(weight);
    times.push_back(entry.fields().at("sent_ns").number_value());
  }
  ASSERT_EQ(times.size(), 100);
  EXPECT_GT(weights.size(), 95);
  EXPECT_GT(times.back() - times.front(), 1500 * kMs);
}

TEST_P(Load, RecordsWhichRequestEachOutcomeIsOf) {
  requests.emplace_back().add_item_ids(7);
  requests.back().add_item_ids(8);
  options.seconds = 0.5;
  const size_t sent = RunLoad(options, requests, stop).value().sent();
  std::vector<Event> events(sent);
  std::vector<EventDetails> details(sent);
  const std::string record = options.record.string();
  ASSERT_TRUE(File::Open(record + ".events", O_RDONLY)->Read(0, events.data(), sent * sizeof(Event)).ok());
  ASSERT_TRUE(
      File::Open(record + ".details", O_RDONLY)->Read(0, details.data(), sent * sizeof(EventDetails)).ok());
  ASSERT_GT(sent, 30);
  for (size_t i = 0; i < sent; ++i)
    EXPECT_EQ(events[i].items, requests.at(details[i].request).item_ids_size());
}

TEST_P(Load, KeepsSendingWhileNothingIsAnsweredAndStopsOnRequest) {
  gateway.Hold();
  options.seconds = 1000;
  const std::jthread stopper([&] {
    Eventually([&] { return gateway.received >= 50; });
    stop = true;
  });
  const pb::LoadSummary summary = RunLoad(options, requests, stop).value();
  EXPECT_GE(summary.sent(), 50);
  EXPECT_EQ(summary.refusals().at("DEADLINE_EXCEEDED"), summary.sent());
  EXPECT_FALSE(summary.sustained());
  gateway.Release();
}

}  // namespace
}  // namespace genpin
