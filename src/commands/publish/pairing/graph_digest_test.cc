#include "commands/publish/pairing/graph_digest.h"

#include <gtest/gtest.h>
#include <onnx/defs/parser.h>

#include "absl/log/check.h"
#include "absl/strings/str_replace.h"
#include "tower/ports.h"

namespace genpin {
namespace {

using Changes = std::vector<std::pair<std::string, std::string>>;

std::string DigestWith(const Changes& changes, const pb::TowerPorts& ports = StandardPorts()) {
  const std::string text =
      absl::StrReplaceAll(R"(<ir_version: 10, opset_import: ["" : 20], producer_name: "a">
      tower (int64[b, h] item_ids, float[b, h] weights) => (float[b, h] user_vector)
      <int64[2] row_of_id = {1, 0}, float[2] table = {3, 4}> {
        row = Gather(row_of_id, item_ids)  views = Gather(table, row)
        [first] shares = Softmax<axis=1>(weights)  user_vector = Sub(views, shares)
      })",
                          changes);
  Graph graph;
  CHECK(onnx::OnnxParser::Parse(graph.model, text.c_str()).IsOK());
  return GraphDigest(graph, ports);
}

TEST(GraphDigest, IgnoresNamesAndMetadata) {
  EXPECT_EQ(DigestWith({}), DigestWith({{"views", "x"}, {"table", "y"}, {"first", "z"}, {"\"a\"", "\"b\""}}));
}

TEST(GraphDigest, IgnoresHowInputsAreDeclaredIfTheyTakeTheSame) {
  EXPECT_EQ(DigestWith({}), DigestWith({{"[b, h]", "[1, views]"}}));
  EXPECT_EQ(DigestWith({}), DigestWith({{" weights) =>", " weights, float[2] table) =>"}}));
}

TEST(GraphDigest, ChangesWithAllThatChangesAVector) {
  for (const auto& change : Changes{{"{1, 0}", "{0, 1}"},
                                    {"axis=1", "axis=0"},
                                    {"[b, h]", "[b, 8]"},
                                    {"int64[b, h]", "int32[b, h]"},
                                    {"Softmax", "LogSoftmax"},
                                    {"(views, shares)", "(shares, views)"}}) {
    EXPECT_NE(DigestWith({}), DigestWith({change})) << change.second;
  }
  pb::TowerPorts left = StandardPorts();
  left.set_padding(pb::TowerPorts::LEFT);
  EXPECT_NE(DigestWith({}), DigestWith({}, left));
}

}  // namespace
}  // namespace genpin
