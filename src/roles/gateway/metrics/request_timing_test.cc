#include "roles/gateway/metrics/request_timing.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/log/log_sink.h"
#include "absl/log/log_sink_registry.h"
#include "absl/strings/str_cat.h"
#include "roles/gateway/api/test_call.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kTrace = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01";
constexpr Instant kArrived = Instant() + 1h;

RoundResult AnsweredBy(const std::string& replica, Duration sent, Duration answered, Duration held) {
  RoundResult result;
  result.answers.emplace_back();
  result.departed = kArrived + 6us;
  result.last_replica = replica;
  result.last_sent = kArrived + sent;
  result.last_answered = kArrived + answered;
  result.last_in_replica = held;
  return result;
}

Trail After(const Trail* earlier, const RoundResult& result, Duration ended) {
  return Trail::After(earlier, kArrived + 1us, kArrived + 3us, result, kArrived + ended);
}

class RequestTiming : public testing::Test, public absl::LogSink {
 protected:
  RequestTiming() {
    absl::AddLogSink(this);
    timings_.Configure("gateway-0", 100ms);
    ticket_.call->arrived = kArrived;
  }
  ~RequestTiming() override { absl::RemoveLogSink(this); }
  void Send(const absl::LogEntry& entry) override { lines_.emplace_back(entry.text_message()); }

  std::string StepsOf(const Trail& trail, Duration total) {
    ticket_.trail = std::make_shared<Trail>(trail);
    const v1::Timing timing = timings_.TimingOf(ticket_, kArrived, kArrived + total);
    std::string text;
    for (const auto& step : timing.steps()) absl::StrAppend(&text, step.name(), "=", step.micros(), " ");
    return absl::StrCat(text, timing.slowest_replica(), ":", timing.in_replica_micros(), "/",
                        timing.slowest_replica_micros());
  }
  void End(Duration total) {
    timings_.LogIfSlow(ticket_, *ticket_.call, absl::StatusCode::kOk, kArrived + total);
  }

  RequestTimings timings_;
  v1::CandidatesRequest request_;
  Ticket ticket_{std::make_shared<SilentCall>(), &request_, 1s};
  std::vector<std::string> lines_;
};

TEST_F(RequestTiming, NamesEachStepAndTheSlowestReplicaOfAllRounds) {
  const Trail first = After(nullptr, AnsweredBy("a", 10us, 21us, 6us), 21us);
  EXPECT_EQ(StepsOf(first, 28us), "gather=1 plan=2 join=3 hedge=4 network=5 replica=6 merge=7 a:6/11");
  const Trail second = After(&first, AnsweredBy("b", 30us, 70us, 90us), 70us);
  EXPECT_EQ(StepsOf(After(&second, AnsweredBy("c", 75us, 80us, 1us), 80us), 88us),
            "gather=1 plan=2 join=3 hedge=4 network=5 replica=6 later_rounds=59 merge=8 b:40/40");
}

TEST_F(RequestTiming, BlamesNoReplicaThatAnsweredForOneThatDidNot) {
  RoundResult partial = AnsweredBy("a", 10us, 21us, 6us);
  partial.missing = {3};
  EXPECT_EQ(StepsOf(After(nullptr, partial, 600us), 607us),
            "gather=1 plan=2 join=3 hedge=4 network=5 replica=6 missing_shards=579 merge=7 a:6/11");
  EXPECT_EQ(StepsOf(After(nullptr, {}, 600us), 600us),
            "gather=1 plan=2 join=0 hedge=0 network=0 replica=0 missing_shards=597 merge=0 :0/0");
}

TEST_F(RequestTiming, LogsABurstAndThenCountsWhatItSkips) {
  End(99ms);
  EXPECT_TRUE(lines_.empty());
  for (int i = 0; i < RequestTimings::kBurst + 5; ++i) End(100ms);
  ASSERT_EQ(lines_.size(), RequestTimings::kBurst);
  EXPECT_EQ(lines_[0], "slow request: outcome=OK total_us=100000 gather_us=100000 rounds=0");
  ticket_.call->trace_parent = net::TraceParent(kTrace);
  End(100ms + RequestTimings::kInterval);
  End(100ms + RequestTimings::kInterval);
  EXPECT_EQ(lines_.size(), RequestTimings::kBurst + 1);
  EXPECT_THAT(lines_.back(), HasSubstr(absl::StrCat("traceparent=", kTrace, " skipped_before=5")));
}

TEST(TraceParent, KeepsOnlyTheStandardsForm) {
  const std::string sound(kTrace);
  for (const std::string& bad :
       {std::string(), std::string("user-17"), sound + "-more", sound.substr(1), "zz" + sound.substr(2)})
    EXPECT_EQ(net::TraceParent(bad).text(), "") << bad;
  const std::string later = "01" + sound.substr(2);
  EXPECT_EQ(net::TraceParent(later + "-more").text(), later);
}

}  // namespace
}  // namespace genpin
