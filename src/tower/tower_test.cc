#include "tower/tower.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <onnx/defs/parser.h>

#include "absl/log/check.h"
#include "tower/files_test.h"
#include "tower/process/arena.h"
#include "tower/process/child.h"

namespace genpin {
namespace {

using testing::ElementsAre;

// A host that starts with this in its environment frees no tensor. It gets few variables by other names.
constexpr const char* kKeepTensors = "MALLOC_KEEP_TENSORS";

TEST_F(TowerFiles, GivesSeveralVectorsForEachRequest) {
  const std::unique_ptr<Tower> tower = Load().value();
  EXPECT_EQ(tower->vectors(), 2);
  EXPECT_EQ(tower->dim(), 3);
  v1::CandidatesRequest longer;
  longer.mutable_item_ids()->Resize(2, 7);
  v1::CandidatesRequest shorter;
  shorter.add_item_ids(7);
  std::vector<float> vectors(12);
  EXPECT_THAT(tower->Embed({{&longer, &shorter}}, vectors), testing::Each(absl::OkStatus()));
  EXPECT_THAT(vectors, ElementsAre(2, 4, 6, 8, 10, 12, 1, 2, 3, 4, 5, 6));
}

TEST_F(TowerFiles, DamageIsDataLoss) {
  for (const pb::FileRef& file : manifest_.tower_files()) {
    const Path path = directory_ / file.name();
    const std::string whole = ReadFile(path).value();
    std::string flipped = whole;
    flipped.back() ^= 1;
    for (const std::string& damaged : {flipped, whole.substr(0, 4), std::string()}) {
      CHECK_OK(WriteFileAtomically(path, damaged));
      EXPECT_EQ(Load().status().code(), absl::StatusCode::kDataLoss);
    }
    std::filesystem::remove(path);
    EXPECT_EQ(Load().status().code(), absl::StatusCode::kDataLoss);
    CHECK_OK(WriteFileAtomically(path, whole));
    EXPECT_EQ(Load().status(), absl::OkStatus());
  }
}

TEST_F(TowerFiles, OtherKnownAnswersAreNotDataLoss) {
  manifest_.add_tower_answers()->mutable_user_vector()->Resize(6, 1);
  EXPECT_EQ(Load().status().code(), absl::StatusCode::kFailedPrecondition);
}

TEST_F(TowerFiles, AKnownAnswerOfAnEarlierReleaseMayGiveFloatsToAFloat64Input) {
  onnx::ModelProto model;
  CHECK(onnx::OnnxParser::Parse(model, R"(<ir_version: 10, opset_import: ["" : 20]>
      tower (int64[b, h] item_ids, float[b, h] weights, double[b, 1] age) => (float[b, 1] user_vector) {
        user_vector = Cast<to=1>(age)
      })")
            .IsOK());
  manifest_.Clear();
  Add("tower.onnx", model.SerializeAsString());
  pb::TowerAnswer& known = *manifest_.add_tower_answers();
  (*known.mutable_request()->mutable_features())["age"].add_floats(0.1F);
  known.add_user_vector(0.1F);
  EXPECT_EQ(Load().status(), absl::OkStatus());
  known.set_user_vector(0, 0.2F);
  EXPECT_EQ(Load().status().code(), absl::StatusCode::kFailedPrecondition);
}

TEST_F(TowerFiles, AKnownAnswerOfAnEarlierReleaseMayBeRoundedAroundAnEinsum) {
  Replace(R"(tower (int64[1, 1] item_ids, float[1, 1] weights) => (float16[1, 1] user_vector) {
      half = Cast<to=10>(weights)  user_vector = Einsum<equation="ij,jk->ik">(half, half) })");
  pb::TowerAnswer& known = *manifest_.add_tower_answers();
  known.mutable_request()->add_item_ids(1);
  known.add_user_vector(1.003F);
  EXPECT_EQ(Load().status(), absl::OkStatus());
  manifest_.add_tower_weights();
  EXPECT_EQ(Load().status().code(), absl::StatusCode::kFailedPrecondition);
}

// Each run keeps 4 MB, so an arena has no room for all of them.
TEST_F(TowerFiles, NoRunFollowsOneThatKeptATensor) {
  setenv(kKeepTensors, "", 1);
  onnx::ModelProto model;
  CHECK(onnx::OnnxParser::Parse(model, R"(<ir_version: 10, opset_import: ["" : 20]>
      tower (int64[1, 1] item_ids, float[1, 1] weights) => (float[1, 1] user_vector)
      <int64[2] wide = {1, 1000000}> {
        copies = Expand(weights, wide)
        user_vector = ReduceMax(copies)
      })")
            .IsOK());
  Add("keeper.onnx", model.SerializeAsString());
  const std::unique_ptr<Tower> tower = Tower::Load(directory_ / "keeper.onnx").value();
  unsetenv(kKeepTensors);
  std::vector<v1::CandidatesRequest> requests(100);
  std::vector<const v1::CandidatesRequest*> all;
  std::vector<float> weights;
  for (v1::CandidatesRequest& request : requests) {
    request.add_item_ids(1);
    request.add_weights(weights.emplace_back(weights.size()));
    all.push_back(&request);
  }
  std::vector<float> vectors(all.size());
  EXPECT_THAT(tower->Embed(all, vectors), testing::Each(absl::OkStatus()));
  EXPECT_EQ(vectors, weights);
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  if (getenv(genpin::kKeepTensors) != nullptr) genpin::Arena::Allocator()->Free = [](OrtAllocator*, void*) {};
  genpin::ActAsTowerHostIfAsked(argv);
  testing::InitGoogleMock(&argc, argv);
  return RUN_ALL_TESTS();
}
