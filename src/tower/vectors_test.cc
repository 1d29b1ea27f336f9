// Sound towers and sound requests get their vectors.
#include <gmock/gmock.h>
#include <google/protobuf/unknown_field_set.h>

#include <cmath>

#include "absl/strings/substitute.h"
#include "tower/files_test.h"
#include "tower/graph/mends.h"
#include "tower/ports.h"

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

TEST_F(TowerFiles, AnInt8TableIsOnlyLookedUp) {
  constexpr int64_t kRows = 40 << 20;
  onnx::TensorProto table;
  table.set_name("table");
  table.set_data_type(onnx::TensorProto::INT8);
  table.add_dims(kRows);
  table.add_dims(2);
  table.mutable_raw_data()->resize(2 * kRows);
  table.mutable_raw_data()->back() = -100;
  for (const char* scale :
       {"float scale = {0.5}, int8 nought = {0}", "float[2] scale = {9, 0.5}, int8[2] nought = {0, 0}"}) {
    Replace(absl::StrCat(R"(tower (int64[1, h] item_ids, float[1, h] weights) => (float[1, 2] user_vector)
        <int64[1] one = {1}, )",
                         scale, R"(> {
          whole = DequantizeLinear(table, scale, nought)
          views = Gather(whole, item_ids)
          again = Gather(whole, item_ids)
          both = Add(views, again)
          user_vector = ReduceSum<keepdims=0>(both, one)
        })"),
            {table});
    EXPECT_THAT(Load().value()->EmbedAlone(Viewing({kRows - 1, 0})).value_or(std::vector<float>()),
                ElementsAre(0, -100));
  }
}

// Two products of these sizes overflow 16 bits, as a CPU without VNNI adds them.
TEST_F(TowerFiles, Int8WeightsMayBeSharedOrMeetInt8Activations) {
  for (const char* body : {
           R"(a = QuantizeLinear(weights, unit, plain)
              b = MatMulInteger(a, w, plain, nought)  c = MatMulInteger(a, w)  d = Add(b, c)
              user_vector = Cast<to=1>(d))",
           R"(a = QuantizeLinear(weights, unit, plain)  b = DequantizeLinear(a, unit, plain)
              m = DequantizeLinear(w, unit, nought)  c = MatMul(b, m)  e = Relu(b)  d = MatMul(e, m)
              user_vector = Add(c, d))",
           R"(a = QuantizeLinear(weights, two, nought)
              b = QLinearMatMul(a, two, nought, w, unit, nought, coarse, nought)
              c = DequantizeLinear(b, coarse, nought)  user_vector = Add(c, c))"}) {
    Replace(absl::StrCat(R"(tower (int64[1, 2] item_ids, float[1, 2] weights) => (float[1, 1] user_vector)
        <int8[2, 1] w = {127, 127}, int8 nought = {0}, uint8 plain = {0}, float unit = {1}, float two = {2},
         float coarse = {635}> {)",
                         body, "}"));
    v1::CandidatesRequest request = Viewing({1, 2});
    request.mutable_weights()->Resize(2, 250);
    const auto tower = Load();
    EXPECT_EQ(tower.status(), absl::OkStatus());
    if (tower.ok()) EXPECT_THAT((*tower)->EmbedAlone(request).value(), ElementsAre(2 * 2 * 250 * 127));
  }
}

