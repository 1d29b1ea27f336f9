#pragma once

#include <gtest/gtest.h>
#include <onnx/defs/parser.h>
#include <unistd.h>

#include <array>

#include "absl/log/check.h"
#include "base/sha256.h"
#include "tower/tower.h"

namespace genpin {

// Gives [batch, 2, 3]: the sum of the weights, times the six numbers of tower.data.
class TowerFiles : public testing::Test {
 protected:
  TowerFiles() {
    std::filesystem::create_directories(directory_);
    onnx::ModelProto model;
    CHECK(onnx::OnnxParser::Parse(model, R"(<ir_version: 10, opset_import: ["" : 20]>
        tower (int64[b, h] item_ids, float[b, h] weights) => (float[b, k, d] user_vector)
        <int64[1] one = {1}, float[2, 3] interests = ["location" : "tower.data"]> {
          total = ReduceSum(weights, one)
          column = Unsqueeze(total, one)
          user_vector = Mul(column, interests)
        })")
              .IsOK());
    const std::array<float, 6> interests = {1, 2, 3, 4, 5, 6};
    Add("tower.onnx", model.SerializeAsString());
    Add("tower.data", {reinterpret_cast<const char*>(interests.data()), sizeof(interests)});
  }
  ~TowerFiles() override { std::filesystem::remove_all(directory_); }

  void Add(const std::string& name, std::string_view content) {
    CHECK_OK(WriteFileAtomically(directory_ / name, content));
    pb::FileRef& file = *manifest_.add_tower_files();
    file.set_name(name);
    file.set_sha256(Sha256Of(content));
  }

  // Makes this the only file. `graph` is ONNX text.
  void Replace(const std::string& graph, const std::vector<onnx::TensorProto>& weights = {}) {
    onnx::ModelProto model;
    const std::string text =
        graph.starts_with('<') ? graph : R"(<ir_version: 10, opset_import: ["" : 20]>)" + graph;
    CHECK(onnx::OnnxParser::Parse(model, text.c_str()).IsOK());
    model.mutable_graph()->mutable_initializer()->Add(weights.begin(), weights.end());
    manifest_.Clear();
    Add("tower.onnx", model.SerializeAsString());
  }

  absl::StatusOr<std::unique_ptr<Tower>> Load() const {
    return Tower::Load(directory_ / "tower.onnx", manifest_);
  }

  const Path directory_ = Path(testing::TempDir()) / ("genpin-tower-" + std::to_string(getpid()));
  pb::Manifest manifest_;
};

}  // namespace genpin
