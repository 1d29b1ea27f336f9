#include "roles/gateway/overload/ticket.h"

#include <gtest/gtest.h>

#include "roles/gateway/api/test_call.h"
#include "roles/gateway/overload/usual_work.h"

namespace genpin {
namespace {

bool CostlyAmongPlainOnes(const Ticket& ticket) { return UsualWork().IsCostly(ticket.work); }

TEST(Ticket, AUsualSeenOrBlockedListIsNotCostlyEvenAmongPlainRequests) {
  v1::CandidatesRequest request;
  const auto ticket = [&] {
    return Ticket(std::make_shared<SilentCall>(), &request, std::chrono::seconds(1));
  };
  request.mutable_item_ids()->Resize(300, 1);
  request.mutable_exclude_bloom()->resize(26 << 10);
  EXPECT_GE(ticket().size, 4);
  EXPECT_FALSE(CostlyAmongPlainOnes(ticket()));
  request.mutable_exclude_bloom()->resize(128 << 10);
  EXPECT_TRUE(CostlyAmongPlainOnes(ticket()));

  request.clear_exclude_bloom();
  auto& blocked = *request.add_filter()->mutable_none_of_ints();
  blocked.Resize(2000, 1);
  EXPECT_FALSE(CostlyAmongPlainOnes(ticket()));
  blocked.Resize(20'000, 1);
  EXPECT_TRUE(CostlyAmongPlainOnes(ticket()));
}

TEST(Ticket, ItemVectorsArePricedByTheirValues) {
  v1::CandidatesRequest request;
  request.set_return_item_vectors(true);
  const auto ticket = [&](size_t dim) {
    return Ticket(std::make_shared<SilentCall>(), &request, std::chrono::seconds(1), dim);
  };
  EXPECT_FALSE(CostlyAmongPlainOnes(ticket(128)));
  EXPECT_TRUE(CostlyAmongPlainOnes(ticket(2048)));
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