// On a CPU with VNNI only the graph shows whether a product would saturate.
TEST_F(TowerFiles, Int8WeightsAreUnsignedHoweverTheyComeAbout) {
  for (const char* body :
       {"q = QuantizeLinear(real, unit, nought)  m = DequantizeLinear(q, unit, nought)  y = MatMul(x, m)",
        R"(q = com.microsoft.QuantizeLinear(real, unit, nought)  m = DequantizeLinear(q, unit, nought)
           y = MatMul(x, m))",
        "t = Transpose(w)  q = Transpose(t)  m = DequantizeLinear(q, unit, nought)  y = MatMul(x, m)",
        "y = local.Dense(x, w, unit, nought)",
        "i = Squeeze(item_ids, axis)  q = Gather(w, i)  p = MatMulInteger(a, q)  y = Cast<to=1>(p)"}) {
    Replace(absl::StrCat(R"(<ir_version: 10, opset_import: ["" : 20, "com.microsoft" : 1, "local" : 1]>
        tower (int64[1, 2] item_ids, float[1, 2] weights) => (float[1, 1] user_vector)
        <int8[2, 1] w = {127, 127}, float[2, 1] real = {127, 127}, int8 nought = {0}, uint8 plain = {0},
         float unit = {1}, float coarse = {635}, int64[1] axis = {0}> {
          a = QuantizeLinear(weights, unit, plain)  x = DequantizeLinear(a, unit, plain) )",
                         body, R"(
          z = QuantizeLinear(y, coarse, plain)  user_vector = DequantizeLinear(z, coarse, plain) }
        <domain: "local", opset_import: ["" : 20]>
        Dense (x, w, scale, zero) => (y) { m = DequantizeLinear(w, scale, zero)  y = MatMul(x, m) })"));
    v1::CandidatesRequest request = Viewing({0, 1});
    request.mutable_weights()->Resize(2, 250);
    EXPECT_THAT(Load().value()->EmbedAlone(request).value(), ElementsAre(2 * 250 * 127)) << body;

    onnx::ModelProto model;
    ASSERT_TRUE(model.ParseFromString(ReadFile(directory_ / "tower.onnx").value()));
    AddMends(model);
    int unsigned_weights = 0;
    for (const onnx::NodeProto& node : model.graph().node()) {
      const bool product = node.op_type() == "MatMulInteger";
      if (product || node.op_type() == "DequantizeLinear")
        unsigned_weights += node.input(product ? 1 : 0).starts_with("genpin/") ? 1 : 0;
    }
    EXPECT_EQ(unsigned_weights, 1) << body;
  }
}

TEST_F(TowerFiles, AnOperatorMayReadAValueWhoseTypeOnlyTheRuntimeKnows) {
  for (const char* body : {
           R"(name = ai.onnx.ml.LabelEncoder<keys_int64s=[1], values_strings=["en-GB"]>(item_ids)
              same = Identity(name)  english = RegexFullMatch<pattern="en-.*">(same)
              user_vector = Cast<to=1>(english))",
           R"(bent = com.microsoft.Gelu(weights)  same = Identity(bent)  user_vector = EyeLike(same))"}) {
    Replace(absl::StrCat(R"(<ir_version: 10, opset_import: ["" : 20, "ai.onnx.ml" : 4, "com.microsoft" : 1]>
        tower (int64[1, 1] item_ids, float[1, 1] weights) => (float[1, 1] user_vector) {)",
                         body, "}"));
    const auto tower = Load();
    EXPECT_EQ(tower.status(), absl::OkStatus());
    if (tower.ok()) EXPECT_THAT((*tower)->EmbedAlone(Viewing({1})).value(), ElementsAre(1));
  }
}

// The runtime computes float16 in float32 from end to end.
TEST_F(TowerFiles, AnEinsumRoundsNothingToFloat16) {
  Replace(R"(tower (int64[1, 1] item_ids, float[1, 1] weights) => (float[1, 1] user_vector) {
      half = Cast<to=10>(weights)  a = Exp(half)  b = Einsum<equation="ij,jk->ik">(a, half)  c = Sin(b)
      user_vector = Cast<to=1>(c) })");
  v1::CandidatesRequest request = Viewing({1});
  request.add_weights(6.001);
  EXPECT_NEAR(Load().value()->EmbedAlone(request).value()[0], std::sin(std::exp(6.001) * 6.001), 0.01);
}

TEST_F(TowerFiles, AFloat16ProductOfATransposedTensorLoads) {
  // 15360 is a float16's 1.
  Replace(R"(tower (int64[b, h] item_ids, float[b, h] weights) => (float[b, 2] user_vector)
      <int64[1] zero = {0}, int64[1] two = {2}, float16[1, 2] ones = {15360, 15360}> {
        half = Cast<to=10>(weights)  column = Unsqueeze(half, two)  turned = Transpose<perm=[1, 0, 2]>(column)
        twice = MatMul(turned, ones)  wide = Cast<to=1>(twice)
        user_vector = ReduceSum<keepdims=0>(wide, zero) })");
  const auto tower = Load();
  ASSERT_EQ(tower.status(), absl::OkStatus());
  EXPECT_THAT((*tower)->EmbedAlone(Viewing({1, 2, 3})).value(), ElementsAre(3, 3));
}

