// Sound towers and sound requests get their vectors.
#include <gmock/gmock.h>
#include <google/protobuf/unknown_field_set.h>

#include "search/tower/files_test.h"
#include "search/tower/ports.h"

namespace genpin {
namespace {

using testing::ElementsAre;

v1::CandidatesRequest Viewing(const std::vector<int64_t>& ids) {
  v1::CandidatesRequest request;
  request.mutable_item_ids()->Add(ids.begin(), ids.end());
  return request;
}

TEST_F(TowerFiles, AMeanOfIntegersDoesNotWrapAround) {
  for (const auto& [type, large] :
       {std::pair<const char*, int64_t>("6", INT32_MAX - 9), {"7", INT64_MAX - 9}}) {
    Replace(absl::StrCat(R"(tower (int64[1, h] item_ids, float[1, h] weights) => (float[1, 1] user_vector)
        <int64[1] zero = {0}, int64[1] one = {1}> {
          times = Cast<to=)",
                         type, R"(>(item_ids)
          mean = ReduceMean(times, one)
          first = Gather<axis=1>(times, zero)
          beyond = Sub(mean, first)
          user_vector = Cast<to=1>(beyond)
        })"));
    const std::unique_ptr<Tower> tower = Load().value();
    EXPECT_THAT(tower->EmbedAlone(Viewing({large, large + 3, large + 8})).value(), ElementsAre(3));
    EXPECT_THAT(tower->EmbedAlone(Viewing({-large, -large - 3, -large - 8})).value(), ElementsAre(-3));
  }
}

TEST_F(TowerFiles, UnknownFieldsOfARequestDoNotReachTheTower) {
  Replace(R"(tower (int64[1, h] item_ids, float[1, h] weights, float[1, 1] age) => (float[1, 1] user_vector) {
      user_vector = Identity(age)
    })");
  v1::CandidatesRequest sound;
  (*sound.mutable_features())["age"].add_floats(7);
  // Each is as deep as a gateway parses.
  const auto nest = [](google::protobuf::Message& message, int depth) {
    google::protobuf::UnknownFieldSet* inner = message.GetReflection()->MutableUnknownFields(&message);
    while (depth-- > 0) inner = inner->AddGroup(99);
  };
  std::array requests = {sound, sound};
  nest(requests[0], 100);
  nest(requests[1].mutable_features()->at("age"), 98);
  std::vector<float> vectors(3);
  EXPECT_THAT(Load().value()->Embed({{&sound, requests.data(), &requests[1]}}, vectors),
              testing::Each(absl::OkStatus()));
  EXPECT_THAT(vectors, testing::Each(7));
}

// As a whole it would not fit into a run's memory in float32.
TEST_F(TowerFiles, AFloat16TableIsOnlyLookedUp) {
  constexpr int64_t kRows = 80 << 20;
  onnx::TensorProto table;
  table.set_name("table");
  table.set_data_type(onnx::TensorProto::FLOAT16);
  table.add_dims(kRows);
  table.mutable_raw_data()->resize(2 * kRows);
  table.mutable_raw_data()->back() = 0x40;  // 2.0
  Replace(R"(tower (int64[1, h] item_ids, float[1, h] weights) => (float16[1, 1] user_vector)
      <int64[1] one = {1}> {
        rows = Abs(item_ids)
        views = Gather(table, rows)
        shares = Cast<to=10>(weights)
        weighted = Mul(views, shares)
        user_vector = ReduceSum(weighted, one)
      })",
          {table});
  const auto vector = Load().value()->EmbedAlone(Viewing({kRows - 1, 0, kRows - 1}));
  ASSERT_EQ(vector.status(), absl::OkStatus());
  EXPECT_THAT(*vector, ElementsAre(4));
}

TEST_F(TowerFiles, AFeatureForEachViewIsPaddedAndCutToAFixedLength) {
  Replace(R"(tower (int64[b, 3] item_ids, float[b, 3] weights, float[b, 3] dwell, string[b, 3] topic)
      => (float[b, 6] user_vector) {
        empty = Constant<value = string {""}>()
        blank = Equal(topic, empty)
        blanks = Cast<to=1>(blank)
        user_vector = Concat<axis=1>(dwell, blanks)
      })");
  pb::TowerPorts& ports = *manifest_.mutable_tower_ports() = StandardPorts();
  ports.add_view_features("dwell");
  ports.add_view_features("topic");
  const auto embed = [&](size_t views, const std::vector<float>& dwell) {
    v1::CandidatesRequest request = Viewing(std::vector<int64_t>(views));
    auto& features = *request.mutable_features();
    features["dwell"].mutable_floats()->Add(dwell.begin(), dwell.end());
    v1::Feature& topic = features["topic"];
    for (const float seconds : dwell) topic.add_strings(seconds == 4 ? "" : "cats");
    return Load().value()->EmbedAlone(request).value_or(std::vector<float>());
  };
  EXPECT_THAT(embed(0, {}), ElementsAre(0, 0, 0, 1, 1, 1));
  EXPECT_THAT(embed(2, {1, 2}), ElementsAre(1, 2, 0, 0, 0, 1));
  EXPECT_THAT(embed(5, {1, 2, 3, 4, 5}), ElementsAre(3, 4, 5, 0, 1, 0));
  EXPECT_THAT(embed(2, {1, 2, 9}), ElementsAre(1, 2, 9, 0, 0, 0));  // the caller has padded it
  EXPECT_THAT(embed(2, {1}), testing::IsEmpty());
  ports.set_padding(pb::TowerPorts::LEFT);
  EXPECT_THAT(embed(2, {1, 2}), ElementsAre(0, 1, 2, 1, 0, 0));
  EXPECT_THAT(embed(5, {1, 2, 3, 4, 5}), ElementsAre(3, 4, 5, 0, 1, 0));
}

}  // namespace
}  // namespace genpin
