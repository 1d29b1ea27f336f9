#include "rollout/conversion/attributes.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "rollout/items/batch_columns.h"
#include "rollout/items/stored_schema.h"
#include "rollout/items/test_log.h"
#include "rollout/items/test_schema.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

using enum KeptGeneration::Role;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// The log's writes have one spelling and no `not_for`, as those of 0.6.0 do.
struct OldStore {
  ClusterSchema Convert(const std::vector<KeptGeneration>& kept) {
    CHECK_OK(AdoptKept(log.log.catalog(), kept));
    return DoubtByLog(log.log, log.Head()).value();
  }
  absl::Status Settle(const Settlement& settlement) {
    return ChangeSchema(log.log.catalog(), [&](ClusterSchema& schema) { return schema.Settle(settlement); })
        .status();
  }
  // The ids whose logged values an export with that attribute would get.
  absl::StatusOr<std::set<int64_t>> Publish(const std::string& text) {
    Schema attributes = SchemaOf({text});
    RETURN_IF_ERROR(ReadSchema(log.log.catalog())->DeclareExport(attributes));
    CHECK_EQ(DeclareServed(log.log.catalog(), attributes).value(), "");
    std::set<int64_t> ids;
    const auto note = [&](const pb::ItemSegment& segment) {
      for (const pb::ItemBatch& batch : segment.batches()) {
        if (ColumnFor(ColumnsOf(batch).value(), attributes, 0))
          ids.insert(batch.ids().begin(), batch.ids().end());
      }
      return absl::OkStatus();
    };
    for (const pb::ItemLogHead head = log.Head(); const pb::ItemStream& stream : head.entry().streams())
      RETURN_IF_ERROR(log.log.ReadSegments(stream, log.log.ListSegments(stream, 0).value(), note));
    return ids;
  }

  TestLog log;
};

TEST(OldAttributes, ThoseThatAgreeAreDeclared) {
  OldStore store;
  store.log.Write("", 1, 1, "score", 4);  // The writer gave integers for a float.
  const ClusterSchema schema =
      store.Convert({Having(kStaged, {"score=string", "new=string"}), Having(kServing, {"score=float"}),
                     Having(kRollbackTarget, {"score=float", "old=strings"})});
  EXPECT_EQ(DeclarationOf(schema.Find("score")->declared()), "score=float");
  EXPECT_EQ(DeclarationOf(schema.Find("old")->declared()), "old=strings");
  EXPECT_EQ(schema.Find("new"), nullptr);
  EXPECT_THAT(store.Publish("score=float").value(), ElementsAre(1));
}

// B2552. 0.6.0 logged `ageRating` while `age_rating` was served beside it, and that generation is gone.
TEST(OldAttributes, AnOldWriteNeverReachesAnAttributeThatWasServedBesideItsOwn) {
  OldStore store;
  store.log.Write("", 7, 1, "ageRating", 4);
  store.Convert({Having(kServing, {"age_rating=int64"})});
  EXPECT_THAT(store.Publish("age_rating=int64").status().message(),
              HasSubstr("`genpin schema declare age_rating=int64 --same ageRating`, or with --separate"));
  ASSERT_EQ(store.Settle({.attribute = Declared("age_rating=int64"), .separate = {"ageRating"}}),
            absl::OkStatus());
  EXPECT_THAT(store.Publish("age_rating=int64").value(), IsEmpty());
}

TEST(OldAttributes, ANameThatOnlyTheLogHasIsDeclaredByAnExportThatAgrees) {
  OldStore store;
  store.log.Write("run", 7, 1, "mood", 4);
  store.Convert({});
  EXPECT_FALSE(store.Publish("Mood=int64").ok() || store.Publish("mood=string").ok());
  EXPECT_THAT(store.Publish("mood=int64").value(), ElementsAre(7));
}

TEST(OldAttributes, ValuesThatATypeCannotHoldAreFoundAndOnlyAChangeMendsOne) {
  TestLog log;
  const auto unheld = [&](const char* text) {
    return FindUnheldValues(log.log, log.Head(), Declared(text)).value();
  };
  log.Write("run", 1, 3, "views", INT64_MAX);
  log.Write("run", 1, 1, "views", 1);
  log.Write("", 2, 1, "views", 1);
  log.Write("", 9, 1, "views", INT64_MAX);
  EXPECT_THAT(unheld("views=int64s"), IsEmpty());
  EXPECT_THAT(unheld("views=float"), ElementsAre(1, 3, 9));
  EXPECT_THAT(unheld("views=string"), ElementsAre(1, 2, 3, 9));
}

TEST(OldAttributes, ValuesThatWereCopiedToASeparateSpellingAreFoundUntilTheyAreSetAgain) {
  TestLog log;
  pb::Attribute own = Declared("top_score=int64");
  own.add_not_for("topScore");
  const auto write_both = [&](int64_t id, const pb::Attribute& first) {
    pb::ItemChange change;
    pb::ItemBatch& batch = *change.add_batches();
    batch.add_ids(id);
    for (const char* text : {"top_score=int64", "topScore=int64"}) SetColumns(OneValue(text, 4), 0, batch);
    *batch.mutable_columns(0)->mutable_attribute() = first;
    CHECK_OK(ItemClient(log.etcd, log.log.catalog(), log).Append(change, Instant::max()));
  };
  for (const int64_t id : {1, 2, 3}) write_both(id, Declared("top_score=int64"));
  write_both(4, own);  // They were served side by side.
  log.Write("", 2, 1, "top_score", 5);
  log.Write("", 3, 3, "topScore", 5);
  EXPECT_THAT(FindSharedValues(log.log, log.Head(), own).value(), ElementsAre(1, 3));
}

TEST(OldAttributes, AnExportGetsJustTheValuesThatTheOperatorCallsItsOwn) {
  const std::array<std::string, 3> names = {"age_rating", "ageRating", "AGE RATING"};
  int doubts = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    OldStore store;
    std::set<std::string> spellings;
    std::vector<KeptGeneration> kept;
    for (const KeptGeneration::Role role : {kServing, kRollbackTarget}) {
      const std::string& name = names[random() % names.size()];
      if (random() % 4 != 0) kept.push_back(Having(role, {*spellings.insert(name).first + "=int64"}));
    }
    std::map<int64_t, std::string> written;
    for (int64_t id = 0, count = static_cast<int64_t>(random() % 4); id < count; ++id) {
      spellings.insert(written[id] = names[random() % names.size()]);
      store.log.Write(random() % 2 == 0 ? "" : "run", id, 1, written[id], 4);
    }
    if (spellings.empty()) continue;
    store.Convert(kept);
    Settlement settlement{Declared(*spellings.begin() + "=int64")};
    if (spellings.size() > 1) {
      ++doubts;
      settlement.attribute.set_name(names[random() % names.size()]);
      ASSERT_FALSE(store.Publish(DeclarationOf(settlement.attribute)).ok());
      spellings.erase(settlement.attribute.name());
      for (const std::string& name : spellings)
        (random() % 2 == 0 ? settlement.same : settlement.separate).push_back(name);
      ASSERT_EQ(store.Settle(settlement), absl::OkStatus());
    }
    store.Convert(kept);  // Another pass undoes nothing.
    std::set<int64_t> meant;
    for (const auto& [id, name] : written) {
      if (std::ranges::count(settlement.separate, name) == 0) meant.insert(id);
    }
    ASSERT_EQ(store.Publish(DeclarationOf(settlement.attribute)).value(), meant);
  }
  EXPECT_GT(doubts, 300);
}

}  // namespace
}  // namespace genpin
