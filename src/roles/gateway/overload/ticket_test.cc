#include "roles/gateway/overload/ticket.h"

#include <gtest/gtest.h>

#include "roles/gateway/api/test_call.h"

namespace genpin {
namespace {

TEST(Ticket, AUsualSeenOrBlockedListIsCostlyOnlyOnceItHasProvedSo) {
  v1::CandidatesRequest request;
  const auto ticket = [&] {
    return Ticket(std::make_shared<SilentCall>(), &request, std::chrono::seconds(1));
  };
  request.mutable_item_ids()->Resize(300, 1);
  request.mutable_exclude_bloom()->resize(26 << 10);
  EXPECT_GE(ticket().size, Ticket::kCostlyWork);
  EXPECT_FALSE(ticket().costly);
  EXPECT_TRUE(ticket().CostlyAt(ticket().size + 1));
  request.mutable_exclude_bloom()->resize(128 << 10);
  EXPECT_TRUE(ticket().costly);

  request.clear_exclude_bloom();
  auto& blocked = *request.add_filter()->mutable_none_of_ints();
  blocked.Resize(2000, 1);
  EXPECT_FALSE(ticket().costly);
  blocked.Resize(20'000, 1);
  EXPECT_TRUE(ticket().costly);
}

TEST(Ticket, ItemVectorsArePricedByTheirValues) {
  v1::CandidatesRequest request;
  request.set_return_item_vectors(true);
  const auto ticket = [&](size_t dim) {
    return Ticket(std::make_shared<SilentCall>(), &request, std::chrono::seconds(1), dim);
  };
  EXPECT_FALSE(ticket(128).costly);
  EXPECT_TRUE(ticket(2048).costly);
  EXPECT_GT(ticket(2048).size, 10 * ticket(128).size);
}

TEST(Ticket, AFewItemVectorsCostWhatTheLeastSearchBrings) {
  v1::CandidatesRequest request;
  request.set_return_item_vectors(true);
  const auto size = [&](uint32_t count) {
    request.set_count(count);
    return Ticket(std::make_shared<SilentCall>(), &request, std::chrono::seconds(1), 2048).size;
  };
  EXPECT_EQ(size(1), size(200));
}

}  // namespace
}  // namespace genpin
