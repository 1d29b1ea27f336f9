#include "commands/publish/known_answers.h"

#include <gtest/gtest.h>
#include <onnx/defs/parser.h>
#include <unistd.h>

#include "search/tower/child.h"

namespace genpin {
namespace {

TEST(KnownAnswers, OfAnEarlierReleaseMayGiveFloatsToAFloat64Input) {
  onnx::ModelProto model;
  ASSERT_TRUE(onnx::OnnxParser::Parse(model, R"(<ir_version: 10, opset_import: ["" : 20]>
      tower (int64[b, h] item_ids, float[b, h] weights, double[b, 1] age) => (float[b, 1] user_vector) {
        user_vector = Cast<to=1>(age)
      })")
                  .IsOK());
  const Path graph = Path(testing::TempDir()) / ("genpin-known-" + std::to_string(getpid()));
  ASSERT_EQ(WriteFileAtomically(graph, model.SerializeAsString()), absl::OkStatus());
  const std::unique_ptr<Tower> tower = Tower::Load(graph).value();
  std::filesystem::remove(graph);
  pb::Manifest manifest;
  for (const float answer : {0.1F, 0.2F}) {
    pb::TowerAnswer& known = *manifest.add_tower_answers();
    (*known.mutable_request()->mutable_features())["age"].add_floats(0.1F);
    known.add_user_vector(answer);
  }
  EXPECT_EQ(SameAnswers(*tower, manifest), 0.5);
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::ActAsTowerHostIfAsked(argv);
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
