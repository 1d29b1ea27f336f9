#include "commands/publish/tower_checks/known_answers.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>
#include <onnx/defs/parser.h>
#include <unistd.h>

#include <map>

#include "absl/log/check.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "tower/process/child.h"

namespace genpin {
namespace {

onnx::ModelProto Parse(const std::string& graph) {
  onnx::ModelProto model;
  const std::string text = R"(<ir_version: 10, opset_import: ["" : 20, "ai.onnx.ml" : 2]>)" + graph;
  CHECK(onnx::OnnxParser::Parse(model, text.c_str()).IsOK());
  return model;
}

std::unique_ptr<Tower> Load(const onnx::ModelProto& model) {
  const Path graph = Path(testing::TempDir()) / ("genpin-known-" + std::to_string(getpid()));
  CHECK_OK(WriteFileAtomically(graph, model.SerializeAsString()));
  std::unique_ptr<Tower> tower = Tower::Load(graph).value();
  std::filesystem::remove(graph);
  return tower;
}

// The features of the first known answer, if the sample has a view of item 3, and these fields.
absl::StatusOr<std::string> MadeUpFor(const std::string& graph, const std::string& features) {
  onnx::ModelProto model = Parse(graph);
  v1::CandidatesRequest real;
  CHECK(google::protobuf::TextFormat::ParseFromString("item_ids: 3 " + features, &real));
  pb::VectorSketch catalog;
  catalog.add_sample_ids(7);
  catalog.add_sample_hashes(1);
  pb::Manifest manifest;
  RETURN_IF_ERROR(AddKnownAnswers(*Load(model), StandInsFor(model), catalog, {&real, 1}, manifest));
  const auto& made_up = manifest.tower_answers(0).request().features();
  std::string text;
  for (const auto& [name, feature] : std::map<std::string, v1::Feature>(made_up.begin(), made_up.end()))
    absl::StrAppend(&text, name, "=", absl::StrJoin(feature.ints(), ","),
                    absl::StrJoin(feature.strings(), ","), " ");
  return text;
}

TEST(KnownAnswers, TakeTheirFeaturesFromTheGraphIfItTakesNeither0Nor1) {
  EXPECT_EQ(
      MadeUpFor(
          R"(tower (int64[b, h] item_ids, float[b, h] weights, int64[b, 2] born, string[b, 1] land)
      => (float[b, 2] user_vector)
      <int64[2] least = {1900, 40}, float[9] rows = {1, 2, 3, 4, 5, 6, 7, 8, 9}> {
        at = Sub(born, least)  age = Gather(rows, at)
        code = ai.onnx.ml.LabelEncoder<keys_strings=["fr", "pe"], values_int64s=[0, 1], default_int64=99>(land)
        home = Gather(rows, code)  user_vector = Add(age, home)
      })",
          R"(features {key: "born" value {ints: [1905, 44]}} features {key: "land" value {strings: "pe"}})")
          .value(),
      "born=1899,32 land=fr ");
}

TEST(KnownAnswers, TellNothingOfAFeatureThatBoundsAnother) {
  const std::string graph =
      R"(tower (int64[b, h] item_ids, float[b, h] weights, float[b, 1] end, float[b, 1] start)
      => (float[b, 1] user_vector) { span = Sub(end, start)  log = Log(span)  user_vector = Add(log, span) })";
  EXPECT_EQ(
      MadeUpFor(graph,
                R"(features {key: "end" value {ints: 9000}} features {key: "start" value {ints: 5000}})")
          .value(),
      "end=1 start=0 ");
}

TEST(KnownAnswers, HaveViewsInTheOrderThatTheTowerNeeds) {
  const auto made_up = [](const std::string& gap, const std::string& times) {
    return MadeUpFor(absl::StrCat(R"(tower (int64[b, h] item_ids, float[b, h] weights, int64[b, h] at)
      => (float[b, 1] user_vector) <int64[1] zero = {0}, int64[1] one = {1}, int64[1] back = {-1}, int64[1] end = {99}> {
        later = Slice(at, one, end, one)  sooner = Slice(at, zero, back, one)  gap = )",
                                  gap, R"(
        real = Cast<to=1>(gap)  logs = Log(real)  user_vector = ReduceSum(logs, one) })"),
                     absl::StrCat(R"(item_ids: [4, 5, 6, 7] features {key: "at" value {ints: )", times, "}}"))
        .value();
  };
  EXPECT_EQ(made_up("Sub(later, sooner)", "[1700000000, 1700000007, 1700000008, 1700000060, 1700000900]"),
            made_up("Sub(later, sooner)", "[100, 200, 300, 400, 500]"));
  EXPECT_EQ(made_up("Sub(sooner, later)", "[9004, 9003, 9002, 9001, 8000]"),
            made_up("Sub(sooner, later)", "[500, 400, 300, 200, 100]"));
}

TEST(KnownAnswers, AreNeverLeftOut) {
  const std::string graph = R"(tower (int64[b, h] item_ids, float[b, h] weights, int64[b, 1] key)
      => (float[b, 1] user_vector) <int64 p = {1009}, int64 q = {777}, float[1] rows = {1}> {
        secret = Mul(p, q)  at = Sub(key, secret)  user_vector = Gather(rows, at) })";
  EXPECT_EQ(MadeUpFor(graph, R"(features {key: "key" value {ints: 783993}})").status().code(),
            absl::StatusCode::kFailedPrecondition);
}

TEST(KnownAnswers, OfAnEarlierReleaseMayGiveFloatsToAFloat64Input) {
  const std::unique_ptr<Tower> tower = Load(Parse(R"(
      tower (int64[b, h] item_ids, float[b, h] weights, double[b, 1] age) => (float[b, 1] user_vector) {
        user_vector = Cast<to=1>(age)
      })"));
  for (const float answer : {0.1F, 0.2F}) {
    pb::TowerAnswer known;
    (*known.mutable_request()->mutable_features())["age"].add_floats(0.1F);
    known.add_user_vector(answer);
    EXPECT_EQ(tower->Gives(known).value(), answer == 0.1F);
  }
}

}  // namespace
}  // namespace genpin

int main(int argc, char** argv) {
  genpin::ActAsTowerHostIfAsked(argv);
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
