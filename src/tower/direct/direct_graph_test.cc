#include <gmock/gmock.h>

#include <random>

#include "absl/strings/str_cat.h"
#include "absl/strings/substitute.h"
#include "tower/files_test.h"
#include "tower/process/runtime.h"

namespace genpin {
namespace {

using onnx::TensorProto;

class DirectGraphs : public TowerFiles {
 protected:
  template <class T = float>
  TensorProto Weights(const std::string& name, const std::vector<int64_t>& shape) {
    TensorProto tensor;
    tensor.set_name(name);
    tensor.set_data_type(Ort::TypeToTensorType<T>::type);
    tensor.mutable_dims()->Add(shape.begin(), shape.end());
    std::vector<T> values(std::reduce(shape.begin(), shape.end(), int64_t{1}, std::multiplies()));
    for (T& value : values) value = T(std::normal_distribution<float>()(random_));
    tensor.set_raw_data(values.data(), values.size() * sizeof(T));
    return tensor;
  }

  // `body` computes `y` from `ids` and `w`, which are [1, views].
  bool Open(const std::string& body, const std::vector<TensorProto>& weights = {}) {
    Replace(R"(tower (int64[b, h] ids, float[b, h] w) => (float[] y)
        <int64[1] first = {0}, int64[1] one = {1}, int64[1] last = {-1}, int64 five = {5}, int64 zero = {0},
         float low = {-0.5}, float high = {0.75}> {)" +
                body + "}",
            weights);
    runtime_ = Runtime::Open(directory_ / "tower.onnx", &manifest_.tower_files());
    return runtime_.ok();
  }

  // Whether it runs directly. If so, it must give what ONNX Runtime gives.
  bool RunsDirectly(std::vector<int64_t> ids = {3, -2, 4}) {
    std::vector<float> w(ids.size());
    for (float& weight : w) weight = std::uniform_real_distribution<float>(0.1, 2)(random_);
    const std::array<int64_t, 2> shape = {1, std::ssize(ids)};
    const auto memory = Ort::MemoryInfo::CreateCpu(OrtDeviceAllocator, OrtMemTypeDefault);
    std::vector<Ort::Value> inputs;
    inputs.push_back(Ort::Value::CreateTensor(memory, ids.data(), ids.size(), shape.data(), 2));
    inputs.push_back(Ort::Value::CreateTensor(memory, w.data(), w.size(), shape.data(), 2));
    pb::TowerResult direct;
    if (!runtime_.value()->RunDirectly({{"ids", "w"}}, inputs, "y", direct)) return false;
    pb::TowerResult expected;
    EXPECT_NO_THROW((*runtime_)->RunInSession({"ids", "w"}, inputs, "y", expected));
    EXPECT_THAT(direct.shape(), testing::ElementsAreArray(expected.shape()));
    float largest = 1;
    for (const float value : expected.values()) largest = std::max(largest, std::abs(value));
    EXPECT_THAT(direct.values(), testing::Pointwise(testing::FloatNear(1e-4F * largest), expected.values()));
    return true;
  }

