#include "rollout/items/stored_schema.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "rollout/items/test_schema.h"
#include "testing/memory_store.h"

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class StoredSchema : public testing::Test {
 protected:
  std::string Serve(const std::vector<std::string>& texts) {
    return DeclareServed(catalog, SchemaOf(texts)).value();
  }
  absl::Status Settle(const Settlement& settlement) {
    return ChangeSchema(catalog, [&](ClusterSchema& schema) { return schema.Settle(settlement); }).status();
  }
  std::vector<std::string> Known() {
    std::vector<std::string> texts;
    for (const Schema known = ReadClusterSchema(store).value(); const pb::Attribute& one : known)
      texts.push_back(DeclarationOf(one));
    return texts;
  }

  HookedStore store{absl::UnixEpoch};
  const StoreLayout catalog{store};
};

TEST_F(StoredSchema, AnExportMayAddAttributesAndLackSomeButChangeNone) {
  EXPECT_EQ(Serve({"age_rating=int64", "regions=strings"}), "");
  EXPECT_EQ(Serve({"mood=string"}), "");
  EXPECT_THAT(Serve({"new=float", "age_rating=float"}), HasSubstr("--schema age_rating=int64"));
  EXPECT_THAT(Serve({"AgeRating=int64"}), HasSubstr("the cluster has \"age_rating\""));
  EXPECT_THAT(Serve({"regions=string"}), HasSubstr("a list of strings"));
  EXPECT_THAT(Serve({"a_b=int64", "AB=int64"}), HasSubstr("name one attribute"));
  EXPECT_THAT(Known(), ElementsAre("age_rating=int64", "regions=strings", "mood=string"));
}

TEST_F(StoredSchema, TimeAndTextAreMarksThatStay) {
  for (const auto& texts : std::vector<std::vector<std::string>>{
           {"at=float", "title=string"}, {"at=time", "title=text"}, {"at=float", "title=string"}})
    EXPECT_EQ(Serve(texts), "");
  EXPECT_THAT(Known(), ElementsAre("at=time", "title=text"));
}

// B2840.
TEST_F(StoredSchema, AnEarlierReleasesFloatIsReadAsATimeUntilSomeoneSaysWhichItIs) {
  const std::vector kept = {Having(KeptGeneration::Role::kServing, {"until=float", "score=float"})};
  const auto for_writes = [&] { return AdoptKept(catalog, kept).value().Known(); };
  ASSERT_TRUE(DeclareWritten(catalog, kept, for_writes()).ok());
  ASSERT_EQ(Serve({"until=float", "score=float"}), "");  // 0.7.0 may have built it.
  EXPECT_TRUE(std::ranges::all_of(for_writes(), &pb::Attribute::time));
  EXPECT_THAT(Known(), testing::IsEmpty());
  ASSERT_TRUE(Serve({"until=time"}).empty() && Settle({Declared("score=float")}).ok());
  EXPECT_FALSE(for_writes()[1].time());
  EXPECT_THAT(Known(), ElementsAre("until=time", "score=float"));
}

TEST_F(StoredSchema, AnOperatorMayCorrectADeclarationUntilItIsUsed) {
  ASSERT_TRUE(Settle({Declared("Mood=float")}).ok() && Settle({Declared("mood=string")}).ok());
  ASSERT_TRUE(Settle({Declared("views=float")}).ok() && Settle({Declared("views=int64")}).ok());
  EXPECT_TRUE(absl::IsAborted(DeclareWritten(catalog, {}, SchemaOf({"views=float"})).status()));
  EXPECT_THAT(Serve({"mood=int64"}), HasSubstr("--schema mood=string"));
  ASSERT_TRUE(Serve({"mood=string"}).empty() && DeclareWritten(catalog, {}, SchemaOf({"views=int64"})).ok());
  EXPECT_THAT(Settle({Declared("mood=int64")}).message(), HasSubstr("mood=string is in use"));
  EXPECT_THAT(Settle({Declared("views=float")}).message(), HasSubstr("views=int64 is in use"));
  EXPECT_EQ(Settle({Declared("mood=text")}), absl::OkStatus());
  EXPECT_THAT(Known(), ElementsAre("mood=text", "views=int64"));
}

TEST_F(StoredSchema, OfTwoWhoDeclareAtOnceTheFirstCounts) {
  store.before_create = [&, first = true](std::string_view) mutable {
    if (std::exchange(first, false)) {
      EXPECT_EQ(Serve({"mood=int64"}), "");
    }
  };
  EXPECT_THAT(Serve({"mood=string"}), HasSubstr("--schema mood=int64"));
}

TEST_F(StoredSchema, OutlastsAnyOneLostOrDamagedObjectAtATime) {
  ASSERT_TRUE(Serve({"a=int64"}).empty() && Serve({"b=string"}).empty());
  for (int round = 0; round < 6; ++round) {
    const std::vector<StoredObject> objects = store.List(kSchemas).value();
    const std::string key = objects[objects.size() - 1 - (round % 2)].key;
    ASSERT_TRUE((round % 3 == 0 ? store.Delete(key) : store.Replace(key, "damaged")).ok());
    ASSERT_THAT(Known(), ElementsAre("a=int64", "b=string"));
    ASSERT_TRUE(AdoptKept(catalog, {}).ok());
  }
}

TEST_F(StoredSchema, WhatChangesNothingStoresNothing) {
  ASSERT_TRUE(AdoptKept(catalog, {}).ok());
  EXPECT_TRUE(store.List(kSchemas)->empty());
  ASSERT_EQ(Serve({"a=int64"}) + Serve({"a=int64"}), "");
  EXPECT_EQ(store.List(kSchemas)->size(), 2);
}

TEST_F(StoredSchema, ALaterFormatIsRefused) {
  pb::StoredSchema later;
  later.set_format(ClusterSchema::kFormat + 1);
  ASSERT_TRUE(store.Create(StoreLayout::NumberedKey(kSchemas, 1), StoreLayout::Seal(later)).ok());
  EXPECT_THAT(ReadSchema(catalog).status().message(), HasSubstr("later release"));
}

TEST_F(StoredSchema, AnExportThatWasCheckedBeforeASettlementDoesNotServe) {
  ASSERT_TRUE(AdoptKept(catalog, {Having(KeptGeneration::Role::kServing, {"a_b=int64", "AB=int64"})}).ok());
  EXPECT_THAT(Serve({"a_b=int64"}), HasSubstr("`genpin schema declare a_b=int64 --separate AB`"));
  EXPECT_THAT(Settle({Declared("a_b=int64")}).message(), HasSubstr("list each other spelling"));
  EXPECT_THAT(Settle({.attribute = Declared("a_b=int64"), .same = {"AB"}}).message(),
              HasSubstr("two attributes"));
  ASSERT_EQ(Settle({.attribute = Declared("a_b=int64"), .separate = {"AB"}}), absl::OkStatus());
  EXPECT_THAT(Serve({"a_b=int64"}), HasSubstr("publish it again"));
}

}  // namespace
}  // namespace genpin
