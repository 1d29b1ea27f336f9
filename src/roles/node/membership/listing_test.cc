#include "roles/node/membership/listing.h"

#include <gmock/gmock.h>

#include <map>
#include <vector>

namespace genpin {
namespace {

pb::NodeStatus Status(uint64_t floor, const std::map<uint64_t, std::vector<uint32_t>>& ready) {
  pb::NodeStatus status;
  status.mutable_floor()->set_id(floor);
  status.mutable_member()->set_name("a");
  for (const auto& [generation, shards] : ready) {
    pb::Member::Ready& one = *status.mutable_member()->add_ready();
    one.set_generation(generation);
    one.mutable_shards()->Assign(shards.begin(), shards.end());
  }
  return status;
}

TEST(Listing, ARolloutLeavesItAsItIs) {
  const std::string listed = ListingOf(Status(5, {{5, {0, 1}}}), "");
  for (const pb::NodeStatus& status :
       {Status(5, {{5, {0, 1}}, {6, {0}}}), Status(5, {{5, {0, 1}}, {6, {0, 1}}}),
        Status(6, {{5, {0, 1}}, {6, {0, 1}}}), Status(6, {{6, {0, 1}}})}) {
    EXPECT_EQ(ListingOf(status, listed), listed);
  }
}

TEST(Listing, AReplicaThatWasLeftBehindSaysSo) {
  pb::Member member;
  ASSERT_TRUE(member.ParseFromString(ListingOf(Status(6, {{5, {0}}}), ListingOf(Status(5, {{5, {0}}}), ""))));
  ASSERT_EQ(member.ready_size(), 1);
  EXPECT_EQ(member.ready(0).generation(), 6);
  EXPECT_THAT(member.ready(0).shards(), testing::IsEmpty());
}

}  // namespace
}  // namespace genpin