  std::mt19937_64 random_{1};
  absl::StatusOr<std::unique_ptr<Runtime>> runtime_;
};

TEST_F(DirectGraphs, PoolAHistoryFromALargeTable) {
  const std::vector<int64_t> shape = {9000, 131};
  for (const TensorProto& table :
       {Weights("table", shape), Weights<Ort::Float16_t>("table", shape), Weights<int8_t>("table", shape)}) {
    ASSERT_TRUE(Open(R"(packed = Gather(table, ids) rows = Cast<to = 1>(packed) shares = Unsqueeze(w, one)
                      sum = MatMul(shares, rows) pooled = Squeeze(sum, one) hidden = Gemm(pooled, up, bias)
                      active = Relu(hidden) raw = Gemm<transB = 1>(active, down) y = LpNormalization(raw))",
                     {table, Weights("up", {131, 270}), Weights("bias", {270}), Weights("down", {37, 270})}));
    for (const size_t views : {1, 200, 7, 10'000}) {
      std::vector<int64_t> ids(views);
      for (int64_t& id : ids) id = std::uniform_int_distribution<int64_t>(-9000, 8999)(random_);
      EXPECT_TRUE(RunsDirectly(ids));
    }
    for (const int64_t outside : {int64_t{9000}, int64_t{-9001}, INT64_MAX, INT64_MIN})
      EXPECT_FALSE(RunsDirectly({1, outside}));
  }
}

TEST_F(DirectGraphs, CopyRowsForOtherOperatorsWhileTheyFit) {
  const std::vector<int64_t> shape = {9000, 131};
  for (const TensorProto& table :
       {Weights("table", shape), Weights<Ort::Float16_t>("table", shape), Weights<int8_t>("table", shape)}) {
    for (const char* use : {"y = Identity(rows)", "y = ReduceSum(rows, one)",
                            "sum = MatMul(shares, rows) y = Add(sum, rows)"}) {
      ASSERT_TRUE(Open(absl::StrCat("packed = Gather(table, ids) rows = Cast<to = 1>(packed) ",
                                    "shares = Unsqueeze(w, one) ", use),
                       {table}));
      EXPECT_TRUE(RunsDirectly()) << use;
      EXPECT_FALSE(RunsDirectly(std::vector<int64_t>(10'000))) << use;
    }
  }
  ASSERT_TRUE(Open("rows = Gather(table, zero) y = MatMul(w, rows)", {Weights("table", {9000, 3, 40})}));
  EXPECT_TRUE(RunsDirectly());
}

TEST_F(DirectGraphs, LeaveWhatTheyWouldGetWrong) {
  for (const char* body : {
           "half = Cast<to = 10>(w) y = Cast<to = 1>(half)",
           "rows = Gather(table, ids) twice = Mul(rows, rows) y = Cast<to = 1>(twice)",
           "whole = Cast<to = 7>(w) y = Cast<to = 1>(whole)",
           "rest = Mod<fmod = 1>(ids, five) y = Cast<to = 1>(rest)",
           "rest = Mod(ids, last) y = Cast<to = 1>(rest)",
           "part = Div(ids, five) y = Cast<to = 1>(part)",
           "y = Gemm<alpha = 2.0, transB = 1>(w, w)",
           "y = Gemm<transA = 1>(w, w)",
           "y = Gather<axis = 1>(w, first)",
           "y = LpNormalization<p = 1>(w)",
           "y = Gelu<approximate = \"tanh\">(w)",
           "sizes = Shape<end = 1>(w) y = Cast<to = 1>(sizes)",
           "under = Sub(low, w) root = Sqrt(under) y = Relu(root)",
           "under = Sub(low, w) root = Sqrt(under) y = Max(root, w)",
       }) {
    ASSERT_TRUE(Open(body, {Weights<Ort::Float16_t>("table", {5000, 128})})) << body;
    EXPECT_FALSE(RunsDirectly()) << body;
  }
}

TEST_F(DirectGraphs, GiveWhatTheRuntimeGivesForRandomGraphs) {
  // $0 is the result, and $1 and $2 are earlier floats.
  const std::vector<std::string> steps = {
      "$0 = Add($1, $2)",
      "$0 = Sub($1, $2)",
      "$0 = Mul($1, $2)",
      "$0a = Max($2, high) $0 = Div($1, $0a)",
      "$0 = Min($1, $2)",
      "$0 = Clip($1, low, high)",
      "$0 = Clip($1, , high)",
      "$0 = Clip($1, high, low)",
      "$0 = Relu($1)",
      "$0 = Tanh($1)",
      "$0 = Erf($1)",
      "$0 = Gelu($1)",
      "$0a = Clip($1, high) $0 = Sqrt($0a)",
      "$0 = Identity($1)",
      "$0 = Unsqueeze($1, last)",
      "$0 = Unsqueeze($1, one)",
      "$0 = Squeeze($1, first)",
      "$0 = Squeeze($1, last)",
      "$0 = Concat<axis = -1>($1, $2, $1)",
      "$0 = Concat<axis = 0>($1, $2)",
      "$0a = Shape($2) $0 = Expand($1, $0a)",
      "$0 = MatMul($1, $2)",
      "$0 = Gemm($1, square, $2)",
      "$0 = Gemm<transB = 1>($1, $2)",
      "$0 = ReduceSum($1, one)",
      "$0 = ReduceMean<keepdims = 0>($1, last)",
      "$0 = ReduceL2<keepdims = 0>($1, first)",
      "$0 = LpNormalization($1)",
      "$0 = LayerNormalization<epsilon = 0.1>($1, row, row)",
      "$0 = Gather($1, last)",
      "$0 = Gather($1, zero)",
      "$0a = Mod(ids, five) $0 = Gather(tall, $0a)",
      "$0a = Greater($1, high) $0 = Cast<to = 1>($0a)",
      "$0a = GreaterOrEqual(ids, zero) $0b = Cast<to = 7>($0a) $0c = Mul($0b, ids) $0 = Gather(tall, $0c)",
      "$0a = Add(ids, one) $0b = Equal($0a, five) $0c = Not($0b) $0 = Cast<to = 1>($0c)",
      "$0a = Sub(ids, one) $0b = Max($0a, last) $0 = Cast<to = 1>($0b)"};
  const std::vector weights = {Weights("square", {3, 3}), Weights("tall", {5, 3}), Weights("row", {3}),
                               Weights("cube", {2, 3, 3}), Weights("columns", {2, 3, 1})};
  std::vector<int> compared(steps.size());
  for (size_t trial = 0; trial < 50 * steps.size(); ++trial) {
    std::vector<std::string> floats = {"w", "square", "tall", "row", "cube", "columns", "low"};
    std::string body;
    const size_t length = 1 + (random_() % 3);
    for (size_t i = 1; i <= length; ++i) {
      const std::string name = i == length ? "y" : absl::StrCat("v", i);
      const std::string& other = floats[random_() % floats.size()];
      const std::string& own = i > 1 ? floats.back() : floats[random_() % floats.size()];
      body +=
          absl::Substitute(steps[(i == length ? trial : random_()) % steps.size()] + "\n", name, own, other);
      floats.push_back(name);
    }
    SCOPED_TRACE(body);
    if (Open(body, weights) && RunsDirectly()) ++compared[trial % steps.size()];
  }
  for (size_t i = 0; i < steps.size(); ++i) EXPECT_GT(compared[i], 0) << steps[i];
}

}  // namespace
}  // namespace genpin
