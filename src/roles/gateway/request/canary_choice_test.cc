#include "roles/gateway/request/canary_choice.h"

#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "roles/gateway/api/test_call.h"
#include "roles/gateway/generation.h"

namespace genpin {
namespace {

TEST(PlaceOfKey, GivesEachDrawItsShareOfOtherKeys) {
  constexpr int kUsers = 200'000;
  for (const bool binary : {false, true}) {
    int first = 0;
    int both = 0;
    for (int64_t user = 0; user < kUsers; ++user) {
      const std::string key =
          binary ? std::string(reinterpret_cast<const char*>(&user), sizeof user) : absl::StrCat(user);
      first += PlaceOfKey(key, 8) < 10 ? 1 : 0;
      both += PlaceOfKey(key, 8) < 10 && PlaceOfKey(key, 9) < 10 ? 1 : 0;
    }
    EXPECT_NEAR(first, 0.1 * kUsers, 0.003 * kUsers);
    EXPECT_NEAR(both, 0.01 * kUsers, 0.001 * kUsers);
  }
}

TEST(PlaceOfKey, IsTheSameInEveryRelease) { EXPECT_NEAR(PlaceOfKey("user-17", 8), 31.304738, 1e-6); }

TEST(FallsBack, OnlyIfTheCanarysTowerWasAsked) {
  prometheus::Registry registry;
  CanaryTally tally(registry, "default");
  const auto falls_back = [&](const v1::CandidatesRequest& request, const absl::Status& why) {
    Ticket ticket(std::make_shared<SilentCall>(), &request, std::chrono::seconds(1));
    ticket.arm = &tally.canary;
    return FallsBack(ticket, why);
  };
  EXPECT_TRUE(falls_back({}, absl::InvalidArgumentError("the tower fails on this value")));
  EXPECT_FALSE(falls_back({}, absl::UnavailableError("the tower is starting again")));
  v1::CandidatesRequest of_its_user;
  of_its_user.set_min_generation(2);
  EXPECT_TRUE(falls_back(of_its_user, absl::InvalidArgumentError("the tower fails on this value")));
  v1::CandidatesRequest similar;
  similar.add_like_item_ids(7);
  EXPECT_FALSE(falls_back(similar, absl::UnavailableError("it may be on a missing shard")));
  v1::CandidatesRequest own;
  own.add_query_vectors();
  EXPECT_FALSE(falls_back(own, absl::InvalidArgumentError("it has another length")));
}

TEST(TakeForCanary, CountsACallersVectorsOnlyIfBothSidesCanUseThem) {
  prometheus::Registry registry;
  CanaryTally tally(registry, "default");
  const auto of_run = [](const std::string& run) {
    auto generation = std::make_shared<GatewayGeneration>();
    generation->training_run = run;
    return generation;
  };
  for (const double percent : {1e-9, 100.}) {
    const Pin pin{
        .generation = of_run("old"), .canary = of_run("new"), .canary_id = 2, .canary_percent = percent};
    v1::CandidatesRequest request;
    request.set_routing_key("user");
    const auto counts_with = [&](const std::string& run) {
      request.add_query_vectors()->set_training_run(run);
      Tickets tickets{Ticket(std::make_shared<SilentCall>(), &request, std::chrono::seconds(1))};
      const Tickets taken = TakeForCanary(pin, tickets, tally);
      return (taken.empty() ? tickets : taken).at(0).arm != nullptr;
    };
    EXPECT_FALSE(counts_with("old"));
    EXPECT_TRUE(counts_with("new"));
    request.set_generation(1);
    EXPECT_FALSE(counts_with("new"));
  }
}

TEST(CanaryTally, BeginsAnewWithEachCanary) {
  prometheus::Registry registry;
  CanaryTally tally(registry, "default");
  tally.Follow(2);
  tally.canary.Failed();
  tally.FailedAlone("why");
  tally.Follow(4);
  tally.Follow(2);
  tally.canary.Answered(std::chrono::milliseconds(39), /*partial=*/false);
  tally.canary.Answered(std::chrono::milliseconds(41), /*partial=*/true);
  const pb::CanaryReport report = tally.Report();
  EXPECT_EQ(report.generation(), 4);
  EXPECT_EQ(report.failed_alone() + report.canary().refused(), 0);
  EXPECT_EQ(report.canary().answered(), 2);
  EXPECT_EQ(report.canary().partial(), 1);
  EXPECT_EQ(report.canary().late(0), 1);
  EXPECT_EQ(report.canary().late(1), 0);
}

}  // namespace
}  // namespace genpin
