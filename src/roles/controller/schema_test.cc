// Whatever two models publish and whoever writes, an attribute has one name and one type.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "roles/controller/test_cluster.h"
#include "rollout/items/stored_schema.h"
#include "rollout/items/test_schema.h"
#include "rollout/items/write_schema.h"
#include "rollout/record/lineup.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

using testing::HasSubstr;

class OneSchema : public TestCluster {
 protected:
  OneSchema() {
    EXPECT_EQ(other.catalog().RegisterModel(), absl::OkStatus());
    etcd->values[keys::Record(other.catalog().model())] = NewRecord(Record().config()).SerializeAsString();
    pb::Record record = Record();
    *record.mutable_lineup() =
        *catalog.ChangeLineup([](pb::Lineup& lineup) { return AddModel(lineup, "other"); });
    etcd->values[keys::kRecord] = record.SerializeAsString();
  }

  void Sleep(Duration duration) override {
    TestCluster::Sleep(duration);
    other_driver_.Advance(OthersNodes(), {}).IgnoreError();
  }
  // As `publish` does before it uploads.
  absl::StatusOr<pb::Manifest> Check(const std::vector<std::string>& attributes) {
    pb::Manifest manifest = Model(++exports_);
    manifest.mutable_index()->set_training_run(manifest.training_run());
    *manifest.mutable_index()->mutable_attributes() = SchemaOf(attributes);
    RETURN_IF_ERROR(
        FitToSchema(catalog, ReadKeptGenerations(*etcd, *store).value(), *manifest.mutable_index()));
    return manifest;
  }

  Operator other{etcd, store, *this, *ModelName::Parse("other")};

 private:
  LiveNodes OthersNodes() { return Nodes(*other.ReadRecord()); }

  uint64_t exports_ = 0;
  RolloutDriver other_driver_{*etcd, other.catalog(), *this,
                              [this](const auto&, const auto&) { return OthersNodes(); }};
};

TEST_F(OneSchema, AnExportThatIsAbortedDeclaresNothing) {
  nodes_load = false;
  ASSERT_TRUE(Stage(cluster, Check({"creator=float"}).value()).ok());
  Pass(std::chrono::seconds(10));
  ASSERT_TRUE(cluster.Abort().ok());
  nodes_load = true;
  EXPECT_EQ(Follow(cluster, Stage(cluster, Check({"creator=int64"}).value())), absl::OkStatus());
  EXPECT_THAT(Check({"creator=float"}).status().message(), HasSubstr("--schema creator=int64"));
}

TEST_F(OneSchema, OfTwoModelsThatDisagreeTheFirstToServeCounts) {
  const pb::Manifest late = Check({"creator=string"}).value();
  ASSERT_EQ(Follow(other, Stage(other, Check({"creator=int64"}).value())), absl::OkStatus());
  const absl::Status withdrawn = Follow(cluster, Stage(cluster, late));
  EXPECT_TRUE(absl::IsAborted(withdrawn));
  EXPECT_THAT(withdrawn.message(), HasSubstr("was withdrawn, since the export has \"creator\" as a string"));
  EXPECT_EQ(Record().floor().id(), 0);
}

class Drawn : public OneSchema, public testing::WithParamInterface<uint64_t> {
 protected:
  // Of few enough names that they often meet, and new ones to the end.
  std::string AnyAttribute(int step) {
    const std::array spellings = {"age_", "Age", "AGE "};
    const std::array types = {"int64", "float", "string", "int64s"};
    std::string text = spellings[random_() % spellings.size()];
    absl::StrAppend(&text, (step / 10) + (random_() % 2));
    if (const auto used = used_.find(PlainName(text)); used != used_.end() && random_() % 2 == 0)
      return used->second;
    return absl::StrCat(text, "=", types[random_() % types.size()]);
  }
  void Use(const Schema& attributes) {
    for (const pb::Attribute& one : attributes)
      ASSERT_EQ(used_.emplace(PlainName(one.name()), DeclarationOf(one)).first->second, DeclarationOf(one));
  }
  void NoteServing() {
    for (Operator* model : {&cluster, &other}) {
      const pb::Record record = model->ReadRecord().value();
      for (const pb::GenerationRef& serving : {record.floor(), record.canary().generation()}) {
        if (serving.id() != 0) Use(catalog.ReadManifest(serving.manifest())->index().attributes());
      }
    }
  }
  void Sleep(Duration duration) override {
    OneSchema::Sleep(duration);
    NoteServing();
  }