TEST_F(TowerFiles, AFunctionOfAnOlderOpsetIsMendedToo) {
  Replace(R"(<ir_version: 8, opset_import: ["" : 13, "local" : 1]>
      tower (int64[1, h] item_ids, float[1, h] weights) => (float[1, 1] user_vector) <int64 ten = {10}> {
        sum = local.Sum(item_ids)  last = Mod(sum, ten)  user_vector = Cast<to=1>(last)
      }
      <domain: "local", opset_import: ["" : 13]> Sum (a) => (b) { b = ReduceSum(a) })");
  const auto tower = Load();
  ASSERT_EQ(tower.status(), absl::OkStatus());
  EXPECT_THAT((*tower)->EmbedAlone(Viewing({1'000'000'000'000'000'001, 2})).value(), ElementsAre(3));
}

TEST_F(TowerFiles, AnInputWithADefaultIsFedWhereARequestHasIt) {
  for (const char* batch : {"b", "1"}) {
    Replace(absl::Substitute(R"(tower (int64[$0, 1] item_ids, float[$0, 1] weights, float[$0, 1] age)
        => (float[$0, 1] user_vector) <float[1, 1] age = {30}> { user_vector = Mul(age, weights) })",
                             batch));
    (*manifest_.mutable_tower_ports() = StandardPorts()).set_batches(true);
    std::array requests = {Viewing({1}), Viewing({1}), Viewing({1})};
    (*requests[1].mutable_features())["age"].add_floats(7);
    std::vector<float> vectors(3);
    EXPECT_THAT(Load().value()->Embed({{requests.data(), &requests[1], &requests[2]}}, vectors),
                testing::Each(absl::OkStatus()));
    EXPECT_THAT(vectors, ElementsAre(30, 7, 30));
  }
}

TEST_F(TowerFiles, OnlyHistoriesOfOneLengthShareABatchAndOnlyIfAsked) {
  Replace(R"(tower (int64[b, h] item_ids, float[b, h] weights) => (float[b, 2] user_vector)
      <int64[1] one = {1}> {
        sizes = Shape(item_ids)  real = Cast<to=1>(sizes)  total = ReduceMax(weights, one)
        user_vector = Mul(total, real)
      })");
  const std::array requests = {Viewing({1}), Viewing({1, 2}), Viewing({3})};
  const auto shapes = [&] {
    std::vector<float> vectors(6);
    Load().value()->Embed({{requests.data(), &requests[1], &requests[2]}}, vectors);
    return vectors;
  };
  EXPECT_THAT(shapes(), ElementsAre(1, 1, 1, 2, 1, 1));
  (*manifest_.mutable_tower_ports() = StandardPorts()).set_batches(true);
  EXPECT_THAT(shapes(), ElementsAre(2, 1, 1, 2, 2, 1));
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

TEST_F(TowerFiles, AFeatureThatItsSenderHasCutStaysWithItsViewsInAnEarlierRequest) {
  Replace(R"(tower (int64[b, 3] item_ids, float[b, 3] weights, float[b, 3] dwell)
      => (float[b, 6] user_vector) { ids = Cast<to=1>(item_ids)  user_vector = Concat<axis=1>(ids, dwell) })");
  (*manifest_.mutable_tower_ports() = StandardPorts()).add_view_features("dwell");
  const auto tower = Load().value();
  const auto earlier = [&](const std::vector<float>& dwell) {
    v1::CandidatesRequest request = Viewing({1, 2, 3, 4, 5});
    (*request.mutable_features())["dwell"].mutable_floats()->Add(dwell.begin(), dwell.end());
    return tower->EmbedAlone(tower->WithoutNewest(request, 1)).value_or(std::vector<float>());
  };
  EXPECT_THAT(earlier({10, 20, 30, 40, 50}), ElementsAre(2, 3, 4, 20, 30, 40));
  EXPECT_THAT(earlier({30, 40, 50}), ElementsAre(3, 4, 0, 30, 40, 0));
}

}  // namespace
}  // namespace genpin
