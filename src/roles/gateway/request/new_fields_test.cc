#include "roles/gateway/request/new_fields.h"

#include <gmock/gmock.h>

#include "google/protobuf/text_format.h"

namespace genpin {
namespace {

using testing::HasSubstr;

// The request gets so many more conditions.
std::string_view FieldOf(const std::string& text, int conditions = 0) {
  v1::CandidatesRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
  for (int i = 0; i < conditions; ++i) request.add_filter()->set_min(1);
  return NewFieldOf(request);
}

TEST(NewFields, AreThoseThatReachTheReplicas) {
  EXPECT_EQ(FieldOf("boosts {weight: 1}"), "`boosts`");
  EXPECT_EQ(FieldOf("sources {count: 1} sources {boosts {weight: 1}} sources {count: 1}"), "`boosts`");
  EXPECT_EQ(FieldOf("filter {min: 1} filter {either {all {min: 1}}}"), "`either`");
  EXPECT_EQ(FieldOf("sources {filter {either {all {min: 1}}}}"), "`either`");
  EXPECT_EQ(FieldOf("return_attributes: 'age'"), "`return_attributes`");
  EXPECT_THAT(FieldOf("", 65), HasSubstr("over 64"));
  EXPECT_THAT(FieldOf("sources {filter {min: 1}}", 64), HasSubstr("over 64"));
  EXPECT_EQ(FieldOf("generation: 1 sources {filter {min: 1}} sources {filter {min: 2}}", 63), "");
}

TEST(NewFields, WaitForTheLastLiveReplicaOfAnEarlierRelease) {
  const auto replica = [](const char* name, bool before_08, bool live) {
    return std::make_shared<const ReplicaEntry>(
        ReplicaEntry{.name = name, .live = live, .before_08 = before_08});
  };
  ReplicaList replicas = {replica("new", false, true), replica("gone", true, false)};
  EXPECT_EQ(EarlierReplica(replicas), nullptr);
  replicas.push_back(replica("replica-2", true, true));
  ASSERT_EQ(EarlierReplica(replicas), replicas.back().get());

  v1::CandidatesRequest request;
  EXPECT_TRUE(WhyNotWith(*replicas.back(), request).ok());
  request.add_boosts();
  const absl::Status status = WhyNotWith(*replicas.back(), request);
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(status.message(), testing::AllOf(HasSubstr("`boosts`"), HasSubstr("replica-2")));
}

}  // namespace
}  // namespace genpin
