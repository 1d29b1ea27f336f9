#include "tower/graph/tensor_uses.h"

#include <gtest/gtest.h>
#include <onnx/defs/parser.h>

#include "absl/log/check.h"
#include "absl/strings/str_cat.h"

namespace genpin {
namespace {

// `body` gives y from the request's x, and from `rows`, which the request has looked up in the first tensor.
onnx::ModelProto Model(std::string_view body, std::string_view look_up = "Gather") {
  const std::string text = absl::StrCat(
      R"(<ir_version: 10, opset_import: ["" : 20]> tower (int64[b] kind, float[b] x) => (float[b] y)
         <float[2] table = {1, 2}, float[2] other = {1, 2}, float fixed = {1}> { rows = )",
      look_up, "(table, kind) ", body, " }");
  onnx::ModelProto model;
  CHECK(onnx::OnnxParser::Parse(model, text.c_str()).IsOK()) << body;
  return model;
}

bool IsBound(std::string_view body, std::string_view look_up = "Gather") {
  onnx::ModelProto model = Model(body, look_up);
  return FindBounds(model).contains(&model.graph().initializer(0));
}

bool HoldsIndices(std::string_view body) {
  onnx::ModelProto model = Model(body);
  return FindIndices(model).contains(&model.graph().initializer(0));
}

TEST(FindBounds, RowsThatAreOnlyComparedWithAreABound) {
  EXPECT_TRUE(IsBound("over = Greater(x, rows) y = Cast<to=1>(over)"));
}

TEST(FindBounds, RowsThatARequestCapsAreNoBound) {
  EXPECT_FALSE(IsBound("y = Min(x, rows)"));
  EXPECT_FALSE(IsBound("y = Min(x, rows)", "GatherND"));
  EXPECT_FALSE(IsBound("y = Max(rows, x)"));
  EXPECT_FALSE(IsBound("low = Neg(rows) y = Max(x, low)"));
  EXPECT_FALSE(IsBound("over = Greater(x, rows) y = Where(over, rows, x)"));
}

TEST(FindBounds, RowsThatAreClampedOrComputedWithAreNoBound) {
  EXPECT_FALSE(IsBound("y = Min(rows, fixed)"));
  EXPECT_FALSE(IsBound("y = Min(rows, fixed)", "GatherND"));
  EXPECT_FALSE(IsBound("y = Clip(rows, fixed)"));
  EXPECT_FALSE(IsBound("like = CastLike(fixed, x) y = Min(rows, like)"));
  EXPECT_FALSE(IsBound("shape = Shape(x) all = Expand(fixed, shape) y = Min(rows, all)"));
  EXPECT_FALSE(IsBound("a = Min(x, rows) y = Add(a, rows)"));
}

TEST(FindIndices, TagsMayBeShiftedAndMasked) {
  EXPECT_TRUE(HoldsIndices("wide = Cast<to=7>(rows) y = Gather(other, wide)"));
  EXPECT_TRUE(HoldsIndices(R"(wide = Cast<to=7>(rows) next = Add(wide, kind) own = Gather(other, next)
                              none = Equal(wide, kind) y = Where(none, x, own))"));
}

TEST(FindIndices, QuantisedWeightsAreNone) {
  EXPECT_FALSE(HoldsIndices("y = DequantizeLinear(rows, fixed)"));
  EXPECT_FALSE(HoldsIndices("wide = Cast<to=6>(rows) centred = Sub(wide, kind) y = Cast<to=1>(centred)"));
  EXPECT_FALSE(
      HoldsIndices("wide = Cast<to=7>(rows) a = Gather(other, wide) b = Cast<to=1>(rows) y = Mul(a, b)"));
  EXPECT_FALSE(HoldsIndices("set = Greater(rows, fixed) y = Cast<to=1>(set)"));
}

}  // namespace
}  // namespace genpin