  void CheckExport(int step) {
    const std::string text = AnyAttribute(step);
    const auto used = used_.find(PlainName(Declared(text).name()));
    const absl::StatusOr<pb::Manifest> manifest = Check({text});
    ASSERT_EQ(manifest.ok(), used == used_.end() || used->second == text) << manifest.status();
    if (manifest.ok()) checked_.push_back(*manifest);
  }
  void StageOne(Operator& model) {
    if (checked_.empty()) return;
    std::ranges::shuffle(checked_, random_);
    StageOptions options{.allow_older = true};
    if (random_() % 4 == 0) options.canary.emplace().set_percent(10);
    Stage(model, checked_.back(), options).IgnoreError();
    checked_.pop_back();
  }
  // By what a controller has read, which may be long ago.
  void Write(int step) {
    if (random_() % 2 == 0) {
      kept_ = ReadKeptGenerations(*etcd, *store).value();
      cached_ = AdoptKept(catalog, kept_).value();
    }
    const std::string text = AnyAttribute(step);
    std::vector<std::string> warnings;
    const absl::StatusOr<Attributes> logged =
        WriteSchema(cached_, kept_)
            .Resolve(OneValue(text, text.ends_with("float") ? FloatValue(6) : 6), std::array<int64_t, 1>{7},
                     warnings);
    if (logged.ok() && DeclareWritten(catalog, kept_, logged->schema).ok()) Use(logged->schema);
  }
  void DamageSchema() {
    const std::vector<StoredObject> objects = store->List(kSchemas).value();
    if (objects.empty()) return;
    ASSERT_TRUE(store->Replace(objects[objects.size() - 1 - (random_() % 2)].key, "").ok());
    ASSERT_TRUE(AdoptKept(catalog, {}).ok());
  }

  void TakeStep(int step) {
    Operator& model = random_() % 2 == 0 ? cluster : other;
    switch (random_() % 12) {
      case 0:
      case 1:
      case 2:
        return CheckExport(step);
      case 3:
      case 4:
        return StageOne(model);
      case 5:
        return Write(step);
      case 6:
        nodes_load = random_() % 3 != 0;
        return;
      case 7:
        return nodes_load ? model.StageRollback(1 + (random_() % 8)).IgnoreError()
                          : model.Abort().IgnoreError();
      case 8:
        return DamageSchema();
      default:
        return Pass(std::chrono::seconds(1 + (random_() % 20)));
    }
  }

  std::map<std::string, std::string> used_;  // by plain name: what has served or been logged

 private:
  std::mt19937_64 random_{GetParam()};
  std::vector<pb::Manifest> checked_;
  std::vector<KeptGeneration> kept_;
  ClusterSchema cached_;
};

INSTANTIATE_TEST_SUITE_P(, Drawn, testing::Range<uint64_t>(0, 60));

TEST_P(Drawn, TheSchemaIsJustWhatHasServedOrBeenWrittenAndThoseAgree) {
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    TakeStep(step);
    std::map<std::string, std::string> declared;
    for (const ClusterSchema schema = ReadSchema(catalog).value();
         const auto& entry : schema.stored().entries())
      declared[PlainName(entry.declared().name())] = DeclarationOf(entry.declared());
    ASSERT_EQ(declared, used_);
  }
  EXPECT_FALSE(used_.empty());
}

}  // namespace
}  // namespace genpin
