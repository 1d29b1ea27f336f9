#include "commands/publish/batching/batch_proof.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <onnx/defs/parser.h>

#include "absl/log/check.h"
#include "absl/strings/match.h"
#include "absl/strings/substitute.h"
#include "tower/ports.h"

namespace genpin {
namespace {

using testing::HasSubstr;

// `body` has `views` [users, views, 4], their `sum` [users, 4], and the sizes `b` and `h` as lists of one.
absl::Status Prove(std::string_view body, std::string_view axes = "users, slots") {
  const std::string text = absl::Substitute(R"(<ir_version: 10, opset_import: ["" : 20]>
      tower (int64[$0] item_ids, float[$0] weights) => (float[users, dim] user_vector)
      <float[2, 4] table = {1, 2, 3, 4, 5, 6, 7, 8}, float[1, 1, 4] gates = {1, 2, 3, 4}, float[1, 1, 1] back = {1},
       float[4, 1] column = {1, 2, 3, 4}, int64[1] zero = {0}, int64[1] one = {1}, int64[1] two = {2},
       int64[1] four = {4}, int64[1] rest = {-1}, int64 first = {0}, int64 step = {1}> {
        views = Gather(table, item_ids)  sum = ReduceSum<keepdims=0>(views, one)
        sizes = Shape(item_ids)  b = Gather(sizes, zero)  h = Slice(sizes, one, two)
        $1
      })",
                                            axes, body);
  Graph graph;
  const auto parsed = onnx::OnnxParser::Parse(graph.model, text.c_str());
  CHECK(parsed.IsOK()) << parsed.ErrorMessage();
  return ProveUsersApart(graph, StandardPorts());
}

TEST(BatchProof, FollowsUsersThroughWhatExportersWrite) {
  for (const std::string_view body : {
           "user_vector = LpNormalization(sum)",
           R"(user_vector = Einsum<equation="bh,bh...->b...">(weights, views))",
           // Attention, with the heads folded into the batch and the views first, as PyTorch has it.
           R"(steps = Transpose<perm=[1, 0, 2]>(views)  heads = Mul(b, two)
              split = Concat<axis=0>(h, heads, two)  folded = Reshape(steps, split)
              q = Transpose<perm=[1, 0, 2]>(folded)  k = Transpose<perm=[1, 2, 0]>(folded)
              logits = MatMul(q, k)  shares = Softmax(logits)  mixed = MatMul(shares, q)
              again = Transpose<perm=[1, 0, 2]>(mixed)  rows = Concat<axis=0>(rest, four)
              flat = Reshape(again, rows)  out = Gemm(flat, column)  whole = Concat<axis=0>(h, b, one)
              each = Reshape(out, whole)  user_vector = ReduceSum<keepdims=0>(each, zero))",
           R"(steps = Transpose<perm=[1, 0, 2]>(views)  state = Concat<axis=0>(one, b, one)
              start = ConstantOfShape(state)  all, last = RNN<hidden_size=1>(steps, gates, back, , , start)
              user_vector = Squeeze(last, zero))",
           R"(n = Squeeze(b)  own = Range(first, n, step)  row = Unsqueeze(own, one)
              best = ArgMax<axis=1>(weights)  at = Concat<axis=1>(row, best)  user_vector = GatherND(views, at))",
           R"(many = Concat<axis=0>(b, one, one)  token = Expand(gates, many)
              longer = Concat<axis=1>(token, views)  user_vector = Gather<axis=1>(longer, first))",
           "unused = ReduceSum(sum, zero)  user_vector = Identity(sum)",
       }) {
    EXPECT_EQ(Prove(body), absl::OkStatus()) << body;
  }
  EXPECT_EQ(
      Prove(
          "flat = Flatten<axis=2>(views)  form = Concat<axis=0>(b, rest)  user_vector = Reshape(flat, form)",
          "4, 4"),
      absl::OkStatus());
}

// Each makes `bad`, which would be another for a user who ran alone.
TEST(BatchProof, NamesTheOperatorThatMayMixUsers) {
  for (const std::string_view body : {
           "bad = ReduceMax(sum)",
           "bad = ReduceSum(sum, zero)",
           "bad = ArgMax(sum)",
           "bad = Softmax<axis=0>(sum)",
           "bad = CumSum(sum, first)",
           "bad = LayerNormalization<axis=0>(sum, back)",
           "bad, mean, variance = BatchNormalization<training_mode=1>(sum, table, table, table, table)",
           "bad = Trilu(weights)",
           "bad, at = TopK<axis=0>(sum, one)",
           "bad = Gemm<transA=1>(sum, sum)",
           "bad = Gemm<transB=1>(sum, sum)",
           R"(bad = Einsum<equation="bd,ch->bd">(sum, weights))",
           "bad = RNN<hidden_size=1>(views, gates, back)",
           "bad = Gather(sum, item_ids)",
           "bad = GatherElements(weights, item_ids)",
           "bad = GatherND(views, item_ids)",
           "bad = Slice(sum, zero, one)",
           "bad = Slice(weights, one, b)",
           "bad = Concat<axis=0>(sum, sum)",
           "bad, other = Split<num_outputs=2>(sum)",
           "pads = Concat<axis=0>(one, zero, rest, zero)  bad = Pad(sum, pads)",
           "form = Concat<axis=0>(h, b, four)  twisted = Reshape(views, form)  bad = Gather(twisted, first)",
           "scores = ReduceSum<keepdims=0>(sum, one)  bad = Mul(sum, scores)",
           "bad = Reshape(sum, item_ids)",
           "bad = NonZero(weights)",
           "bad = com.example.Relu(sum)",
       }) {
    // The reshape that swaps two axes is itself at fault.
    const std::string_view name = absl::StrContains(body, "twisted") ? "\"twisted\"" : "\"bad\"";
    for (const std::string_view axes : {"users, slots", "4, 4"}) {
      const absl::Status status = Prove(absl::StrCat(body, " user_vector = Add(sum, bad)"), axes);
      EXPECT_FALSE(status.ok()) << body << " with " << axes;
      EXPECT_THAT(status.message(), HasSubstr(axes == "4, 4" ? "" : name)) << body;
    }
  }
}

TEST(BatchProof, NoValueMayComeFromTheBatchsSizeOrOrder) {
  for (
      const std::string_view body : {
          "bad = Cast<to=1>(b)",
          "more = Add(b, one)  bad = Cast<to=1>(more)",
          "two_users = Equal(b, two)  bad = Where(two_users, sum, gates)",
          "bad = Gather(table, b)",
          "n = Squeeze(b)  own = Range(first, n, step)  bad = Gather(table, own)",
          "ones = ConstantOfShape(b)  bad = ReduceSum(ones)",
          "bad = Tile(column, sizes)",
          R"(n = Squeeze(b)  own = Range(first, n, step)  row = Unsqueeze(own, one)  best = ArgMax<axis=1>(weights)
              at = Concat<axis=1>(best, row)  bad = GatherND(views, at))",
          R"(n = Squeeze(b)  own = Range(first, n, step)  row = Unsqueeze(own, one)
              at = Concat<axis=1>(row, row)  bad = GatherND(views, at))",
          "bad = Squeeze(sum)",
      }) {
    EXPECT_FALSE(Prove(absl::StrCat(body, " user_vector = Add(sum, bad)")).ok()) << body;
  }
  EXPECT_THAT(Prove("user_vector = Transpose(sum)").message(), HasSubstr("its output"));
}

}  // namespace
}  // namespace genpin
